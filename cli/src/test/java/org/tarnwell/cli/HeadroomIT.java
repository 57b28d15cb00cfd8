package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Reason;

/** A hot recipient on ledger 0, which has little liquidity. */
class HeadroomIT {
  private static final int OPERATOR_COUNT = 4;
  private static final long LIQUIDITY = 10_000;
  private static final long AMOUNT = 1_000;
  private static final long OPENING_BALANCE = 1_000_000_000;
  private static final long PAUSE_MS = 50;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** The operator's account is nearly empty, so its node cannot top up. */
  @Test
  void creditsBeyondTheLiquidityAreRefundedAndOthersWaitForAnchors() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(directory, createSpec().withStakeAmount(1));
        NetworkClient client = cluster.openClient()) {
      Wallet recipient = cluster.openWallet(client, 0, 0);
      List<Wallet> payers = openPayers(cluster, client);
      RequestResult oversized =
          payers.getFirst().sendPayment(recipient.getAddress(), 2 * LIQUIDITY, "").join();
      assertThat(oversized.status()).isEqualTo(Status.REFUNDED);
      assertThat(oversized.getReason()).isEqualTo(Reason.NO_HEADROOM);

      List<RequestResult> results = payUntilCredited(payers, recipient, 3 * LIQUIDITY);

      assertThat(results)
          .allMatch(
              result ->
                  result.status() == Status.COMPLETED || result.getReason() == Reason.NO_HEADROOM);
      long creditCount = countCredits(results);
      assertThat(recipient.getBalance().join().getBalance()).isEqualTo(creditCount * AMOUNT);
      waitForTotalBalance(
          payers,
          payers.size() * OPENING_BALANCE - creditCount * (AMOUNT + LedgerSpec.DEFAULT_FEE));
      List<Block> blocks = TestCluster.listBlocks(client);
      assertThat(getVault(blocks, 0, blocks.size()).drawnFromPool())
          .isGreaterThanOrEqualTo(
              creditCount * AMOUNT
                  - LIQUIDITY
                  - createSpec().withStakeAmount(1).getOperatorAccountBalance());
      results.stream()
          .flatMap(result -> Stream.of(result.outcome(), result.decision()))
          .forEach(proof -> requireSolvency(proof.header().getHeader(), blocks));
      cluster.requireCleanAudit();
    }
  }

  @Test
  void topUpsFollowDemandAndASuccessorReplacesTheLiquidity() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(directory, createSpec());
        NetworkClient client = cluster.openClient()) {
      Wallet recipient = cluster.openWallet(client, 0, 0);
      List<Wallet> payers = openPayers(cluster, client);
      assertThat(payUntilCredited(payers, recipient, 6 * LIQUIDITY))
          .allMatch(result -> result.status() == Status.COMPLETED);
      Path operatorDirectory = cluster.processes.getNode(0).getFiles().getKeyFile().getParent();
      Wallet operator = client.loadWallet(cluster.processes.getNode(0).getFiles().getKeyFile());
      long posted = sumLiquidity(client, operator);
      assertThat(posted).isGreaterThanOrEqualTo(2 * LIQUIDITY);
      assertThat(releaseLiquidity(operator, posted).getReason()).isEqualTo(Reason.NO_HEADROOM);

      cluster.runJoined(List.of("operator", "resign", "--dir", operatorDirectory)).requireSuccess();
      Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
      while (releaseLiquidity(operator, sumLiquidity(client, operator)).status()
          != Status.COMPLETED) {
        assertThat(Instant.now()).as("all liquidity is released").isBefore(deadline);
        Thread.sleep(20 * PAUSE_MS);
      }
      assertThat(payUntilCredited(payers, recipient, 2 * LIQUIDITY))
          .allMatch(result -> result.status() == Status.COMPLETED);
      cluster.requireCleanAudit();
    }
  }

  @Test
  void topsUpOnlyForARefundedPaymentThatTheAccountCovers() throws Exception {
    ClusterSpec spec = createSpec().withStakeAmount(LIQUIDITY);
    try (TestCluster cluster = TestCluster.startCluster(directory, spec);
        NetworkClient client = cluster.openClient()) {
      Wallet recipient = cluster.openWallet(client, 0, 0);
      Wallet payer = cluster.openWallet(client, 1, OPENING_BALANCE);
      Wallet operator = client.loadWallet(cluster.processes.getNode(0).getFiles().getKeyFile());
      long initialLiquidity = sumLiquidity(client, operator);
      for (long amount : List.of(2 * spec.getOperatorAccountBalance(), 2 * LIQUIDITY)) {
        assertThat(payer.sendPayment(recipient.getAddress(), amount, "").join().getReason())
            .isEqualTo(Reason.NO_HEADROOM);
      }
      Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
      while (sumLiquidity(client, operator) == initialLiquidity) {
        assertThat(Instant.now()).as("the node tops up").isBefore(deadline);
        Thread.sleep(10 * PAUSE_MS);
      }

      assertThat(sumLiquidity(client, operator) - initialLiquidity).isEqualTo(LIQUIDITY * 5 / 4);
    }
  }

  /** Ledger 0 has no balances, so only its traffic requires liquidity. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.createSpec(OPERATOR_COUNT, 3).withBlockIntervalMs(3000);
    return spec.withLedger(
        0,
        new LedgerSpec(
            spec.ledgers().getFirst().members(),
            List.of(),
            0,
            LIQUIDITY,
            LedgerSpec.DEFAULT_FEE,
            0));
  }

  private static List<Wallet> openPayers(TestCluster cluster, NetworkClient client)
      throws IOException {
    List<Wallet> payers = new ArrayList<>();
    for (int ledger = 1; ledger < OPERATOR_COUNT; ledger++) {
      payers.add(cluster.openWallet(client, ledger, OPENING_BALANCE));
    }
    return payers;
  }

  private static RequestResult releaseLiquidity(Wallet provider, long amount) {
    return provider.submitAction(UUID.randomUUID(), new Action.ReleaseLiquidity(amount)).join();
  }

  private static long sumLiquidity(NetworkClient client, Wallet provider) {
    return TestCluster.listBlocks(client).stream()
        .flatMap(block -> block.vaultEvents().stream())
        .filter(
            event ->
                event.ledger() == 0
                    && event.kind() == VaultEvent.Kind.ADD_LIQUIDITY
                    && provider.getAddress().key().equals(event.account()))
        .mapToLong(VaultEvent::amount)
        .sum();
  }

  private static List<RequestResult> payUntilCredited(
      List<Wallet> payers, Wallet recipient, long totalAmount) throws InterruptedException {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    List<RequestResult> results = new ArrayList<>();
    while (countCredits(results) * AMOUNT < totalAmount) {
      assertThat(Instant.now()).as("credits resume").isBefore(deadline);
      // One round exceeds the headroom, so the wait for it does not depend on the speed of the
      // machine.
      List<CompletableFuture<RequestResult>> round = new ArrayList<>();
      for (int index = 0; index < 2 * LIQUIDITY / AMOUNT; index++) {
        round.add(
            payers.get(index % payers.size()).sendPayment(recipient.getAddress(), AMOUNT, ""));
      }
      round.forEach(payment -> results.add(payment.join()));
      Thread.sleep(PAUSE_MS);
    }
    return results;
  }

  private static long countCredits(List<RequestResult> results) {
    return results.stream().filter(result -> result.status() == Status.COMPLETED).count();
  }

  /** A refund reaches the payer's balance after the payer has seen the refusal. */
  private static void waitForTotalBalance(List<Wallet> wallets, long expectedBalance)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (sumBalances(wallets) < expectedBalance && Instant.now().isBefore(deadline)) {
      Thread.sleep(PAUSE_MS);
    }
    assertThat(sumBalances(wallets)).isEqualTo(expectedBalance);
  }

  private static long sumBalances(List<Wallet> wallets) {
    return wallets.stream().mapToLong(wallet -> wallet.getBalance().join().getBalance()).sum();
  }

  /** Checks P4 against the vault in the newest block that the header has booked. */
  private static void requireSolvency(Header header, List<Block> blocks) {
    assertThat(header.totals().balances() + header.totals().pendingOutbound())
        .as("liabilities of %s", header)
        .isLessThanOrEqualTo(getVault(blocks, header.ledger(), header.chainHeight()).balance());
  }

  private static Vault getVault(List<Block> blocks, int ledger, long chainHeight) {
    return blocks.stream()
        .limit(chainHeight)
        .flatMap(block -> block.ledgers().stream())
        .filter(record -> record.id() == ledger)
        .toList()
        .getLast()
        .vault();
  }
}
