package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;

/** The status by which an operator decides to stop its node, or to delete a store. */
class OperatorStatusIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster startCluster(int operatorCount, int quorumSize) throws Exception {
    return TestCluster.startCluster(
        directory, ClusterSpec.createSpec(operatorCount, quorumSize).withBlockIntervalMs(1000));
  }

  private static CommandRun runOperator(ManagedProcess node, String command) {
    return CommandRun.runMain("operator", command, "--json", "--dir", node.getFiles().directory());
  }

  private static CommandRun waitForProblem(ManagedProcess node, String text) throws Exception {
    return TestCluster.waitUntil(
            () -> runOperator(node, "status"), run -> run.errors().contains(text))
        .requireFailure(text);
  }

  private static void waitUntilNoReplica(ManagedProcess node) throws Exception {
    TestCluster.waitUntil(
        () -> runOperator(node, "status"),
        run -> run.exitCode() == 0 && run.output().contains("\"replicas\":[]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-corrupt-1", "before-restore-1/store"})
  void statusFailsWhileAQuarantinedStoreMayHoldTheLastCopy(String storePath) throws Exception {
    try (TestCluster cluster = startCluster(5, 3)) {
      ManagedProcess node = cluster.processes.getNode(0);
      assertThat(runOperator(node, "resign").requireSuccess().errors())
          .doesNotContain("another operator joins");
      waitUntilNoReplica(node);
      Path data = node.getFiles().getDataDirectory();
      // A checkpoint moves the updates from the write-ahead log to the database.
      AdminClient.findClient(data).createCheckpoint(data);
      for (ManagedProcess process : cluster.processes.getNodes()) {
        process.killProcess();
      }
      Files.createDirectories(data.resolve(storePath).getParent());
      Files.move(data.resolve("store"), data.resolve(storePath));

      node.startProcess();
      CommandRun status = waitForProblem(node, "may hold the last copy of ledger=0");
      assertThat(status.getString("node", "replicas", 0, "role")).isEqualTo("former");
      assertThat(status.getString("node", "replicas", 0, "backfill_height")).isNotEqualTo("0");

      cluster.runCluster("up").requireSuccess();
      waitUntilNoReplica(node);
    }
  }

  @Test
  void resignationNamesTheSeatsThatNoOperatorCanTake() throws Exception {
    try (TestCluster cluster = startCluster(6, 5)) {
      ManagedProcess node = cluster.processes.getNode(0);
      String expectedText = "can leave only after another operator joins";

      assertThat(runOperator(node, "resign").requireSuccess().errors()).contains(expectedText);
      runOperator(node, "status").requireFailure(expectedText);
      assertThat(runOperator(cluster.processes.getNode(1), "status").errors())
          .doesNotContain(expectedText);
    }
  }
}
