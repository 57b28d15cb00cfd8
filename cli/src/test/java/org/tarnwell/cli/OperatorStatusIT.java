package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;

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
  @CsvSource({"store-corrupt-1, true", "store-corrupt-1, false", "before-restore-1/store, true"})
  void statusFailsWhileAQuarantinedStoreMayHoldTheLastCopy(String storePath, boolean isReadable)
      throws Exception {
    try (TestCluster cluster = startCluster(5, 3)) {
      ManagedProcess node = cluster.processes.getNode(0);
      assertThat(runOperator(node, "resign").requireSuccess().errors())
          .doesNotContain("another operator joins");
      waitUntilNoReplica(node);
      Path data = node.getFiles().getDataDirectory();
      for (ManagedProcess process : cluster.processes.getNodes()) {
        process.killProcess();
      }
      Files.createDirectories(data.resolve(storePath).getParent());
      Files.move(data.resolve("store"), data.resolve(storePath));
      if (!isReadable) {
        try (DirectoryStream<Path> files =
            Files.newDirectoryStream(data.resolve(storePath), "{CURRENT,*.wal}")) {
          for (Path file : files) {
            Files.delete(file);
          }
        }
      }

      node.startProcess();
      CommandRun status = waitForProblem(node, "may hold the last copy of ledger=0");
      assertThat(status.getString("node", "replicas", 0, "role")).isEqualTo("former");
      assertThat(status.getString("node", "replicas", 0, "backfill_height")).isNotEqualTo("0");
      assertThat(status.errors()).doesNotContain("no longer needs");

      cluster.runCluster("up").requireSuccess();
      waitUntilNoReplica(node);
      assertThat(
              TestCluster.waitUntil(() -> runOperator(node, "status"), run -> run.exitCode() == 0)
                  .errors())
          .contains("no longer needs store-corrupt-*");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusAfterEveryNodeIsRestoredShowsWhetherUpdatesWereLost(boolean areStoresRemoved)
      throws Exception {
    try (TestCluster cluster = startCluster(4, 3);
        NetworkClient client = cluster.openClient()) {
      List<ManagedProcess> nodes = cluster.processes.getNodes();
      List<Path> directories = nodes.stream().map(node -> node.getFiles().directory()).toList();
      for (Path path : directories) {
        CommandRun.runMain("operator", "backup", "--dir", path, "--output", path + ".zip")
            .requireSuccess();
      }
      Wallet wallet = cluster.openWallet(client, 0, 1000);
      ManagedProcess node = nodes.getFirst();
      for (ManagedProcess process : nodes) {
        process.stopProcess();
      }
      for (Path path : directories) {
        CommandRun.runMain("operator", "restore", "--discard", "--dir", path, path + ".zip")
            .requireSuccess();
        if (areStoresRemoved) {
          try (DirectoryStream<Path> stores =
              Files.newDirectoryStream(path.resolve("data"), "before-restore-*")) {
            Files.move(stores.iterator().next(), path.resolve("removed"));
          }
        }
      }
      for (ManagedProcess process : nodes) {
        process.startProcess();
      }
      waitUntilEveryMemberReportsALoss(cluster);
      waitForProblem(node, "ledger=0");
      for (ManagedProcess process : areStoresRemoved ? List.<ManagedProcess>of() : nodes) {
        process.stopProcess();
        try (DirectoryStream<Path> stores =
            Files.newDirectoryStream(process.getFiles().getDataDirectory(), "before-restore-*")) {
          CommandRun.runMain(
                  "operator",
                  "salvage",
                  "--dir",
                  process.getFiles().directory(),
                  stores.iterator().next())
              .requireSuccess();
        }
        process.startProcess();
      }
      waitUntilEveryMemberReportsALoss(cluster);
      cluster.previewUntilNodesAnswer("0,1,2,3").requireFailure("--force");
      cluster.runChain("declare-lost", "0,1,2,3", "--force").requireSuccess();
      TestCluster.waitUntil(() -> runOperator(node, "status"), run -> run.exitCode() == 0);
      if (!areStoresRemoved) {
        assertThat(wallet.getBalance().join().getBalance()).isEqualTo(1000);
        return;
      }

      // The ledger continues from the backups, and reuses the heights of the lost updates.
      node.stopProcess();
      Files.move(
          directories.getFirst().resolve("removed"),
          node.getFiles().getDataDirectory().resolve("before-restore-1"));
      node.startProcess();
      TestCluster.waitUntil(
              () -> runOperator(node, "status"),
              run ->
                  run.errors().lines().allMatch(line -> line.contains("last copy"))
                      && getHeight(run, "certified_height") > getHeight(run, "backfill_height"))
          .requireFailure("may hold the last copy of ledger=0");
    }
  }

  private static void waitUntilEveryMemberReportsALoss(TestCluster cluster) throws Exception {
    TestCluster.waitUntil(
        () -> cluster.runChain("status"),
        run ->
            run.output()
                    .lines()
                    .filter(line -> line.matches("[^;]*; members=\\[., ., .] lost their data"))
                    .count()
                == 4);
  }

  private static long getHeight(CommandRun status, String field) {
    return Long.parseLong(status.getString("node", "replicas", 0, field));
  }

  @Test
  void resignationNamesTheSeatsThatNoOperatorCanTake() throws Exception {
    try (TestCluster cluster = startCluster(6, 5)) {
      ManagedProcess node = cluster.processes.getNode(0);
      String expectedText = "can leave only after another operator joins";

      assertThat(runOperator(node, "resign").requireSuccess().errors()).contains(expectedText);
      assertThat(runOperator(node, "status").requireFailure(expectedText).errors())
          .contains("to stay, run `tarnwell operator join`");
      assertThat(runOperator(cluster.processes.getNode(1), "status").errors())
          .doesNotContain(expectedText);
    }
  }
}
