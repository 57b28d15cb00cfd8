package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * Restores the chain from a backup that lacks a deposit, and skips every node that holds it: the
 * participants of ledger 0 and one more.
 */
class ChainJournalIT {
  private static final int HOLDER_COUNT = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void survivingJournalKeepsTheDepositAndThePaymentsAfterIt() throws Exception {
    try (TestCluster cluster = startCluster()) {
      Path key = prepareWalletAndBackup(cluster);
      Path payeeKey = directory.resolve("payee.key");
      String payee = cluster.createWallet(payeeKey, 1);
      stopNodes(listOthers(cluster));
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      cluster.runWallet("pay", key, "--to", payee, "--amount", 930).requireSuccess();
      String balance = cluster.getBalance(key);
      List<Block> published = listBlocks(cluster);

      restoreAndSkipHolders(cluster, false);
      assertThat(listBlocks(cluster)).startsWith(published.toArray(Block[]::new));
      startNodes(listHolders(cluster));

      cluster.runWallet("deposit", key, "--amount", 5).requireSuccess();
      assertThat(Long.parseLong(cluster.getBalance(key))).isEqualTo(Long.parseLong(balance) + 5);
      assertThat(cluster.getBalance(payeeKey)).isEqualTo("930");
      assertThat(cluster.runWallet("account", key).getString("balance")).isEqualTo("55");
      requireNoConviction(cluster);
      cluster.requireCleanAudit();
    }
  }

  /** The administrator has wrongly declared the holders gone, so the chain forks. */
  @Test
  void nodesStopWhenTheChainContradictsTheirBlocks() throws Exception {
    try (TestCluster cluster = startCluster()) {
      Path key = prepareWalletAndBackup(cluster);
      stopNodes(listOthers(cluster));
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();

      restoreAndSkipHolders(cluster, true);
      startNodes(listHolders(cluster));

      for (ManagedProcess node : listHolders(cluster)) {
        waitUntil("the exit of " + node.getName(), () -> !node.isRunning());
        assertThat(node.getFiles().getLogFile())
            .content()
            .contains("process_halted", "is not the child of this node's");
      }
      for (ManagedProcess node : listOthers(cluster)) {
        node.requireRunning();
      }
      requireNoConviction(cluster);
    }
  }

  private TestCluster startCluster() throws Exception {
    return TestCluster.startCluster(
        directory, ClusterSpec.createSpec(9, 3).withBlockIntervalMs(1000).withSilenceBlocks(300));
  }

  private static List<ManagedProcess> listHolders(TestCluster cluster) {
    return cluster.processes.getNodes().subList(0, HOLDER_COUNT);
  }

  private static List<ManagedProcess> listOthers(TestCluster cluster) {
    return cluster.processes.getNodes().subList(HOLDER_COUNT, 9);
  }

  /** Returns the key of a wallet with 900, whose chain account holds 100. */
  private Path prepareWalletAndBackup(TestCluster cluster) throws Exception {
    Path key = directory.resolve("wallet.key");
    cluster.createFundedWallet(key, 0, 1000);
    cluster.runWallet("withdraw", key, "--amount", 100).requireSuccess();
    Path backup = directory.resolve("chain.zip");
    runChain(cluster, "backup", "--output", backup).requireSuccess();
    try (ZipFile archive = new ZipFile(backup.toFile())) {
      assertThat(archive.stream().map(ZipEntry::getName))
          .isNotEmpty()
          .noneMatch(name -> name.contains("journal"));
    }
    return key;
  }

  private void restoreAndSkipHolders(TestCluster cluster, boolean losesJournal) throws Exception {
    ManagedProcess chain = cluster.processes.getChain();
    chain.stopProcess();
    stopNodes(listHolders(cluster));
    FileTrees.deleteTree(chain.getFiles().getDataDirectory().resolve("store"));
    if (losesJournal) {
      Files.move(chain.getFiles().directory().resolve("journal"), directory.resolve("lost"));
      // A reboot also removes this record of the published height.
      NetworkDescriptor network;
      try (NetworkClient client = cluster.openClient()) {
        network = client.getNetwork();
      }
      Hash keyHash = Hashing.hashBytes(network.chainKey().getArray());
      Files.delete(
          Path.of(
              "/dev/shm/tarnwell-chain-" + Hashing.combineHashes(network.networkId(), keyHash)));
    }
    runChain(cluster, "restore", directory.resolve("chain.zip")).requireSuccess();
    runChain(cluster, "skip-wait", "--operators", "0").requireFailure("not running");
    startNodes(listOthers(cluster));
    chain.startProcess();
    String awaited = (losesJournal ? "all" : "enough") + " nodes of operators=[0, 1, 2, 3, 4] ";
    waitUntil(awaited, () -> fetchText(chain.getUrl() + "/ready").contains(awaited));
    runChain(cluster, "skip-wait", "--operators", "4,5").requireFailure("nothing was skipped");
    runChain(cluster, "skip-wait", "--operators", "0,1,2,3,4").requireSuccess();
    waitUntil(
        "the chain's readiness", () -> fetchText(chain.getUrl() + "/ready").startsWith("200"));
  }

  private static CommandRun runChain(TestCluster cluster, String command, Object... options)
      throws Exception {
    Path config = cluster.processes.getChain().getFiles().getConfigFile();
    return cluster.runJoined(List.of("chain", command, "--config", config), options);
  }

  private static void startNodes(List<ManagedProcess> nodes) throws IOException {
    for (ManagedProcess node : nodes) {
      node.startProcess();
    }
  }

  private static void stopNodes(List<ManagedProcess> nodes) throws Exception {
    for (ManagedProcess node : nodes) {
      node.stopProcess();
    }
  }

  private static List<Block> listBlocks(TestCluster cluster) throws IOException {
    try (NetworkClient client = cluster.openClient()) {
      return TestCluster.listBlocks(client);
    }
  }

  private static void requireNoConviction(TestCluster cluster) throws IOException {
    assertThat(listBlocks(cluster))
        .flatExtracting(Block::operators)
        .noneMatch(OperatorRecord::convicted);
  }

  /** Returns the status code and the body, or an empty string if the connection fails. */
  static String fetchText(String url) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).timeout(TestCluster.TIMEOUT).build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException _) {
      return "";
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (!condition.call()) {
      assertThat(Instant.now()).as("timeout while waiting for %s", description).isBefore(deadline);
      Thread.sleep(250);
    }
  }
}
