package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Reason;

class CheckoutTest extends NetworkFixture {
  private PaymentRequest request;
  private FakeLedger destination;
  private Wallet merchant;

  @BeforeEach
  void openMerchant() {
    destination = network.ledgers.get(1);
    request = network.createRequest(RECIPIENT, 500);
    merchant = client.getWallet(1, RECIPIENT_KEY);
  }

  @Test
  void merchantGetsTheReceiptOfExactlyItsRequest() {
    sendRawPayment(wallet, request.id(), 500, "order 17");
    client
        .getWallet(0, FakeLedger.createSigner(12))
        .sendPayment(RequestIds.deriveAttemptId(request.id(), 7), RECIPIENT, 500, "order 17")
        .join();
    assertThat(merchant.waitForPayment(request, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);

    CompletableFuture<RequestResult> waiting = merchant.waitForPayment(request);
    RequestResult paid = wallet.payRequest(PaymentRequest.parseUri(request.toUri())).join();
    assertThat(paid.isRepeat()).isFalse();
    assertThat(waiting.join().getReceipt()).isNotNull().isEqualTo(paid.getReceipt());
    assertThat(wallet.payRequest(request).join()).isEqualTo(paid.markAsRepeat());

    destination.timeMillis += Duration.ofDays(400).toMillis();
    assertThat(merchant.waitForPayment(request).join().getReceipt()).isEqualTo(paid.getReceipt());
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000_000_000L, 4_000_000_000_000L})
  void statusDoesNotDependOnTheHostsClock(long ledgerTimeMillis) {
    destination.timeMillis = ledgerTimeMillis;
    request = network.createRequest(RECIPIENT, 500);
    assertThat(merchant.getStatus(request).join().status()).isEqualTo(Status.UNKNOWN);
    RequestResult paid = wallet.payRequest(request).join();
    assertThat(merchant.waitForPayment(request).join().getReceipt())
        .isNotNull()
        .isEqualTo(paid.getReceipt());
  }

  @Test
  void concurrentWaitersShareOneWatch() {
    List<PaymentRequest> requests =
        IntStream.range(0, 30).mapToObj(_ -> network.createRequest(RECIPIENT, 5)).toList();
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    merchant = client.getWallet(1, RECIPIENT_KEY);
    network.behaviors.put(
        1, call -> call.call() instanceof Call.Watch ? null : network.answerHonestly(call));
    List<CompletableFuture<RequestResult>> results =
        requests.stream().map(merchant::waitForPayment).toList();
    waitUntil(
        () ->
            network.receivedCalls.stream().filter(call -> call.call() instanceof Call.Read).count()
                    > 30
                && countWatches() > 0);
    assertThat(countWatches()).isLessThan(10);
    requests.forEach(each -> wallet.payRequest(each).join());
    network.leaders.put(1, 2);
    assertThat(results).allMatch(result -> result.join().status() == Status.COMPLETED);
  }

