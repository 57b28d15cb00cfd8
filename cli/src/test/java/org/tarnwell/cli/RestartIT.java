package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.StakeEvent;

/** Restarts under load. */
class RestartIT {
  private static final int SILENCE_BLOCKS = 10;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void killingEveryProcessLosesNoAcknowledgedTransfer() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(3000));
        PaymentLoad load = new PaymentLoad(cluster)) {
      for (int round = 0; round < 2; round++) {
        load.waitForPayments(300);
        cluster.processes.killAll();
        cluster.runCluster("up").requireSuccess();
      }
      load.waitForPayments(100);
      load.verifyHistories();
      cluster.requireCleanAudit();
      requireNobodyDeposed(cluster);
    }
  }

  @Test
  void rollingRestartLosesNothingAndDeposesNobody() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory,
                ClusterSpec.createSpec(6, 5)
                    .withBlockIntervalMs(3000)
                    .withSilenceBlocks(SILENCE_BLOCKS));
        PaymentLoad load = new PaymentLoad(cluster)) {
      for (ManagedProcess process : cluster.processes.listProcesses()) {
        load.waitForPayments(100);
        process.stopProcess();
        cluster.runCluster("up").requireSuccess();
      }
      // An operator that never leads again is accused after SILENCE_BLOCKS, and the accusation
      // reaches the chain within two blocks.
      try (NetworkClient client = cluster.openClient()) {
        long lastHeight = client.getChain().getSummary().join().chainHeight() + SILENCE_BLOCKS + 2;
        while (client.getChain().getSummary().join().chainHeight() < lastHeight) {
          load.waitForPayments(100);
        }
      }
      load.verifyHistories();
      cluster.requireCleanAudit();
      requireNobodyDeposed(cluster);
    }
  }

  @Test
  void walletCommandsPayWhileTheChainIsDown() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(3000))) {
      Path payer = directory.resolve("payer.key");
      String payerAddress = cluster.createWallet(payer, 0);
      cluster.runCluster("fund", "--to", payerAddress, "--amount", 1000).requireSuccess();
      // No command has contacted the payee's ledger.
      Path payee = cluster.processes.getNode(2).getFiles().getKeyFile();
      String payeeAddress = cluster.runWallet("address", payee).getString("address");
      Object[] payment = {"--to", payeeAddress, "--amount", 100};

      cluster.processes.getChain().pauseProcess();
      cluster.runWallet("pay", payer, payment).requireSuccess();
      cluster.processes.getChain().killProcess();
      cluster.runWallet("pay", payer, payment).requireSuccess();
      assertThat(cluster.getBalance(payer)).isEqualTo("798");

      Path routeFile = Path.of(cluster.processes.getNetworkFile() + ".routes", "0.v1.json");
      Files.writeString(
          routeFile, Files.readString(routeFile).replace("\"fee\":\"1\"", "\"fee\":\"2\""));
      cluster.runWallet("balance", payer, "--timeout", "2s").requireFailure("chain");
      assertThat(
              cluster
                  .runWallet(
                      "pay",
                      payer,
                      "--to",
                      payeeAddress,
                      "--amount",
                      1,
                      "--id",
                      UUID.randomUUID(),
                      "--timeout",
                      "1s")
                  .getString("status"))
          .isEqualTo("unknown");
    }
  }

  private static void requireNobodyDeposed(TestCluster cluster) throws IOException {
    try (NetworkClient client = cluster.openClient()) {
      List<Block> blocks = TestCluster.listBlocks(client);
      assertThat(blocks)
          .flatMap(Block::epochs)
          .isNotEmpty()
          .allMatch(epoch -> epoch.operator() == epoch.ledger());
      assertThat(blocks)
          .flatMap(Block::stakeEvents)
          .noneMatch(event -> event.kind() == StakeEvent.Kind.SEIZED);
    }
  }
}
