package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

class BatchEditTest extends NetworkFixture {
  private static final Address OTHER = new Address(1, FakeLedger.createSigner(12).getPublicKey());
  private static final Payment SALARY = new Payment(RECIPIENT, 5, "salary");
  private static final Payment BONUS = new Payment(RECIPIENT, 7, "bonus");
  private static final Payment NEW_ROW = new Payment(OTHER, 9, "travel");
  private static final List<Payment> EDITED_SALARIES =
      List.of(
          new Payment(OTHER, 5, "salary"),
          new Payment(RECIPIENT, 6, "salary"),
          new Payment(RECIPIENT, 5, "Salary"));

  private List<RequestResult> sendRows(String batchId, Payment... rows) {
    return wallet.sendBatch(batchId, List.of(rows), (_, _) -> {}).join();
  }

  private void assertRefused(String batchId, int rowIndex, String reason, Payment... rows) {
    int outcomeCount = source.outcomes.size();
    assertSendsNoRow(batchId, rowIndex, reason, rows);
    assertThat(source.outcomes).hasSize(outcomeCount);
  }

  /** The refusal of a batch's first run commits exactly the empty part that dates the batch. */
  private void assertFirstRunRefused(String batchId, int rowIndex, Payment... rows) {
    List<UUID> earlierIds = List.copyOf(source.outcomes.keySet());
    assertSendsNoRow(batchId, rowIndex, "outside this batch", rows);
    assertThat(source.outcomes.keySet())
        .filteredOn(id -> !earlierIds.contains(id))
        .containsExactly(RequestIds.derivePartId(BatchIds.deriveBatchUuid(batchId), 0));
  }

