package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Ids that have the form of a payment request's id, or of the id of an attempt to pay one. */
class ReservedIdTest extends NetworkFixture {
  @Test
  void noMethodPaysAgainUnderTheIdOfAPaidRequest() {
    UUID id = wallet.payRequest(network.createRequest(RECIPIENT, 100)).join().id();
    Action transfer = new Action.Transfer(RECIPIENT, 100, 1, "order 17");
    for (Supplier<CompletableFuture<?>> repeat :
        List.<Supplier<CompletableFuture<?>>>of(
            () -> wallet.sendPayment(id, RECIPIENT, 100, "order 17"),
            () -> wallet.submitOnce(id, transfer),
            () -> wallet.submitAction(id, transfer),
            () -> wallet.preparePayment(id, RECIPIENT, 100, "order 17"),
            () -> wallet.prepareNewRequest(id, transfer),
            () -> wallet.withdrawFunds(id, new AccountAddress(RECIPIENT.key()).toString(), 100))) {
      assertThatThrownBy(() -> repeat.get().join()).hasMessageContaining("payRequest");
    }
    assertThat(source.outcomes).hasSize(1);
  }

  @Test
  void plainPaymentCannotTakeTheIdOfAnAttempt() {
    PaymentRequest request = network.createRequest(RECIPIENT, 100);
    assertThatThrownBy(() -> payUnderAttemptId(request, 0)).hasMessageContaining("payRequest");
    network.ledgers.get(1).isRefusing = true;
    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.REFUNDED);
    network.ledgers.get(1).isRefusing = false;
    assertThatThrownBy(() -> payUnderAttemptId(request, 1)).hasMessageContaining("payRequest");

    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(client.getWallet(1, RECIPIENT_KEY).getStatus(request).join().status())
        .isEqualTo(Status.COMPLETED);
    // The id that the history shows repeats the payment.
    payUnderAttemptId(request, 1);
    assertThat(source.outcomes).hasSize(2);
  }

  @Test
  void plainPaymentOfAnotherClientDoesNotPassForAnAttempt() {
    PaymentRequest request = network.createRequest(RECIPIENT, 100);
    Action plain = new Action.Transfer(RECIPIENT, 100, 1, "order 17");
    UUID attemptId = RequestIds.deriveAttemptId(request.id(), 0);
    assertThat(client.sendRequest(wallet.signRequest(attemptId, 130, plain)).join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(
            List.of(
                wallet.payRequest(request),
                wallet.getStatus(request),
                wallet.getStatus(request.id())))
        .extracting(CompletableFuture::join)
        .allSatisfy(
            result -> {
              assertThat(result.status()).isEqualTo(Status.UNKNOWN);
              assertThat(result.detail()).contains("does not show it as the payment");
            });
    assertThat(source.outcomes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signedAttemptCompletesOnlyIfItHasPaidTheRequest(boolean isIdTaken) {
    PaymentRequest request = network.createRequest(RECIPIENT, 100);
    UUID id = RequestIds.deriveAttemptId(request.id(), 0);
    if (isIdTaken) {
      Action plain = new Action.Transfer(RECIPIENT, 100, 1, "order 17");
      client.sendRequest(wallet.signRequest(id, 130, plain)).join();
    }
    RequestTerms terms = new RequestTerms(request.expiry().getEpochSecond(), request.nonce());
    SignedRequest signed =
        wallet.signRequest(id, 130, new Action.Transfer(RECIPIENT, 100, 1, "order 17", terms));
    assertThat(
            List.of(
                client.sendRequest(signed).join(),
                client.sendIfAbsent(signed).join(),
                wallet.submitOnce(id, signed.request().action()).join(),
                wallet.submitAction(id, signed.request().action()).join(),
                client.getStatus(signed.request()).join()))
        .allSatisfy(
            result -> {
              assertThat(result.id()).isEqualTo(id);
              assertThat(result.status()).isEqualTo(isIdTaken ? Status.UNKNOWN : Status.COMPLETED);
            });
  }

  private void payUnderAttemptId(PaymentRequest request, int attempt) {
    wallet
        .sendPayment(RequestIds.deriveAttemptId(request.id(), attempt), RECIPIENT, 100, "order 17")
        .join();
  }

  @Test
  void rowWhoseIdHasTheFormOfARequestsIdHasAStatusAndRepeats() {
    String batchId =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "payroll-" + index)
            .filter(
                name ->
                    RequestTerms.isRequestId(
                        RequestIds.deriveRowId(
                            BatchIds.deriveBatchUuid(name), RECIPIENT, BigInteger.ZERO)))
            .findFirst()
            .orElseThrow();
    UUID id = sendBatch(batchId, new Payment(RECIPIENT, 5, "")).id();
    assertThat(wallet.getStatus(id).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.sendPayment(id, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(source.getState(SENDER.getPublicKey()).sequence()).isEqualTo(1);
  }

  /** Returns a version 4 UUID from which deriveId gives an id of a payment request's form. */
  static UUID findParentId(UnaryOperator<UUID> deriveId) {
    return LongStream.iterate(Long.MIN_VALUE, bits -> bits + 1)
        .mapToObj(bits -> new UUID(0x1234_5678_9abc_4000L, bits))
        .filter(parentId -> RequestTerms.isRequestId(deriveId.apply(parentId)))
        .findFirst()
        .orElseThrow();
  }

  /** Pays a row of a batch without a name, and returns its id, which has a request's form. */
  static UUID payRowWithRequestForm(Wallet payer) {
    UUID batchUuid = findParentId(id -> RequestIds.deriveRowId(id, RECIPIENT, BigInteger.ZERO));
    List<Payment> rows = List.of(new Payment(RECIPIENT, 5, "row"));
    UUID id = payer.sendBatch(batchUuid.toString(), rows, (_, _) -> {}).join().getFirst().id();
    assertThat(id).matches(RequestTerms::isRequestId);
    return id;
  }

  @Test
  void rowOfAnUnnamedBatchWhoseIdHasTheFormOfARequestsIdHasAStatus() {
    UUID id = payRowWithRequestForm(wallet);
    assertThat(wallet.getStatus(id).join().status()).isEqualTo(Status.COMPLETED);
  }

  /** Release 0.3.0 signs the same transfer, without a marker. */
  @Test
  void rowOfAnEarlierReleaseWhoseIdHasTheFormOfARequestsIdIsReportedByItsBatch() {
    UnaryOperator<UUID> deriveId = id -> RequestIds.deriveRowId(id, RECIPIENT, BigInteger.ZERO);
    UUID batchUuid = findParentId(deriveId);
    UUID id = deriveId.apply(batchUuid);
    sendRawPayment(wallet, id, 5, "row");
    assertThatThrownBy(wallet.getStatus(id)::join)
        .cause()
        .isInstanceOfSatisfying(
            ConflictException.class,
            conflict -> assertThat(conflict.getProof()).isEqualTo(source.outcomes.get(id).proof()));

    Payment row = new Payment(RECIPIENT, 5, "row");
    RequestResult result = sendBatch(batchUuid.toString(), row);
    assertThat(result.id()).isEqualTo(id);
    assertThat(result.status()).isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).containsExactly(row);
  }

  @Test
  void refundWhoseIdHasTheFormOfARequestsIdHasAStatus() {
    UUID paymentId = findParentId(id -> RequestIds.deriveRefundId(id, wallet.getAddress(), 0));
    wallet.sendPayment(paymentId, RECIPIENT, 5, "").join();
    Wallet shop = client.getWallet(1, RECIPIENT_KEY);
    UUID id = shop.refundInFull(paymentId, wallet.getAddress(), null).join().id();
    assertThat(id).matches(RequestTerms::isRequestId);
    assertThat(shop.getStatus(id).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void requestPaymentAndItsRefundAreNoRowsOfAnEarlierRelease() {
    PaymentRequest request = network.createRequest(RECIPIENT, 450);
    wallet.payRequest(request).join();
    Address other = new Address(1, FakeLedger.createSigner(12).getPublicKey());
    assertThat(sendBatch("March", new Payment(other, 450, "order 17")).status())
        .isEqualTo(Status.COMPLETED);

    wallet = client.getWallet(1, RECIPIENT_KEY);
    wallet.refundPayment(request.id()).join();
    network.ledgers.get(1).timeMillis += Duration.ofDays(6).toMillis();
    Address payer = new Address(0, SENDER.getPublicKey());
    assertThat(sendBatch("April", new Payment(payer, 450, "")).status())
        .isEqualTo(Status.COMPLETED);
  }

  private RequestResult sendBatch(String batchId, Payment row) {
    return wallet.sendBatch(batchId, List.of(row), (_, _) -> {}).join().getFirst();
  }
}
