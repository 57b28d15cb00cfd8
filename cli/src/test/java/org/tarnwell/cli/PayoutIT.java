package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.PublicKey;

/** A ledger's nodes pay a withdrawal that no client ever brings to the chain. */
class PayoutIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void paysAWithdrawalThroughAChainOutageARestartAndTheOperatorsLoss() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(6, 5).withBlockIntervalMs(2000))) {
      PublicKey account;
      try (NetworkClient client = cluster.openClient()) {
        Wallet wallet = cluster.openWallet(client, 0, 1000);
        account = wallet.getAddress().key();
        cluster.processes.getChain().killProcess();
        var _ = wallet.withdrawFunds(UUID.randomUUID(), account, 700);
        waitUntil("the wallet is debited", () -> wallet.getBalance().join().getBalance() == 300);
      }
      cluster.processes.killAll();
      cluster.processes.getChain().startProcess();
      for (int node = 1; node < 6; node++) {
        cluster.processes.getNode(node).startProcess();
      }

      try (NetworkClient client = cluster.openClient()) {
        waitUntil(
            "the account is paid",
            () ->
                client
                    .getChain()
                    .getAccount(account)
                    .handle((fact, _) -> fact != null && fact.balance() == 700)
                    .join());
      }
    }
  }

  private static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as(description).isBefore(deadline);
      Thread.sleep(200);
    }
  }
}
