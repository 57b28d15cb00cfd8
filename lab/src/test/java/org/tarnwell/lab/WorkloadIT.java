package org.tarnwell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs workloads on real processes. No assertion depends on speed. */
@Execution(ExecutionMode.CONCURRENT)
class WorkloadIT {
  /** The optimizing compiler would take most of a two-core machine for the length of a test. */
  private static final String FAST_START_OPTION = "-XX:TieredStopAtLevel=1";

  private static final String FAST_START_FLAG = "--jvm-flag=" + FAST_START_OPTION;
  private static final Path ROOT = Path.of(System.getProperty("tarnwell.root"));

  @TempDir private Path directory;

  @Test
  void passesSmokeWorkload() {
    JsonNode report = runWorkload(ROOT.resolve("workloads/smoke.json"));
    assertThat(report.at("/transfers/rejected").asInt()).isPositive();
    assertThat(report.at("/offline_wallets_recovered").asInt()).isEqualTo(20);
    assertThat(report.at("/server_cpu_us_per_transfer").asDouble()).isPositive();
    assertThat(report.at("/max_node_rss_mib").asDouble()).isPositive();
  }

  @Test
  void reassignsVanishedOperatorsLedgerWithoutFreeze() throws IOException {
    JsonNode report =
        runWorkload(
            writeWorkload(
                "'quorum_sizes': {'5': 1}, 'silence_blocks': 3",
                30,
                "{'at_s': 3, 'action': 'kill', 'target': 'operator:0'}"));
    assertTakeover("unresponsive", report);
    assertThat(report.at("/takeovers"))
        .anySatisfy(
            takeover -> {
              assertThat(takeover.get("ledger").asInt()).isZero();
              assertThat(takeover.get("frozen").asBoolean()).isFalse();
              assertThat(takeover.get("successor").asInt(0)).isPositive();
            });
    assertThat(report.at("/leader_changes"))
        .anyMatch(change -> change.get("ledger").asInt() == 0 && change.get("leader").asInt() != 0);
    assertThat(report.at("/ledgers"))
        .hasSize(7)
        .allMatch(ledger -> ledger.get("max_wait_ms").asDouble() > 0);
  }

  @Test
  void deposesEquivocatorWithAccomplice() throws IOException {
    assertTakeover(
        "fraud",
        runWorkload(
            writeFraudWorkload(
                """
        {'at_s': 3, 'action': 'double_vote', 'target': 'members_of:0:minority'},
        {'at_s': 4, 'action': 'equivocate', 'target': 'operator:0'}
        """)));
  }

  @Test
  void deposesForgerDespiteWithheldReveal() throws IOException {
    assertTakeover(
        "fraud",
        runWorkload(
            writeFraudWorkload(
                """
        {'at_s': 3, 'action': 'withhold_reveal', 'target': 'members_of:0:1'},
        {'at_s': 3, 'action': 'crash_after_win', 'target': 'members_of:0:1'},
        {'at_s': 4, 'action': 'forge_transfer', 'target': 'operator:0'}
        """)));
  }

  @Test
  void survivesNetworkAndDiskFaults() throws IOException {
    runWorkload(
        writeWorkload(
            """
        {'at_s': 1, 'action': 'spam_chain', 'rate': 20, 'duration_s': 5},
        {'at_s': 1, 'action': 'isolate', 'target': 'operator:1', 'duration_s': 1},
        {'at_s': 2, 'action': 'delay', 'target': 'all', 'delay_ms': 10, 'duration_s': 2},
        {'at_s': 3, 'action': 'partition', 'target': ['operator:2', 'operator:3'], 'duration_s': 1},
        {'at_s': 5, 'action': 'pause', 'target': 'random:1', 'duration_s': 1},
        {'at_s': 5, 'action': 'throttle_cpu', 'target': 'operator:0', 'cpu_percent': 50, 'duration_s': 2},
            {'at_s': 9, 'action': 'stop', 'target': 'operator:5', 'duration_s': 1},
            {'at_s': 7, 'action': 'corrupt_disk', 'target': 'operator:4', 'duration_s': 1}
        """));
  }

