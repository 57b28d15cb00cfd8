package org.tarnwell.lab.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.client.CallListener;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Payment;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.UnexpectedRecoveryKeyException;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WireFormat;
import org.tarnwell.lab.transport.NettyTransport;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;

/** Runs the SDK and its examples against real processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JavaSdkIT {
  private static final Path ROOT = Path.of(System.getProperty("tarnwell.root"));

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new ClusterBuilder(ClusterSpec.createSpec(5, 3).withBlockIntervalMs(2000))
            .buildCluster(directory.resolve("cluster"));
    cluster.startAll(Duration.ofSeconds(180));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.destroyCluster();
  }

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void reachesEveryFinalStatus(WireFormat format) throws IOException {
    try (NetworkClient client =
        NetworkClient.openNetwork(
            cluster.getNetworkFile(), ClientOptions.DEFAULTS.withFormat(format))) {
      Wallet sender = client.getWallet(0, KeyFiles.generateSeed());
      Wallet recipient = client.getWallet(1, KeyFiles.generateSeed());
      openWallet(client, sender, 1000);
      long fee = client.getRoute(0).join().ledger().fee();
      assertThat(sender.sendPayment(recipient.getAddress(), 100, "").join().status())
          .isEqualTo(Status.REFUNDED);
      assertThat(sender.getBalance().join().getBalance()).isEqualTo(1000);
      assertThat(recipient.getBalance().handle((_, failure) -> failure).join())
          .hasMessageContaining("NOT_FOUND");
      openWallet(client, recipient, 1);
      RequestResult paid = sender.sendPayment(recipient.getAddress(), 100, "").join();
      assertThat(client.verifyReceipt(paid.getReceipt()).join()).isNotNull();
      assertThat(sender.getStatus(paid.id()).join().getEntry()).isEqualTo(paid.getEntry());
      assertThat(sender.sendPayment(recipient.getAddress(), 1000, "").join().getReason())
          .isEqualTo(Reason.INSUFFICIENT_FUNDS);
      assertThat(
              client
                  .sendRequest(sender.signRequest(UUID.randomUUID(), 0, new Action.Open()))
                  .join()
                  .status())
          .isEqualTo(Status.EXPIRED);
      assertThat(sender.getHistory(1, 2).join().entries())
          .extracting(Result.WalletEntry::type)
          .containsExactly(EntryType.CREDIT, EntryType.DEBIT);
      assertThat(sender.getBalance().join().getBalance()).isEqualTo(900 - fee);
      assertThat(recipient.getCachedBalance().join().getBalance()).isEqualTo(101);
    }
  }

  @Test
  void withdrawsAndDeposits() throws IOException {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet wallet = client.getWallet(2, KeyFiles.generateSeed());
      PublicKey account = wallet.getAddress().key();
      openWallet(client, wallet, 1000);
      assertThat(wallet.withdrawFunds(UUID.randomUUID(), account, 300).join().status())
          .isEqualTo(Status.COMPLETED);
      assertThat(client.getChain().getAccount(account).join().balance()).isEqualTo(300);
      long balance = wallet.getBalance().join().getBalance();
      assertThat(wallet.depositFunds(wallet.getSigner(), 120).join().balance())
          .isEqualTo(balance + 120);
      assertThat(client.getChain().getAccount(account).join().balance()).isEqualTo(180);
    }
  }

  @Test
  void appliesEachDepositAndOrderOncePerId() throws IOException {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet wallet = client.getWallet(2, KeyFiles.generateSeed());
      Signer account = wallet.getSigner();
      openWallet(client, wallet, 1000);
      wallet.withdrawFunds(UUID.randomUUID(), account.getPublicKey(), 1000).join();

      UUID id = UUID.randomUUID();
      PublicKey payee = KeyFile.generateKey(null).getPublicKey();
      AccountOrder.Pay pay = new AccountOrder.Pay(payee, 100);
      Duration timeout = Duration.ofSeconds(60);
      CompletableFuture<Result.WalletEntry> first = wallet.depositFunds(id, account, 100);
      CompletableFuture.allOf(
              first,
              wallet.depositFunds(account, 100),
              wallet.depositFunds(id, account, 100),
              client.getChain().sendOrder(account, pay, timeout),
              client.getChain().sendOrder(account, pay, timeout))
          .join();
      assertThat(wallet.depositFunds(id, account, 100).join()).isEqualTo(first.join());
      assertFailsWith(wallet.depositFunds(id, account, 101), ProblemCode.CONFLICT);
      assertFailsWith(wallet.depositFunds(account, 601), ProblemCode.INVALID_TRANSACTION);
      assertThat(wallet.getBalance().join().getBalance()).isEqualTo(200);
      assertThat(client.getChain().getAccount(payee).join().balance()).isEqualTo(200);
    }
  }

  @Test
  void viewKeyReadsUntilRevokedAndRecoveryLocksOutAThief() throws IOException {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile());
        NetworkClient stranger = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet owner = client.getWallet(0, KeyFiles.generateSeed());
      Address address = owner.getAddress();
      openWallet(client, owner, 1000);
      Wallet viewer = createKey(client, address);
      Wallet recovery = createKey(client, address);
      KeyFile thiefKey = KeyFile.generateKey(address, KeyFile.Role.SIGNING);
      KeyFile replacementKey = KeyFile.generateKey(address, KeyFile.Role.SIGNING);
      Hash networkId = client.getNetwork().networkId();
      Wallet thief = client.getWallet(address, thiefKey.createSigner(networkId));
      Wallet replacement = client.getWallet(address, replacementKey.createSigner(networkId));
      assertFailsWith(stranger.getBalance(address), ProblemCode.UNAUTHORIZED);
      assertFailsWith(viewer.getBalance(), ProblemCode.UNAUTHORIZED);

      assertCompleted(owner.addViewKey(viewer.getSigner().getPublicKey()));
      assertThat(viewer.getBalance().join().getBalance()).isEqualTo(1000);
      assertFailsWith(viewer.sendPayment(address, 1, ""), ProblemCode.UNAUTHORIZED);
      CompletableFuture<?> stream = viewer.followHistory(0, _ -> {});
      assertCompleted(owner.revokeViewKey(viewer.getSigner().getPublicKey()));
      assertFailsWith(stream, ProblemCode.UNAUTHORIZED);

      assertCompleted(owner.setRecoveryKey(recovery.getSigner().getPublicKey()));
      assertFailsWith(owner.rotateKey(thiefKey), ProblemCode.CONFLICT);
      assertCompleted(owner.rotateKey(thiefKey, recovery.getSigner().getPublicKey()));
      CompletableFuture<RequestResult> recovered = recovery.rotateKey(replacementKey);
      assertCompleted(recovered);
      assertThat(recovered.join().id().toString()).startsWith("ffffffff-ffff");
      assertFailsWith(thief.sendPayment(address, 1, ""), ProblemCode.UNAUTHORIZED);
      assertFailsWith(
          owner.sendPayment(UUID.randomUUID(), address, 1, ""), ProblemCode.UNAUTHORIZED);
      assertCompleted(replacement.sendPayment(UUID.randomUUID(), address, 1, ""));
      assertThat(replacement.getHistory(0, 1).join().entries().getFirst().type())
          .isEqualTo(EntryType.OPEN);
    }
  }

  @Test
  void createdWalletHasItsRecoveryKey(@TempDir Path keyDirectory) throws IOException {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Path keyFile = keyDirectory.resolve("wallet.key");
      Wallet wallet = client.createWallet(keyFile, 0, null).join();
      PublicKey recoveryKey =
          KeyFiles.readKeyFile(KeyFiles.getRecoveryFile(keyFile)).getPublicKey();
      assertThat(wallet.getBalance().join().state().getKeys().recoveryKey()).isEqualTo(recoveryKey);
      assertCompleted(wallet.openWallet(recoveryKey));
    }
  }

  @Test
  void rotationFailsIfAThiefNamesARecoveryKeyJustBeforeIt() throws IOException {
    byte[] seed = KeyFiles.generateSeed();
    try (NetworkClient thiefClient = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet thief = thiefClient.getWallet(0, seed);
      assertCompleted(thief.openWallet());
      AtomicBoolean isStolen = new AtomicBoolean();
      CallListener listener =
          new CallListener() {
            @Override
            public void onSend(String nodeUrl, LedgerCall call) {
              if (call.call() instanceof Call.Submit && !isStolen.getAndSet(true)) {
                thief.setRecoveryKey(KeyFile.generateKey(0).getPublicKey()).join();
              }
            }
          };
      try (NetworkClient client =
          NetworkClient.openNetwork(
              cluster.getNetworkFile(), ClientOptions.DEFAULTS.withListener(listener))) {
        KeyFile newKey = KeyFile.generateKey(thief.getAddress(), KeyFile.Role.SIGNING);
        assertThatThrownBy(client.getWallet(0, seed).rotateKey(newKey)::join)
            .cause()
            .isInstanceOfSatisfying(
                UnexpectedRecoveryKeyException.class,
                exception -> assertThat(exception.isRotated()).isTrue());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void checksOutAndRefundsOnce(int merchantLedger) throws IOException {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile());
        NetworkClient shop = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet payer = client.getWallet(0, KeyFiles.generateSeed());
      Wallet merchant = shop.getWallet(merchantLedger, KeyFiles.generateSeed());
      openWallet(client, payer, 1000);
      openWallet(shop, merchant, 10);
      Instant start = Instant.now();
      PaymentRequest request =
          PaymentRequest.createRequest(merchant.getAddress(), 500, "17", start.plusSeconds(120));
      CompletableFuture<RequestResult> waiting = merchant.waitForPayment(request);
      RequestResult paid = payer.payRequest(PaymentRequest.parseUri(request.toUri())).join();
      assertThat(shop.verifyReceipt(waiting.join().getReceipt()).join().debit().result())
          .isEqualTo(paid.getEntry().redact());
      assertThat(Json.writeString(paid.getReceipt())).doesNotContain("\"balance\"");
      assertThat(merchant.getStatus(paid.id()).join().getCredit()).isEqualTo(paid.getCredit());

      assertThat(merchant.payRequest(request).join().getReason()).isEqualTo(Reason.ALREADY_PAID);

      assertCompleted(merchant.refundPayment(paid.id()));
      assertThat(merchant.refundPayment(paid.id()).join().isRepeat()).isTrue();
      assertThat(payer.getBalance().join().getBalance()).isEqualTo(1000 - payer.getFee().join());
      assertThat(
              merchant
                  .readHistory(Instant.ofEpochMilli(paid.getCredit().timeMillis()), null, _ -> {})
                  .join())
          .isEqualTo(2);
      assertThat(client.listLedgers().join())
          .hasSize(5)
          .allMatch(ledger -> ledger.fee() == client.getRoute(ledger.id()).join().ledger().fee());
    }
  }

  @Test
  void repeatedBatchPaysEachRowOnce() throws IOException {
    byte[] seed = KeyFiles.generateSeed();
    UUID batchId = RequestIds.createId();
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Wallet payer = client.getWallet(3, seed);
      List<Wallet> payees =
          List.of(
              client.getWallet(3, KeyFiles.generateSeed()),
              client.getWallet(4, KeyFiles.generateSeed()));
      openWallet(client, payer, 100_000);
      for (Wallet payee : payees) {
        openWallet(client, payee, 1);
      }
      List<Payment> rows =
          IntStream.range(0, 6000)
              .mapToObj(index -> new Payment(payees.get(index % 2).getAddress(), 2, ""))
              .toList();
      try (NetworkClient interrupted = NetworkClient.openNetwork(cluster.getNetworkFile())) {
        CompletableFuture<Integer> firstRow = new CompletableFuture<>();
        CompletableFuture.anyOf(
                firstRow,
                interrupted
                    .getWallet(3, seed)
                    .sendBatch(batchId, rows, (index, _) -> firstRow.complete(index)))
            .join();
      }
      assertThat(
              payer.sendBatch(batchId, rows, (_, _) -> {}).join().stream()
                  .filter(result -> result.getReceipt() != null)
                  .count())
          .isEqualTo(6000);
      assertThat(payees).allMatch(payee -> payee.getBalance().join().getBalance() == 6001);
    }
  }

  @Test
  void appliesConcurrentDuplicatesOnceOverEpoll() throws IOException {
    try (NetworkClient client =
        NetworkClient.openNetwork(
            cluster.getNetworkFile(),
            ClientOptions.DEFAULTS.withTransport(new NettyTransport(2)))) {
      Wallet sender = client.getWallet(3, KeyFiles.generateSeed());
      Wallet recipient = client.getWallet(4, KeyFiles.generateSeed());
      openWallet(client, sender, 100_000);
      openWallet(client, recipient, 1);
      List<CompletableFuture<RequestResult>> results =
          IntStream.range(0, 1500)
              .mapToObj(
                  _ ->
                      sender
                          .preparePayment(UUID.randomUUID(), recipient.getAddress(), 2, "")
                          .join())
              .flatMap(
                  request -> Stream.of(client.sendRequest(request), client.sendRequest(request)))
              .toList();
      assertThat(results).allMatch(result -> result.join().status() == Status.COMPLETED);
      assertThat(recipient.getBalance().join().getBalance()).isEqualTo(3001);
      assertThat(sender.getStatus(UUID.randomUUID()).join().detail()).contains("has no entry");
    }
  }

  @Test
  void examplesPayOnceAndAcceptThePayment() throws Exception {
    try (NetworkClient client = NetworkClient.openNetwork(cluster.getNetworkFile())) {
      Path keyFile = directory.resolve("alice.key");
      KeyFiles.createKeyFile(keyFile, 0);
      Path merchantKeyFile = directory.resolve("merchant.key");
      KeyFiles.createKeyFile(merchantKeyFile, 1);
      Wallet merchant = client.loadWallet(merchantKeyFile);
      openWallet(client, client.loadWallet(keyFile), 1000);
      openWallet(client, merchant, 1);
      UUID id = UUID.randomUUID();
      for (int run = 0; run < 2; run++) {
        assertThat(readFirstLine("Pay.java", keyFile, merchant.getAddress(), 70, id))
            .isEqualTo("COMPLETED");
      }
      assertThat(readFirstLine("AcceptPayments.java", merchantKeyFile, 2))
          .isEqualTo("sequence=3 amount=70 id=" + id);
      assertThat(merchant.getBalance().join().getBalance()).isEqualTo(71);
    }
  }

  private static Wallet createKey(NetworkClient client, Address address) {
    return client.getWallet(
        address, KeyFile.generateKey(null).createSigner(client.getNetwork().networkId()));
  }

  private static void assertCompleted(CompletableFuture<RequestResult> result) {
    assertThat(result.join().status()).as(result.join().toString()).isEqualTo(Status.COMPLETED);
  }

  private static void assertFailsWith(CompletableFuture<?> future, ProblemCode code) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            ClientException.class, exception -> assertThat(exception.getCode()).isEqualTo(code));
  }

  private static void openWallet(NetworkClient client, Wallet wallet, long balance)
      throws IOException {
    assertThat(wallet.openWallet().join().status()).isEqualTo(Status.COMPLETED);
    Wallet operator =
        client.loadWallet(cluster.getNode(wallet.getAddress().ledger()).getFiles().getKeyFile());
    assertThat(operator.sendPayment(wallet.getAddress(), balance, "").join().status())
        .isEqualTo(Status.COMPLETED);
  }

  private static String readFirstLine(String exampleName, Object... arguments) throws IOException {
    Path example = ROOT.resolve("examples/java").resolve(exampleName);
    assertThat(Files.readString(ROOT.resolve("docs/java-sdk.md")))
        .contains(Files.readString(example));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                example.toString(),
                cluster.getNetworkFile().toString()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try (BufferedReader output = process.inputReader()) {
      return output.readLine();
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }
}
