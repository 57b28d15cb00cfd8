package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.client.FakeNetwork.createProblem;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;
import org.tarnwell.protocol.wallet.RequestWork;
import org.tarnwell.protocol.wallet.SignedRequest;

class NetworkClientTest extends NetworkFixture {
  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void reportsEachFinalStatus(WireFormat format) {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withFormat(format));
    RequestResult remote = wallet.sendPayment(RECIPIENT, 5, "invoice\n\"7\"").join();
    RequestResult local = wallet.sendPayment(new Address(0, RECIPIENT.key()), 5, "").join();
    for (RequestResult result : List.of(remote, local)) {
      assertThat(result.status()).isEqualTo(Status.COMPLETED);
      assertThat(client.verifyReceipt(result.getReceipt()).join()).isEqualTo(result.getReceipt());
      assertThat(wallet.getStatus(result.id()).join()).isEqualTo(result);
    }
    RequestResult rejected =
        wallet.sendPayment(RECIPIENT, FakeLedger.OPENING_BALANCE + 1, "").join();
    assertThat(rejected.status()).isEqualTo(Status.REJECTED);
    assertThat(rejected.getReason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
    RequestResult refunded = wallet.sendPayment(RECIPIENT, 5, "refuse").join();
    assertThat(refunded.status()).isEqualTo(Status.REFUNDED);
    assertThat(refunded.getReceipt()).isNull();
    assertThat(wallet.getBalance().join().getBalance()).isEqualTo(FakeLedger.OPENING_BALANCE - 12);
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void repeatedIdIsNeverSignedOntoTheWireAgain() {
    RequestResult first = wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    source.chainHeight = 500;
    network.behaviors.put(
        0,
        call ->
            call.call() instanceof Call.GetOutcome
                ? createProblem(ProblemCode.NOT_FOUND)
                : network.answerHonestly(call));
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join()).isEqualTo(first);
    assertThatThrownBy(() -> wallet.sendPayment(ID, RECIPIENT, 6, "").join())
        .cause()
        .isInstanceOfSatisfying(
            ConflictException.class,
            conflict -> assertThat(conflict.getProof()).isEqualTo(first.outcome()));
    assertThat(listSubmissions().distinct()).hasSize(1);
  }

  @Test
  void submitReportsConflict() {
    client.sendRequest(signPayment(130)).join();
    SignedRequest other =
        wallet.signRequest(ID, 130, new Action.Transfer(RECIPIENT, 5, 1, "other"));
    assertThatThrownBy(() -> client.sendRequest(other).join())
        .hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void escalatesAtOnceOnForgedAndMismatchedOutcomes() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    RequestResult earlier = wallet.sendPayment(RECIPIENT, 5, "").join();
    network.behaviors.put(
        0,
        call -> {
          Request request = ((Call.Submit) call.call()).request().request();
          return new Answer.Outcome(
              new ResultProof(
                  new Result.Rejection(request, Reason.FEE_TOO_HIGH),
                  earlier.outcome().path(),
                  earlier.outcome().header()),
              null);
        });
    network.behaviors.put(1, _ -> new Answer.Outcome(earlier.decision(), null));
    network.behaviors.put(2, _ -> new Answer.Outcome(earlier.outcome(), null));
    RequestResult result = client.sendRequest(signPayment(130)).join();
    assertThat(result.status()).isEqualTo(Status.COMPLETED);
    assertThat(result.getCredit().id()).isEqualTo(ID);
  }

