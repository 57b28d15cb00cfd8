package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;

/** What nodes do with their copies of the history while no client reads it. */
class HistoryRetentionIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void formerMemberFreesItsFilesAndAMemberRepairsItsOwn() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(5, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 1, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      RequestResult payment = payer.sendPayment(payee.getAddress(), 7, "").join();
      // A node reads the start of its epoch, so only its pass finds damage in an earlier group.
      for (int count = 0; count < 100; count++) {
        payer.sendPayment(payee.getAddress(), 1, "").join();
      }
      Supplier<List<Integer>> members =
          () -> client.getChain().getRoute(0).join().epochs().getFirst().listMembers();
      int leavingId = members.get().getFirst();
      ManagedProcess leaving = cluster.processes.getNode(leavingId);
      Path ledgerZeroFile = archiveLog(leaving);
      leaving.killProcess();
      TestCluster.waitUntil(
          () -> cluster.runCluster("status"), _ -> !members.get().contains(leavingId));
      leaving.startProcess();
      Callable<CommandRun> status =
          () -> CommandRun.runMain("operator", "status", "--dir", leaving.getFiles().directory());
      TestCluster.waitUntil(status, run -> run.output().contains("size of ledger 0"));

      TestCluster.waitUntil(status, _ -> Files.notExists(ledgerZeroFile));
      assertThat(status.call().output()).contains("store size").doesNotContain("size of ledger 0");
      assertThat(runBackup(leaving).exitCode()).isZero();

      ManagedProcess operator = cluster.processes.getNode(0);
      try (RandomAccessFile file = new RandomAccessFile(archiveLog(operator).toFile(), "rw")) {
        file.seek(100);
        int value = file.read();
        file.seek(100);
        file.write(value ^ 1);
      }
      TestCluster.waitUntil(() -> runBackup(operator), run -> run.exitCode() == 0);
      assertThat(Files.readString(operator.getFiles().getLogFile()))
          .contains("fails its checksum")
          .doesNotContain("moved to");

      assertThat(payer.getStatus(payment.id()).join().status())
          .isEqualTo(RequestResult.Status.COMPLETED);
      assertThat(payee.getHistory(0, 200).join().entries().getLast().balance()).isEqualTo(107);
      cluster.requireCleanAudit();
    }
  }

  /** Returns the first archive file, which is of the node's lowest ledger. */
  private static Path archiveLog(ManagedProcess node) throws Exception {
    Path data = node.getFiles().getDataDirectory();
    // A checkpoint moves the updates from the log to the archive.
    AdminClient.findClient(data).createCheckpoint(data);
    try (Stream<Path> files = Files.list(data.resolve("store"))) {
      return files
          .filter(file -> file.toString().endsWith(".archive"))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  private CommandRun runBackup(ManagedProcess node) throws Exception {
    Path output = directory.resolve("backup.zip");
    Files.deleteIfExists(output);
    Thread.sleep(2000);
    return CommandRun.runMain(
        "operator", "backup", "--dir", node.getFiles().directory(), "--output", output);
  }
}
