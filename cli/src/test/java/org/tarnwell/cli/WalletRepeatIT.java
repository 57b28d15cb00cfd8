package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.cli.ChainJournalIT.waitUntil;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.wallet.WalletCommandRunner;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;

/** Repeats after key changes, delayed requests and failed writes. The tests share one cluster. */
class WalletRepeatIT {
  private static final long OPENING_BALANCE = 10_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir Path directory;
  private Path payer;
  private Path recovery;
  private Path payee;
  private String payerAddress;
  private String payeeAddress;

  /** Delays each read of history entries until release completes. */
  private static final class HistoryDelayingTransport implements Transport {
    private final Transport network = new JdkTransport();
    private final CompletableFuture<Boolean> historyRead = new CompletableFuture<>();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @Override
    public void sendExchange(Exchange exchange, ResponseHandler handler) {
      if (exchange.uri().getPath().equals("/v1/batch")
          && Encoding.decodeValue(Batch.class, exchange.body()).calls().stream()
              .anyMatch(call -> call.call() instanceof Call.Read read && read.limit() > 0)) {
        historyRead.complete(true);
        var _ = release.thenRun(() -> network.sendExchange(exchange, handler));
      } else {
        network.sendExchange(exchange, handler);
      }
    }

    @Override
    public void close() {
      network.close();
    }
  }

  /** Fails the calls that no node answers during a gap: absences, and a wallet's first entry. */
  private static final class HistoryGapTransport implements Transport {
    private final Transport network = new JdkTransport();
    private final CompletableFuture<Boolean> refusal = new CompletableFuture<>();

    /** Whether a page of several newest entries includes a lost one. */
    private volatile boolean isHistoryShort;

    @Override
    public void sendExchange(Exchange exchange, ResponseHandler handler) {
      if (exchange.uri().getPath().equals("/v1/batch")
          && Encoding.decodeValue(Batch.class, exchange.body()).calls().stream()
              .anyMatch(
                  call ->
                      call.call() instanceof Call.GetAbsence
                          || (call.call() instanceof Call.Read read
                              && (read.after() == 0
                                  || (isHistoryShort
                                      && read.after() == Call.Read.LATEST
                                      && read.limit() > 1))
                              && read.limit() > 0))) {
        refusal.complete(true);
        handler.onFailure(new IOException("history gap"));
      } else {
        network.sendExchange(exchange, handler);
      }
    }

    NetworkClient openClient() throws IOException {
      return NetworkClient.openNetwork(
          cluster.processes.getNetworkFile(),
          ClientOptions.DEFAULTS.withTransport(this).withTimeout(Duration.ofSeconds(15)));
    }

    @Override
    public void close() {
      network.close();
    }
  }

  /** Fails each exchange whose path starts with failingPath. */
  private record OutageTransport(Transport network, String failingPath) implements Transport {
    @Override
    public void sendExchange(Exchange exchange, ResponseHandler handler) {
      if (exchange.uri().getPath().startsWith(failingPath)) {
        handler.onFailure(new IOException("outage"));
      } else {
        network.sendExchange(exchange, handler);
      }
    }

    @Override
    public void close() {
      network.close();
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            clusterDirectory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      cluster.requireCleanAudit();
    }
  }

  @BeforeEach
  void createWallets() throws Exception {
    payer = directory.resolve("payer.key");
    recovery = KeyFiles.getRecoveryFile(payer);
    payee = directory.resolve("payee.key");
    payerAddress = cluster.createFundedWallet(payer, 0, OPENING_BALANCE);
    payeeAddress = cluster.createWallet(payee, 1);
  }

  private Path recoverWallet(String outputName) throws Exception {
    Path output = directory.resolve(outputName);
    cluster.runWallet("recover", recovery, "--output", output).requireSuccess();
    return output;
  }

  private KeyFile generateKey(KeyFile.Role role) {
    return KeyFile.generateKey(Address.parseAddress(payerAddress), role);
  }

  /** Returns the request that operation signed before its client was closed. */
  private SignedRequest interceptRequest(Path keyFile, Function<Wallet, Object> operation)
      throws IOException {
    DelayingTransport transport = new DelayingTransport();
    try (NetworkClient client = transport.openClient(cluster)) {
      var _ = operation.apply(client.loadWallet(keyFile));
      return transport.delayedRequest.join();
    }
  }

  @Test
  void recoveryToAKeyInUseIsRefused() throws Exception {
    Path stolen = recoverWallet("second.key");
    assertThat(cluster.runWallet("recover", recovery, "--output", stolen).requireSuccess().output())
        .contains("\"repeat\":true");
    cluster
        .runWallet("view-key add", stolen, "--output", directory.resolve("view.key"))
        .requireSuccess();
    // The key's last use is older than the newest page of the history.
    try (NetworkClient client = cluster.openClient()) {
      Wallet sender = cluster.openWallet(client, 0, 1000);
      Stream.generate(() -> sender.sendPayment(Address.parseAddress(payerAddress), 1, ""))
          .limit(70)
          .toList()
          .forEach(CompletableFuture::join);
    }
    cluster.runWallet("recover", recovery, "--output", stolen).requireFailure("no key was revoked");

    Path third = recoverWallet("third.key");
    cluster.runWallet("pay", third, "--to", payeeAddress, "--amount", 1).requireSuccess();
    cluster.runWallet("recover", recovery, "--output", third).requireFailure("no key was revoked");
  }

