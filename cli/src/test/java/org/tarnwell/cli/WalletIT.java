package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runTarnwell;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** The main job and bad input, through the command line. The tests share one cluster. */
class WalletIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir Path directory;
  private Path payer;
  private Path payee;
  private String payeeAddress;

  @BeforeAll
  static void startCluster() throws Exception {
    Path path = clusterDirectory.resolve("cluster");
    runTarnwell(
            "cluster",
            "up",
            "--dir",
            path,
            "--operators",
            4,
            "--quorum-size",
            3,
            "--block-interval",
            "2s")
        .requireSuccess();
    cluster = new TestCluster(clusterDirectory, LocalCluster.openCluster(path));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      cluster.requireCleanAudit();
      assertThat(cluster.runCluster("down").requireSuccess().output())
          .contains("\"pid\":null")
          .doesNotContainPattern("\"pid\":[0-9]");
    }
  }

  @BeforeEach
  void createWallets() throws Exception {
    payer = directory.resolve("payer.key");
    payee = directory.resolve("payee.key");
    try (NetworkClient client = cluster.openClient()) {
      KeyFiles.createKeyFile(payer, 0);
      KeyFiles.createKeyFile(payee, 1);
      client.loadWallet(payer).openWallet().join();
      client.loadWallet(payee).openWallet().join();
      payeeAddress = client.loadWallet(payee).getAddress().toString();
      client
          .loadWallet(cluster.processes.getNode(0).getFiles().getKeyFile())
          .sendPayment(client.loadWallet(payer).getAddress(), 1000, "")
          .join();
    }
  }

  @Test
  void paysAcrossLedgersAndVerifiesTheReceipt() throws Exception {
    Path key = directory.resolve("new.key");
    Path receipt = directory.resolve("receipt.json");
    String address = cluster.withLauncher().createWallet(key, 2);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
        .isEqualTo("rw-------");
    cluster.runCluster("fund", "--to", address, "--amount", 5000).requireSuccess();

    CommandRun payment =
        cluster
            .withLauncher()
            .runWallet(
                "pay",
                key,
                "--to",
                payeeAddress,
                "--amount",
                1200,
                "--memo",
                "=1+é",
                "--receipt",
                receipt)
            .requireSuccess();
    assertThat(payment.getString("status")).isEqualTo("completed");
    assertThat(
            cluster
                .runWallet("status", key, "--id", payment.getString("id"))
                .requireSuccess()
                .output())
        .isEqualTo(payment.output());
    assertThat(cluster.getBalance(key)).isEqualTo("3799");
    CommandRun history = cluster.runWallet("history", payee, "--after", 1).requireSuccess();
    assertThat(history.getValue("entries", 0, "sequence")).isEqualTo(2);
    assertThat(history.getString("entries", 0, "balance")).isEqualTo("1200");
    assertThat(history.getString("entries", 0, "counterparty")).isEqualTo(address);

    Path network = cluster.processes.getNetworkFile();
    assertThat(
            CommandRun.runMain("wallet", "history", "--network", network, "--key", payee, "--csv")
                .requireSuccess()
                .output())
        .hasLineCount(3)
        .contains(",\"'=1+é\",");
    assertThat(
            runTarnwell("receipt", "verify", "--network", network, receipt, "--json")
                .requireSuccess()
                .getString("to"))
        .isEqualTo(payeeAddress);
    Files.writeString(
        receipt, Files.readString(receipt).replace("\"amount\": \"1200\"", "\"amount\": \"1201\""));
    runTarnwell("receipt", "verify", "--network", network, receipt)
        .requireFailure("proves no payment");
    assertThat(cluster.runCluster("status").requireSuccess().getString("ledgers", 3, "state"))
        .isEqualTo("active");
  }

  @Test
  void oneIdPaysOnceAcrossConcurrentAndLaterInvocations() throws Exception {
    UUID id = UUID.randomUUID();
    Callable<CommandRun> payment =
        () ->
            cluster
                .withLauncher()
                .runWallet("pay", payer, "--to", payeeAddress, "--amount", 100, "--id", id);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<CommandRun> run : executor.invokeAll(List.of(payment, payment))) {
        run.get().requireSuccess();
      }
    }
    payment.call().requireSuccess();
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 101, "--id", id)
        .requireFailure("different content");
    assertThat(cluster.getBalance(payer)).isEqualTo("899");
    assertThat(cluster.getBalance(payee)).isEqualTo("100");
  }

  @Test
  void interruptedPaymentIsResentAndAnExpiredOneStaysExpired() throws Exception {
    UUID liveId = UUID.randomUUID();
    UUID expiredId = UUID.randomUUID();
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      Address recipient = Address.parseAddress(payeeAddress);
      storePendingRequest(wallet.preparePayment(liveId, recipient, 100, "").join());
      storePendingRequest(
          wallet.signRequest(expiredId, 0, new Action.Transfer(recipient, 100, 1, "")));
    }
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 10, "--id", liveId)
        .requireFailure("different content");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 100, "--id", liveId)
        .requireSuccess();
    assertThat(cluster.runWallet("status", payer, "--id", expiredId).getString("status"))
        .isEqualTo("expired");
    Path copy = Files.copy(payer, directory.resolve("other-machine.key"));
    for (Path key : List.of(payer, payer, copy)) {
      CommandRun repeat =
          cluster.runWallet("pay", key, "--to", payeeAddress, "--amount", 100, "--id", expiredId);
      assertThat(repeat.getString("status")).isEqualTo("expired");
      assertThat(repeat.exitCode()).isEqualTo(3);
    }
    assertThat(cluster.getBalance(payee)).isEqualTo("100");
  }

  @Test
  void payeeGetsTheStatusAndTheReceipt() throws Exception {
    String id =
        cluster
            .runWallet("pay", payer, "--to", payeeAddress, "--amount", 70, "--memo", "rent")
            .requireSuccess()
            .getString("id");
    Path receipt = directory.resolve("receipt.json");
    String from = cluster.runWallet("address", payer).getString("address");
    cluster.runWallet("status", payee, "--id", id).requireFailure("--from");
    CommandRun status =
        cluster
            .runWallet("status", payee, "--id", id, "--from", from, "--receipt", receipt)
            .requireSuccess();
    assertThat(status.getString("from")).isEqualTo(from);
    assertThat(status.getString("memo")).isEqualTo("rent");
    assertThat(cluster.verifyReceipt(receipt).getString("amount")).isEqualTo("70");
    assertThat(receipt).content().doesNotContain("\"balance\"");
  }

  @Test
  void equalConcurrentOrdersApplyOnceEach() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 500).requireSuccess();
    UUID id = UUID.randomUUID();
    Callable<CommandRun> deposit = () -> cluster.runWallet("deposit", payer, "--amount", 100);
    Callable<CommandRun> repeated =
        () -> cluster.runWallet("deposit", payer, "--amount", 30, "--id", id);
    Path operator = cluster.processes.getNode(3).getFiles().directory();
    Path operatorKey = operator.resolve("key.json");
    long before = Long.parseLong(cluster.runWallet("account", operatorKey).getString("balance"));
    Callable<CommandRun> addition =
        () -> CommandRun.runMain("operator", "liquidity", "add", "--dir", operator, "--amount", 7);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<CommandRun> run :
          executor.invokeAll(List.of(deposit, deposit, repeated, repeated, addition, addition))) {
        run.get().requireSuccess();
      }
    }
    assertThat(cluster.getBalance(payer)).isEqualTo("730");
    assertThat(cluster.runWallet("account", operatorKey).getString("balance"))
        .isEqualTo(Long.toString(before - 14));
  }

  @Test
  void operatorWithOneKeyMovesItsMoneyToAnAccountKey() throws Exception {
    Path operator = cluster.processes.getNode(2).getFiles().directory();
    Path accountKey = directory.resolve("account.key");
    List<Object> separation =
        List.of(
            "operator", "separate-key", "--json", "--dir", operator, "--account-key", accountKey);
    String account = cluster.runJoined(separation).requireSuccess().getString("account");
    assertThat(cluster.runJoined(separation).requireSuccess().getString("moved_amount"))
        .isEqualTo("0");
    CommandRun status =
        cluster.runJoined(List.of("operator", "status", "--json", "--dir", operator));
    assertThat(status.getString("account")).isEqualTo(account);
    assertThat(Long.parseLong(status.getString("account_balance"))).isPositive();
    List<Object> addition =
        List.of("operator", "liquidity", "add", "--dir", operator, "--amount", 1);
    cluster.runJoined(addition).requireFailure("--account-key");
    cluster.runJoined(addition, "--account-key", accountKey).requireSuccess();
  }

  @Test
  void statementSelectsDatesAndKeepsMemos() throws Exception {
    for (String memo : List.of("2027-0042", "007")) {
      cluster
          .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--memo", memo)
          .requireSuccess();
    }
    CommandRun all = cluster.runWallet("history", payee).requireSuccess();
    Instant last = Instant.parse(all.getString("entries", 2, "time"));
    assertThat(last).isBetween(Instant.now().minus(TestCluster.TIMEOUT), Instant.now());
    assertThat(readStatement("--from", last)).containsExactly("007");
    assertThat(readStatement("--to", last)).containsExactly("", "2027-0042");
    LocalDate date = LocalDate.ofInstant(last, ZoneOffset.UTC);
    assertThat(readStatement("--from", date, "--to", Instant.now().plusSeconds(3))).endsWith("007");
    CommandRun open = runStatement("--from", date, "--to", date.plusDays(1));
    assertThat(open.exitCode()).isEqualTo(1);
    assertThat(open.output()).contains("\"007\"");
    assertThat(open.errors()).contains("the statement is incomplete");
    assertThat(runStatement("--from", date.plusDays(2)).exitCode()).isEqualTo(1);
    assertThat(runStatement("--after", 4).errors()).contains("after=4 exceeds");
  }

  private CommandRun runStatement(Object... options) throws Exception {
    Path networkFile = cluster.processes.getNetworkFile();
    return cluster.runJoined(
        List.of("wallet", "history", "--csv", "--network", networkFile, "--key", payee), options);
  }

  private List<String> readStatement(Object... options) throws Exception {
    String csv = runStatement(options).requireSuccess().output();
    return CommandRun.parseCsv(csv).stream().map(row -> row.get("memo")).toList();
  }

  /** Leaves the file that a command killed before sending would leave. */
  private void storePendingRequest(SignedRequest signed) throws IOException {
    String name =
        "%.16s-%s-%s.json"
            .formatted(
                cluster.processes.getNetwork().networkId(),
                signed.request().wallet(),
                signed.request().id());
    Files.write(
        Files.createDirectories(directory.resolve("payer.key.pending")).resolve(name),
        Json.writeValue(Map.of("version", 1, "request", signed)));
  }

  @Test
  void badInputChangesNothing() throws Exception {
    String key = Files.readString(payer);
    String mistyped =
        payeeAddress.substring(0, payeeAddress.length() - 1)
            + (payeeAddress.endsWith("q") ? "p" : "q");
    cluster.runWallet("pay", payer, "--to", mistyped, "--amount", 1).requireFailure("checksum");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--memo", "m".repeat(129))
        .requireFailure("129 bytes");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--receipt", payee)
        .requireFailure("does not overwrite");
    assertThat(
            cluster
                .runWallet("pay", payer, "--to", payeeAddress, "--amount", Long.MAX_VALUE)
                .requireFailure("amount_overflow")
                .getString("status"))
        .isEqualTo("rejected");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1000)
        .requireFailure("insufficient_funds");
    Address unopened =
        new Address(1, KeyFiles.createKeyFile(directory.resolve("unopened.key"), 1).getPublicKey());
    assertThat(
            cluster
                .runWallet("pay", payer, "--to", unopened, "--amount", 5)
                .requireFailure("unknown_recipient")
                .getString("status"))
        .isEqualTo("refunded");
    assertThat(
            cluster
                .runWallet("status", payer, "--id", UUID.randomUUID())
                .requireFailure("no final status")
                .getString("status"))
        .isEqualTo("unknown");
    cluster.runWallet("create", payer, "--ledger", 0).requireFailure("never overwritten");
    cluster
        .runWallet("create", directory.resolve("other.key"), "--ledger", 4)
        .requireFailure("0..3");

    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      Request request =
          wallet
              .preparePayment(UUID.randomUUID(), Address.parseAddress(payeeAddress), 5, "")
              .join()
              .request();
      Signer otherNetwork =
          KeyFiles.readKeyFile(payer).createSigner(Hashing.hashBytes(new byte[] {1}));
      LedgerCall call =
          new LedgerCall(
              0,
              false,
              new Call.Submit(new SignedRequest(request, otherNetwork.signRecord(request))));
      assertThat(client.callNode(cluster.processes.getNode(0).getUrl(), call).join())
          .isInstanceOfSatisfying(
              Answer.Problem.class,
              problem -> assertThat(problem.code()).isEqualTo(ProblemCode.BAD_SIGNATURE));
    }
    assertThat(payer).hasContent(key);
    assertThat(cluster.getBalance(payer)).isEqualTo("1000");
    assertThat(cluster.getBalance(payee)).isEqualTo("0");
  }

  @Test
  void withdrawsAndDepositsWhileTheHistoryIsFollowed() throws Exception {
    Process follower =
        CommandRun.createBuilder(
                Map.of(),
                "wallet",
                "history",
                "--network",
                cluster.processes.getNetworkFile(),
                "--key",
                payer,
                "--after",
                1,
                "--limit",
                3,
                "--follow",
                "--json")
            .start();
    try (BufferedReader lines = follower.inputReader()) {
      assertThat(lines.readLine()).contains("\"type\":\"credit\"");
      cluster.runWallet("withdraw", payer, "--amount", 300).requireSuccess();
      assertThat(cluster.runWallet("account", payer).requireSuccess().getString("balance"))
          .isEqualTo("300");
      cluster.runWallet("deposit", payer, "--amount", 301).requireFailure("balance=300");
      assertThat(
              cluster
                  .runWallet("deposit", payer, "--amount", 200)
                  .requireSuccess()
                  .getString("balance"))
          .isEqualTo("900");
      assertThat(follower.waitFor(TestCluster.TIMEOUT)).isTrue();
      assertThat(follower.exitValue()).isZero();
      assertThat(lines.readAllLines())
          .satisfiesExactly(
              line -> assertThat(line).contains("\"type\":\"withdrawal\""),
              line -> assertThat(line).contains("\"type\":\"deposit\""));
    } finally {
      follower.destroyForcibly();
    }
  }
}
