package org.tarnwell.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.network.QuorumPlanner;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;

class WorkloadParserTest {
  private static final String VALID =
      """
      {"seed": 3, "network": {"operators": 8, "wallets": 80},
       "traffic": {"sender_zipf": 0.2, "amount": {"median": 7},
         "phases": [{"duration_s": 2, "rate": 5, "warmup": true}, {"duration_s": 3, "rate": 9, "sender_zipf": 1.5}]},
       "faults": [{"at_s": 4, "action": "kill", "target": ["chain", "members_of:1:minority"]},
         {"at_s": 1.5, "action": "delay", "target": "operator:7", "delay_ms": 20, "duration_s": 1}]}
      """;

  @Test
  void appliesDefaultsAndOverrides() {
    Workload workload = WorkloadParser.parseText(VALID);
    assertThat(workload.network().quorumSizes()).isEqualTo(Map.of(5, 1.0));
    assertThat(workload.network().blockIntervalMs()).isEqualTo(10_000);
    assertThat(workload.phases())
        .extracting(phase -> phase.mix().senderZipf())
        .containsExactly(0.2, 1.5);
    assertThat(workload.phases().getLast().mix().amountMedian()).isEqualTo(7);
    assertThat(workload.getDurationS()).isEqualTo(5);
    assertThat(workload.faults())
        .extracting(Fault::getEndS)
        .containsExactly(2.5, Double.POSITIVE_INFINITY);
    assertThat(workload.overrideRate(11).phases()).allMatch(phase -> phase.rate() == 11);
  }

  @Test
  void expandsRollingRestartIntoOneStopPerOperator() {
    List<Fault> faults =
        WorkloadParser.parseText(
                VALID
                    .replace("\"kill\"", "\"rolling_restart\", \"interval_s\": 2")
                    .replace("\"chain\", \"members_of:1:minority\"", "\"all\""))
            .faults();
    assertThat(faults)
        .hasSize(1 + 8)
        .last()
        .isEqualTo(
            new Fault(
                4 + 7 * 2,
                0,
                FaultAction.STOP,
                List.of(new Selector.Operator(7)),
                0,
                0,
                0,
                0,
                false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "seed"             | "sead"                                  | sead
      "seed": 3          | "seed": 3, "seed": 4                    | workload
      "operators": 8     | "operators": 8.5                        | network.operators
      "operators": 8     | "operators": "8"                        | network.operators
      "operators": 8     | "operators": 5                          | network.quorum_sizes
      "wallets": 80      | "fee": 1                                | network.wallets
      "wallets": 80      | "wallets": 80, "quorum_sizes": {"4": 1} | network.quorum_sizes.4
      "wallets": 80      | "wallets": 80, "seat_counts": {"8": 1}  | network.seat_counts.8
      "median": 7        | "median": 0                             | traffic.amount.median
      "sender_zipf": 0.2 | "inflow": {"ledger": 8, "fraction": 1}  | traffic.inflow.ledger
      "sender_zipf": 1.5 | "offline_wallets": 1                    | traffic.phases[1].offline_wallets
      "rate": 5          | "rate": 1e999                           | traffic.phases[0].rate
      "warmup": true     | "warmup": 1                             | traffic.phases[0].warmup
      "kill"             | "explode"                               | faults[0].action
      "kill"             | "wipe_disk"                             | faults[0].target
      operator:7         | operator:8                              | faults[1].target
      "delay"            | "pause"                                 | faults[1].delay_ms
      "delay"            | "throttle_cpu"                          | faults[1].cpu_percent
      "delay"            | "rolling_restart"                       | faults[1].interval_s
      """)
  void namesTheInvalidKey(String original, String replacement, String key) {
    assertThatThrownBy(() -> WorkloadParser.parseText(VALID.replace(original, replacement)))
        .isInstanceOf(WorkloadException.class)
        .hasMessageStartingWith(key + ": ");
  }

  @Test
  void refusesMutatedTextOnlyWithWorkloadException() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> tokens =
        List.of(
            "",
            "null",
            "-",
            "9999999999999999999999",
            "e9",
            ".",
            "[",
            "]",
            "{",
            "}",
            "\"",
            ",",
            ":",
            "0");
    int refusedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      int start = random.nextInt(VALID.length());
      String text =
          new StringBuilder(VALID)
              .replace(start, start + random.nextInt(3), tokens.get(random.nextInt(tokens.size())))
              .toString();
      try {
        WorkloadParser.parseText(text);
      } catch (WorkloadException expected) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(10_000, 19_999);
  }

  @Test
  void plansEveryBundledWorkload() throws IOException {
    try (Stream<Path> files =
        Files.walk(Path.of(System.getProperty("tarnwell.root"), "workloads"))) {
      assertThat(files.filter(Files::isRegularFile).toList())
          .isNotEmpty()
          .allSatisfy(
              file -> {
                Workload workload = WorkloadParser.readFile(file);
                Workload.NetworkSpec network = workload.network();
                assertThat(WalletLayout.createLayout(network).getWalletCount())
                    .isEqualTo(network.wallets());
                List<List<Integer>> quorums =
                    QuorumPlanner.planQuorums(network, new Seeds(workload.seed()));
                List<Long> evenCounts = new ArrayList<>();
                for (int index = 0; index < quorums.size(); index++) {
                  int operator = index;
                  assertThat(quorums.get(index)).doesNotContain(operator).doesNotHaveDuplicates();
                  assertThat(network.quorumSizes()).containsKey(quorums.get(index).size());
                  long seatCount =
                      quorums.stream().filter(members -> members.contains(operator)).count();
                  if (network.seatCounts().containsKey(operator)) {
                    assertThat(seatCount).isEqualTo((long) network.seatCounts().get(operator));
                  } else {
                    evenCounts.add(seatCount);
                  }
                }
                assertThat(Collections.max(evenCounts) - Collections.min(evenCounts))
                    .isLessThanOrEqualTo(2);
              });
    }
  }
}