  @Test
  void requestCanBePaidAfterAFailedAttempt() {
    destination.isRefusing = true;
    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.REFUNDED);
    assertThat(wallet.getStatus(request).join().status()).isEqualTo(Status.UNKNOWN);
    destination.isRefusing = false;
    RequestResult paid = wallet.payRequest(request).join();
    assertThat(paid.getEntry().id()).isEqualTo(RequestIds.deriveAttemptId(request.id(), 1));
    assertThat(wallet.payRequest(request).join()).isEqualTo(paid.markAsRepeat());
    assertThat(wallet.getStatus(request.id()).join()).isEqualTo(paid);
    assertThat(merchant.getStatus(request.id()).join())
        .isEqualTo(merchant.waitForPayment(request).join())
        .extracting(RequestResult::getReceipt)
        .isEqualTo(paid.getReceipt());
  }

  @Test
  void expiryNeedsTheLedgersTimeAndAMajorityPastIt() {
    destination.timeMillis = request.expiry().toEpochMilli() - 1;
    for (int node : List.of(2, 3)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetAbsence get && call.ledger() == 1
                  ? destination.signAbsence(node, get, 101)
                  : network.answerByRole(node, call));
    }
    assertThat(merchant.getStatus(request).join().status()).isEqualTo(Status.UNKNOWN);
    destination.timeMillis++;
    assertThat(merchant.waitForPayment(request).join().status()).isEqualTo(Status.EXPIRED);

    // The repair of any channel may repeat a lost payment of the request.
    destination.heldLedgers = List.of(7);
    assertThat(merchant.waitForPayment(request, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);
    destination.heldLedgers = List.of();

    // Members at the header's own chain height may lack an earlier update that holds the payment.
    network.behaviors.remove(3);
    assertThat(merchant.waitForPayment(request, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);

    RequestResult late = wallet.payRequest(request).join();
    assertThat(late.getReason()).isEqualTo(Reason.REQUEST_EXPIRED);
    assertThat(wallet.payRequest(request).join()).isEqualTo(late.markAsRepeat());
    assertThat(source.getState(SENDER.getPublicKey()).balance())
        .isEqualTo(FakeLedger.OPENING_BALANCE);
  }

  @Test
  void leaderCannotHideAPaymentPastTheExpiry() {
    RequestResult paid = wallet.payRequest(request).join();
    destination.timeMillis = request.expiry().toEpochMilli();
    network.behaviors.put(
        1,
        call ->
            call.call() instanceof Call.GetOutcome
                ? FakeNetwork.createProblem(ProblemCode.NOT_FOUND)
                : network.answerHonestly(call));
    assertThat(merchant.waitForPayment(request).join().getReceipt()).isEqualTo(paid.getReceipt());
  }

  @Test
  void paymentWithoutAnOutcomeStaysUnknownPastTheExpiry() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(1)));
    withholdSubmissions();
    PaymentRequest expired =
        new PaymentRequest(RECIPIENT, 500, "", Instant.ofEpochSecond(1000), ID);
    assertThat(wallet.payRequest(expired).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(wallet.payRequest(expired).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(listSubmissions().map(sent -> sent.request().id()).distinct()).hasSize(1);
  }

  @Test
  void strangersCreditIsNotTheStatusOfAnUnappliedPayment() {
    Wallet stranger = client.getWallet(1, FakeLedger.createSigner(12));
    RequestResult sent = stranger.sendPayment(ID, wallet.getAddress(), 1, "").join();
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(client.getStatus(wallet.getAddress(), ID).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(wallet.getIncomingStatus(ID, RECIPIENT).join().status()).isEqualTo(Status.UNKNOWN);

    RequestResult received = wallet.getIncomingStatus(ID, stranger.getAddress()).join();
    assertThat(received.incoming()).isTrue();
    assertThat(received.getReceipt()).isEqualTo(sent.getReceipt());
  }

  @Test
  void statusOfUnusedIdsIsNotLimitedByTheEscalationRate() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    List<UUID> ids = IntStream.range(0, 200).mapToObj(index -> new UUID(7, index)).toList();
    List<CompletableFuture<RequestResult>> results = ids.stream().map(wallet::getStatus).toList();
    assertThat(results.stream().map(CompletableFuture::join))
        .containsExactlyElementsOf(ids.stream().map(RequestTracker::createAbsent).toList());
  }

  private void withholdSubmissions() {
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> call.call() instanceof Call.Submit ? null : network.answerByRole(node, call));
    }
  }

  private long countWatches() {
    return network.receivedCalls.stream().filter(call -> call.call() instanceof Call.Watch).count();
  }

  @Test
  void idOfAnUnpaidRequestIsNotCompletedByAPlainPayment() {
    PaymentRequest request = network.createRequest(RECIPIENT, 300);
    sendRawPayment(wallet, request.id(), 1, "");
    assertFailsWith(wallet.getStatus(request.id()), ProblemCode.CONFLICT);
  }

  @Test
  void ownPaymentUnderARequestsIdNeverAnswersForTheRequest() {
    PaymentRequest request = network.createRequest(RECIPIENT, 300);
    sendRawPayment(wallet, request.id(), 1, "");
    assertThat(wallet.getStatus(request).join().status()).isEqualTo(Status.UNKNOWN);

    wallet.payRequest(request).join();
    assertFailsWith(wallet.getStatus(request.id()), ProblemCode.CONFLICT);
    assertThat(wallet.getStatus(request).join().getEntry().amount()).isEqualTo(300);
  }
}
