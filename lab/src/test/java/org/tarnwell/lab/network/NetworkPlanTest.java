package org.tarnwell.lab.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.cli.cluster.CapacitySpec;
import org.tarnwell.lab.load.PeakLoads;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadException;
import org.tarnwell.lab.workload.WorkloadParser;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;

class NetworkPlanTest {
  private static final String MACHINES =
      "\"capacity\": {\"machines\": {\"1\": 70, \"2\": 10, \"8\": 20}},";

  /** Ledger 40 sends a quarter of 20,000 transfers per second, and ledger 50 receives 40%. */
  private static Workload parseWorkload(String capacity) {
    return WorkloadParser.parseText(
        """
        {"network": {"operators": 100, "wallets": 10000, "ledger_size_zipf": 0}, %s
         "traffic": {"receiver_zipf": 0, "sender_zipf": 0,
           "outflow": {"ledger": 40, "fraction": 0.25}, "inflow": {"ledger": 50, "fraction": 0.4},
           "phases": [{"duration_s": 1, "rate": 20000}, {"duration_s": 10, "rate": 1000}]}}
        """
            .formatted(capacity));
  }

  private static NetworkPlan createPlan(Workload workload) {
    return NetworkPlan.createPlan(workload, () -> PeakLoads.estimateLoads(workload));
  }

  @Test
  void estimatesThePeakRateAndTheFinalSize() {
    Load load = PeakLoads.estimateLoads(parseWorkload("")).get(50);
    assertThat(load.entryRate()).isCloseTo(8150, withinPercentage(10));
    assertThat(load.entryCount()).isCloseTo(100 + load.entryRate() * 3 / 2, withinPercentage(0.1));
  }

  @Test
  void givesEachBusyLedgerLargeMachinesOfItsOwn() {
    NetworkPlan plan = createPlan(parseWorkload(MACHINES));
    List<Integer> participants = new ArrayList<>(List.of(40, 50));
    participants.addAll(plan.quorums().get(40));
    participants.addAll(plan.quorums().get(50));
    assertThat(participants)
        .hasSize(12)
        .doesNotHaveDuplicates()
        .allMatch(operator -> plan.machineCores().get(operator) == 8);
    assertThat(Collections.frequency(plan.machineCores(), 2)).isEqualTo(10);
    CapacitySpec capacity = requireNonNull(plan.capacity());
    assertThat(capacity.ledgerLoads())
        .filteredOn(stated -> capacity.policy().computeRequiredClass(stated.load()) == 2)
        .extracting(LedgerLoad::ledger)
        .containsExactly(40, 50);
    for (int ledger = 0; ledger < 100; ledger++) {
      assertThat(plan.quorums().get(ledger))
          .hasSize(5)
          .doesNotHaveDuplicates()
          .doesNotContain(ledger);
    }
  }

  @Test
  void seatsNoNationalLedgerAbove250EntriesPerSecondOnOneCore() throws IOException {
    Workload workload = WorkloadParser.readFile(Path.of("../workloads/national.json"));
    List<Load> loads = PeakLoads.estimateLoads(workload);
    NetworkPlan plan = NetworkPlan.createPlan(workload, () -> loads);
    CapacityPolicy policy = requireNonNull(plan.capacity()).policy();
    assertThat(policy.classes())
        .extracting(Load::entryRate)
        .containsExactly(1000L, 5000L, 13_000L, 29_000L);
    assertThat(policy.minPoolSize()).isEqualTo(32);
    assertThat(policy.computeRequiredClass(loads.get(13))).isEqualTo(1);
    for (int ledger = 0; ledger < loads.size(); ledger++) {
      long rate = loads.get(ledger).entryRate();
      int minCores = rate > 3250 ? 8 : rate > 1250 ? 4 : rate > 250 ? 2 : 1;
      assertThat(plan.machineCores().get(ledger)).isGreaterThanOrEqualTo(minCores);
      assertThat(plan.quorums().get(ledger))
          .allMatch(member -> plan.machineCores().get(member) >= minCores);
    }
  }

  @Test
  void optionEqualsTheWorkloadsKey() {
    assertThat(createPlan(parseWorkload("").overrideMachines(Map.of(8, 20, 1, 70, 2, 10))))
        .isEqualTo(createPlan(parseWorkload(MACHINES)));
    assertThat(createPlan(parseWorkload("")).capacity()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "{\"1\": 99}; has 99 machines, expected operators=100",
        "{\"0\": 100}; capacity.machines.0",
        "{\"1\": 96, \"2\": 1, \"3\": 1, \"4\": 1, \"5\": 1}; has 5 sizes"
      })
  void refusesInvalidMachines(String machines, String expectedMessage) {
    assertThatThrownBy(() -> parseWorkload("\"capacity\": {\"machines\": " + machines + "},"))
        .isInstanceOf(WorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }
}