  @Test
  void resendsTheSameBytesOnOverloadWithoutEscalating() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    AtomicInteger attemptCount = new AtomicInteger();
    network.behaviors.put(
        0,
        call ->
            attemptCount.incrementAndGet() <= 3
                ? createProblem(ProblemCode.OVERLOADED)
                : network.answerHonestly(call));
    SignedRequest request = signPayment(130);
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions()).hasSize(4).containsOnly(request);
    assertThat(network.receivedCalls).noneMatch(LedgerCall::escalate);
  }

  @Test
  void submissionsThatWaitBehindASilentOperatorEscalate() {
    AtomicInteger attemptCount = new AtomicInteger();
    network.behaviors.put(
        0, _ -> attemptCount.incrementAndGet() == 1 ? createProblem(ProblemCode.OVERLOADED) : null);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    assertThat(sendPayments(3 * CallWindow.MIN_LIMIT, Duration.ofMinutes(1)))
        .containsOnly(Status.COMPLETED);
  }

  @Test
  void submissionsThatTimeOutReleaseTheirPermits() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    AtomicInteger attemptCount = new AtomicInteger();
    network.behaviors.put(
        0,
        call ->
            attemptCount.incrementAndGet() == 1
                ? createProblem(ProblemCode.OVERLOADED)
                : network.answerHonestly(call));
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    network.behaviors.put(0, _ -> null);
    assertThat(sendPayments(3 * CallWindow.MIN_LIMIT, Duration.ofMillis(300)))
        .containsOnly(Status.UNKNOWN);
    network.behaviors.remove(0);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @EnumSource(ProblemCode.class)
  void noProblemFromTheOperatorEndsAPayment(ProblemCode code) {
    network.behaviors.put(0, _ -> createProblem(code));
    network.behaviors.put(1, _ -> createProblem(code));
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void escalatesOnSilence() {
    network.behaviors.put(0, _ -> null);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void followsTakeoverWithBoundedRouteQueries() {
    client.prefetchRoutes().join();
    long startNs = System.nanoTime();
    List.of(0, 2, 3, 4)
        .forEach(node -> network.behaviors.put(node, _ -> createProblem(ProblemCode.UNAVAILABLE)));
    List<CompletableFuture<RequestResult>> results =
        IntStream.range(0, 200).mapToObj(_ -> wallet.sendPayment(RECIPIENT, 5, "")).toList();
    network.leaders.put(0, 5);
    source.startEpoch(5, List.of(1, 3, 4));
    assertThat(results).allMatch(result -> result.join().status() == Status.COMPLETED);
    long pollCount =
        (System.nanoTime() - startNs) / Duration.ofMillis(SHORT_BLOCK_MS / 20).toNanos();
    assertThat((long) network.routeQueryCount.get()).isLessThanOrEqualTo(2 * (pollCount + 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAHandoverFromSignedBlocksWhileTheChainIsDown(boolean isChainSilent) {
    client.prefetchRoutes().join();
    RequestResult earlier = wallet.sendPayment(RECIPIENT, 5, "").join();
    network.chainDown = true;
    network.chainSilent = isChainSilent;
    network.factSigner = SENDER;
    network.stopNode(0);
    network.leaders.put(0, 5);
    source.startEpoch(5, List.of(1, 3, 4));
    source.chainHeight = 101;

    CompletableFuture<RequestResult> payment = wallet.sendPayment(RECIPIENT, 5, "");
    waitUntil(() -> network.blockQueryCount.get() > 3);
    assertThat(payment).as("a forged block is ignored").isNotDone();
    network.factSigner = FakeNetwork.CHAIN;
    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.getStatus(earlier.id()).join()).isEqualTo(earlier);
  }

  @Test
  void verifiesOutcomeOfAnEndedEpoch() {
    RequestResult first = client.sendRequest(signPayment(130)).join();
    network.leaders.put(0, 5);
    source.startEpoch(5, List.of(1, 3, 4));
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.getStatus(ID).join()).isEqualTo(first);
  }

  @Test
  void proofOfALongEndedEpochNeedsTheCurrentMembers() {
    RequestResult genuine = client.sendRequest(signPayment(130)).join();
    source.appendCredits(SENDER.getPublicKey(), 1);
    // The former members sign another history.
    FakeLedger fork = new FakeLedger(0);
    Answer.Outcome forged =
        fork.applyTransfer(
            wallet
                .signRequest(
                    ID, 130, new Action.Transfer(new Address(0, RECIPIENT.key()), 900, 1, ""))
                .request(),
            fork);
    network.leaders.put(0, 5);
    source.startEpoch(5, List.of(1, 3, 4));
    source.chainHeight = 131;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    network.behaviors.put(5, _ -> forged);

    assertThat(wallet.getStatus(ID).join()).isEqualTo(genuine);
    assertThat(client.verifyReceipt(genuine.getReceipt()).join()).isNotNull();
    assertThatThrownBy(client.verifyReceipt(new Receipt(1, forged.proof(), forged.credit()))::join)
        .hasMessageContaining("another update");
  }

  @Test
  void waitsForARefundOfFormat1() {
    source.timeMillis = 0;
    network.behaviors.put(
        0,
        call ->
            call.call() instanceof Call.GetIncoming
                ? createProblem(ProblemCode.NOT_FOUND)
                : network.answerHonestly(call));
    assertThat(wallet.sendPayment(RECIPIENT, 5, "refuse").join().status())
        .isEqualTo(Status.REFUNDED);
    assertThat(network.receivedCalls).noneMatch(call -> call.call() instanceof Call.GetIncoming);
  }

  @Test
  void unusualFeeNeedsAnExplicitLimit() {
    source.fee = 900_000;
    assertThatThrownBy(wallet.sendPayment(RECIPIENT, 1, "")::join)
        .hasCauseInstanceOf(UnusualFeeException.class);
    assertThatThrownBy(wallet.preparePayment(ID, RECIPIENT, 1, "")::join)
        .hasCauseInstanceOf(UnusualFeeException.class);
    assertThatThrownBy(
            wallet.sendBatch(ID, List.of(new Payment(RECIPIENT, 1, "")), (_, _) -> {})::join)
        .hasCauseInstanceOf(UnusualFeeException.class);
    assertThatThrownBy(wallet.withMaxFee(899_999).sendPayment(ID, RECIPIENT, 1, "")::join)
        .hasCauseInstanceOf(UnusualFeeException.class);
    assertOnlyBatchStartIsSent(ID);
    assertThat(wallet.withMaxFee(900_000).sendPayment(RECIPIENT, 1, "").join().getEntry().fee())
        .isEqualTo(900_000);
  }

  /**
   * The ledger may charge more than a cached route shows, after an increase or before a decrease.
   */
  @Test
  void everyPaymentSignsTheLimitAsItsMaxFee() {
    client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 20_000, "").join();
    Result.Posting credit = wallet.findCredit(ID, RECIPIENT).join();
    network.receivedCalls.clear();
    List<Payment> rows =
        List.of(new Payment(RECIPIENT, 30_000, ""), new Payment(RECIPIENT, 20_000, ""));
    wallet.sendBatch("March", rows, (_, _) -> {}).join();
    wallet.sendSplit(RequestIds.createId(), rows).join();
    wallet.submitSplit(RequestIds.createId(), rows).join();
    wallet.sendPayment(RECIPIENT, 20_000, "").join();
    wallet.sendPayment(RequestIds.createId(), RECIPIENT, 20_000, "").join();
    client.sendRequest(wallet.preparePayment(ID, RECIPIENT, 20_000, "").join()).join();
    wallet.payRequest(network.createRequest(RECIPIENT, 20_000)).join();
    wallet.refundPayment(credit, 20_000).join();
    wallet.withMaxFee(200).sendPayment(RECIPIENT, 1, "").join();
    assertThat(listSubmissions().map(SignedRequest::request).distinct().map(Request::action))
        .filteredOn(action -> !(action instanceof Action.Cancel))
        .hasSize(9)
        .extracting("maxFee")
        .containsOnly(200L);
  }

  @Test
  void repeatIgnoresTheFeeLimit() {
    List<Payment> rows = List.of(new Payment(RECIPIENT, 2, ""));
    RequestResult first = wallet.sendPayment(ID, RECIPIENT, 1, "").join();
    wallet.sendBatch("batch", rows, (_, _) -> {}).join();
    int submissionCount = listSubmissions().toList().size();

    Wallet limited = wallet.withMaxFee(0);
    assertThat(limited.sendPayment(ID, RECIPIENT, 1, "").join().getEntry())
        .isEqualTo(first.getEntry());
    assertThat(limited.sendBatch("batch", rows, (_, _) -> {}).join())
        .extracting(RequestResult::status)
        .containsExactly(Status.COMPLETED);
    assertThatThrownBy(limited.sendPayment(ID, RECIPIENT, 2, "")::join)
        .hasCauseInstanceOf(ConflictException.class);
    assertThat(listSubmissions()).hasSize(submissionCount);
  }

  @Test
  void addsWorkToARationedOpening() {
    network.behaviors.put(
        0,
        call -> {
          Request request = ((Call.Submit) call.call()).request().request();
          return RequestWork.countBits(
                      new RequestKey(SENDER.getPublicKey(), request.id()).computeFingerprint())
                  >= 16
              ? network.answerHonestly(call)
              : createProblem(ProblemCode.RATIONED);
        });
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.openWallet().join().status()).isEqualTo(Status.COMPLETED);
  }

  /** A leader could apply an abandoned signature later, for example after the key's revocation. */
  @Test
  void signsAKeyChangeOnceAlthoughANodeAnswersRationed() {
    Set<UUID> ids = ConcurrentHashMap.newKeySet();
    AtomicInteger submitCount = new AtomicInteger();
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.Submit submit) {
            ids.add(submit.request().request().id());
            if (submitCount.getAndIncrement() == 0) {
              return createProblem(ProblemCode.RATIONED);
            }
          }
          return network.answerHonestly(call);
        });
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    wallet.addViewKey(FakeLedger.createSigner(50).getPublicKey()).join();
    assertThat(ids).hasSize(1);
  }

  @Test
  void renewsACredentialFromAStaleRoute() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    network.chainDown = true;
    source.chainHeight = 10_000;
    network.behaviors.put(
        0,
        call ->
            call.credential() instanceof Credential.Reader reader
                    && reader.expiry() < source.chainHeight
                ? createProblem(ProblemCode.EXPIRED)
                : network.answerHonestly(call));
    assertThat(wallet.getBalance().join().getBalance()).isEqualTo(FakeLedger.OPENING_BALANCE);
  }

  @Test
  void findsATimeRangeByBinarySearch() {
    long startMs = source.timeMillis;
    for (int second = 0; second < 300; second++) {
      source.timeMillis = startMs + 1000L * second;
      source.appendCredits(SENDER.getPublicKey(), 10);
    }
    source.timeMillis += 1000;
    for (int second : List.of(0, 1, 137, 293, 298)) {
      network.receivedCalls.clear();
      List<Long> sequences = new ArrayList<>();
      Instant from = Instant.ofEpochMilli(startMs).plusSeconds(second);
      assertThat(
              wallet
                  .readHistory(from, from.plusSeconds(2), entry -> sequences.add(entry.sequence()))
                  .join())
          .isEqualTo(20);
      assertThat(sequences)
          .isEqualTo(LongStream.rangeClosed(10L * second + 1, 10L * second + 20).boxed().toList());
      assertThat(network.receivedCalls.stream().map(LedgerCall::call).distinct())
          .hasSizeLessThanOrEqualTo(9);
    }
    assertThat(wallet.readHistory(null, null, _ -> {}).join()).isEqualTo(3000);
  }

  /** The fake chain's block at height H has the time H seconds. */
  @Test
  void datesEntriesOfFormat1ByTheirBlock() {
    source.timeMillis = 0;
    for (int height = 101; height <= 103; height++) {
      source.chainHeight = height;
      source.appendCredits(SENDER.getPublicKey(), 2);
    }
    source.timeMillis = 103_000;
    Instant start = Instant.ofEpochSecond(102);
    List<Long> sequences = new ArrayList<>();
    wallet
        .readHistory(start, start.plusSeconds(1), entry -> sequences.add(entry.sequence()))
        .join();
    assertThat(sequences).containsExactly(3L, 4L);
    assertThat(wallet.readHistory(null, Instant.ofEpochSecond(50), _ -> {}).join()).isZero();
  }

  @Test
  void paysWhileTheChainIsDown() throws InterruptedException {
    openClient(20, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    network.chainDown = true;
    Thread.sleep(20 * 40);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions())
        .isNotEmpty()
        .allMatch(
            signed -> signed.request().expiry() <= source.chainHeight + Limits.MAX_EXPIRY_BLOCKS);
  }

  @Test
  void refusesStaleAndTruncatedReads() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    Answer stale = source.readPage(new Call.Read(SENDER.getPublicKey(), ID, 0, 0));
    source.appendCredits(SENDER.getPublicKey(), 5);
    source.chainHeight = 107;
    network.behaviors.put(0, _ -> stale);
    assertThat(wallet.getBalance().join().getBalance()).isEqualTo(FakeLedger.OPENING_BALANCE + 15);
    WalletView cached = wallet.getCachedBalance().join();
    assertThat(cached.linearizable()).isFalse();
    assertThat(cached.ageBlocks()).isEqualTo(7);
    network.behaviors.put(
        0,
        call -> {
          Call.Read read = (Call.Read) call.call();
          return source.readPage(new Call.Read(read.wallet(), read.nonce(), read.after(), 1));
        });
    WalletView first = wallet.getHistory(0, 3).join();
    WalletView second = wallet.getHistory(first.cursor(), 3).join();
    assertThat(first.entries())
        .extracting(Result.WalletEntry::sequence)
        .containsExactly(1L, 2L, 3L);
    assertThat(second.entries()).extracting(Result.WalletEntry::sequence).containsExactly(4L, 5L);
    assertThat(List.of(first.hasMore(), second.hasMore())).containsExactly(true, false);
  }

  @Test
  void absentWalletNeedsAMajorityOfMembers() {
    List.of(0, 2)
        .forEach(node -> network.behaviors.put(node, _ -> createProblem(ProblemCode.NOT_FOUND)));
    assertThat(wallet.getBalance().join().getBalance()).isEqualTo(FakeLedger.OPENING_BALANCE);
    List.of(3, 4)
        .forEach(node -> network.behaviors.put(node, _ -> createProblem(ProblemCode.NOT_FOUND)));
    assertFailsWith(wallet.getBalance(), ProblemCode.NOT_FOUND);
    assertFailsWith(client.getBalance(new Address(7, RECIPIENT.key())), ProblemCode.NOT_FOUND);
  }

  @Test
  void followDeliversEachEntryOnceDespiteAWithholdingOperator() throws InterruptedException {
    source.appendCredits(SENDER.getPublicKey(), 3);
    BlockingQueue<Long> sequences = new LinkedBlockingQueue<>();
    CompletableFuture<?> stream = wallet.followHistory(1, entry -> sequences.add(entry.sequence()));
    for (long expected = 2; expected <= 12; expected++) {
      assertThat(sequences.take()).isEqualTo(expected);
      if (expected == 8) {
        network.behaviors.put(0, _ -> null);
      }
      if (expected % 5 == 3) {
        source.appendCredits(SENDER.getPublicKey(), 5);
      }
    }
    assertThat(stream.cancel(false)).isTrue();
  }

  @Test
  void neverContactsNodesOfAForgedRoute() {
    network.factSigner = SENDER;
    assertThatThrownBy(() -> client.getChain().getRoute(0).join())
        .hasMessageContaining("not by chainKey");
    assertThat(client.sendRequest(signPayment(130), Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(network.receivedCalls).isEmpty();
  }

  @Test
  void neverSendsToAUrlWithAPath() {
    IntStream.range(0, 6)
        .forEach(node -> network.publishedUrls.put(node, network.getNodeUrl(node) + "/v1/other"));
    RequestResult result = client.sendRequest(signPayment(130), Duration.ofSeconds(2)).join();
    assertThat(result.detail()).contains("is not of the form");
    assertThat(network.batchCount).hasValue(0);
  }

  @Test
  void escapesANodesControlCharacters() {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)));
    // U+009B is the C1 control sequence introducer, and U+202E a bidirectional override.
    Answer problem =
        Answer.Problem.createProblem(
            ProblemCode.UNAVAILABLE, (char) 0x9b + "2J" + (char) 0x202e + "text");
    IntStream.range(0, 6).forEach(node -> network.behaviors.put(node, _ -> problem));
    String escaped = "\\u009b2J\\u202etext";
    assertThatThrownBy(wallet.getBalance()::join).hasMessageEndingWith(escaped);
    assertThat(client.sendRequest(signPayment(130)).join().detail()).endsWith(escaped);
  }

  @Test
  void submitsItsNewestCertificateOfAFrozenEpochOnce() {
    wallet.sendPayment(RECIPIENT, 5, "").join();
    RequestResult newest = client.sendRequest(signPayment(130)).join();
    source.freezeEpoch();
    waitUntil(() -> !network.receivedTransactions.isEmpty());
    int queryCount = network.routeQueryCount.get();
    waitUntil(() -> client.getRoute(0).isDone() && network.routeQueryCount.get() > queryCount + 2);

    assertThat(network.receivedTransactions)
        .containsExactly(new Transaction.AddCertificate(newest.outcome().header().certificate()));
  }

  @Test
  void refusesItsOwnBadSignature() {
    network.behaviors.put(0, _ -> createProblem(ProblemCode.BAD_SIGNATURE));
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    assertFailsWith(
        client.sendRequest(
            new SignedRequest(signPayment(130).request(), signPayment(131).signature())),
        ProblemCode.BAD_SIGNATURE);
  }

  @Test
  void closeEndsPendingOperations() {
    IntStream.range(0, 5).forEach(node -> network.behaviors.put(node, _ -> null));
    CompletableFuture<RequestResult> pending = client.sendRequest(signPayment(130));
    client.close();
    assertThatThrownBy(pending::join).hasRootCauseInstanceOf(CancellationException.class);
    assertThatThrownBy(() -> wallet.getBalance().join()).isInstanceOf(CancellationException.class);
  }

  @Test
  void combinesCallsToABusyNode() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withBatchSpacing(Duration.ofHours(1)));
    client.prefetchRoutes().join();
    List<CompletableFuture<WalletView>> reads;
    synchronized (network) {
      reads = IntStream.range(0, 300).mapToObj(_ -> wallet.getBalance()).toList();
    }
    assertThat(reads).allMatch(read -> read.join().getBalance() == FakeLedger.OPENING_BALANCE);
    assertThat(network.batchCount).hasValue(2);
  }

  private List<Status> sendPayments(int count, Duration timeout) {
    Action action = new Action.Transfer(RECIPIENT, 1, 1, "");
    List<CompletableFuture<RequestResult>> results =
        IntStream.range(0, count)
            .mapToObj(index -> wallet.signRequest(new UUID(2, index), 130, action))
            .map(request -> client.sendRequest(request, timeout))
            .toList();
    return results.stream().map(result -> result.join().status()).toList();
  }
}
