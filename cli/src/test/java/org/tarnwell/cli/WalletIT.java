package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runTarnwell;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
        .endsWith(",\"'=1+é\"\n");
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
  void interruptedPaymentIsSignedAnewOnlyAfterItExpired() throws Exception {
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
        .requireFailure("pending request");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 100, "--id", liveId)
        .requireSuccess();
    assertThat(cluster.runWallet("status", payer, "--id", expiredId).getString("status"))
        .isEqualTo("expired");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 10, "--id", expiredId)
        .requireSuccess();
    assertThat(cluster.getBalance(payee)).isEqualTo("110");
    assertThat(directory.resolve("payer.key.pending")).isDirectoryNotContaining("glob:**.json");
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
                .requireFailure("no entry")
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
