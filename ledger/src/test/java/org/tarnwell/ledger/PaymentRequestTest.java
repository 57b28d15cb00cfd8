package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.RequestTerms;

final class PaymentRequestTest {
  private static final long BALANCE = 1_000_000;
  private static final RequestTerms TERMS = new RequestTerms(2000, new UUID(1, 2));

  private final TestChain chain = new TestChain();
  private final TestLedger source = new TestLedger(0, chain, 2, BALANCE, 0);
  private final TestLedger destination = new TestLedger(1, chain, 3, BALANCE, BALANCE);
  private final Address merchant = destination.getAddress(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void paysOnceAndReturnsTheSecondPayment(boolean isLocal) {
    TestLedger payers = isLocal ? destination : source;
    List<Result> first = sendPayment(payers, 0, 500, TERMS);
    assertThat(first.get(isLocal ? 2 : 1))
        .isEqualTo(
            new Result.RequestPayment(
                merchant.key(),
                TERMS.computeRequestId(merchant, 500, "order"),
                payers.getAddress(0),
                ((Result.Posting) first.getFirst()).id()));
    destination.restoreMember();

    assertThat(findReason(sendPayment(payers, 1, 500, TERMS))).isEqualTo(Reason.ALREADY_PAID);
    if (!isLocal) {
      source.applyEntries(destination.createDelivery(source));
    }
    assertThat(payers.getBalance(payers.getAddress(1))).isEqualTo(BALANCE);
    assertThat(destination.getBalance(merchant)).isEqualTo(BALANCE + 500);
  }

  @Test
  void anotherAmountNeitherPaysNorBlocksTheRequest() {
    UUID requestId = TERMS.computeRequestId(merchant, 500, "order");
    assertThat(listPaidIds(sendPayment(source, 0, 1, TERMS))).doesNotContain(requestId);
    assertThat(listPaidIds(sendPayment(source, 0, 500, TERMS))).containsExactly(requestId);
  }

  @Test
  void paymentThatArrivesAtTheExpiryIsRefunded() {
    destination.clockMillis = 2_000_000;
    assertThat(findReason(sendPayment(source, 0, 500, TERMS))).isEqualTo(Reason.REQUEST_EXPIRED);
    source.clockMillis = 2_000_000;
    source.applyEntries(destination.createDelivery(source));
    assertThat(source.getBalance(source.getAddress(0))).isEqualTo(BALANCE);
    assertThat(destination.getBalance(merchant)).isEqualTo(BALANCE);

    assertThat(sendPayment(source, 0, 500, TERMS).getFirst())
        .isInstanceOfSatisfying(
            Result.Rejection.class,
            rejection -> assertThat(rejection.reason()).isEqualTo(Reason.REQUEST_EXPIRED));
  }

  @Test
  void limitsTheLifetime() {
    long latest = 1000 + Limits.MAX_REQUEST_LIFETIME_SECONDS;
    assertThat(findReason(sendPayment(source, 0, 5, new RequestTerms(latest + 1, TERMS.nonce()))))
        .isEqualTo(Reason.EXPIRY_TOO_FAR);
    assertThat(listPaidIds(sendPayment(source, 0, 5, new RequestTerms(latest, TERMS.nonce()))))
        .hasSize(1);
    destination.restoreMember();
  }

  @Test
  void randomPaymentsMatchASetThatNeverForgets() {
    Random random = new Random(1);
    Set<RequestTerms> paid = new HashSet<>();
    for (int step = 0; step < 600; step++) {
      destination.clockMillis += random.nextInt(120_000);
      long expires = (destination.clockMillis / 1_200_000 + random.nextInt(5)) * 1200;
      RequestTerms terms = new RequestTerms(expires, new UUID(0, random.nextInt(4)));
      Reason expected =
          destination.clockMillis >= expires * 1000
              ? Reason.REQUEST_EXPIRED
              : paid.add(terms) ? null : Reason.ALREADY_PAID;
      assertThat(findReason(sendPayment(random.nextBoolean() ? source : destination, 0, 5, terms)))
          .isEqualTo(expected);
      if (step % 50 == 0) {
        destination.restoreMember();
      }
    }
    assertThat(destination.getBalance(merchant)).isEqualTo(BALANCE + 5L * paid.size());
    destination.clockMillis += 3 * PaidRequests.BUCKET_SECONDS * 1000;
    destination.applyEntries();
    assertThat(destination.operator.getState().paidRequests.getBuckets()).isEmpty();
  }

  @Test
  void floodFromOneLedgerLeavesRoomForTheOthers() {
    PaidRequests requests = new PaidRequests(4096, new UndoLog());
    int rowCount = 0;
    for (int ledger = 0; ledger < 1000; ledger++) {
      int startCount = rowCount;
      while (requests.checkPayment(TERMS, new UUID(0, rowCount), ledger, 1) == null) {
        requests.addRow(0, new PaidRequests.Row(new UUID(0, rowCount++), ledger));
      }
      assertThat(rowCount - startCount).isEqualTo(ledger == 0 ? 2048 : ledger <= 512 ? 4 : 0);
    }
    requests.removeExpired(PaidRequests.BUCKET_SECONDS * 1000);
    assertThat(requests.computeDigest()).isNull();
    assertThat(requests.checkPayment(TERMS, new UUID(0, 0), 0, 1)).isNull();
  }

  /** Returns the results of the update that decides the payment. */
  private List<Result> sendPayment(TestLedger ledger, int payer, long amount, RequestTerms terms) {
    List<Result> results =
        ledger.applyEntries(
            ledger.createRequest(
                ledger.getAddress(payer),
                new Action.Transfer(merchant, amount, TestChain.FEE, "order", terms)));
    return ledger.equals(destination) || findReason(results) != null
        ? results
        : destination.applyEntries(source.createDelivery(destination));
  }

  private static Reason findReason(List<Result> results) {
    return switch (results.getFirst()) {
      case Result.Rejection rejection -> rejection.reason();
      case Result.Refusal refusal -> refusal.reason();
      default -> null;
    };
  }

  private static List<UUID> listPaidIds(List<Result> results) {
    return results.stream()
        .filter(Result.RequestPayment.class::isInstance)
        .map(result -> ((Result.RequestPayment) result).requestId())
        .toList();
  }

  /** The capacity is a 1,024th of a ledger's. The flooded source's other wallets share its rows. */
  @Test
  void floodOfPaidRequestsRefusesNoOtherPayer() {
    PaidRequests requests = new PaidRequests(4096, new UndoLog());
    for (int index = 0; index < 2048; index++) {
      assertThat(requests.checkPayment(TERMS, new UUID(0, index), 0, 1)).isNull();
      requests.addRow(0, new PaidRequests.Row(new UUID(0, index), 0));
    }
    for (int index = 0; index < 4; index++) {
      requests.addRow(0, new PaidRequests.Row(new UUID(1, index), 1));
    }

    for (int sourceLedger : List.of(0, 1)) {
      Reason reason = requests.checkPayment(TERMS, new UUID(2, 0), sourceLedger, 1);
      expectFailure("j41-paid-request-quota", () -> assertThat(reason).isNull());
    }
  }
}
