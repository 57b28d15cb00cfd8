package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;

class CheckoutTest extends NetworkFixture {
  private final PaymentRequest request =
      PaymentRequest.createRequest(RECIPIENT, 500, "order 17", null);
  private FakeLedger destination;
  private Wallet merchant;

  @BeforeEach
  void openMerchant() {
    destination = network.ledgers.get(1);
    destination.timeMillis = System.currentTimeMillis();
    merchant = client.getWallet(1, RECIPIENT_KEY);
  }

  @Test
  void merchantGetsTheReceiptOfExactlyItsRequest() {
    wallet.sendPayment(RECIPIENT, 500, "order 17").join();
    client
        .getWallet(0, FakeLedger.createSigner(12))
        .sendPayment(request.getPaymentId(7), RECIPIENT, 499, "order 17")
        .join();
    assertThat(merchant.waitForPayment(request, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);

    CompletableFuture<RequestResult> waiting = merchant.waitForPayment(request);
    RequestResult paid = wallet.payRequest(PaymentRequest.parseUri(request.toUri())).join();
    assertThat(waiting.join().getReceipt()).isNotNull().isEqualTo(paid.getReceipt());
    assertThat(wallet.payRequest(request).join()).isEqualTo(paid);

    destination.appendCredits(RECIPIENT.key(), 200);
    assertThat(merchant.waitForPayment(request).join().getReceipt()).isEqualTo(paid.getReceipt());
  }

  @Test
  void paymentIsFoundAlthoughTheLedgersClockIsFarBehind() {
    destination.timeMillis -= Duration.ofHours(5).toMillis();
    RequestResult paid = wallet.payRequest(request).join();
    assertThat(merchant.waitForPayment(request).join().getReceipt()).isEqualTo(paid.getReceipt());
  }

  @Test
  void concurrentWaitersShareOneWatch() {
    List<PaymentRequest> requests =
        IntStream.range(0, 30)
            .mapToObj(_ -> PaymentRequest.createRequest(RECIPIENT, 5, "", null))
            .toList();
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
    destination.isRefusing = false;
    RequestResult paid = wallet.payRequest(request).join();
    assertThat(paid.id()).isEqualTo(request.getPaymentId(1));
    assertThat(wallet.payRequest(request).join()).isEqualTo(paid);
    assertThat(merchant.waitForPayment(request).join().getReceipt()).isEqualTo(paid.getReceipt());
  }

  @Test
  void expiredRequestIsNeitherPaidNorAwaited() {
    PaymentRequest expired =
        PaymentRequest.createRequest(RECIPIENT, 5, "", Instant.now().minusSeconds(10));
    assertFailsWith(wallet.payRequest(expired), ProblemCode.EXPIRED);
    assertThat(listSubmissions()).isEmpty();
    assertThat(merchant.waitForPayment(expired).join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void merchantWaitsThreeBlocksPastTheExpiry() {
    Instant expiry = Instant.ofEpochSecond(destination.timeMillis / 1000);
    PaymentRequest expiring = PaymentRequest.createRequest(RECIPIENT, 5, "", expiry);
    long blockMs = client.getNetwork().blockIntervalMs();
    destination.timeMillis = expiry.toEpochMilli() + 3 * blockMs;
    assertThat(merchant.waitForPayment(expiring, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.UNKNOWN);
    destination.timeMillis++;
    assertThat(merchant.waitForPayment(expiring).join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void payeeGetsTheStatusAndRefundsOnce() {
    RequestResult paid = wallet.sendPayment(ID, RECIPIENT, 500, "").join();
    RequestResult received = merchant.getStatus(ID).join();
    assertThat(received.incoming()).isTrue();
    assertThat(received.getReceipt()).isEqualTo(paid.getReceipt());

    source.isRefusing = true;
    assertThat(merchant.refundPayment(ID).join().status()).isEqualTo(Status.REFUNDED);
    source.isRefusing = false;
    RequestResult refund = merchant.refundPayment(ID).join();
    assertThat(refund.getCredit().memo()).isEqualTo("refund " + ID);
    assertThat(merchant.refundPayment(ID).join()).isEqualTo(refund);
    assertFailsWith(merchant.refundPayment(received.getCredit(), 100), ProblemCode.CONFLICT);
    assertThatThrownBy(merchant.refundPayment(received.getCredit(), 100)::join)
        .hasMessageContaining("payment id=" + ID + " was already refunded");
    assertThatThrownBy(() -> merchant.refundPayment(received.getCredit(), 1_000_000))
        .hasMessage("amount=1000000 exceeds the payment's amount=" + received.getCredit().amount());
    assertFailsWith(merchant.refundPayment(request.id()), ProblemCode.NOT_FOUND);
    assertThat(source.getState(SENDER.getPublicKey()).balance())
        .isEqualTo(FakeLedger.OPENING_BALANCE - 1);
  }

  private long countWatches() {
    return network.receivedCalls.stream().filter(call -> call.call() instanceof Call.Watch).count();
  }
}