  @Test
  void repeatedRecoveryCountsANewGrantAsUseButNoCaptureOfAnOlderHold() throws Exception {
    Path hold = directory.resolve("hold.key");
    Path first = recoverWallet("first.key");
    Object[] holdOptions = {
      "--to", payeeAddress, "--amount", 5, "--expires-in", "1d", "--output", hold
    };
    cluster.runWallet("hold create", first, holdOptions).requireSuccess();
    cluster.runWallet("recover", recovery, "--output", first).requireFailure("no key was revoked");

    Path second = recoverWallet("second.key");
    cluster.runWallet("hold capture", hold, "--amount", 2).requireSuccess();
    cluster.runWallet("recover", recovery, "--output", second).requireSuccess();
    cluster
        .runWallet("grant create", second, "--limit", 5, "--output", directory.resolve("grant.key"))
        .requireSuccess();
    cluster.runWallet("recover", recovery, "--output", second).requireFailure("no key was revoked");
  }

  @Test
  void rotationAcceptsARecoveryKeyFileThatNamesNoWallet() throws Exception {
    Path current = recoverWallet("current.key");
    Path shared = directory.resolve("gateway.recovery");
    KeyFiles.writeKeyFile(
        shared,
        new KeyFile(KeyFiles.readKeyFile(recovery).seed(), null, null, KeyFile.Role.SIGNING),
        null);
    Path other = directory.resolve("other.recovery");
    KeyFiles.createKeyFile(other, null);
    Path output = directory.resolve("next.key");
    cluster
        .runWallet("rotate-key", current, "--output", output, "--recovery-key", other)
        .requireFailure("can take the wallet");
    cluster
        .runWallet("rotate-key", current, "--output", output, "--recovery-key", shared)
        .requireSuccess();
  }

  @Test
  void failedRotationKeepsTheFileOfAnEarlierRun() throws Exception {
    // The ledger rejects the recovery key as the signing key.
    KeyFile key = KeyFiles.readKeyFile(recovery);
    Path output = directory.resolve("earlier.key");
    KeyFiles.writeKeyFile(
        output, new KeyFile(key.seed(), key.ledger(), key.walletKey(), KeyFile.Role.SIGNING), null);
    assertThat(cluster.runWallet("rotate-key", payer, "--output", output).exitCode()).isEqualTo(3);
    assertThat(output).exists();
  }

  @Test
  void rotationCompletesIfADelayedRequestInstalledItsKey() throws Exception {
    KeyFile newKey = generateKey(KeyFile.Role.SIGNING);
    PublicKey recoveryKey = KeyFiles.readPublicPart(recovery).publicKey();
    SignedRequest first = interceptRequest(payer, wallet -> wallet.rotateKey(newKey, recoveryKey));
    DelayingTransport transport = new DelayingTransport();
    try (NetworkClient delayed = transport.openClient(cluster);
        NetworkClient client = cluster.openClient()) {
      CompletableFuture<RequestResult> repeat =
          delayed.loadWallet(payer).rotateKey(newKey, recoveryKey);
      transport.delayedRequest.join();
      assertThat(client.sendRequest(first).join().status()).isEqualTo(Status.COMPLETED);
      transport.isDelaying = false;
      assertThat(repeat.join().status()).isEqualTo(Status.COMPLETED);
    }
  }