  private void assertSendsNoRow(String batchId, int rowIndex, String reason, Payment... rows) {
    long partCount = listParts().count();
    assertThatThrownBy(() -> sendRows(batchId, rows))
        .cause()
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            InvalidRowException.class,
            exception -> assertThat(exception.getRowIndex()).isEqualTo(rowIndex));
    assertThat(listParts().count()).isEqualTo(partCount);
  }

  private void advanceLedgerTime(Duration duration) {
    source.timeMillis += duration.toMillis();
  }

  @Test
  void editedRowOfABatchWithoutADebitNeedsConfirmationAtAnyLaterTime() {
    // The log of a run whose rows were all rejected. No later row leads to their slots.
    UUID id = RequestIds.deriveId(BatchIds.deriveBatchUuid("March"), "claim:0");
    Action record = new Action.Transfer(wallet.getAddress(), Long.MAX_VALUE, 0, "");
    source.saveOutcome(
        id,
        new Result.Rejection(
            new Request(wallet.getAddress(), id, 130, record), Reason.INSUFFICIENT_FUNDS));
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    for (int dayCount : List.of(0, 60)) {
      advanceLedgerTime(Duration.ofDays(dayCount));
      assertRefused("March", 0, "outside this batch", SALARY);
      assertRefused("March", 1, "outside this batch", NEW_ROW, EDITED_SALARIES.getLast());
    }
  }

  @Test
  void paymentBeforeTheFirstRunNeedsConfirmationForFiveDays() {
    Payment excessive = new Payment(OTHER, FakeLedger.OPENING_BALANCE, "");
    assertThatThrownBy(() -> sendRows("March", SALARY, excessive))
        .hasMessageContaining("exceeds the balance");
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    advanceLedgerTime(Duration.ofDays(5));
    assertRefused("March", 1, "outside this batch", NEW_ROW, SALARY);
    assertFirstRunRefused("February", 1, NEW_ROW, SALARY);
    advanceLedgerTime(Duration.ofMillis(1));
    // A refused run is a first run too, whatever its reason.
    assertRefused("March", 0, "outside this batch", SALARY);
    assertRefused("February", 0, "outside this batch", SALARY);
    assertThat(sendRows("April", SALARY).getFirst().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void rowThatIsRestoredLaterNeedsConfirmation() {
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    sendRows("March", NEW_ROW);
    advanceLedgerTime(Duration.ofDays(60));
    assertRefused("March", 1, "outside this batch", NEW_ROW, SALARY);
  }

  @Test
  void correctedRowThatAnotherBatchPaidNeedsConfirmation() {
    Payment corrected = EDITED_SALARIES.getFirst();
    network.ledgers.get(1).isRefusing = true;
    sendRows("March", SALARY);
    network.ledgers.get(1).isRefusing = false;
    sendRows("March corrections", corrected);
    assertRefused("March", 0, "outside this batch", corrected);
  }

  @Test
  void everyEditOfAPaidRowIsRefused() {
    sendRows("March", SALARY);
    for (Payment edited : EDITED_SALARIES) {
      assertRefused("March", 1, "to " + RECIPIENT, NEW_ROW, edited);
    }
    assertRefused("March", 0, "already sent amount=5", NEW_ROW);
  }

  /** One lagging member and a dishonest minority can state the absence of a recent outcome. */
  @Test
  void editOfAPaidRowIsRefusedAlthoughAMajorityStatesItsAbsence() {
    sendRows("March", SALARY);
    for (int node : List.of(2, 3)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetAbsence get
                  ? signAbsenceOfAll(node, get)
                  : network.answerByRole(node, call));
    }
    for (Payment edited : EDITED_SALARIES) {
      assertRefused("March", 1, "to " + RECIPIENT, NEW_ROW, edited);
    }
  }

  private Answer signAbsenceOfAll(int node, Call.GetAbsence get) {
    return FakeLedger.signStatement(
        node, new Statement.Absence(wallet.getAddress(), source.chainHeight, get.ids()));
  }

  @Test
  void movedRowOfARecipientWhoseOtherRowsArePaidIsRefused() {
    sendRows("March", SALARY, BONUS);
    assertRefused("March", 1, "amount=7", SALARY, new Payment(OTHER, 7, "bonus"));
  }

  @Test
  void rowThatWasPaidAfterARejectionIsFoundWithoutItsRecipient() {
    network.ledgers.get(1).isRefusing = true;
    for (int run = 0; run < 6; run++) {
      sendRows("March", SALARY);
    }
    network.ledgers.get(1).isRefusing = false;
    sendRows("March", SALARY);
    assertRefused("March", 0, "amount=5", EDITED_SALARIES.getFirst());
  }

  @Test
  void failedRowMayGetAnotherAddressAndOtherBatchesDoNotCount() {
    sendRows("February", BONUS);
    network.ledgers.get(1).isRefusing = true;
    sendRows("March", SALARY);
    network.ledgers.get(1).isRefusing = false;
    assertThat(sendRows("March", EDITED_SALARIES.getFirst()).getFirst().status())
        .isEqualTo(Status.COMPLETED);
  }

  @Test
  void editedBatchOfAnEarlierReleaseNeedsConfirmationUnderANewId() {
    String earlierId = RequestIds.createId().toString();
    source.timeMillis = 0;
    sendRows(earlierId, SALARY);
    source.timeMillis = 1_800_000_000_000L;
    for (String batchId : List.of("March", UUID.randomUUID().toString())) {
      assertFirstRunRefused(batchId, 1, NEW_ROW, SALARY);
      EDITED_SALARIES.forEach(edited -> assertRefused(batchId, 0, "outside this batch", edited));
    }
    assertThat(sendRows(earlierId, SALARY, EDITED_SALARIES.getFirst()))
        .extracting(RequestResult::isRepeat)
        .containsExactly(true, false);

    wallet.sendBatch("April", List.of(SALARY), _ -> {}, (_, _) -> {}).join();
    advanceLedgerTime(Duration.ofDays(30));
    assertThat(sendRows("May", SALARY).getFirst().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void failedRowThatWasThenPaidUnderAnotherIdNeedsConfirmation() {
    Payment local = new Payment(new Address(0, OTHER.key()), 9, "");
    for (long timeMillis : new long[] {0, 1_800_000_000_000L}) {
      source.timeMillis = timeMillis;
      String batchId = RequestIds.createId().toString();
      network.ledgers.get(1).isRefusing = true;
      wallet.sendBatch(batchId, List.of(local, SALARY), _ -> {}, (_, _) -> {}).join();
      network.ledgers.get(1).isRefusing = false;
      wallet.sendPayment(RECIPIENT, 5, "late salary").join();
      source.timeMillis = 1_800_000_000_000L;
      assertRefused(batchId, 1, "outside this batch", local, SALARY);
    }
  }

  @Test
  void rejectedRowOfABatchWithoutADebitNeedsConfirmationAfterAnEqualPayment() {
    UUID id = RequestIds.deriveRowId(BatchIds.deriveBatchUuid("March"), RECIPIENT, BigInteger.ZERO);
    Request rejected =
        new Request(wallet.getAddress(), id, 130, new Action.Transfer(RECIPIENT, 5, 1, "salary"));
    source.saveOutcome(id, new Result.Rejection(rejected, Reason.UNKNOWN_RECIPIENT));
    wallet.sendPayment(RECIPIENT, 5, "").join();
    advanceLedgerTime(Duration.ofDays(60));
    assertFirstRunRefused("March", 0, SALARY);
  }

  @Test
  void rowThatAnEarlierReleasePaidUnderItsOwnIdNeedsConfirmation() {
    source.timeMillis = 0;
    wallet.sendPayment(ID, RECIPIENT, 5, "salary").join();
    sendRows("March", NEW_ROW);
    source.timeMillis = 1_800_000_000_000L;
    assertRefused("March", 0, "outside this batch", SALARY, NEW_ROW);
  }

  @Test
  void implicitBatchOnAnUpgradedLedgerNeedsConfirmationUnderAName() {
    sendRows(UUID.nameUUIDFromBytes(new byte[1]).toString(), SALARY);
    assertFirstRunRefused("March", 1, NEW_ROW, SALARY);
  }

  @Test
  void reviewNamesEqualPaymentsAndUnopenedRecipients() {
    UUID paidId = sendRows("February", SALARY).getFirst().id();
    advanceLedgerTime(Duration.ofDays(7));
    network.ledgers.get(1).unopenedWallets.add(OTHER.key());

    List<BatchReview.Row> rows =
        wallet.reviewBatch("March", List.of(SALARY, NEW_ROW)).join().rows();

    assertThat(rows).extracting(BatchReview.Row::isRecipientOpen).containsExactly(true, false);
    assertThat(rows.getFirst().similarPayment().debit().id()).isEqualTo(paidId);
    assertThat(rows.getFirst().similarPayment().needsConfirmation()).isFalse();
    assertThat(rows.getLast().similarPayment()).isNull();
  }

  @Test
  void similarPaymentOfARowBesideAnUnknownOneIsRefused() {
    sendRows("March", SALARY);
    sendRawPayment(wallet, ID, BONUS.amount(), BONUS.memo());
    overrideAnswers(call -> call.call() instanceof Call.GetCredit, null);
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    BatchReview.Row row =
        wallet.reviewBatch("March", List.of(SALARY, BONUS)).join().rows().getLast();

    assertThat(row.status()).isEqualTo(BatchReview.Status.UNPAID);
    assertThat(row.similarPayment().debit().id()).isEqualTo(ID);
    assertRefused("March", 1, "outside this batch", SALARY, BONUS);
  }

  @Test
  void reviewShowsTheSimilarPaymentOfAnUnknownRowIfNoRowIsUnpaid() {
    sendRows("March", SALARY);
    sendRawPayment(wallet, ID, SALARY.amount(), "by hand");
    overrideAnswers(call -> call.call() instanceof Call.GetCredit, null);
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    BatchReview.Row row = wallet.reviewBatch("March", List.of(SALARY)).join().rows().getFirst();

    assertThat(row.status()).isEqualTo(BatchReview.Status.UNKNOWN);
    assertThat(row.similarPayment()).isNotNull();
    assertThat(row.similarPayment().debit().id()).isEqualTo(ID);
  }

  @Test
  void refundedAttemptIsNoEditWhileTheRecipientsLedgerIsSilent() {
    network.ledgers.get(1).isRefusing = true;
    sendRows("March", SALARY);
    network.ledgers.get(1).isRefusing = false;
    sendRows("March", SALARY);
    overrideAnswers(call -> call.call() instanceof Call.GetCredit, null);
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    Payment local = new Payment(new Address(0, RECIPIENT.key()), 9, "");

    assertThatThrownBy(() -> sendRows("March", local))
        .hasMessageContaining("no row has that payment");
    assertThat(sendRows("March", SALARY, BONUS, local))
        .extracting(RequestResult::status)
        .containsExactly(Status.UNKNOWN, Status.UNKNOWN, Status.COMPLETED);
    assertThat(listPayments()).containsExactly(SALARY, BONUS, local);
  }

  @Test
  void refundAndRetryAfterTheFirstReadAreNoEdit() {
    Payment local = new Payment(new Address(0, RECIPIENT.key()), 9, "");
    Wallet other = wallet;
    AtomicBoolean isFirstLookup = new AtomicBoolean(true);
    try (NetworkClient secondClient =
        network.openClient(
            LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5)))) {
      network.behaviors.put(
          0,
          call -> {
            if (call.call() instanceof Call.GetOutcome && isFirstLookup.getAndSet(false)) {
              for (boolean isRefusing : List.of(true, false)) {
                network.ledgers.get(1).isRefusing = isRefusing;
                other.sendBatch("March", List.of(SALARY), (_, _) -> {}).join();
              }
              overrideAnswers(later -> later.call() instanceof Call.GetCredit, null);
            }
            return network.answerByRole(0, call);
          });
      assertThat(
              secondClient
                  .getWallet(0, SENDER)
                  .sendBatch("March", List.of(SALARY, local), (_, _) -> {})
                  .join())
          .extracting(RequestResult::status)
          .containsExactly(Status.UNKNOWN, Status.COMPLETED);
    }
    assertThat(listPayments()).containsExactly(SALARY, local);
  }

  @Test
  void removedRowIsNoSimilarPaymentOfAnUnknownRow() {
    sendRows("March", SALARY, new Payment(RECIPIENT, SALARY.amount(), "removed"));
    overrideAnswers(call -> call.call() instanceof Call.GetCredit, null);
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    BatchReview.Row row = wallet.reviewBatch("March", List.of(SALARY)).join().rows().getFirst();

    assertThat(row.status()).isEqualTo(BatchReview.Status.UNKNOWN);
    assertThat(row.similarPayment()).isNull();
  }

  @Test
  void reviewClaimsNothingAboutARecipientWhoseLedgerIsSilent() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    for (int node = 1; node < 5; node++) {
      int index = node;
      network.behaviors.put(
          node,
          call -> call.call() instanceof Call.CheckOpen ? null : network.answerByRole(index, call));
    }
    assertThat(wallet.reviewBatch("March", List.of(SALARY)).join().rows())
        .containsExactly(
            new BatchReview.Row(BatchReview.Status.UNPAID, null, null, null, null, null));
  }
}
