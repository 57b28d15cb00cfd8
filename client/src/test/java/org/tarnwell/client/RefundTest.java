package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;

class RefundTest extends NetworkFixture {
  private Wallet merchant;
  private Result.Posting credit;

  @BeforeEach
  void receivePayment() {
    merchant = client.getWallet(1, RECIPIENT_KEY);
    wallet.sendPayment(ID, RECIPIENT, 500, "").join();
    credit = merchant.findCredit(ID, wallet.getAddress()).join();
  }

  @Test
  void fullRefundAppliesOnceAndCanFollowAFailure() {
    source.isRefusing = true;
    assertThat(merchant.refundPayment(credit, 500).join().status()).isEqualTo(Status.REFUNDED);
    source.isRefusing = false;
    RequestResult refund = merchant.refundPayment(credit, 500).join();
    assertThat(refund.isRepeat()).isFalse();
    assertThat(refund.getCredit().memo()).matches("refund " + ID + " #[0-9a-f]{12}");
    assertThat(merchant.refundPayment(credit, 500).join()).isEqualTo(refund.markAsRepeat());
    assertFailsWith(merchant.refundPayment(credit, 1, "extra"), ProblemCode.CONFLICT);
    assertThatThrownBy(() -> merchant.refundPayment(credit, 501))
        .hasMessage("amount=501 exceeds the payment's amount=500");
    assertThat(getRefundedAmount()).isEqualTo(500);
  }

  @Test
  void partialRefundsAddUpToThePayment() {
    RequestResult first = merchant.refundPayment(credit, 200, "item-1").join();
    assertThat(merchant.refundPayment(credit, 200, "item-2").join().isRepeat()).isFalse();
    assertThat(merchant.refundPayment(credit, 200, "item-1").join())
        .isEqualTo(first.markAsRepeat());
    assertThat(merchant.refundPayment(credit, 200, "ITEM-1").join())
        .isEqualTo(first.markAsRepeat());
    assertFailsWith(merchant.refundPayment(credit, 100, "item-1"), ProblemCode.CONFLICT);
    assertThatThrownBy(merchant.refundPayment(credit, 101, "item-3")::join)
        .hasMessageContaining("remaining 100");
    assertFailsWith(merchant.refundPayment(credit, 500), ProblemCode.CONFLICT);
    assertThatThrownBy(() -> merchant.refundPayment(credit, 100)).hasMessageContaining("refund id");
    assertThatThrownBy(() -> merchant.refundPayment(credit, 100, "a b"))
        .hasMessageContaining("ASCII");
    assertThat(getRefundedAmount()).isEqualTo(400);

    merchant.refundPayment(credit, 100, "item-3").join();
    assertThat(getRefundedAmount()).isEqualTo(500);
  }

