package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Payments fail finally under overload, and wait for every other cause. */
class PaymentDeadlineTest extends NetworkFixture {
  private static final int BLOCK_MS = 6000;
  private static final long START_HEIGHT = 100;
  private static final Answer OVERLOADED = FakeNetwork.createProblem(ProblemCode.OVERLOADED);

  private final ScheduledExecutorService chain = Executors.newSingleThreadScheduledExecutor();

  @BeforeEach
  void startChain() {
    openClient(BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    var _ = chain.scheduleAtFixedRate(this::addBlock, BLOCK_MS, BLOCK_MS, TimeUnit.MILLISECONDS);
  }

  @AfterEach
  void stopChain() {
    chain.shutdownNow();
  }

  @Test
  void overloadedDestinationEndsEveryKindOfPaymentFinally(@TempDir Path directory)
      throws IOException {
    Path keyFile = directory.resolve("wallet.key");
    KeyFiles.writeKeyFile(keyFile, Hashing.hashBytes(new byte[] {10}).getArray(), 0);
    UUID datedId = RequestIds.createId();
    UUID storedId = new UUID(1, 3);
    PaymentRequest request = network.createRequest(RECIPIENT, 5);
    refuseSubmissions(call -> isCancellation(call) ? null : Answer.Problem.ABOVE_RATE);

    CompletableFuture<RequestResult> attempt = wallet.payRequest(request);
    CompletableFuture<List<RequestResult>> split =
        wallet.submitSplit(new UUID(1, 4), List.of(new Payment(RECIPIENT, 5, "")));
    List<CompletableFuture<RequestResult>> payments =
        List.of(
            wallet.sendPayment(RECIPIENT, 5, ""),
            wallet.sendPayment(ID, RECIPIENT, 5, ""),
            wallet.sendPayment(datedId, RECIPIENT, 5, ""),
            client.loadWallet(keyFile).sendPayment(storedId, RECIPIENT, 5, ""));

    assertThat(payments).allMatch(payment -> payment.join().status() == Status.EXPIRED);
    assertThat(split.join()).extracting(RequestResult::status).containsExactly(Status.EXPIRED);
    assertFailsWith(attempt, ProblemCode.OVERLOADED);
    assertThat(listPaymentRequests()).allMatch(sent -> sent.expiry() <= START_HEIGHT + 2);
    assertThat(directory.resolve("wallet.key.pending")).isEmptyDirectory();

    network.behaviors.clear();
    for (UUID id : List.of(ID, datedId, storedId)) {
      assertThat(wallet.sendPayment(id, RECIPIENT, 5, "").join().status())
          .isEqualTo(Status.EXPIRED);
    }
    assertThat(listPayments()).isEmpty();
    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void overloadedSourceEndsABacklogAndLeavesAChosenIdUsable() {
    refuseSubmissions(_ -> OVERLOADED);
    CompletableFuture<RequestResult> chosen = wallet.sendPayment(ID, RECIPIENT, 5, "");
    List<CompletableFuture<RequestResult>> payments = startBacklog();

    assertThat(payments).allMatch(payment -> payment.join().status() == Status.EXPIRED);
    assertFailsWith(chosen, ProblemCode.OVERLOADED);
    assertThat(listPaymentRequests()).allMatch(sent -> sent.expiry() < source.chainHeight);

    // A late cancellation is valid, but this ledger has dropped it.
    refuseSubmissions(call -> isCancellation(call) ? OVERLOADED : null);
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void backlogAtAStalledSourceCompletesAfterItsFirstSignaturesExpire() {
    refuseSubmissions(_ -> Answer.Problem.STALLED_QUEUE);
    List<CompletableFuture<RequestResult>> payments = startBacklog();
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 3);
    network.behaviors.clear();

    assertThat(payments).allMatch(payment -> payment.join().status() == Status.COMPLETED);
    assertThat(listPayments()).hasSize(payments.size());
  }

  @Test
  void paymentsToAFrozenLedgerCompleteWhileTheSourceServesOthers() {
    Answer frozen = FakeNetwork.createProblem(ProblemCode.DESTINATION_UNAVAILABLE);
    refuseSubmissions(
        call ->
            findRequest(call).action().listRecipients().contains(RECIPIENT) ? frozen : OVERLOADED);
    CompletableFuture<RequestResult> other = wallet.sendPayment(wallet.getAddress(), 1, "");
    CompletableFuture<RequestResult> payment = wallet.sendPayment(ID, RECIPIENT, 5, "");
    CompletableFuture<List<RequestResult>> split =
        wallet.submitSplit(new UUID(1, 4), List.of(new Payment(RECIPIENT, 6, "")));
    assertThat(other.join().status()).isEqualTo(Status.EXPIRED);
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 3);
    network.behaviors.clear();

    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(split.join()).extracting(RequestResult::status).containsExactly(Status.COMPLETED);
    assertThat(listPayments()).hasSize(2);
  }

  @Test
  void leaderThatClaimsOverloadCannotExpireAPaymentThatTheMembersHold() {
    refuseSubmissions(_ -> OVERLOADED);
    for (int member : List.of(2, 3, 4)) {
      network.behaviors.put(
          member,
          call ->
              call.call() instanceof Call.Submit && source.chainHeight < START_HEIGHT + 3
                  ? FakeNetwork.createProblem(ProblemCode.TIMEOUT)
                  : network.answerByRole(member, call));
    }

    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void overloadedMembersEndAPaymentWhoseIdTheyCannotLookUp() {
    overrideAnswers(call -> call.call() instanceof Call.GetAbsence, OVERLOADED);

    assertFailsWith(wallet.sendPayment(ID, RECIPIENT, 5, ""), ProblemCode.OVERLOADED);
    assertThat(listSubmissions()).isEmpty();
  }

  @Test
  void lookupThatWaitsThroughAnOutageOutlastsTheRefusalsAtItsEnd() {
    Answer unavailable = FakeNetwork.createProblem(ProblemCode.UNAVAILABLE);
    overrideAnswers(call -> call.call() instanceof Call.GetAbsence, unavailable);
    CompletableFuture<RequestResult> payment = wallet.sendPayment(ID, RECIPIENT, 5, "");
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 1);
    overrideAnswers(call -> call.call() instanceof Call.GetAbsence, OVERLOADED);
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 2);
    network.behaviors.clear();

    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void signedPaymentExpiresWhileItWaitsForItsWindow() {
    refuseSubmissions(_ -> OVERLOADED);
    CompletableFuture<RequestResult> payment = wallet.sendPayment(RECIPIENT, 5, "");
    waitUntil(() -> listSubmissions().count() > 2);
    // Older calls take every permit, and keep being refused.
    CallWindow window = client.getWindows(0).findWindow(new Call.Submit(signPayment(0)));
    for (int count = 0; count < 2 * CallWindow.MIN_LIMIT; count++) {
      var _ = window.acquirePermit(System.nanoTime() - Long.MAX_VALUE / 4, _ -> {});
    }
    ServiceHistory history = client.getWindows(0).getHistory(signPayment(0).request().action());
    var _ =
        chain.scheduleAtFixedRate(
            () -> history.recordRefusal(System.nanoTime()), 0, 100, TimeUnit.MILLISECONDS);

    assertThat(payment.join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void overloadAfterAnOutageEndsASignedPaymentInTime() {
    refuseSubmissions(_ -> Answer.Problem.STALLED_QUEUE);
    CompletableFuture<RequestResult> payment = wallet.sendPayment(RECIPIENT, 5, "");
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 1);
    refuseSubmissions(_ -> OVERLOADED);
    waitUntil(() -> payment.isDone() || source.chainHeight >= START_HEIGHT + 4);

    expectFailure("backlog-of-outage-ends-late", () -> assertThat(payment).isDone());
    network.behaviors.clear();
    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void overloadedMembersEndAPaymentWhoseAttemptsTheyCannotLookUp() {
    PaymentRequest request = network.createRequest(RECIPIENT, 5);
    overrideAnswers(call -> !(call.call() instanceof Call.GetHead), OVERLOADED);
    CompletableFuture<RequestResult> payment = wallet.payRequest(request);
    waitUntil(() -> payment.isDone() || source.chainHeight >= START_HEIGHT + 3);
    assertThat(listSubmissions()).isEmpty();

    expectFailure("slot-reads-miss-deadline", () -> assertThat(payment).isDone());
    network.behaviors.clear();
    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void paidSplitEndsInTimeWhileLookupsAreRefused() {
    overrideAnswers(call -> call.call() instanceof Call.GetOutcome, OVERLOADED);
    CompletableFuture<List<RequestResult>> split =
        wallet.submitSplit(new UUID(1, 4), List.of(new Payment(RECIPIENT, 5, "")));
    waitUntil(() -> split.isDone() || source.chainHeight >= START_HEIGHT + 3);
    assertThat(listPayments()).hasSize(1);

    expectFailure("paid-split-reported-late", () -> assertThat(split).isDone());
    network.behaviors.clear();
    assertThat(split.join()).extracting(RequestResult::status).containsExactly(Status.COMPLETED);
  }

  @Test
  void paymentBehindABacklogOfCreditCallsEndsInTime() {
    overrideAnswers(call -> call.call() instanceof Call.GetCredit, OVERLOADED);
    IntStream.range(0, 100)
        .forEach(
            _ -> {
              var _ = wallet.sendPayment(RECIPIENT, 5, "");
            });
    waitUntil(() -> source.chainHeight >= START_HEIGHT + 1);
    CompletableFuture<RequestResult> payment = wallet.sendPayment(RECIPIENT, 5, "");
    waitUntil(() -> payment.isDone() || source.chainHeight >= START_HEIGHT + 4);

    expectFailure("credit-calls-fall-behind", () -> assertThat(payment).isDone());
    network.behaviors.clear();
    assertThat(payment.join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void staleChainHeightExpiresNoPayment() {
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    IntStream.range(0, 4).forEach(_ -> addBlock());

    assertThat(wallet.sendPayment(ID, RECIPIENT, 6, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).hasSize(2);
  }

  /** Starts a payment, and 100 more once its refusal has limited the window. */
  private List<CompletableFuture<RequestResult>> startBacklog() {
    CompletableFuture<RequestResult> first = wallet.sendPayment(RECIPIENT, 5, "");
    waitUntil(() -> listSubmissions().count() > 2);
    return Stream.concat(
            Stream.of(first),
            IntStream.range(0, 100).mapToObj(_ -> wallet.sendPayment(RECIPIENT, 5, "")))
        .toList();
  }

  private synchronized void addBlock() {
    long height = source.chainHeight + 1;
    network.ledgers.forEach(ledger -> ledger.chainHeight = height);
  }

  /** findRefusal returns null to let a node answer the submission. */
  private void refuseSubmissions(Function<LedgerCall, Answer> findRefusal) {
    for (int index = 0; index < FakeLedger.NODES.size(); index++) {
      int node = index;
      network.behaviors.put(
          node,
          call -> {
            Answer refusal = call.call() instanceof Call.Submit ? findRefusal.apply(call) : null;
            return refusal == null ? network.answerByRole(node, call) : refusal;
          });
    }
  }

  private Stream<Request> listPaymentRequests() {
    return listSubmissions()
        .map(SignedRequest::request)
        .filter(request -> !(request.action() instanceof Action.Cancel));
  }

  private static Request findRequest(LedgerCall call) {
    return ((Call.Submit) call.call()).request().request();
  }

  private static boolean isCancellation(LedgerCall call) {
    return findRequest(call).action() instanceof Action.Cancel;
  }
}
