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
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.Submit submit
                      && submit.request().request().expiry() < 1000
                      && source.outcomes.size() >= 250
                  ? null
                  : network.answerByRole(node, call));
    }
    CompletableFuture<?> interrupted = wallet.sendBatch(ID, rows, (_, _) -> {});
    waitUntil(() -> source.outcomes.size() >= 250);
    source.chainHeight += 8640;
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(interrupted).isCompletedExceptionally();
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
    List<SignedRequest> resent =
        listRowSubmissions().filter(signed -> signed.request().expiry() > 1000).toList();
    assertThat(resent).noneMatch(signed -> paidIds.contains(signed.request().id()));
    // One recipient's rows take a round, and so a signature, per level of its SlotTree.
    assertThat(resent.stream().map(SignedRequest::signature).distinct()).hasSizeBetween(1, 15);
  }

  @Test
  void rowsToDistinctRecipientsShareSignatures() {
    List<Payment> rows =
        IntStream.range(0, 600)
            .mapToObj(_ -> new Payment(KeyFile.generateKey(0).getAddress(), 5, "salary"))
            .toList();
    assertThat(wallet.sendBatch(ID, rows, (_, _) -> {}).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
    assertThat(listRowSubmissions().map(SignedRequest::signature).distinct()).hasSize(3);
  }

  @Test
  void invalidRowIsNamedAndNothingIsSent() {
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
    assertThat(listSubmissions()).isEmpty();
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
    assertThat(listRowSubmissions().distinct()).hasSize(2);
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

  /** The chain advances between the first lookup and the signature, and a slot is paid by then. */
  @Test
  void signatureCoversOnlyIdsThatAreProvenAbsentForItsExpiry() {
    Payment local = new Payment(new Address(0, RECIPIENT.key()), 9, "");
    Payment other = new Payment(new Address(0, FakeLedger.createSigner(12).getPublicKey()), 9, "");
    wallet.sendBatch(ID, List.of(other), (_, _) -> {}).join();
    UUID paidId = RequestIds.deriveRowId(ID, local.recipient(), BigInteger.ZERO);
    wallet
        .sendBatch(
            ID,
            List.of(other, local, ROW),
            (index, _) -> {
              if (index == 0) {
                wallet.sendPayment(paidId, local.recipient(), 9, "").join();
                source.chainHeight += 100;
                client.getChain().getRoute(0).join();
                assertThat(client.chooseExpiry(0).join()).isGreaterThan(200);
                network.receivedCalls.clear();
              }
            })
        .join();
    assertThat(listRowSubmissions())
        .isNotEmpty()
        .allMatch(signed -> !signed.request().id().equals(paidId) && signed.batchPath() == null);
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
    assertThat(listRowSubmissions()).isEmpty();
    // A refused run commits only the record that dates the batch.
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
    assertThat(listRowSubmissions().distinct()).hasSizeGreaterThan(1);
  }

  @Test
  void concurrentPaymentsShareValidSignatures() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    List<CompletableFuture<RequestResult>> results =
        IntStream.range(0, 500).mapToObj(_ -> wallet.sendPayment(RECIPIENT, 1, "")).toList();
    assertThat(results).allMatch(result -> result.join().status() == Status.COMPLETED);
    Verifier verifier = new Verifier(Ed25519.SCHEME, FakeLedger.NETWORK_ID);
    assertThat(listRowSubmissions())
        .allMatch(signed -> verifier.verifySignature(signed.createCheck()));
    assertThat(listRowSubmissions().map(SignedRequest::signature).distinct()).hasSizeLessThan(250);
  }
}