  @Test
  void concurrentRefundsNeverExceedThePayment() {
    List<CompletableFuture<Boolean>> completions =
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    client
                        .getWallet(1, RECIPIENT_KEY)
                        .refundPayment(credit, 150, "item-" + index)
                        .handle(
                            (result, _) -> result != null && result.status() == Status.COMPLETED))
            .toList();
    assertThat(completions.stream().filter(CompletableFuture::join)).hasSize(3);
    assertThat(getRefundedAmount()).isEqualTo(450);
  }

  @Test
  void exactlyOneOfConcurrentEqualRefundsIsNoRepeat() {
    List<CompletableFuture<RequestResult>> refunds =
        IntStream.range(0, 8)
            .mapToObj(_ -> client.getWallet(1, RECIPIENT_KEY).refundPayment(credit, 150, "item"))
            .toList();
    assertThat(refunds.stream().map(CompletableFuture::join))
        .allMatch(refund -> refund.status() == Status.COMPLETED)
        .filteredOn(refund -> !refund.isRepeat())
        .hasSize(1);
    assertThat(getRefundedAmount()).isEqualTo(150);
  }

  @Test
  void refundOfAnEarlierReleaseIsARepeat() {
    UUID id = RequestIds.deriveRefundId(ID, wallet.getAddress(), 0);
    merchant.sendPayment(id, wallet.getAddress(), 500, "refund " + ID).join();
    assertThat(merchant.refundPayment(credit, 500).join().isRepeat()).isTrue();
    assertThat(getRefundedAmount()).isEqualTo(500);
  }

  @Test
  void refundWithoutAFinalStatusBlocksTheNext() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(1)));
    merchant = client.getWallet(1, RECIPIENT_KEY);
    network.behaviors.put(
        0, call -> call.call() instanceof Call.GetCredit ? null : network.answerByRole(0, call));
    assertThat(merchant.refundPayment(credit, 400, "item-1").join().status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(merchant.refundPayment(credit, 400, "item-2").join().status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(listSubmissions()).noneMatch(sent -> sent.request().toString().contains("item-2"));
  }

  @Test
  void strangersCreditWithTheRequestsIdIsNotRefunded() {
    PaymentRequest request = network.createRequest(RECIPIENT, 300);
    Wallet stranger = client.getWallet(1, FakeLedger.createSigner(12));
    sendRawPayment(stranger, request.id(), 1, "");
    assertFailsWith(merchant.refundPayment(request.id()), ProblemCode.NOT_FOUND);
    wallet.payRequest(request).join();

    RequestResult refund =
        merchant.refundPayment(merchant.waitForPayment(request).join().id()).join();

    assertThat(refund.getCredit().wallet()).isEqualTo(SENDER.getPublicKey());
    assertThat(refund.getCredit().amount()).isEqualTo(300);
    assertThat(merchant.findCredit(request.id(), stranger.getAddress()).join().amount())
        .isEqualTo(1);
    assertFailsWith(merchant.refundPayment(ID), ProblemCode.NOT_FOUND);
  }

  @Test
  void earlierCreditWithTheIdOfARequestsPaymentIsNotRefunded() {
    PaymentRequest request = network.createRequest(RECIPIENT, 10);
    UUID reusedId = RequestIds.deriveAttemptId(request.id(), 0);
    sendRawPayment(wallet, reusedId, 9000, "");
    // The payer's dishonest leader applies the id again once its ledger's state has forgotten it.
    Answer.Outcome earlier = source.outcomes.remove(reusedId);
    wallet.payRequest(request).join();
    source.outcomes.put(reusedId, earlier);

    assertFailsWith(merchant.refundPayment(request.id()), ProblemCode.CONFLICT);
    assertFailsWith(merchant.waitForPayment(request), ProblemCode.CONFLICT);
    assertThat(getRefundedAmount()).isEqualTo(-9001 - 11);
  }

  @Test
  void fullRefundByIdIsRefusedIfThePayerUsedTheIdForAnotherAmount() {
    // The payer's dishonest leader applies the id again once its ledger's state has forgotten it.
    source.outcomes.remove(ID);
    sendRawPayment(wallet, ID, 7, "");

    assertThatThrownBy(merchant.refundInFull(ID, wallet.getAddress(), null)::join)
        .hasMessageContaining("several payments");
    assertThat(getRefundedAmount()).isEqualTo(-8);
    assertThat(merchant.refundPayment(credit, 500).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(merchant.refundInFull(ID, wallet.getAddress(), null).join().isRepeat()).isTrue();
  }

  @Test
  void fullRefundByIdCompletesAlthoughTheHistoryTakesLongerThanTheTimeout() {
    network.ledgers.get(1).appendCredits(RECIPIENT.key(), 3100);
    network.behaviors.put(
        1,
        call -> {
          if (call.call() instanceof Call.Read read && read.nonce() == null) {
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
          }
          return network.answerByRole(1, call);
        });
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(10)));
    Wallet shop = client.getWallet(1, RECIPIENT_KEY);
    assertThat(shop.refundInFull(ID, wallet.getAddress(), null).join().status())
        .isEqualTo(Status.COMPLETED);
  }

  @Test
  void idOfBothARequestAndAPlainPaymentOfOnePayerIsNotRefunded() {
    PaymentRequest request = network.createRequest(RECIPIENT, 300);
    sendRawPayment(wallet, request.id(), 1, "");
    wallet.payRequest(request).join();
    assertFailsWith(
        merchant.refundInFull(request.id(), wallet.getAddress(), null), ProblemCode.CONFLICT);
  }

  private long getRefundedAmount() {
    return source.getState(SENDER.getPublicKey()).balance() - (FakeLedger.OPENING_BALANCE - 501);
  }
}
