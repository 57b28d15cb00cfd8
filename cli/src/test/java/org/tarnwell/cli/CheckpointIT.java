package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;

/** Real nodes that start from the chain's checkpoints. */
class CheckpointIT {
  private static final int INTERVAL_BLOCKS = 2;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Restarts the chain, which then derives checkpoints from the blocks that it has stored. */
  static void shortenInterval(TestCluster cluster) throws Exception {
    ManagedProcess chain = cluster.processes.getChain();
    Path config = chain.getFiles().getConfigFile();
    chain.stopProcess();
    Files.writeString(
        config,
        Files.readString(config)
            .replaceFirst("\\{", "{\"checkpoint_interval_blocks\":" + INTERVAL_BLOCKS + ","));
    cluster.runCluster("up").requireSuccess();
  }

  /** Returns the directory to which the stopped node's store has moved. */
  static Path moveStore(ManagedProcess node) throws IOException {
    Path data = node.getFiles().getDataDirectory();
    return Files.move(data.resolve("store"), node.getFiles().directory().resolve("former-store"));
  }

  static void waitForEvent(ManagedProcess node, String event) throws Exception {
    waitForLogText(node, "\"" + event + "\"");
  }

  static void waitForLogText(ManagedProcess node, String text) throws Exception {
    TestCluster.waitUntil(
        () -> new CommandRun(List.of(text), 0, Files.readString(node.getFiles().getLogFile()), ""),
        run -> run.output().contains(text));
  }

  /** Returns once the chain has a checkpoint that replaces every block so far. */
  private static void waitForCheckpoint(TestCluster cluster) throws IOException {
    try (NetworkClient client = cluster.openClient()) {
      long height = client.getChain().getSummary().join().chainHeight();
      for (int offset = 1; offset <= 2 * INTERVAL_BLOCKS; offset++) {
        client.getChain().getBlocks(height + offset, true).join();
      }
    }
  }

  private TestCluster startClusterWithDeposit(Path wallet) throws Exception {
    TestCluster cluster =
        TestCluster.startCluster(directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000));
    try {
      shortenInterval(cluster);
      cluster.createFundedWallet(wallet, 0, 1000);
      cluster.runWallet("withdraw", wallet, "--amount", 301).requireSuccess();
      cluster.runWallet("deposit", wallet, "--amount", 200).requireSuccess();
      waitForCheckpoint(cluster);
    } catch (Exception | AssertionError failure) {
      cluster.close();
      throw failure;
    }
    return cluster;
  }

  /** A quorum of 3 needs every vote, so each later payment shows that the wiped member votes. */
  @Test
  void wipedMemberVotesAgainAndAnAuditorReplaysEverything() throws Exception {
    Path wallet = directory.resolve("wallet.key");
    try (TestCluster cluster = startClusterWithDeposit(wallet)) {
      long balance = Long.parseLong(cluster.getBalance(wallet));
      ManagedProcess member = cluster.processes.getNode(1);
      member.stopProcess();
      moveStore(member);
      cluster.runCluster("up").requireSuccess();
      waitForEvent(member, "checkpoint_applied");

      assertDepositIsCredited(cluster, wallet, balance);
    }
  }

  /** Running peers could resume in a new epoch, whose snapshots need no skipped block. */
  @Test
  void wipedMemberFetchesTheSkippedBlocksThatFollowItsSnapshots() throws Exception {
    Path wallet = directory.resolve("wallet.key");
    try (TestCluster cluster = startClusterWithDeposit(wallet)) {
      long balance = Long.parseLong(cluster.getBalance(wallet));
      for (ManagedProcess node : cluster.processes.getNodes()) {
        node.stopProcess();
      }
      ManagedProcess member = cluster.processes.getNode(1);
      moveStore(member);
      waitForCheckpoint(cluster);
      member.startProcess();
      waitForEvent(member, "checkpoint_applied");
      cluster.runCluster("up").requireSuccess();
      waitForEvent(member, "extracts_fetched");

      assertDepositIsCredited(cluster, wallet, balance);
    }
  }

  private static void assertDepositIsCredited(TestCluster cluster, Path wallet, long balance)
      throws Exception {
    cluster.runWallet("deposit", wallet, "--amount", 50).requireSuccess();
    assertThat(cluster.getBalance(wallet)).isEqualTo(Long.toString(balance + 50));
    cluster.requireCleanAudit();
  }

  @Test
  void salvageFetchesTheSkippedDepositFromTheChain() throws Exception {
    Path wallet = directory.resolve("wallet.key");
    try (TestCluster cluster = startClusterWithDeposit(wallet)) {
      String balance = cluster.getBalance(wallet);
      for (ManagedProcess node : cluster.processes.getNodes()) {
        node.stopProcess();
      }
      ManagedProcess member = cluster.processes.getNode(1);
      Object[] salvage = {
        "operator", "salvage", "--dir", member.getFiles().directory(), moveStore(member)
      };
      member.startProcess();
      waitForEvent(member, "checkpoint_applied");
      waitForCheckpoint(cluster);
      member.stopProcess();
      cluster.processes.getChain().stopProcess();

      CommandRun.runMain(salvage).requireFailure("once the chain runs");
      cluster.processes.getChain().startProcess();
      for (int index : new int[] {0, 2, 3}) {
        cluster.processes.getNode(index).startProcess();
      }
      TestCluster.waitUntil(() -> CommandRun.runMain(salvage), run -> run.exitCode() == 0);
      cluster.runCluster("up").requireSuccess();

      assertThat(cluster.getBalance(wallet)).isEqualTo(balance);
      cluster.requireCleanAudit();
    }
  }
}