  @Test
  void mergesShardsAndHostsOfSeparateCommands() throws IOException {
    String file =
        writeWorkload("{'at_s': 3, 'action': 'kill', 'target': 'members_of:0:1', 'duration_s': 1}")
            .toString();
    String shared = "--shared=" + directory.resolve("shared");
    String data = "--dir=" + directory.resolve("data");
    String processes = "--process=chain,0,1,2,3,4,5,6";
    runCommand("prepare", file, shared, FAST_START_FLAG);
    try {
      runCommand("host", file, shared, data, processes);
      // The second run shows that a used network can be loaded again.
      for (int run = 0; run < 2; run++) {
        Path reports = directory.resolve("reports-" + run);
        String out = "--out=" + reports;
        String startAt = "--start-at=" + (System.currentTimeMillis() + 20_000);
        String runOption = "--run=" + run;
        Stream.of(
                List.of("host", file, shared, data, processes, startAt, out),
                List.of("load", file, shared, "--shard=0/2", runOption, startAt, out),
                List.of("load", file, shared, "--shard=1/2", runOption, startAt, out))
            .map(
                arguments ->
                    CompletableFuture.supplyAsync(
                        () -> runCommand(arguments.toArray(String[]::new)),
                        Thread.ofPlatform()::start))
            .toList()
            .forEach(CompletableFuture::join);
        JsonNode report = runCommand("merge", reports.toString());
        assertThat(report.at("/transfers/offered").asInt()).isBetween(400, 600);
        assertThat(report.at("/offline_wallets_recovered").asInt()).isEqualTo(10);
        assertThat(report.at("/measured_process_count").asInt()).isEqualTo(8);
      }
      assertMergeWithoutSecondShard(shared);
    } finally {
      runCommand("host", file, shared, data, processes, "--stop");
    }
  }

  private void assertMergeWithoutSecondShard(String shared) throws IOException {
    String file = writeWorkload("'quorum_sizes': {'3': 1}", 2, "").toString();
    Path reports = directory.resolve("reports-2");
    String out = "--out=" + reports;
    runProcess(2, "load", file, shared, "--shard=1/2", "--run=2", "--start-at=1", out);
    String startAt = "--start-at=" + (System.currentTimeMillis() + 15_000);
    runCommand("load", file, shared, "--shard=0/2", "--run=2", startAt, out);
    JsonNode report = runCommand("merge", reports.toString());
    assertThat(report.at("/idle_shards")).hasToString("[1]");
    assertThat(report.at("/transfers/completed").asInt()).isPositive();

    Files.delete(reports.resolve("1.idle.json.gz"));
    JsonNode unchecked = runProcess(1, "merge", reports.toString());
    assertThat(unchecked.at("/violation_counts").findValuesAsString("promise"))
        .containsExactly("unchecked");
    assertThat(unchecked.at("/transfers")).isEqualTo(report.at("/transfers"));
  }

  /**
   * An operator can cheat only while it leads, and a pause of its process moves the lead. It leads
   * again within two thirds of silence_blocks, which is 20 s.
   */
  private Path writeFraudWorkload(String faults) throws IOException {
    return writeWorkload("'quorum_sizes': {'3': 1}, 'silence_blocks': 15", 32, faults);
  }

  private Path writeWorkload(String faults) throws IOException {
    return writeWorkload("'quorum_sizes': {'3': 1}", 10, faults);
  }

  private Path writeWorkload(String networkKeys, int durationS, String faults) throws IOException {
    return Files.writeString(
        directory.resolve("workload.json"),
        """
        {'network': {'operators': 7, 'wallets': 600, %s, 'block_interval_ms': 2000},
         'traffic': {'reads_per_transfer': 0.5, 'duplicate_fraction': 0.05, 'overdraft_fraction': 0.05,
           'offline_wallets': 10, 'phases': [{'duration_s': %d, 'rate': 50}]},
         'faults': [%s]}
        """
            .formatted(networkKeys, durationS, faults)
            .replace('\'', '"'));
  }

  private JsonNode runWorkload(Path file) {
    JsonNode report = runCommand("run", file.toString(), FAST_START_FLAG);
    assertThat(report.at("/transfers/completed").asInt()).isPositive();
    assertThat(report.at("/transfers/unresolved").asInt()).isZero();
    assertThat(report.at("/unavailable_ledgers")).isEmpty();
    return report;
  }

  private static void assertTakeover(String verdict, JsonNode report) {
    assertThat(report.at("/takeovers"))
        .anySatisfy(
            takeover -> {
              assertThat(takeover.get("ledger").asInt()).isZero();
              assertThat(takeover.get("verdict").asString()).isEqualTo(verdict);
              assertThat(takeover.get("outage_blocks").asDouble()).isPositive();
              assertThat(takeover.get("chain_transactions").asInt()).isPositive();
            });
  }

  private JsonNode runCommand(String... arguments) {
    return runProcess(0, arguments);
  }

  /** Uses the launcher, because only the servers that it starts have the AOT cache. */
  private JsonNode runProcess(int expectedExitCode, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(ROOT.resolve("bin/tarnwell-lab").toString());
    command.add("--json");
    try {
      Path output = Files.createTempFile(directory, "output", ".json");
      Path errors = Files.createTempFile(directory, "errors", ".log");
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile());
      builder.environment().put("TARNWELL_JAVA_OPTS", FAST_START_OPTION + " -XX:-AlwaysPreTouch");
      Process process = builder.start();
      try {
        assertThat(process.waitFor())
            .as("%s printed %s%s", command, Files.readString(errors), Files.readString(output))
            .isEqualTo(expectedExitCode);
      } finally {
        process.destroy();
      }
      return JsonMapper.shared().readTree(output);
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError("cannot run " + command, exception);
    }
  }
}