  @Test
  void delayedKeyChangeUndoesNoLaterOne() throws Exception {
    PublicKey viewKey = generateKey(KeyFile.Role.VIEW).getPublicKey();
    SignedRequest addition = interceptRequest(payer, wallet -> wallet.addViewKey(viewKey));
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      wallet.addViewKey(viewKey).join();
      wallet.revokeViewKey(viewKey).join();
      client.sendRequest(addition).join();
      assertThat(wallet.getBalance().join().state().getKeys().viewKeys()).isEmpty();

      KeyFile abandoned = generateKey(KeyFile.Role.SIGNING);
      SignedRequest rotation = interceptRequest(recovery, owner -> owner.rotateKey(abandoned));
      Path current = recoverWallet("second.key");
      client.sendRequest(rotation).exceptionally(_ -> null).join();
      assertThat(cluster.getBalance(current)).isEqualTo("" + OPENING_BALANCE);
    }
  }

  @Test
  void revocationOvertakesTheDelayedAdditionOfAViewKey() throws Exception {
    Path file = directory.resolve("view.key");
    PublicKey viewKey =
        KeyFiles.writeKeyFile(file, generateKey(KeyFile.Role.VIEW), null).getPublicKey();
    SignedRequest addition = interceptRequest(payer, wallet -> wallet.addViewKey(viewKey));
    cluster.runWallet("view-key revoke", payer, file).requireSuccess();
    try (NetworkClient client = cluster.openClient()) {
      assertThatThrownBy(client.sendRequest(addition)::join)
          .hasMessageContaining("different content");
    }
    cluster.runWallet("balance", file).requireFailure("replaced or revoked");
  }

  @Test
  void retryingAdditionDoesNotUndoALaterRevocation() throws Exception {
    PublicKey viewKey = generateKey(KeyFile.Role.VIEW).getPublicKey();
    DelayingTransport transport = new DelayingTransport();
    try (NetworkClient delayed = transport.openClient(cluster);
        NetworkClient client = cluster.openClient()) {
      CompletableFuture<RequestResult> addition = delayed.loadWallet(payer).addViewKey(viewKey);
      transport.delayedRequest.join();
      Wallet wallet = client.loadWallet(payer);
      assertThat(wallet.revokeViewKey(viewKey).join().status()).isEqualTo(Status.COMPLETED);
      transport.isDelaying = false;
      assertThatThrownBy(addition::join).hasMessageContaining("another key change");
      assertThatThrownBy(wallet.addNewViewKey(viewKey)::join)
          .hasMessageContaining("different content");
      assertThat(wallet.getBalance().join().state().getKeys().viewKeys()).isEmpty();
    }
  }

  @Test
  void retryingRevocationDoesNotUndoALaterAddition() throws Exception {
    PublicKey viewKey = generateKey(KeyFile.Role.VIEW).getPublicKey();
    DelayingTransport transport = new DelayingTransport();
    try (NetworkClient delayed = transport.openClient(cluster);
        NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      wallet.addViewKey(viewKey).join();
      CompletableFuture<RequestResult> revocation =
          delayed.loadWallet(payer).revokeViewKey(viewKey);
      transport.delayedRequest.join();
      assertThat(wallet.addViewKey(viewKey).join().status()).isEqualTo(Status.COMPLETED);
      transport.isDelaying = false;
      assertThatThrownBy(revocation::join).hasMessageContaining("another key change");
      assertThat(wallet.getBalance().join().state().getKeys().viewKeys()).containsExactly(viewKey);
    }
  }

  @Test
  void repeatedRecoveryDoesNotReinstallAReplacedKey() throws Exception {
    Path leaked = recoverWallet("second.key");
    Path current = recoverWallet("third.key");
    try (NetworkClient client = cluster.openClient()) {
      for (Path replaced : List.of(leaked, payer)) {
        assertThatThrownBy(
                client.loadWallet(recovery).rotateKey(KeyFiles.readKeyFile(replaced))::join)
            .hasMessageContaining("has been replaced");
      }
    }
    assertThat(cluster.getBalance(current)).isEqualTo("" + OPENING_BALANCE);
  }

  @Test
  void clusterFundsNoRawAccountWithoutABalance() throws Exception {
    PublicKey account = KeyFiles.readPublicPart(payee).publicKey();
    Object[] funding = {"--raw-account", account, "--amount", 5};
    cluster.runCluster("fund", funding).requireFailure("has no balance");
    cluster
        .runCluster("fund", "--account", new AccountAddress(account), "--amount", 5)
        .requireSuccess();
    cluster.runCluster("fund", funding).requireSuccess();
  }

  @Test
  void rawAccountNeedsABalanceUnlessTheWithdrawalIsARepeat() throws Exception {
    PublicKey account = KeyFiles.readPublicPart(payee).publicKey();
    Object[] withdrawal = {"--amount", 5, "--raw-account", account, "--id", UUID.randomUUID()};
    cluster.runWallet("withdraw", payer, withdrawal).requireFailure("has no balance");
    assertThat(cluster.getBalance(payer)).isEqualTo("" + OPENING_BALANCE);
    cluster
        .runWallet("withdraw", payer, "--amount", 5, "--account", new AccountAddress(account))
        .requireSuccess();
    cluster.runWallet("withdraw", payer, withdrawal).requireSuccess();
    cluster.runWallet("deposit", payee, "--amount", 10).requireSuccess();
    cluster.runWallet("withdraw", payer, withdrawal).requireSuccess();
    for (String failingPath : List.of("/v1/accounts", "/v1/batch")) {
      try (NetworkClient client =
          NetworkClient.openNetwork(
              cluster.processes.getNetworkFile(),
              ClientOptions.DEFAULTS
                  .withTransport(new OutageTransport(new JdkTransport(), failingPath))
                  .withTimeout(Duration.ofSeconds(2)))) {
        assertThat(
                WalletCommandRunner.runWithdrawal(
                    client,
                    "--network=" + cluster.processes.getNetworkFile(),
                    "--key=" + payer,
                    "--amount=5",
                    "--raw-account=" + account,
                    "--id=" + withdrawal[5]))
            .isEqualTo(4);
      }
    }
    assertThat(cluster.getBalance(payer)).isEqualTo("" + (OPENING_BALANCE - 10));
  }

  @Test
  void signedWithdrawalPaysExactlyTheKeyThatItNames() throws Exception {
    PublicKey account = KeyFile.generateKey(null).getPublicKey();
    try (NetworkClient client = cluster.openClient()) {
      client
          .loadWallet(payer)
          .submitAction(RequestIds.createId(), new Action.Withdraw(account, 5))
          .join();
      waitUntil("the payout", () -> client.getChain().getAccount(account).join().balance() == 5);
    }
    assertThat(cluster.getBalance(payer)).isEqualTo("" + (OPENING_BALANCE - 5));
  }

  @Test
  void recoveryKeyThatIsKeptApartDefeatsAThiefOfTheWalletsDirectory() throws Exception {
    Path walletDirectory = Files.createDirectory(directory.resolve("wallet"));
    Path stolen = walletDirectory.resolve("owner.key");
    Path offline = directory.resolve("offline.recovery");
    String address =
        cluster
            .runWallet("create", stolen, "--ledger", 0, "--recovery-key", offline)
            .requireSuccess()
            .getString("address");
    try (Stream<Path> files = Files.list(walletDirectory)) {
      assertThat(files).containsExactly(stolen);
    }
    cluster.runCluster("fund", "--to", address, "--amount", 100).requireSuccess();
    Path thief = directory.resolve("thief.key");
    String recoveryKey = KeyFiles.readPublicPart(offline).publicKey().toString();
    cluster
        .runWallet("rotate-key", stolen, "--output", thief, "--recovery-public-key", recoveryKey)
        .requireSuccess();

    Path recovered = directory.resolve("recovered.key");
    cluster.runWallet("recover", offline, "--output", recovered).requireSuccess();

    assertThat(cluster.runWallet("pay", thief, "--to", payeeAddress, "--amount", 5).exitCode())
        .isNotZero();
    assertThat(cluster.getBalance(recovered)).isEqualTo("100");
    cluster.runWallet("pay", recovered, "--to", payeeAddress, "--amount", 5).requireSuccess();
  }

  @Test
  void waitReportsAPaidRequestAlthoughItsReceiptFileIsTaken() throws Exception {
    Path receipt = directory.resolve("receipt.json");
    for (int amount : List.of(5, 6)) {
      String uri = cluster.runWallet("request", payee, "--amount", amount).getString("uri");
      cluster.runWallet("pay", payer, "--request", uri).requireSuccess();
      CommandRun wait =
          cluster.runWallet("wait", payee, "--request", uri, "--receipt", receipt).requireSuccess();
      assertThat(wait.getString("status")).isEqualTo("completed");
      assertThat(wait.errors().contains("not saved")).isEqualTo(amount == 6);
    }
    assertThat(cluster.verifyReceipt(receipt).getString("amount")).isEqualTo("5");
  }

  @Test
  void resultFileQuotesAMemoThatASpreadsheetCouldSplit() throws Exception {
    Path file = directory.resolve("rows.csv");
    Files.writeString(file, "address,amount,memo\n" + payeeAddress + ",5,order 17;=1234*2;\n");
    cluster.runWallet("pay-batch", payer, file, "--id", "formula").requireSuccess();
    assertThat(directory.resolve("rows.results.csv"))
        .content()
        .contains(",5,\"order 17;'=1234*2;\",completed,");
  }

  @Test
  void withdrawalAndDepositRepeatAfterARotation() throws Exception {
    Object[] withdrawal = {"--amount", 100, "--id", UUID.randomUUID()};
    Object[] deposit = {"--amount", 100, "--id", UUID.randomUUID()};
    cluster.runWallet("withdraw", payer, withdrawal).requireSuccess();
    cluster.runWallet("deposit", payer, deposit).requireSuccess();
    Path second = recoverWallet("second.key");
    cluster.runWallet("withdraw", second, "--amount", 500).requireSuccess();

    cluster.runWallet("deposit", second, deposit).requireSuccess();
    assertThat(cluster.getBalance(second)).isEqualTo("9500");
    cluster.runWallet("withdraw", second, withdrawal).requireSuccess();
    Object newAccount = new AccountAddress(KeyFiles.readPublicPart(second).publicKey());
    cluster
        .runWallet(
            "withdraw", second, "--amount", 100, "--id", withdrawal[3], "--account", newAccount)
        .requireFailure("different content");
    cluster
        .runWallet("withdraw", second, "--amount", 101, "--id", withdrawal[3])
        .requireFailure("different content");
    cluster
        .runWallet("deposit", second, "--amount", 101, "--id", deposit[3])
        .requireFailure("has already deposited");
    cluster.runWallet("deposit", second, "--amount", 7, "--id", UUID.randomUUID()).requireSuccess();
    assertThat(cluster.getBalance(second)).isEqualTo("9507");
  }

  @Test
  void depositAppliesOnceAlthoughAnOrderOfTheReplacedKeyArrivesLater() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    Path second = recoverWallet("second.key");
    cluster.runWallet("withdraw", second, "--amount", 100).requireSuccess();
    UUID id = UUID.randomUUID();
    cluster.runWallet("deposit", second, "--amount", 100, "--id", id).requireSuccess();

    // The replaced key's order arrives.
    cluster
        .runWallet("deposit", second, "--amount", 100, "--id", id, "--account-key", payer)
        .requireSuccess();
    cluster.runWallet("deposit", second, "--amount", 100, "--id", id).requireSuccess();
    assertThat(cluster.getBalance(second)).isEqualTo("9900");
  }

  @Test
  void depositFromAStolenAccountDoesNotWaitForALaterKey() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    Path thief = recoverWallet("thief.key");
    cluster.runWallet("withdraw", thief, "--amount", 500).requireSuccess();
    Path recovered = recoverWallet("recovered.key");
    cluster
        .runWallet(
            "deposit",
            recovered,
            "--amount",
            100,
            "--id",
            UUID.randomUUID(),
            "--account-key",
            payer,
            "--timeout",
            "60s")
        .requireSuccess();
    assertThat(cluster.getBalance(recovered)).isEqualTo("" + (OPENING_BALANCE - 500));
  }

  @Test
  void repeatedRotationCompletesIfTheKeyIsInstalledDuringItsHistoryScan() throws Exception {
    Path second = recoverWallet("second.key");
    KeyFile newKey = generateKey(KeyFile.Role.SIGNING);
    PublicKey recoveryKey = KeyFiles.readPublicPart(recovery).publicKey();
    HistoryDelayingTransport transport = new HistoryDelayingTransport();
    try (NetworkClient otherClient = cluster.openClient();
        NetworkClient client =
            NetworkClient.openNetwork(
                cluster.processes.getNetworkFile(),
                ClientOptions.DEFAULTS.withTransport(transport).withTimeout(TestCluster.TIMEOUT))) {
      Wallet otherWallet = otherClient.loadWallet(second);
      CompletableFuture<RequestResult> firstCall =
          transport.historyRead.thenCompose(_ -> otherWallet.rotateKey(newKey, recoveryKey));
      var _ = firstCall.whenComplete((_, _) -> transport.release.complete(true));
      RequestResult repeat = client.loadWallet(second).rotateKey(newKey, recoveryKey).join();
      assertThat(firstCall.join().status()).isEqualTo(Status.COMPLETED);
      assertThat(repeat.status()).isEqualTo(Status.COMPLETED);
      assertThat(repeat.isRepeat()).isTrue();
    }
  }

  @Test
  void pendingRequestOfAReplacedKeyIsSignedAgain() throws Exception {
    UUID id = UUID.randomUUID();
    interceptRequest(
        payer, wallet -> wallet.sendPayment(id, Address.parseAddress(payeeAddress), 5, ""));
    Files.move(recoverWallet("second.key"), payer, StandardCopyOption.REPLACE_EXISTING);
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 5, "--id", id)
        .requireSuccess();
    assertThat(cluster.getBalance(payee)).isEqualTo("5");
  }

  @Test
  void paymentWithTheRecoveryPrefixIsRefundedOnce() throws Exception {
    UUID id = WalletKeys.createRecoveryId(UUID.randomUUID());
    Address customerAddress;
    try (NetworkClient client = cluster.openClient()) {
      Wallet customer = cluster.openWallet(client, 1, 100);
      customerAddress = customer.getAddress();
      customer.sendPayment(id, Address.parseAddress(payerAddress), 50, "").join();
    }
    for (int run = 0; run < 2; run++) {
      cluster.runWallet("refund", payer, "--id", id, "--from", customerAddress).requireSuccess();
    }
    assertThat(cluster.getBalance(payer)).isEqualTo("9999");
    assertThat(
            cluster
                .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--id", id)
                .exitCode())
        .isEqualTo(2);
  }

  private ProcessBuilder createWalletProcess(String command, Object... options) {
    Stream<Object> common =
        Stream.of(
            "wallet", command, "--network", cluster.processes.getNetworkFile(), "--key", payer);
    return CommandRun.createBuilder(Map.of(), Stream.concat(common, Stream.of(options)).toArray());
  }

  @Test
  void failedOutputChangesNoExitCodeOfAPayment() throws Exception {
    Path batch =
        Files.writeString(directory.resolve("a.csv"), "address,amount\n" + payeeAddress + ",7\n");
    for (ProcessBuilder command :
        List.of(
            createWalletProcess("pay", "--json", "--to", payeeAddress, "--amount", 5),
            createWalletProcess("withdraw", "--json", "--amount", 5),
            createWalletProcess("deposit", "--json", "--amount", 5),
            createWalletProcess("pay-batch", "--json", "--id", "a", batch))) {
      CommandRun run = CommandRun.runProcess(command.redirectOutput(new File("/dev/full")));
      assertThat(run.requireSuccess().errors()).contains("\"id\":\"", "completed");
    }
    Path receipt =
        Files.createSymbolicLink(directory.resolve("receipt.json"), Path.of("/dev/full"));
    CommandRun run =
        cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--receipt", receipt);
    assertThat(run.requireSuccess().errors()).contains("receipt was not saved");
  }

  @Test
  void failedWriteLeavesNoKeyFile() throws Exception {
    Path output = directory.resolve("second.key");
    ProcessBuilder limited = createWalletProcess("rotate-key", "--output", output);
    limited.command().addAll(0, List.of("prlimit", "--fsize=100", "--"));
    CommandRun.runProcess(limited).requireFailure("cannot write " + output);
    cluster.runWallet("rotate-key", payer, "--output", output).requireSuccess();
  }

  @Test
  void rowIsNotRetriedWhileItsResultFileSaysRejected() throws Exception {
    Path customer = directory.resolve("customer.key");
    KeyFile customerKey = KeyFiles.writeKeyFile(customer, KeyFile.generateKey(0), null);
    Path file = directory.resolve("rows.csv");
    Files.writeString(file, "address,amount\n" + customerKey.getAddress() + ",7\n");
    assertThat(cluster.runWallet("pay-batch", payer, file, "--id", "a").exitCode()).isEqualTo(3);
    cluster.runWallet("open", customer).requireSuccess();

    // The limit fails each write of the result file, which leaves it as a kill does.
    ProcessBuilder limited = createWalletProcess("pay-batch", file, "--id", "a");
    limited.command().addAll(0, List.of("prlimit", "--fsize=100", "--"));
    CommandRun repeat = CommandRun.runProcess(limited);

    assertThat(directory.resolve("rows.results.csv")).content().contains(",rejected,");
    assertThat(cluster.getBalance(customer)).isEqualTo("0");
    repeat.requireFailure("nothing was sent");
    cluster.runWallet("pay-batch", payer, file, "--id", "a").requireSuccess();
    assertThat(cluster.getBalance(customer)).isEqualTo("7");
  }

  @Test
  void receiptOfAnotherPaymentIsNotOverwritten() throws Exception {
    Path receipt = directory.resolve("receipt.json");
    Object[] payment = {
      "--to", payeeAddress, "--amount", 5, "--receipt", receipt, "--id", UUID.randomUUID()
    };
    for (int run = 0; run < 2; run++) {
      assertThat(cluster.runWallet("pay", payer, payment).requireSuccess().errors())
          .doesNotContain("not saved");
    }
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 6, "--receipt", receipt)
        .requireFailure("another payment");
    String otherId =
        cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 7).getString("id");
    cluster
        .runWallet("status", payer, "--id", otherId, "--receipt", receipt)
        .requireFailure("another payment");
    assertThat(cluster.verifyReceipt(receipt).getString("amount")).isEqualTo("5");
    assertThat(cluster.getBalance(payee)).isEqualTo("12");
  }

  @Test
  void batchesOfTwoWalletsShareAReceiptDirectory() throws Exception {
    Path other = directory.resolve("other.key");
    cluster.createFundedWallet(other, 0, OPENING_BALANCE);
    Path receipts = directory.resolve("receipts");
    for (Path key : List.of(payer, other)) {
      Path file =
          Files.writeString(Path.of(key + ".csv"), "address,amount\n" + payeeAddress + ",7\n");
      cluster
          .runWallet("pay-batch", key, file, "--id", "a", "--receipts", receipts)
          .requireSuccess();
    }
    String receipt =
        CommandRun.parseCsv(Files.readString(Path.of(payer + ".results.csv")))
            .getFirst()
            .get("receipt");
    assertThat(cluster.verifyReceipt(Path.of(receipt)).getString("from")).isEqualTo(payerAddress);
  }

  @Test
  void repeatableCommandsThatTimeOutAreUnknown() throws Exception {
    Path file =
        Files.writeString(directory.resolve("a.csv"), "address,amount\n" + payeeAddress + ",7\n");
    CommandRun batch = cluster.runWallet("pay-batch", payer, file, "--id", "a", "--timeout", "1ms");
    assertThat(batch.exitCode()).as("%s", batch).isEqualTo(4);
    assertThat(batch.getValue("unknown")).isEqualTo(1);
    CommandRun refund =
        cluster.runWallet(
            "refund", payee, "--id", UUID.randomUUID(), "--from", payerAddress, "--timeout", "1ms");
    assertThat(refund.exitCode()).as("%s", refund).isEqualTo(4);
    assertThat(refund.output()).contains("unknown").doesNotContain("00000000-0000");
  }

  @Test
  void rotationThatTimesOutIsUnknown() throws Exception {
    CommandRun run =
        cluster.runWallet(
            "recover", recovery, "--output", directory.resolve("new.key"), "--timeout", "1ms");
    assertThat(run.exitCode()).as("%s", run).isEqualTo(4);
    assertThat(run.getString("status")).isEqualTo("unknown");
  }

  @Test
  void dryRunRefusesAPaidRequestAndAReservedId() throws Exception {
    String uri = cluster.runWallet("request", payee, "--amount", 1).getString("uri");
    cluster.runWallet("pay", payer, "--request", uri, "--dry-run").requireSuccess();
    String requestId = cluster.runWallet("pay", payer, "--request", uri).getString("id");
    cluster.runWallet("pay", payer, "--request", uri, "--dry-run").requireFailure("paid already");
    for (String id : List.of(requestId, "ffffffff-ffff-ffff-ffff-ffffffffffff")) {
      CommandRun run =
          cluster.runWallet(
              "pay", payer, "--to", payeeAddress, "--amount", 1, "--id", id, "--dry-run");
      assertThat(run.exitCode()).as("%s", run).isEqualTo(2);
    }
  }

  @Test
  void dryRunReportsWhatAUsedIdWouldDo() throws Exception {
    UUID paidId = UUID.randomUUID();
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 6000, "--id", paidId)
        .requireSuccess();
    previewPayment(paidId, 6).requireFailure("different content");
    // The balance no longer covers the amount, which a repeat does not need.
    assertThat(previewPayment(paidId, 6000).requireSuccess().getValue("repeat")).isEqualTo(true);

    UUID rejectedId = UUID.randomUUID();
    cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 5000, "--id", rejectedId);
    cluster.runCluster("fund", "--to", payerAddress, "--amount", 5000).requireSuccess();
    previewPayment(rejectedId, 5000).requireFailure("used up");

    UUID pendingId = UUID.randomUUID();
    interceptRequest(
        payer, wallet -> wallet.sendPayment(pendingId, Address.parseAddress(payeeAddress), 5, ""));
    previewPayment(pendingId, 6).requireFailure("different content");
    assertThat(previewPayment(pendingId, 5).requireSuccess().output()).doesNotContain("repeat");
    assertThat(cluster.getBalance(payee)).isEqualTo("6000");
  }

  @Test
  void dryRunRefusesAFeeAboveTheLimit() throws Exception {
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 5, "--max-fee", 1, "--dry-run")
        .requireSuccess();
    Path rows =
        Files.writeString(
            directory.resolve("rows.csv"), "address,amount,memo\n" + payeeAddress + ",5,\n");
    cluster
        .runWallet("pay-batch", payer, rows, "--id", "January", "--max-fee", 0, "--dry-run")
        .requireFailure("--max-fee");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 5, "--max-fee", 0, "--dry-run")
        .requireFailure("--max-fee");
    assertThat(cluster.getBalance(payer)).isEqualTo("" + OPENING_BALANCE);
  }

  @Test
  void withdrawalWithoutAnIdCompletesDuringAGap() throws Exception {
    try (NetworkClient client = new HistoryGapTransport().openClient()) {
      assertThat(
              WalletCommandRunner.runWithdrawal(
                  client,
                  "--network=" + cluster.processes.getNetworkFile(),
                  "--key=" + payer,
                  "--amount=100"))
          .isZero();
      assertThat(
              client
                  .getChain()
                  .getAccount(KeyFiles.readPublicPart(payer).publicKey())
                  .join()
                  .balance())
          .isEqualTo(100);
    }
  }

  @Test
  void rotationToANewFileCompletesDuringAGap() throws Exception {
    extendHistory();
    Path output = directory.resolve("second.key");
    try (NetworkClient client = new HistoryGapTransport().openClient()) {
      assertThat(
              WalletCommandRunner.runRotation(
                  client,
                  "--network=" + cluster.processes.getNetworkFile(),
                  "--key=" + payer,
                  "--output=" + output))
          .isZero();
    }
    assertThat(cluster.getBalance(output)).isEqualTo("" + OPENING_BALANCE);
    cluster.runWallet("balance", payer).requireFailure("replaced or revoked");
  }

  @Test
  void depositWithAChosenIdCompletesDuringAGap() throws Exception {
    extendHistory();
    cluster.runWallet("withdraw", payer, "--amount", 200).requireSuccess();
    HistoryGapTransport transport = new HistoryGapTransport();
    try (NetworkClient client = transport.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      wallet.depositFunds(wallet.getSigner(), 100).join();
      assertThat(transport.refusal).isNotDone();
      UUID id = UUID.randomUUID();
      var entry = wallet.depositFunds(id, wallet.getSigner(), 100).join();
      Wallet rotated = client.loadWallet(recoverWallet("second.key"));
      assertThat(rotated.depositFunds(id, rotated.getSigner(), 100).join()).isEqualTo(entry);
      assertThat(transport.refusal).isNotDone();
    }
  }

  @Test
  void statementOfALaterPeriodCompletesDuringAGap() throws Exception {
    extendHistory();
    try (NetworkClient client = new HistoryGapTransport().openClient()) {
      assertThat(
              WalletCommandRunner.runHistory(
                  client,
                  "--network=" + cluster.processes.getNetworkFile(),
                  "--key=" + payer,
                  "--from=" + Instant.now().plusSeconds(1)))
          .isZero();
    }
  }

  @Test
  void rotationToAnExistingKeyCompletesDuringAGap() throws Exception {
    extendHistory();
    HistoryGapTransport transport = new HistoryGapTransport();
    try (NetworkClient client = transport.openClient()) {
      CompletableFuture<Status> rotation =
          client
              .loadWallet(payer)
              .rotateKey(
                  generateKey(KeyFile.Role.SIGNING), KeyFiles.readPublicPart(recovery).publicKey())
              .thenApply(RequestResult::status);
      CompletableFuture.anyOf(rotation, transport.refusal).join();
      expectFailure(
          "gap-blocks-rotation-to-existing-key",
          () -> assertThat(rotation).isCompletedWithValue(Status.COMPLETED));
    }
  }

  @Test
  void depositOfAShortHistoryAndItsRepeatCompleteDuringAGap() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 200).requireSuccess();
    HistoryGapTransport transport = new HistoryGapTransport();
    transport.isHistoryShort = true;
    try (NetworkClient client = transport.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      var entry = wallet.depositFunds(wallet.getSigner(), 100).join();
      assertThat(wallet.depositFunds(entry.id(), wallet.getSigner(), 100).join()).isEqualTo(entry);
      assertThat(transport.refusal).isNotDone();
    }
  }

  /** Moves the payer's first entry out of the newest page, and keeps its balance. */
  private void extendHistory() throws Exception {
    cluster.runCluster("fund", "--to", payerAddress, "--amount", 140).requireSuccess();
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      Stream.generate(() -> wallet.sendPayment(Address.parseAddress(payeeAddress), 1, ""))
          .limit(70)
          .toList()
          .forEach(payment -> assertThat(payment.join().status()).isEqualTo(Status.COMPLETED));
    }
  }

  private CommandRun previewPayment(UUID id, long amount) throws Exception {
    return cluster.runWallet(
        "pay", payer, "--to", payeeAddress, "--amount", amount, "--id", id, "--dry-run");
  }

  @Test
  void depositInFlightAppliesOnceAlthoughItsRepeatNamesAReplacedKey() throws Exception {
    Object oldAccount = new AccountAddress(KeyFiles.readPublicPart(payer).publicKey());
    Path second = recoverWallet("second.key");
    cluster.runWallet("withdraw", second, "--amount", 100).requireSuccess();
    UUID id = UUID.randomUUID();
    DelayingTransport transport = new DelayingTransport();
    try (NetworkClient delayed = transport.openClient(cluster)) {
      Wallet wallet = delayed.loadWallet(second);
      CompletableFuture<?> first = wallet.depositFunds(id, wallet.getSigner(), 100);
      transport.delayedTransaction.join();
      cluster
          .runWallet("withdraw", second, "--amount", 100, "--account", oldAccount)
          .requireSuccess();
      cluster
          .runWallet("deposit", second, "--amount", 100, "--id", id, "--account-key", payer)
          .requireSuccess();
      transport.isDelaying = false;
      first.join();
    }
    assertThat(cluster.getBalance(second)).isEqualTo("" + (OPENING_BALANCE - 100));
  }

  @Test
  void depositThatSignsAfterARotationAndItsRepeatApplyOnce() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    DelayingTransport transport = new DelayingTransport();
    transport.isDelaying = false;
    CountDownLatch queries = new CountDownLatch(2);
    CompletableFuture<CommandRun> repeat = new CompletableFuture<>();
    UUID id = UUID.randomUUID();
    transport.pathListener =
        path -> {
          if (path.endsWith(id.toString())) {
            queries.countDown();
            repeat.join();
          }
        };
    try (NetworkClient delayed = transport.openClient(cluster)) {
      Wallet wallet = delayed.loadWallet(payer);
      var bySigningKey = wallet.depositWithNewId(id, wallet.getSigner(), 100);
      // The recovery key can still read the wallet after the rotation.
      var byRecoveryKey =
          delayed.loadWallet(recovery).depositWithNewId(id, wallet.getSigner(), 100);
      assertThat(queries.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      Path second = recoverWallet("second.key");
      cluster.runWallet("withdraw", second, "--amount", 100).requireSuccess();
      repeat.complete(cluster.runWallet("deposit", second, "--amount", 100, "--id", id));
      repeat.join().requireSuccess();
      assertThatThrownBy(bySigningKey::join).hasMessageContaining("repeat it only with id=" + id);
      assertThat(byRecoveryKey.join().balance()).isEqualTo(OPENING_BALANCE - 100);
      assertThat(cluster.getBalance(second)).isEqualTo("" + (OPENING_BALANCE - 100));
      assertThat(cluster.runWallet("account", payer).getString("balance")).isEqualTo("100");
    }
  }

  @Test
  void depositRepeatFindsItsOrderAfterAStrangersOrderOfAnEarlierRelease() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    UUID id = UUID.randomUUID();
    cluster.runWallet("deposit", payer, "--amount", 100, "--id", id).requireSuccess();
    Path second = recoverWallet("second.key");
    for (int amount : List.of(5, 100)) {
      var first =
          new ChainFact.OrderStatus(
              1,
              KeyFiles.readPublicPart(payee).publicKey(),
              id,
              1,
              new AccountOrder.Deposit(Address.parseAddress(payerAddress), amount));
      try (NetworkClient client = new FirstDepositTransport(cluster, first).openClient()) {
        Wallet wallet = client.loadWallet(second);
        assertThat(wallet.depositFunds(id, wallet.getSigner(), 100).join().balance())
            .isEqualTo(OPENING_BALANCE);
        assertThatThrownBy(wallet.depositFunds(id, wallet.getSigner(), 5)::join)
            .hasMessageContaining("has already deposited amount=100");
      }
    }
  }

  @Test
  void refusalOfAnUnfundedDepositNamesItsId() throws Exception {
    UUID id = UUID.randomUUID();
    cluster
        .runWallet("deposit", payer, "--amount", 100, "--id", id)
        .requireFailure("an earlier call with id=" + id);
  }

  @Test
  void depositIdOfAStrangersAccountIsAConflict() throws Exception {
    Object stranger = new AccountAddress(KeyFiles.readPublicPart(payee).publicKey());
    cluster.runWallet("withdraw", payer, "--amount", 100, "--account", stranger).requireSuccess();
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    UUID id = UUID.randomUUID();
    cluster
        .runWallet("deposit", payer, "--amount", 5, "--id", id, "--account-key", payee)
        .requireSuccess();
    for (int amount : List.of(5, 100)) {
      cluster
          .runWallet("deposit", payer, "--amount", amount, "--id", id)
          .requireFailure("from account=" + stranger);
    }
    assertThat(cluster.runWallet("account", payer).getString("balance")).isEqualTo("100");
  }

  @Test
  void keyFileOfAnotherWalletOrRoleIsRefused() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(recovery);
      KeyFile foreignKey = KeyFile.generateKey(0);
      KeyFile viewKey = generateKey(KeyFile.Role.VIEW);
      for (KeyFile key :
          List.of(KeyFile.generateKey(foreignKey.getAddress(), KeyFile.Role.RECOVERY), viewKey)) {
        assertThatThrownBy(() -> wallet.setRecoveryKey(key).join())
            .hasMessageContaining("expected role=RECOVERY");
      }
      for (KeyFile key : List.of(foreignKey, viewKey)) {
        assertThatThrownBy(() -> wallet.rotateKey(key).join())
            .hasMessageContaining("expected role=SIGNING");
      }
    }
  }

  @Test
  void repeatedRecoveryKeyChangeCompletesOnlyIfItsKeyIsInForce() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(payer);
      PublicKey firstKey = KeyFiles.readPublicPart(recovery).publicKey();
      RequestResult repeat = wallet.setRecoveryKey(firstKey).join();
      assertThat(repeat.status()).isEqualTo(Status.COMPLETED);
      assertThat(repeat.isRepeat()).isTrue();
      Wallet recoveryWallet = client.loadWallet(recovery);
      KeyFile secondKey = generateKey(KeyFile.Role.RECOVERY);
      for (boolean isRepeat : List.of(false, true)) {
        RequestResult result = recoveryWallet.setRecoveryKey(secondKey).join();
        assertThat(result.status()).isEqualTo(Status.COMPLETED);
        assertThat(result.isRepeat()).isEqualTo(isRepeat);
      }
      assertThat(wallet.setRecoveryKey(firstKey).join().status()).isEqualTo(Status.REJECTED);
      assertThatThrownBy(recoveryWallet.setRecoveryKey(generateKey(KeyFile.Role.RECOVERY))::join)
          .hasMessageContaining("UNAUTHORIZED");
    }
  }

  @Test
  void depositIsUnknownIfItsKeyIsReplacedBeforeTheCredit() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 200).requireSuccess();
    UUID id = UUID.randomUUID();
    DelayingTransport transport = new DelayingTransport();
    Path second;
    try (NetworkClient delayed = transport.openClient(cluster)) {
      FutureTask<Integer> exitCode =
          new FutureTask<>(
              () ->
                  WalletCommandRunner.runDeposit(
                      delayed,
                      "--network=" + cluster.processes.getNetworkFile(),
                      "--key=" + payer,
                      "--amount=100",
                      "--id=" + id));
      Thread.startVirtualThread(exitCode);
      transport.delayedTransaction.join();
      second = recoverWallet("second.key");
      transport.isDelaying = false;
      assertThat(exitCode.get()).isEqualTo(4);
    }
    cluster.runWallet("deposit", payer, "--amount", 100).requireFailure("replaced or revoked");
    cluster.runWallet("deposit", second, "--amount", 100, "--id", id).requireSuccess();
    assertThat(cluster.getBalance(second)).isEqualTo("" + (OPENING_BALANCE - 100));
  }

  @Test
  void depositIdAppliesOnceAlthoughItsRepeatNamesAReplacedKey() throws Exception {
    cluster.runWallet("withdraw", payer, "--amount", 100).requireSuccess();
    Path second = recoverWallet("second.key");
    cluster.runWallet("withdraw", second, "--amount", 100).requireSuccess();
    UUID id = UUID.randomUUID();
    for (Path account : List.of(payer, second)) {
      cluster
          .runWallet("deposit", second, "--amount", 100, "--id", id, "--account-key", account)
          .requireSuccess();
    }
    UUID laterId = UUID.randomUUID();
    cluster.runWallet("deposit", second, "--amount", 100, "--id", laterId).requireSuccess();
    cluster
        .runWallet(
            "withdraw",
            second,
            "--amount",
            100,
            "--account",
            new AccountAddress(KeyFiles.readPublicPart(payer).publicKey()))
        .requireSuccess();
    cluster
        .runWallet("deposit", second, "--amount", 100, "--id", laterId, "--account-key", payer)
        .requireSuccess();
    assertThat(cluster.getBalance(second)).isEqualTo("" + (OPENING_BALANCE - 100));
  }

  @Test
  void invalidArgumentsExitWithTwo() throws Exception {
    String memo = "m".repeat(129);
    String id =
        cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 5).getString("id");
    assertThat(
            List.of(
                cluster.runWallet(
                    "pay", payer, "--to", payeeAddress, "--amount", 1, "--memo", memo),
                cluster.runWallet("request", payer, "--amount", 1, "--reference", memo),
                cluster.runWallet(
                    "refund", payee, "--id", id, "--from", payerAddress, "--refund-id", "a b"),
                cluster.runWallet("history", payer, "--limit", 0),
                cluster.runWallet("history", payer, "--csv")))
        .extracting(CommandRun::exitCode)
        .containsOnly(2);
  }

  @Test
  void dryRunRefusesAnExpiredRequest() throws Exception {
    String uri =
        cluster.runWallet("request", payee, "--amount", 1, "--expires-in", "1ms").getString("uri");
    assertThat(cluster.runWallet("wait", payee, "--request", uri).getString("status"))
        .isEqualTo("expired");
    cluster.runWallet("pay", payer, "--request", uri, "--dry-run").requireFailure("expired");
  }
}
