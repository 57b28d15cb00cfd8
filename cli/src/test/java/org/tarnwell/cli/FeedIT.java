package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/** A view key's feed, on one shared cluster. The last test replaces an operator. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FeedIT {
  private static final FeedCursor START = FeedCursor.createStart(0, 1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;
  private static NetworkClient client;

  private Signer viewKey;
  private Wallet payer;
  private List<Wallet> wallets;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            clusterDirectory,
            ClusterSpec.createSpec(6, 3).withBlockIntervalMs(1000).withSilenceBlocks(5));
    client = cluster.openClient();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster;
        NetworkClient _ = client) {
      cluster.requireCleanAudit();
    }
  }

  @BeforeEach
  void openWallets() throws IOException {
    viewKey = createKey();
    payer = cluster.openWallet(client, 0, 100_000);
    wallets = new ArrayList<>();
    for (int ledger : List.of(0, 0, 1)) {
      wallets.add(cluster.openWallet(client, ledger, 0));
      requireCompleted(wallets.getLast().addViewKey(viewKey.getPublicKey()));
    }
  }

  private static Signer createKey() {
    return client.getWallet(0, KeyFiles.generateSeed()).getSigner();
  }

  private static void requireCompleted(CompletableFuture<RequestResult> result) {
    assertThat(result.join().status()).isEqualTo(RequestResult.Status.COMPLETED);
  }

  private void payWallets(int paymentCount) {
    IntStream.range(0, paymentCount)
        .mapToObj(index -> payer.sendPayment(wallets.get(index % 3).getAddress(), 1, ""))
        .toList()
        .forEach(FeedIT::requireCompleted);
  }

  private List<FeedEvent> readEvents(NetworkClient reader, FeedCursor after) {
    List<FeedEvent> events = new ArrayList<>();
    FeedCursor end = reader.readFeed(viewKey, after, events::add).join();
    assertThat(end).isEqualTo(events.isEmpty() ? after : events.getLast().cursor());
    return events;
  }

  /** Requires each wallet's history after its OPEN entry, in order, and nothing else. */
  private void requireHistories(List<FeedEvent> events) {
    int entryCount = 0;
    for (Wallet wallet : wallets) {
      List<Result.WalletEntry> expected = wallet.getHistory(1, 1000).join().entries();
      assertThat(events.stream().filter(event -> event.wallet().equals(wallet.getAddress())))
          .extracting(FeedEvent::entry)
          .isEqualTo(expected);
      entryCount += expected.size();
    }
    assertThat(events).hasSize(entryCount);
  }

  @Test
  void resumesAtAnyCursorAndRefusesAnothers() {
    payWallets(900);
    List<FeedEvent> events = readEvents(client, START);
    requireHistories(events);
    for (int count : List.of(1, 70, 500, events.size())) {
      List<FeedEvent> resumed = new ArrayList<>(events.subList(0, count));
      resumed.addAll(
          readEvents(client, FeedCursor.parseCursor(resumed.getLast().cursor().toString())));
      requireHistories(resumed);
    }

    FeedCursor end = events.getLast().cursor();
    assertThatThrownBy(() -> client.readFeed(createKey(), end, _ -> {}).join())
        .hasMessageContaining("is no position in this key's feed");
    for (String forged : List.of("0:70:0123456789ab", "1:301:0123456789ab")) {
      assertThatThrownBy(() -> readEvents(client, FeedCursor.parseCursor(forged)))
          .hasMessageContaining("is no position in this key's feed");
    }
    assertThat(client.readFeed(createKey(), START, _ -> {}).join()).isEqualTo(START);
    assertThatThrownBy(() -> readEvents(client, FeedCursor.createStart(99)))
        .hasMessageContaining("99");
  }

  @Test
  void dishonestLeaderHidesNothing() throws IOException {
    payWallets(3);
    Call.GetFeedHead headCall = new Call.GetFeedHead(viewKey.getPublicKey(), UUID.randomUUID());
    Answer oldHead = client.callLedger(0, headCall, viewKey, answer -> answer).join();
    payWallets(6);
    PublicKey hidden = wallets.getFirst().getAddress().key();
    Answer noFeed = Answer.Problem.createProblem(ProblemCode.NOT_FOUND, "no feed");
    List<UnaryOperator<Answer>> forgers =
        List.of(
            forgeItems(items -> items.subList(1, items.size())),
            forgeItems(items -> items.subList(0, items.size() - 1)),
            forgeItems(List::reversed),
            forgeItems(
                items ->
                    items.stream()
                        .filter(item -> !item.withholdEntry().wallet().equals(hidden))
                        .toList()),
            forgeItems(items -> items.stream().<FeedItem>map(FeedItem::withholdEntry).toList()),
            answer -> answer instanceof Answer.FeedHead ? oldHead : answer,
            answer -> answer instanceof Answer.FeedHead ? noFeed : answer,
            answer -> answer instanceof Answer.FeedPage ? noFeed : answer);
    for (UnaryOperator<Answer> forger : forgers) {
      AtomicInteger forgeryCount = new AtomicInteger();
      ForgingTransport transport =
          new ForgingTransport(
              cluster.processes.getNode(0).getUrl(),
              answer -> {
                Answer forged = forger.apply(answer);
                forgeryCount.addAndGet(forged.equals(answer) ? 0 : 1);
                return forged;
              });
      try (NetworkClient reader =
          NetworkClient.openNetwork(
              cluster.processes.getNetworkFile(),
              ClientOptions.DEFAULTS.withTransport(transport))) {
        requireHistories(readEvents(reader, START));
      }
      assertThat(forgeryCount).hasPositiveValue();
    }
  }

  private static UnaryOperator<Answer> forgeItems(UnaryOperator<List<FeedItem>> forger) {
    return answer ->
        answer instanceof Answer.FeedPage page
            ? new Answer.FeedPage(page.previous(), forger.apply(page.items()), page.anchor())
            : answer;
  }

  @Test
  void otherKeysAndRevokedKeysReadNoEntry() {
    payWallets(3);
    long height = client.getChain().getSummary().join().chainHeight();
    Credential stranger = Credential.Reader.createCredential(createKey(), 0, 0, height);
    for (Call call :
        List.of(
            new Call.GetFeedPage(viewKey.getPublicKey(), 0, false),
            new Call.GetFeedHead(viewKey.getPublicKey(), UUID.randomUUID()))) {
      String url = cluster.processes.getNode(0).getUrl();
      assertThat(client.callNode(url, new LedgerCall(0, false, call, stranger)).join())
          .isInstanceOfSatisfying(
              Answer.Problem.class,
              problem -> assertThat(problem.code()).isEqualTo(ProblemCode.UNAUTHORIZED));
    }

    Wallet revoked = wallets.removeFirst();
    requireCompleted(revoked.revokeViewKey(viewKey.getPublicKey()));
    requireCompleted(payer.sendPayment(revoked.getAddress(), 1, ""));
    List<FeedEvent> events = readEvents(client, START);
    assertThat(events.stream().filter(event -> event.entry() == null))
        .allMatch(event -> event.wallet().equals(revoked.getAddress()))
        .extracting(FeedEvent::sequence)
        .containsExactly(2L, 3L, 4L);
    requireHistories(events.stream().filter(event -> event.entry() != null).toList());
  }

  @Test
  void commandPrintsSharedAndLedgerWideFeeds(@TempDir Path directory) throws Exception {
    Path shared = directory.resolve("shared.key");
    Path ledgerWide = directory.resolve("ledger.key");
    Path operator = cluster.processes.getNode(2).getFiles().getKeyFile();
    cluster
        .runWallet("view-key add", operator, "--output", ledgerWide, "--all-wallets")
        .requireSuccess();
    Path first = directory.resolve("first.key");
    Path second = directory.resolve("second.key");
    String firstAddress = cluster.createWallet(first, 2);
    String secondAddress = cluster.createWallet(second, 3);
    cluster.runWallet("view-key add", first, "--output", shared).requireSuccess();
    cluster.runWallet("view-key share", second, shared).requireSuccess();

    assertThat(cluster.runWallet("feed", shared, "--cursor", "2:0,3:0").output().lines())
        .hasSize(2)
        .anyMatch(line -> line.contains(firstAddress) && line.contains("view_key_added"))
        .anyMatch(line -> line.contains(secondAddress))
        .last()
        .matches(line -> line.matches(".*\"2:1:\\w{12},3:1:\\w{12}\".*"));
    assertThat(cluster.runWallet("feed", ledgerWide, "--cursor", "2:1").output().lines())
        .hasSize(3)
        .allMatch(line -> line.contains(firstAddress));
    cluster.runWallet("feed", shared, "--cursor", "2").requireFailure("LEDGER:SEQUENCE");
    cluster.runWallet("feed", first).requireFailure("Use the wallet's view key");
    cluster.runWallet("view-key share", second, first).requireFailure("is no view key");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void followsThroughAFailoverAndATakeover() throws Exception {
    BlockingQueue<FeedEvent> queue = new LinkedBlockingQueue<>();
    CompletableFuture<?> following = client.followFeed(viewKey, START, queue::add);
    Signer ledgerKey = createKey();
    Wallet operator = client.loadWallet(cluster.processes.getNode(0).getFiles().getKeyFile());
    requireCompleted(operator.addLedgerViewKey(ledgerKey.getPublicKey()));
    payWallets(30);
    FeedCursor ledgerCursor = client.readFeed(ledgerKey, FeedCursor.createStart(0), _ -> {}).join();
    cluster.processes.getNode(0).killProcess();
    payWallets(30);
    ChainQueries.waitForEpoch(
        client.getChain(), 0, TestCluster.TIMEOUT, "a takeover", epoch -> epoch.operator() != 0);
    payWallets(30);

    List<FeedEvent> events = new ArrayList<>();
    while (events.size() < wallets.size() + 90) {
      events.add(queue.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
      assertThat(events.getLast()).as("following=%s", following).isNotNull();
    }
    following.cancel(false);
    assertThat(queue).isEmpty();
    assertThat(events.getFirst().entry().type()).isEqualTo(EntryType.VIEW_KEY_ADDED);
    requireHistories(events);
    requireHistories(readEvents(client, START));

    // The former operator's feed ends with the revocation of its key.
    List<FeedEvent> lastEvents = new ArrayList<>();
    client.readFeed(ledgerKey, ledgerCursor, lastEvents::add).join();
    FeedEvent last = lastEvents.getLast();
    assertThat(last.wallet()).isEqualTo(operator.getAddress());
    assertThat(last.entry()).isNull();
    assertThat(operator.getHistory(last.sequence() - 1, 1).join().entries().getFirst().type())
        .isEqualTo(EntryType.VIEW_KEY_REMOVED);
  }
}
