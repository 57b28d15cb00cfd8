package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class BatchTest extends NetworkFixture {
  private static final Payment ROW = new Payment(RECIPIENT, 5, "salary");
  private static final Payment BONUS = new Payment(RECIPIENT, 7, "bonus");

  @Test
  void interruptedBatchPaysEachRowOnceADayLater() {
    List<Payment> rows =
        IntStream.range(0, 600)
            .mapToObj(index -> new Payment(new Address(index % 2, RECIPIENT.key()), 5, "salary"))
            .toList();
    overrideAnswers(call -> findPart(call) != null && source.outcomes.size() >= 250, null);
    CompletableFuture<?> interrupted = wallet.sendBatch(ID, rows, (_, _) -> {});
    waitUntil(() -> listParts().map(Request::id).distinct().count() == 2);
    source.chainHeight += 8640;
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(interrupted).isCompletedExceptionally();
    network.behaviors.clear();
    List<UUID> paidIds = List.copyOf(source.outcomes.keySet());

    List<Integer> reportedIndexes = new ArrayList<>();
    List<RequestResult> results =
        wallet.sendBatch(ID, rows.reversed(), (index, _) -> reportedIndexes.add(index)).join();
    assertThat(results).allMatch(result -> result.getReceipt() != null);
    assertThat(results)
        .extracting(result -> result.getEntry().counterparty())
        .isEqualTo(rows.reversed().stream().map(Payment::recipient).toList());
    assertThat(reportedIndexes).hasSize(600).doesNotHaveDuplicates();
    assertThat(source.getState(SENDER.getPublicKey()).balance())
        .isEqualTo(FakeLedger.OPENING_BALANCE - 600 * 6);
    List<Request> resent = listParts().filter(part -> part.expiry() > 1000).toList();
    assertThat(resent).hasSize(2);
    assertThat(resent.stream().flatMap(part -> getRows(part).stream()))
        .noneMatch(row -> paidIds.contains(row.id()));
  }

  @Test
  void rowsToDistinctRecipientsShareParts() {
    List<Payment> rows =
        IntStream.range(0, 600)
            .mapToObj(_ -> new Payment(KeyFile.generateKey(0).getAddress(), 5, "salary"))
            .toList();
    assertThat(wallet.sendBatch(ID, rows, (_, _) -> {}).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
    assertThat(listParts().map(Request::id).distinct()).hasSize(3);
  }

  @Test
  void invalidRowIsNamedAndNothingIsPaid() {
    for (Payment invalid :
        List.of(
            new Payment(RECIPIENT, 0, ""),
            new Payment(RECIPIENT, 1, "x".repeat(129)),
            new Payment(new Address(7, RECIPIENT.key()), 1, ""))) {
      assertThatThrownBy(wallet.sendBatch(ID, List.of(ROW, invalid, ROW), (_, _) -> {})::join)
          .cause()
          .isInstanceOfSatisfying(
              InvalidRowException.class,
              exception -> assertThat(exception.getRowIndex()).isEqualTo(1));
    }
    assertOnlyBatchStartIsSent(ID);
  }

  @Test
  void failedRowIsShownAndRetriedAndPaidRowIsNot() {
    Payment local = new Payment(new Address(0, RECIPIENT.key()), 9, "");
    network.ledgers.get(1).isRefusing = true;
    assertThat(sendRows(local, ROW)).containsExactly(Status.COMPLETED, Status.REFUNDED);
    network.ledgers.get(1).isRefusing = false;
    network.receivedCalls.clear();
    BatchReview review = wallet.reviewBatch(" MARCH", List.of(ROW, local, BONUS)).join();
    assertThat(review.rows())
        .extracting(BatchReview.Row::status)
        .containsExactly(
            BatchReview.Status.FAILED, BatchReview.Status.PAID, BatchReview.Status.UNPAID);
    assertThat(review.requiredAmount()).isEqualTo(ROW.amount() + BONUS.amount() + 2);
    assertThat(listSubmissions()).isEmpty();
    assertThat(sendRows(ROW, local, BONUS)).containsOnly(Status.COMPLETED);
    assertThat(listSubmittedRows()).hasSize(2);
  }

  @Test
  void onlyRowOfAnEarlierRunIsARepeat() {
    sendRows(ROW);
    assertThat(wallet.sendBatch("March", List.of(BONUS, ROW), (_, _) -> {}).join())
        .extracting(RequestResult::isRepeat)
        .containsExactly(false, true);
  }

  @Test
  void batchIdWithAnInvisibleCharacterIsRefused() {
    for (String batchId : List.of("May\u200b", "M\u00aday", "May\0")) {
      assertThatThrownBy(() -> wallet.sendBatch(batchId, List.of(ROW), (_, _) -> {}).join())
          .hasMessageContaining("invisible character U+");
    }
  }

  @Test
  void reviewNamesTheRowThatAnotherRepeats() {
    assertThat(wallet.reviewBatch("March", List.of(BONUS, ROW, ROW, BONUS, ROW)).join().rows())
        .extracting(BatchReview.Row::firstEqualRowIndex)
        .containsExactly(null, null, 1, 0, 1);
  }

  @Test
  void streamedBatchGivesProofsOnlyToItsCallback() {
    network.ledgers.get(1).isRefusing = true;
    Payment local = new Payment(new Address(0, RECIPIENT.key()), 9, "");
    sendRows(local, ROW);
    network.ledgers.get(1).isRefusing = false;
    List<Payment> rows = List.of(local, ROW);
    List<BatchReview.Row> review = wallet.summarizeBatch("March", rows).join().rows();
    assertThat(review).allMatch(row -> row.result().outcome() == null);
    assertThat(review.getLast().reason()).isEqualTo(Reason.UNKNOWN_RECIPIENT);

    List<RequestResult> reported = new ArrayList<>();
    List<RequestResult> results =
        wallet.streamBatch("March", rows, _ -> {}, (_, result) -> reported.add(result)).join();
    assertThat(reported).hasSize(2).allMatch(result -> result.getReceipt() != null);
    assertThat(results)
        .allMatch(result -> result.status() == Status.COMPLETED && result.outcome() == null);
    assertThat(results).extracting(RequestResult::isRepeat).containsExactly(true, false);
  }

  @Test
  void repeatOfAPaidBatchSendsNothingAndReadsNoHistory() {
    source.appendCredits(SENDER.getPublicKey(), 100);
    sendRows(ROW);
    network.receivedCalls.clear();
    assertThat(sendRows(ROW)).containsExactly(Status.COMPLETED);
    assertThat(listSubmissions()).isEmpty();
    assertThat(network.receivedCalls)
        .noneMatch(call -> call.call() instanceof Call.Read read && read.limit() > 0);
  }

  @Test
  void concurrentRunsInDifferentOrdersPayEachRowOnce() {
    List<Payment> rows =
        IntStream.range(0, 60)
            .mapToObj(index -> new Payment(RECIPIENT, 1, "" + index % 40))
            .toList();
    List<CompletableFuture<List<RequestResult>>> runs =
        Stream.of(rows, rows.reversed(), rows)
            .map(order -> wallet.sendBatch(ID, order, (_, _) -> {}))
            .toList();
    for (CompletableFuture<List<RequestResult>> run : runs) {
      assertThat(run.join()).extracting(RequestResult::status).containsOnly(Status.COMPLETED);
    }
    assertThat(source.getState(SENDER.getPublicKey()).sequence()).isEqualTo(60);
  }

  private List<Status> sendRows(Payment... rows) {
    return wallet.sendBatch("March", List.of(rows), (_, _) -> {}).join().stream()
        .map(RequestResult::status)
        .toList();
  }

  @Test
  void balanceMustCoverOnlyTheUnpaidRows() {
    Payment half = new Payment(RECIPIENT, FakeLedger.OPENING_BALANCE / 2 - 1, "");
    assertFailsWith(
        wallet.sendBatch(ID, List.of(half, half, ROW), (_, _) -> {}),
        ProblemCode.INVALID_TRANSACTION);
    assertThat(listParts()).isEmpty();
    // A refused run commits only the empty part that dates the batch.
    assertThat(source.outcomes).hasSize(1);
    for (int run = 0; run < 2; run++) {
      assertThat(wallet.sendBatch(ID, List.of(half, half), (_, _) -> {}).join())
          .extracting(RequestResult::status)
          .containsOnly(Status.COMPLETED);
    }
    assertThat(source.getState(SENDER.getPublicKey()).balance()).isZero();
  }

  @Test
  void balanceIncludesARefundThatArrivesWhileTheSlotsAreRead() {
    Payment row = new Payment(RECIPIENT, FakeLedger.OPENING_BALANCE - 1, "");
    UUID slotId = RequestIds.deriveRowId(ID, RECIPIENT, BigInteger.ZERO);
    Function<EntryType, Result> createEntry =
        type ->
            source.createEntry(SENDER.getPublicKey(), type, row.amount(), slotId, RECIPIENT, 1, "");
    source.saveOutcome(slotId, createEntry.apply(EntryType.DEBIT));
    FakeLedger destination = network.ledgers.get(1);
    Result refusal = new Result.Refusal(0, 1, Reason.UNKNOWN_RECIPIENT);
    for (int node : List.of(1, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> {
            if (call.call() instanceof Call.GetCredit) {
              destination.decisions.computeIfAbsent(
                  1L,
                  _ -> {
                    source.saveResults(createEntry.apply(EntryType.REFUND));
                    return new Answer.Outcome(destination.saveResults(refusal).getFirst(), null);
                  });
            }
            return network.answerByRole(node, call);
          });
    }

    assertThat(wallet.sendBatch(ID, List.of(row), (_, _) -> {}).join())
        .extracting(RequestResult::status)
        .containsExactly(Status.COMPLETED);
    assertThat(source.getState(SENDER.getPublicKey()).balance()).isZero();
  }

  @Test
  void rowThatExpiresDuringAnOutageIsSignedAgain() {
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.Submit) {
            source.chainHeight = 500;
          }
          return network.answerHonestly(call);
        });
    assertThat(wallet.sendBatch(ID, List.of(ROW), (_, _) -> {}).join().getFirst().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listParts()).hasSizeGreaterThan(1);
  }

  @Test
  void concurrentPaymentsShareValidSignatures() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    List<CompletableFuture<RequestResult>> results =
        IntStream.range(0, 500).mapToObj(_ -> wallet.sendPayment(RECIPIENT, 1, "")).toList();
    assertThat(results).allMatch(result -> result.join().status() == Status.COMPLETED);
    Verifier verifier = new Verifier(Ed25519.SCHEME, FakeLedger.NETWORK_ID);
    assertThat(listSubmissions()).allMatch(signed -> signed.verifySignatures(verifier));
    assertThat(listSubmissions().map(SignedRequest::signature).distinct()).hasSizeLessThan(250);
  }
}
