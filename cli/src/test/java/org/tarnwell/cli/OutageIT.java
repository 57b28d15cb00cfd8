package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.wallet.WalletCommandRunner;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;

/**
 * What the commands report during and after failures. Each test leaves the shared cluster whole.
 */
class OutageIT {
  private static final int SILENCE_BLOCKS = 12;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir Path directory;
  private Path payer;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            clusterDirectory,
            ClusterSpec.createSpec(6, 5)
                .withBlockIntervalMs(2000)
                .withSilenceBlocks(SILENCE_BLOCKS));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      cluster.requireCleanAudit();
    }
  }

  @BeforeEach
  void createWallet() throws Exception {
    payer = directory.resolve("payer.key");
    cluster.createFundedWallet(payer, 0, 1000);
  }

  @AfterEach
  void restartProcesses() throws Exception {
    cluster.runCluster("up").requireSuccess();
  }

  @Test
  void recoveryWithoutTheChainRetiresTheKeyAndIsUnfinished() throws Exception {
    Path shop = directory.resolve("shop.key");
    String address = cluster.createWallet(shop, 1);
    String publicKey = cluster.runWallet("keys", shop).requireSuccess().getString("signing_key");
    String payerAddress = cluster.runWallet("balance", payer).getString("address");
    String holdId =
        cluster
            .runWallet(
                "hold create", payer, "--to", address, "--amount", 50, "--public-key", publicKey)
            .requireSuccess()
            .getString("id");
    Callable<CommandRun> captureTooMuch =
        () ->
            cluster.runWallet(
                "hold capture", shop, "--payer", payerAddress, "--hold", holdId, "--amount", 51);
    assertThat(captureTooMuch.call().getString("reason")).isEqualTo("limit_exceeded");

    cluster.processes.getChain().killProcess();
    Path recoveryKey = directory.resolve("shop.key.recovery");
    CommandRun recovery =
        cluster.runWallet("recover", recoveryKey, "--output", directory.resolve("new.key"));

    assertThat(recovery.requireFailure("have not confirmed the new key").exitCode()).isEqualTo(4);
    assertThat(recovery.getString("status")).isEqualTo("unknown");
    TestCluster.waitUntil(captureTooMuch, run -> !run.output().contains("limit_exceeded"));
  }

  @Test
  void withdrawalAndDepositAreUnknownUntilTheChainReturns() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    UUID withdrawalId = UUID.randomUUID();
    cluster.processes.getChain().pauseProcess();
    CommandRun deposit = cluster.runWallet("deposit", payer, "--amount", 40, "--timeout", "2s");
    assertThat(deposit.requireFailure("--id " + deposit.getString("id")).exitCode()).isEqualTo(4);
    cluster.processes.getChain().killProcess();
    assertThat(
            cluster
                .runWallet(
                    "withdraw", payer, "--amount", 300, "--id", withdrawalId, "--timeout", "3s")
                .exitCode())
        .isEqualTo(4);
    assertThat(cluster.getBalance(payer)).isEqualTo("600");
    assertThat(
            cluster
                .runWallet("status", payer, "--id", withdrawalId, "--timeout", "1s")
                .getString("status"))
        .isEqualTo("unknown");

    cluster.runCluster("up").requireSuccess();
    // The ledger's nodes submit the payout, without any command of the wallet.
    TestCluster.waitUntil(
        () -> cluster.runWallet("account", payer), run -> run.getString("balance").equals("400"));
    cluster.runWallet("status", payer, "--id", withdrawalId).requireSuccess();
    for (int repeat = 0; repeat < 2; repeat++) {
      cluster
          .runWallet("deposit", payer, "--amount", 40, "--id", deposit.getString("id"))
          .requireSuccess();
    }
    assertThat(cluster.getBalance(payer)).isEqualTo("640");
  }

  @Test
  void waitWithoutATimeoutOutlastsAnOutageAtItsStart() throws Exception {
    Path payee = directory.resolve("payee.key");
    cluster.createWallet(payee, 0);
    String uri = cluster.runWallet("request", payee, "--amount", 1).getString("uri");
    cluster.runWallet("pay", payer, "--request", uri).requireSuccess();
    DelayingTransport transport = new DelayingTransport();
    transport.isDisconnected = true;
    try (NetworkClient client =
        NetworkClient.openNetwork(
            cluster.processes.getNetworkFile(),
            ClientOptions.DEFAULTS.withTransport(transport).withTimeout(Duration.ofSeconds(2)))) {
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS)
          .execute(() -> transport.isDisconnected = false);
      assertThat(
              WalletCommandRunner.runWait(
                  client,
                  "--network",
                  cluster.processes.getNetworkFile(),
                  "--key",
                  payee,
                  "--request",
                  uri))
          .isZero();
    }
  }

  @Test
  void failedWriteOfAReceiptBlocksNoRepeat() throws Exception {
    String payee = cluster.createWallet(directory.resolve("payee.key"), 0);
    Path network = cluster.processes.getNetworkFile();
    Path receipt = directory.resolve("receipt.json");
    List<Object> arguments = new ArrayList<>(List.of("wallet", "pay", "--network", network));
    arguments.addAll(List.of("--key", payer, "--to", payee, "--amount", 1));
    arguments.addAll(List.of("--id", UUID.randomUUID(), "--receipt", receipt));
    ProcessBuilder limited = CommandRun.createBuilder(Map.of(), arguments.toArray());
    limited.command().addAll(0, List.of("prlimit", "--fsize=1500", "--"));
    assertThat(CommandRun.runProcess(limited).requireSuccess().errors())
        .contains("receipt was not saved");

    CommandRun.runMain(arguments.toArray()).requireSuccess();
    CommandRun.runMain("receipt", "verify", "--network", network, receipt).requireSuccess();
    assertThat(cluster.getBalance(payer)).isEqualTo("998");
  }

  @Test
  void ledgerWithoutAMajorityIsStalledEverywhere() throws Exception {
    CommandRun before = cluster.runCluster("status").requireSuccess();
    int operator = (Integer) before.getValue("ledgers", 0, "operator");
    List<Integer> members =
        ((List<?>) before.getValue("ledgers", 0, "members"))
            .stream().map(Integer.class::cast).filter(member -> member != operator).toList();
    cluster.processes.getNode(members.getFirst()).killProcess();
    CommandRun degraded = waitForHealth("degraded");
    assertThat(degraded.getString("ledgers", 0, "state")).isEqualTo("active");
    assertThat(degraded.getValue("ledgers", 0, "leader")).isEqualTo(operator);
    cluster.processes.getNode(members.get(1)).killProcess();
    cluster.processes.getNode(members.get(2)).killProcess();
    assertThat(waitForHealth("stalled").getString("ledgers", 0, "state")).isEqualTo("stalled");
    assertThat(
            CommandRun.runMain(
                    "ledgers", "list", "--json", "--network", cluster.processes.getNetworkFile())
                .getString("ledgers", 0, "health"))
        .isEqualTo("stalled");
    TestCluster.waitUntil(
            () -> runOperator(operator, "status"),
            run -> run.errors().contains("ledger=0 is stalled"))
        .requireFailure("voting members");
  }

  @Test
  void documentedJobsRunWhileTheOperatorIsDeadAndItsStakeIsSeized() throws Exception {
    int operator = (Integer) cluster.runCluster("status").getValue("ledgers", 1, "operator");
    assertThat(
            TestCluster.waitUntil(() -> runOperator(operator, "status"), run -> run.exitCode() == 0)
                .getString("stakes", 0, "status"))
        .isEqualTo("posted");
    cluster.createFundedWallet(directory.resolve("alice.key"), 1, 10_000);
    String address = cluster.createWallet(directory.resolve("bob.key"), 3);
    Files.createSymbolicLink(directory.resolve("net"), cluster.processes.getDirectory());
    cluster.processes.getNode(operator).killProcess();
    cluster
        .runWallet("pay", directory.resolve("alice.key"), "--to", address, "--amount", 1)
        .requireSuccess();
    assertThat(cluster.runCluster("status").getValue("ledgers", 1, "operator")).isEqualTo(operator);
    for (String heading :
        List.of("Run a payroll", "Take a payment and refund it", "Recover from a stolen key")) {
      CommandRun.runDocumentedScript("docs/cli.md", heading, directory, Map.of("BOB", address))
          .requireSuccess();
    }
    assertThat(cluster.getBalance(directory.resolve("bob.key"))).isEqualTo("1500");
    assertThat(cluster.getBalance(directory.resolve("alice-2.key"))).isEqualTo("8495");

    CommandRun status =
        TestCluster.waitUntil(
            () -> runOperator(operator, "status"),
            run -> run.getString("stakes", 0, "status").equals("seized"));
    status.requireFailure("run the node before block " + status.getValue("stakes", 0, "deadline"));
    assertThat(status.getString("stakes", 0, "amount"))
        .isEqualTo(Long.toString(ClusterSpec.DEFAULT_STAKE_AMOUNT));
    cluster
        .runWallet("pay", directory.resolve("alice-2.key"), "--to", address, "--amount", 1)
        .requireSuccess();
    cluster.runCluster("up").requireSuccess();
    TestCluster.waitUntil(
        () -> runOperator(operator, "status"), run -> run.output().contains("\"redeemed\""));
  }

  @Test
  void ledgerStaysPayableAfterItsOperatorResignsAndReleasesItsLiquidity() throws Exception {
    int ledger = 2;
    String address = cluster.createFundedWallet(directory.resolve("payee.key"), ledger, 1_000_000);
    Object[] releaseAll = {"--ledger", ledger, "--amount", LedgerSpec.DEFAULT_LIQUIDITY};
    runOperator(ledger, "liquidity release", releaseAll).requireFailure("no_headroom");
    runOperator(ledger, "resign", "--ledger", ledger).requireSuccess();
    assertThat(runOperator(ledger, "status").output()).contains("\"unbonding\"");
    TestCluster.waitUntil(
        () -> runOperator(ledger, "liquidity release", releaseAll), run -> run.exitCode() == 0);
    cluster.runWallet("pay", payer, "--to", address, "--amount", 900).requireSuccess();
  }

  private static CommandRun waitForHealth(String expected) throws Exception {
    return TestCluster.waitUntil(
        () -> cluster.runCluster("status"),
        run -> run.getString("ledgers", 0, "health").equals(expected));
  }

  private static CommandRun runOperator(int index, String command, Object... options)
      throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(("operator " + command).split(" ")));
    arguments.addAll(
        List.of("--json", "--dir", cluster.processes.getNode(index).getFiles().directory()));
    return cluster.runJoined(arguments, options);
  }
}
