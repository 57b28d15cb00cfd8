package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.OperatorRecord;

/** Forks the chain by a wrong use of the skip file, and follows TarnwellChainFork. */
class ForkRunbookIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Every participant of ledger 0 is on the discarded branch. */
  @Test
  void committedDepositOfTheDiscardedBranchIsNotCredited() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 4);
      List<ManagedProcess> kept = listNodes(cluster, 4, 9);
      Path key = prepareWalletAndBackup(cluster);
      Path payeeKey = directory.resolve("payee.key");
      String payee = cluster.createWallet(payeeKey, 0);
      double prefixHeight = readHeight(discarded.get(1));
      stopNodes(kept);
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      assertThat(cluster.getBalance(key)).isEqualTo("940");
      cluster.runWallet("pay", key, "--to", payee, "--amount", 30).requireSuccess();
      forkChain(cluster, discarded, kept);

      followRunbook(cluster, discarded);
      List<ManagedProcess> members = discarded.subList(1, 4);
      // Members that accept the deposit serve at once, and must fail at the check of the balances.
      waitUntil(
          "a wait of the members, or a balance",
          () -> members.stream().allMatch(ForkRunbookIT::isWaiting) || isServing(cluster, key));
      boolean hasWaited = members.stream().allMatch(ForkRunbookIT::isWaiting);
      for (ManagedProcess member : members) {
        waitUntil(
            "height=" + prefixHeight + " on " + member.getName(),
            () -> readHeight(member) >= prefixHeight);
      }
      removeReplacedStores(discarded);

      assertRecovered(cluster, key);
      assertThat(hasWaited).isTrue();
      String payeeBalance = cluster.getBalance(payeeKey);
      expectFailure(
          "discarded-branch-loses-payments", () -> assertThat(payeeBalance).isEqualTo("30"));
    }
  }

  /** Member 5 receives a certificate that the other four have formed on the discarded branch. */
  @Test
  void ledgerWithAMemberOnTheKeptBranchResumes() throws Exception {
    try (TestCluster cluster = startCluster(9, 5)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 5);
      List<ManagedProcess> kept = listNodes(cluster, 5, 9);
      Path key = prepareWalletAndBackup(cluster);
      stopNodes(kept);
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      forkChain(cluster, discarded, kept);
      waitUntil("a refused update", () -> hasLedgerEvent(kept.getFirst(), "invalid_update"));

      followRunbook(cluster, discarded);

      expectStall(cluster, discarded, key);
    }
  }

  /** Ledger 1 credits a debit that follows the discarded deposit. */
  @Test
  void ledgerThatPaidAnotherOnTheDiscardedBranchResumes() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 5);
      List<ManagedProcess> kept = listNodes(cluster, 5, 9);
      Path key = prepareWalletAndBackup(cluster);
      String payee = cluster.createWallet(directory.resolve("payee.key"), 1);
      stopNodes(kept);
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      cluster.runWallet("pay", key, "--to", payee, "--amount", 930).requireSuccess();
      forkChain(cluster, discarded, kept);

      followRunbook(cluster, discarded);

      expectStall(cluster, discarded, key);
    }
  }

  /** Member 3 still runs on the discarded branch while the others recover. */
  @Test
  void ledgerWithALateRepairResumes() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 4);
      List<ManagedProcess> kept = listNodes(cluster, 4, 9);
      Path key = prepareWalletAndBackup(cluster);
      stopNodes(kept);
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      forkChain(cluster, discarded, kept);

      replaceStores(discarded.subList(0, 3));
      for (ManagedProcess member : discarded.subList(1, 3)) {
        waitUntil("a refused update", () -> hasLedgerEvent(member, "invalid_update"));
      }
      replaceStores(discarded.subList(3, 4));

      expectStall(cluster, discarded, key);
    }
  }

  /** Step 5, after which ledger 0 must serve. */
  private static void expectStall(TestCluster cluster, List<ManagedProcess> discarded, Path key)
      throws Exception {
    for (ManagedProcess node : discarded.subList(0, 4)) {
      waitUntil("step 5 on " + node.getName(), () -> hasLedgerEvent(node, "discarded_branch"));
    }
    waitForBlocks(discarded.getFirst(), 10);
    removeReplacedStores(discarded);
    waitUntil(
        "a balance, or a base that no log reaches",
        () ->
            discarded.stream().anyMatch(node -> hasLedgerEvent(node, "base_waiting"))
                || isServing(cluster, key));
    waitForBlocks(discarded.getFirst(), 10);
    boolean isServing = isServing(cluster, key);
    expectFailure("discarded-branch-loses-payments", () -> assertThat(isServing).isTrue());
  }

  /** Ledger 0 pays above the kept branch's tip, and the branches do not differ for that ledger. */
  @Test
  void paymentOnALongerDiscardedBranchSurvives() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 4);
      List<ManagedProcess> kept = listNodes(cluster, 4, 9);
      Path key = prepareWalletAndBackup(cluster);
      Path payeeKey = directory.resolve("payee.key");
      String payee = cluster.createWallet(payeeKey, 0);
      stopNodes(kept);
      waitForBlocks(discarded.getFirst(), 50);
      cluster.runWallet("pay", key, "--to", payee, "--amount", 30).requireSuccess();
      startKeptBranch(cluster, discarded, kept);
      waitForBlocks(kept.getFirst(), 3);

      followRunbook(cluster, discarded);

      assertThat(waitForBalance(cluster, payeeKey)).isEqualTo("30");
      assertThat(discarded).allMatch(node -> hasLedgerEvent(node, "branch_undecided"));
      assertThat(discarded).noneMatch(node -> hasLedgerEvent(node, "discarded_branch"));
    }
  }

  /** Operators 0 to 3 take a snapshot at least every 110 updates, so each one's is hidden. */
  @Test
  void ledgerWithASnapshotOnTheDiscardedBranchResumes() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 4);
      List<ManagedProcess> kept = listNodes(cluster, 4, 9);
      Path key = prepareWalletAndBackup(cluster);
      double prefixHeight = readHeight(discarded.get(1));
      stopNodes(kept);
      cluster.runWallet("deposit", key, "--amount", 40).requireSuccess();
      double depositHeight = readHeight(discarded.get(1));
      waitUntil("120 more updates", () -> readHeight(discarded.get(1)) >= depositHeight + 120);
      forkChain(cluster, discarded, kept);

      followRunbook(cluster, discarded);
      for (ManagedProcess member : discarded.subList(1, 4)) {
        waitUntil("a wait of " + member.getName(), () -> isWaiting(member));
        waitUntil(
            "height=" + prefixHeight + " on " + member.getName(),
            () -> readHeight(member) >= prefixHeight);
      }
      removeReplacedStores(discarded);

      assertRecovered(cluster, key);
    }
  }

  /** The kept branch gets a vault event of ledger 0 below the block that its payment names. */
  @Test
  void paymentOnALongerDiscardedBranchSurvivesAVaultEvent() throws Exception {
    try (TestCluster cluster = startCluster(9)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 4);
      List<ManagedProcess> kept = listNodes(cluster, 4, 9);
      Path key = prepareWalletAndBackup(cluster);
      Path payeeKey = directory.resolve("payee.key");
      String payee = cluster.createWallet(payeeKey, 0);
      stopNodes(kept);
      waitForBlocks(discarded.getFirst(), 50);
      cluster.runWallet("pay", key, "--to", payee, "--amount", 30).requireSuccess();
      startKeptBranch(cluster, discarded, kept);
      waitForBlocks(kept.getFirst(), 3);
      followRunbook(cluster, discarded);

      Path operator = discarded.getFirst().getFiles().directory();
      cluster
          .runJoined(List.of("operator", "liquidity", "add", "--dir", operator), "--amount", 1)
          .requireSuccess();

      ManagedProcess member = discarded.get(1);
      waitUntil(
          "a truncated log, or a balance",
          () -> hasLedgerEvent(member, "discarded_branch") || isServing(cluster, payeeKey));
      expectFailure(
          "vault-event-during-branch-wait",
          () -> assertThat(hasLedgerEvent(member, "discarded_branch")).isFalse());
    }
  }

  /** Only the operator of ledger 0 is on the discarded branch. */
  @Test
  void keptBranchReportsTheForkUntilItIsRepaired() throws Exception {
    try (TestCluster cluster = startCluster(4)) {
      List<ManagedProcess> discarded = listNodes(cluster, 0, 1);
      List<ManagedProcess> kept = listNodes(cluster, 1, 4);
      Path key = prepareWalletAndBackup(cluster);
      stopNodes(kept);
      waitForBlocks(discarded.getFirst(), 3);
      forkChain(cluster, discarded, kept);
      for (ManagedProcess member : kept) {
        waitForForkAlert(member);
      }

      followRunbook(cluster, discarded);

      assertRecovered(cluster, key);
      for (ManagedProcess member : kept) {
        waitUntil(
            "the alert's end", () -> fetchText(member, "/metrics").contains("\"chain_fork\"} 0"));
      }
    }
  }

  private TestCluster startCluster(int operatorCount) throws Exception {
    return startCluster(operatorCount, 3);
  }

  private TestCluster startCluster(int operatorCount, int quorumSize) throws Exception {
    return TestCluster.startCluster(
        directory,
        ClusterSpec.createSpec(operatorCount, quorumSize)
            .withBlockIntervalMs(1000)
            .withSilenceBlocks(300));
  }

  private static List<ManagedProcess> listNodes(TestCluster cluster, int fromId, int toId) {
    return IntStream.range(fromId, toId).mapToObj(cluster.processes::getNode).toList();
  }

  /** Returns the key of a wallet with 900, whose chain account holds 100. */
  private Path prepareWalletAndBackup(TestCluster cluster) throws Exception {
    Path key = directory.resolve("wallet.key");
    cluster.createFundedWallet(key, 0, 1000);
    cluster.runWallet("withdraw", key, "--amount", 100).requireSuccess();
    runChain(cluster, "backup", "--output", directory.resolve("chain.zip"));
    return key;
  }

  private static void runChain(TestCluster cluster, String command, Object... options)
      throws Exception {
    Path config = cluster.processes.getChain().getFiles().getConfigFile();
    cluster.runJoined(List.of("chain", command, "--config", config), options).requireSuccess();
  }

  private static void stopNodes(List<ManagedProcess> nodes) throws Exception {
    for (ManagedProcess node : nodes) {
      node.stopProcess();
    }
  }

  private void startKeptBranch(
      TestCluster cluster, List<ManagedProcess> discarded, List<ManagedProcess> kept)
      throws Exception {
    ManagedProcess chain = cluster.processes.getChain();
    chain.stopProcess();
    stopNodes(discarded);
    FileTrees.deleteTree(chain.getFiles().getDataDirectory().resolve("store"));
    runChain(cluster, "restore", directory.resolve("chain.zip"));
    for (ManagedProcess node : kept) {
      node.startProcess();
    }
    chain.startProcess();
    String awaited = "operators=" + IntStream.range(0, discarded.size()).boxed().toList();
    waitUntil(awaited, () -> fetchText(chain, "/ready").contains(awaited));
    Files.createFile(chain.getFiles().getDataDirectory().resolve("skip-unreachable-nodes"));
    waitUntil("the chain's readiness", () -> fetchText(chain, "/ready").startsWith("200"));
  }

  /** Returns once the kept branch is the longer one. */
  private void forkChain(
      TestCluster cluster, List<ManagedProcess> discarded, List<ManagedProcess> kept)
      throws Exception {
    startKeptBranch(cluster, discarded, kept);
    for (ManagedProcess node : discarded) {
      node.startProcess();
    }
    for (ManagedProcess node : discarded) {
      waitUntil(
          "a fork on " + node.getName(),
          () -> fetchText(node, "/ready").contains("is not the child"));
    }
  }

  /** Steps 1, 3 and 4. */
  private void followRunbook(TestCluster cluster, List<ManagedProcess> discarded) throws Exception {
    cluster.processes.getChain().stopProcess();
    replaceStores(discarded);
    runChain(cluster, "restore", directory.resolve("chain.zip"));
    ManagedProcess chain = cluster.processes.getChain();
    chain.startProcess();
    waitUntil("the chain's readiness", () -> fetchText(chain, "/ready").startsWith("200"));
  }

  private static void replaceStores(List<ManagedProcess> nodes) throws Exception {
    stopNodes(nodes);
    for (ManagedProcess node : nodes) {
      Files.move(node.getFiles().getDataDirectory().resolve("store"), getReplacedStore(node));
      node.startProcess();
    }
  }

  private static void removeReplacedStores(List<ManagedProcess> nodes) throws Exception {
    stopNodes(nodes);
    for (ManagedProcess node : nodes) {
      Files.move(getReplacedStore(node), node.getFiles().directory().resolve("discarded"));
      node.startProcess();
    }
  }

  private static boolean isWaiting(ManagedProcess member) {
    return hasLedgerEvent(member, "discarded_branch") && hasLedgerEvent(member, "recovery_waiting");
  }

  private static boolean isServing(TestCluster cluster, Path key) throws Exception {
    return cluster.runWallet("balance", key, "--timeout", "5s").exitCode() == 0;
  }

  private static Path getReplacedStore(ManagedProcess node) {
    return node.getFiles().getDataDirectory().resolve("store-corrupt-1");
  }

  private static void waitForBlocks(ManagedProcess node, int blockCount) throws Exception {
    double startHeight = readMetric(node, "tarnwell_chain_height ");
    waitUntil(
        blockCount + " more blocks",
        () -> readMetric(node, "tarnwell_chain_height ") >= startHeight + blockCount);
  }

  private static String waitForBalance(TestCluster cluster, Path key) throws Exception {
    return TestCluster.waitUntil(
            () -> cluster.runWallet("balance", key, "--timeout", "5s"), run -> run.exitCode() == 0)
        .getString("balance");
  }

  private static void assertRecovered(TestCluster cluster, Path key) throws Exception {
    assertThat(waitForBalance(cluster, key)).isEqualTo("900");
    assertThat(cluster.runWallet("account", key).getString("balance")).isEqualTo("100");
    try (NetworkClient client = cluster.openClient()) {
      assertThat(TestCluster.listBlocks(client))
          .flatExtracting(Block::operators)
          .noneMatch(OperatorRecord::convicted);
    }
  }

  private static double readHeight(ManagedProcess node) throws InterruptedException {
    return readMetric(node, "tarnwell_replica_certified_height{ledger=\"0\"} ");
  }

  private static double readMetric(ManagedProcess node, String prefix) throws InterruptedException {
    return fetchText(node, "/metrics")
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }

  private static void waitForForkAlert(ManagedProcess node) throws Exception {
    waitUntil(
        "chain_fork on " + node.getName(),
        () -> fetchText(node, "/metrics").contains("\"chain_fork\"} 1"));
  }

  private static boolean hasLedgerEvent(ManagedProcess node, String event) {
    return contentOf(node.getFiles().getLogFile().toFile())
        .lines()
        .anyMatch(line -> isLedgerEvent(line, event));
  }

  private static boolean isLedgerEvent(String line, String event) {
    return line.contains(event) && line.contains("\"ledger\":0");
  }

  /** Returns the status code and the body, or an empty string if the connection fails. */
  private static String fetchText(ManagedProcess process, String path) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(process.getUrl() + path))
            .timeout(TestCluster.TIMEOUT)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException _) {
      return "";
    }
  }

  private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (!condition.call()) {
      assertThat(Instant.now()).as("timeout while waiting for %s", description).isBefore(deadline);
      Thread.sleep(250);
    }
  }
}
