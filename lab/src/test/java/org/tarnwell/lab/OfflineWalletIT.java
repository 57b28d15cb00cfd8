package org.tarnwell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.ByzantineNode;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.server.NodeServer;

/**
 * A wallet is offline while its operator steals, the successor vanishes and every original member
 * is replaced. It then needs only its key file and network.json.
 */
class OfflineWalletIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int OPERATOR_COUNT = 9;
  private static final int PAYER_LEDGER = OPERATOR_COUNT - 1;

  /** Operators 0 to 3 hold ledger 0 at genesis. They sit on no other quorum. */
  private static final int ORIGINAL_COUNT = 4;

  private static final String THEFT_FILE = "steal";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Receipt> receipts = new ArrayList<>();

  /** A node that starts forging transfers once its directory contains {@link #THEFT_FILE}. */
  public static final class ThiefMain {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    public static void main(String[] arguments) throws IOException {
      Path configFile = Path.of(arguments[0]);
      NodeServer.runServer(
          configFile,
          (settings, store, host) -> {
            ByzantineNode node =
                new ByzantineNode(settings, store, host, () -> Runtime.getRuntime().halt(1));
            pollTrigger(configFile.resolveSibling(THEFT_FILE), node, host);
            return node;
          });
    }

    private static void pollTrigger(Path trigger, ByzantineNode node, NodeHost host) {
      node.setBehavior(Behavior.FORGE_TRANSFER, Files.exists(trigger));
      host.scheduleTask(POLL_INTERVAL_MICROS, () -> pollTrigger(trigger, node, host));
    }
  }

  @Test
  void walletRecoversAfterEveryOriginalNodeIsGone() throws Exception {
    LocalCluster cluster =
        new ClusterBuilder(createSpec())
            .setLaunchOptions(
                new LaunchOptions(
                    ThiefMain.class.getName(), null, List.of("-XX:TieredStopAtLevel=1")))
            .buildCluster(directory.resolve("cluster"));
    Path keyFile = directory.resolve("offline.key");
    try {
      cluster.startAll(TIMEOUT);
      Address payer = replaceAllNodes(cluster, keyFile);
      recoverWallet(cluster.getNetworkFile(), keyFile, payer);
    } finally {
      cluster.killAll();
    }
  }

  private static ClusterSpec createSpec() {
    List<LedgerSpec> ledgers = new ArrayList<>(List.of(LedgerSpec.createSpec(List.of(1, 2, 3))));
    for (int ledger = 1; ledger < OPERATOR_COUNT; ledger++) {
      int first = ledger + 1;
      ledgers.add(
          LedgerSpec.createSpec(
              IntStream.range(first, first + 3)
                  .mapToObj(
                      index ->
                          ORIGINAL_COUNT
                              + Math.floorMod(
                                  index - ORIGINAL_COUNT, OPERATOR_COUNT - ORIGINAL_COUNT))
                  .toList()));
    }
    return ClusterSpec.createSpec(ledgers).withBlockIntervalMs(2000).withSilenceBlocks(8);
  }

  /** Pays the wallet once in every epoch, and returns the payer's address. */
  private Address replaceAllNodes(LocalCluster cluster, Path keyFile) throws Exception {
    try (NetworkClient client = openClient(cluster.getNetworkFile())) {
      KeyFiles.createKeyFile(keyFile, 0);
      Address wallet = client.loadWallet(keyFile).getAddress();
      requireCompleted(client.loadWallet(keyFile).openWallet());
      Wallet payer = client.loadWallet(cluster.getNode(PAYER_LEDGER).getFiles().getKeyFile());
      payWallet(payer, wallet);

      Files.createFile(cluster.getNode(0).getFiles().directory().resolve(THEFT_FILE));
      EpochRecord epoch = waitUntilRemoved(client, 0);
      PublicKey thief =
          KeyFiles.readKeyFile(cluster.getNode(0).getFiles().getKeyFile()).getPublicKey();
      assertThat(client.getChain().getAccount(thief).join().operator().convicted()).isTrue();
      cluster.getNode(0).killProcess();
      payWallet(payer, wallet);

      // The successor goes first, then each original member that is left.
      Set<Integer> victims = new LinkedHashSet<>(List.of(epoch.operator(), 1, 2, 3));
      assertThat(victims).hasSize(3);
      for (int victim : victims) {
        cluster.getNode(victim).killProcess();
        epoch = waitUntilRemoved(client, victim);
        payWallet(payer, wallet);
      }
      assertThat(epoch.operator()).isGreaterThanOrEqualTo(ORIGINAL_COUNT);
      assertThat(epoch.listMembers()).allMatch(member -> member >= ORIGINAL_COUNT);
      return payer.getAddress();
    }
  }

  private void recoverWallet(Path networkFile, Path keyFile, Address payer) throws IOException {
    long startNs = System.nanoTime();
    try (NetworkClient client = openClient(networkFile)) {
      Wallet wallet = client.loadWallet(keyFile);
      WalletView view = wallet.getHistory(0, Limits.MAX_HISTORY_PAGE_ENTRIES).join();
      System.out.printf(
          "Read the offline wallet's balance and history in %d ms%n",
          (System.nanoTime() - startNs) / 1_000_000);
      assertThat(view.getBalance()).isEqualTo(1000L * receipts.size());
      assertThat(view.entries().getFirst().type()).isEqualTo(EntryType.OPEN);
      assertThat(view.entries().subList(1, view.entries().size()))
          .extracting(entry -> entry.computeHash())
          .isEqualTo(
              receipts.stream().map(receipt -> receipt.credit().result().computeHash()).toList());
      receipts.forEach(receipt -> client.verifyReceipt(receipt).join());

      requireCompleted(wallet.sendPayment(payer, 99, "back online"));
      PublicKey account = wallet.getAddress().key();
      requireCompleted(wallet.withdrawFunds(UUID.randomUUID(), account, view.getBalance() - 100));
      assertThat(client.getChain().getAccount(account).join().balance())
          .isEqualTo(view.getBalance() - 100);
      assertThat(wallet.getBalance().join().getBalance()).isZero();
    }
  }

  private static EpochRecord waitUntilRemoved(NetworkClient client, int operator)
      throws InterruptedException {
    return ChainQueries.waitForEpoch(
        client.getChain(),
        0,
        TIMEOUT,
        "operator " + operator + " is removed",
        epoch -> epoch.operator() != operator && epoch.findSeat(operator) == null);
  }

  private void payWallet(Wallet payer, Address wallet) {
    receipts.add(
        requireCompleted(payer.sendPayment(wallet, 1000, "payment " + receipts.size()))
            .getReceipt());
  }

  private static RequestResult requireCompleted(CompletableFuture<RequestResult> request) {
    RequestResult result = request.join();
    assertThat(result.status()).as(result.detail()).isEqualTo(RequestResult.Status.COMPLETED);
    return result;
  }

  private static NetworkClient openClient(Path networkFile) throws IOException {
    return NetworkClient.openNetwork(networkFile, ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }
}
