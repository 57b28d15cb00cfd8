package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.storage.DiskUsage;

/** Node 3 loses its seat on ledger 0 to node 4, whose backfill is paused. */
class FormerParticipantIT {
  private static final int PAYMENT_COUNT = 400;

  /** Each of these blocks has a poll, which the other two members answer. */
  private static final int POLL_BLOCKS = 10;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void deletesItsCopyOnlyAfterTheNewcomerHasTheHistory() throws Exception {
    // Node 3 has no other seat, and keeps its own ledger while it is down.
    ClusterSpec spec =
        ClusterSpec.createSpec(5, 3)
            .withLedger(1, LedgerSpec.createSpec(List.of(0, 2, 4)))
            .withLedger(2, LedgerSpec.createSpec(List.of(0, 1, 4)))
            .withBlockIntervalMs(1000)
            .withSilenceBlocks(1000);
    try (TestCluster cluster = TestCluster.startCluster(directory, spec);
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      for (int count = 0; count < PAYMENT_COUNT; count++) {
        assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
            .isEqualTo(RequestResult.Status.COMPLETED);
      }
      ManagedProcess former = cluster.processes.getNode(3);
      ManagedProcess newcomer = cluster.processes.getNode(4);
      Path formerData = former.getFiles().getDataDirectory();
      // A checkpoint moves the updates from the log to the archive.
      FileTrees.deleteTree(AdminClient.findClient(formerData).createCheckpoint(formerData));
      long archiveBytes = measureArchiveBytes(formerData);
      newcomer.stopProcess();
      Path ballast = newcomer.getFiles().getDataDirectory().resolve("store-corrupt-1");
      DamagedHistoryIT.addSparseFiles(Files.createDirectory(ballast));
      try {
        startNode(newcomer);
        former.killProcess();
        TestCluster.waitUntil(
            () -> cluster.runCluster("status"),
            _ -> queryEpoch(client).listMembers().equals(List.of(1, 2, 4)));
        startNode(former);
        long firstPollHeight =
            client.getChain().getSummary().join().chainHeight() + Limits.ENDED_EPOCH_BLOCKS + 1;
        TestCluster.waitUntil(
            () -> cluster.runCluster("status"),
            _ ->
                client.getChain().getSummary().join().chainHeight()
                    > firstPollHeight + POLL_BLOCKS);

        assertThat(queryEpoch(client).listMembers()).containsExactly(1, 2, 4);
        assertThat(getStatus(newcomer).replicas())
            .anyMatch(replica -> replica.ledger() == 0 && replica.backfillHeight() > 0);
        assertThat(listStoredLedgers(former)).contains(0);
        assertThat(measureArchiveBytes(formerData)).isGreaterThanOrEqualTo(archiveBytes);
      } finally {
        FileTrees.deleteTree(ballast);
      }

      // A slow restart of node 4 gives node 3 seats on ledgers 1 and 2, which it also deletes.
      CheckpointIT.waitForLogText(former, "\"ledger_deleted\",\"ledger\":0,");
      assertThat(getStatus(newcomer).replicas())
          .anyMatch(replica -> replica.ledger() == 0 && replica.backfillHeight() == 0);
      TestCluster.waitUntil(
          () -> cluster.runCluster("status"),
          _ -> measureArchiveBytes(formerData) < archiveBytes / 2);
      assertThat(listStoredLedgers(former)).containsExactly(3);
      assertThat(payee.getHistory(0, 1000).join().entries())
          .filteredOn(entry -> entry.type() == EntryType.CREDIT)
          .hasSize(PAYMENT_COUNT);
      cluster.requireCleanAudit();
    }
  }

  private static void startNode(ManagedProcess node) throws Exception {
    node.startProcess();
    LocalCluster.waitUntilReady(List.of(node), TestCluster.TIMEOUT);
  }

  private static EpochRecord queryEpoch(NetworkClient client) {
    return client.getChain().getRoute(0).join().epochs().getFirst();
  }

  private static AdminStatus getStatus(ManagedProcess node) throws Exception {
    return AdminClient.findClient(node.getFiles().getDataDirectory()).getStatus();
  }

  private static List<Integer> listStoredLedgers(ManagedProcess node) throws Exception {
    return getStatus(node).disk().ledgers().stream().map(DiskUsage.LedgerUsage::ledger).toList();
  }

  private static long measureArchiveBytes(Path dataDirectory) {
    File[] files =
        dataDirectory.resolve("store").toFile().listFiles((_, name) -> name.endsWith(".archive"));
    return Stream.of(files).mapToLong(File::length).sum();
  }
}
