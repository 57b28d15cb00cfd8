package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Refunds and payment requests whose earlier attempts a declared base has voided. */
class RepairedRepeatTest extends NetworkFixture {
  private Result.Posting credit;

  @BeforeEach
  void receivePayment() {
    client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 500, "").join();
    credit = wallet.findCredit(ID, RECIPIENT).join();
  }

  private void rejectRefund(String refundId) {
    source.isRejecting = true;
    assertThat(wallet.refundPayment(credit, 300, refundId).join().status())
        .isEqualTo(Status.REJECTED);
    source.isRejecting = false;
  }

  @Test
  void refundAfterUnusedSlotsCountsTowardsTheSum() {
    for (int attempt = 0; attempt < 3; attempt++) {
      rejectRefund("item-1");
    }
    wallet.refundPayment(credit, 300, "item-1").join();
    source.repairChannels();
    assertThatThrownBy(wallet.refundPayment(credit, 201, "item-2")::join)
        .hasMessageContaining("remaining 200");
    wallet.refundPayment(credit, 200, "item-2").join();
    assertThatThrownBy(wallet.refundPayment(credit, 1, "item-3")::join)
        .hasMessageContaining("remaining 0");
    assertThat(wallet.refundOnce(credit, 300, "item-1").join().isRepeat()).isTrue();
    assertThat(listPayments()).extracting(Payment::amount).containsExactly(300L, 200L);
  }

  @Test
  void refundWaitsForTheRepairOfItsChannel() {
    source.declareBase();
    source.heldLedgers = List.of(1);
    CompletableFuture<RequestResult> refund = wallet.refundPayment(credit, 500);
    waitUntil(() -> refund.isDone() || listAbsenceCalls().size() > 12);
    assertThat(listSubmissions().filter(signed -> signed.request().wallet().ledger() == 0))
        .isEmpty();
    source.applyTransfer(createRefund(1), network.ledgers.get(1));
    source.heldLedgers = List.of();
    assertThat(refund.join().isRepeat()).isTrue();
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void ledgerWithoutADeclaredBaseIsAskedOnlyForTheFirstUnusedId() {
    assertThat(wallet.refundPayment(credit, 500).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.payRequest(network.createRequest(RECIPIENT, 5)).join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listAbsenceCalls()).isNotEmpty().allMatch(call -> call.ids().size() == 1);
  }

  @Test
  void oneMemberCannotHideADeclaredBase() {
    rejectRefund("item-1");
    wallet.refundPayment(credit, 300, "item-1").join();
    source.repairChannels();
    // Member 2 lies, and member 3 has not seen the declaration's block.
    Map.of(2, 999L, 3, source.chainHeight - 1)
        .forEach(
            (node, chainHeight) ->
                network.behaviors.put(
                    node,
                    call ->
                        call.call() instanceof Call.GetDeclaration
                            ? FakeLedger.signStatement(
                                node, new Statement.Declaration(0, chainHeight, false))
                            : network.answerByRole(node, call)));
    assertThat(wallet.refundPayment(credit, 300, "item-1").join().isRepeat()).isTrue();
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void scansOfAHeldChannelAreBounded() {
    source.declareBase();
    source.heldLedgers = List.of(1);
    List<CompletableFuture<RequestResult>> payments =
        Stream.generate(() -> wallet.payRequest(network.createRequest(RECIPIENT, 1)))
            .limit(2 * GapScanner.MAX_CONCURRENT_SCANS)
            .toList();
    // Each scan asks 3 members per round.
    waitUntil(() -> streamScannedIds().count() > 9 * GapScanner.MAX_CONCURRENT_SCANS);
    assertThat(streamScannedIds().distinct().count())
        .isLessThanOrEqualTo(GapScanner.MAX_CONCURRENT_SCANS);
    source.heldLedgers = List.of();
    assertThat(payments).allMatch(payment -> payment.join().status() == Status.COMPLETED);
  }

  /** Returns the id of the last attempt of each request in each call. */
  private Stream<UUID> streamScannedIds() {
    return listAbsenceCalls().stream()
        .flatMap(call -> call.ids().stream())
        .filter(id -> RequestIds.getAttemptNumber(id) == RequestIds.MAX_ATTEMPTS);
  }

  private List<Call.GetAbsence> listAbsenceCalls() {
    return network.receivedCalls.stream()
        .filter(call -> call.ledger() == 0 && call.call() instanceof Call.GetAbsence)
        .map(call -> (Call.GetAbsence) call.call())
        .toList();
  }

  private Request createRefund(int slot) {
    return new Request(
        wallet.getAddress(),
        RequestIds.deriveRefundId(ID, RECIPIENT, slot),
        130,
        new Action.Transfer(RECIPIENT, 500, 1, "refund " + ID + " #0123456789ab"));
  }

  @Test
  void signatureThatWasInFlightDuringTheDeclarationPaysNoSecondRefund() {
    rejectRefund("item-1");
    overrideAnswers(call -> call.call() instanceof Call.Submit, null);
    CompletableFuture<RequestResult> first = wallet.refundPayment(credit, 500);
    waitUntil(() -> findRefund(1).isPresent());
    Request delayed = findRefund(1).orElseThrow();
    overrideAnswers(
        call ->
            call.call() instanceof Call.Submit submit && submit.request().request().equals(delayed),
        FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    source.repairInNewEpoch();
    assertThat(wallet.refundPayment(credit, 500).join().status()).isEqualTo(Status.COMPLETED);
    source.applyTransfer(delayed, network.ledgers.get(1));
    assertThat(listPayments()).hasSize(1);
    network.behaviors.clear();
    assertThat(first.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void signatureOfAVoidRejectionPaysNothingBesideARepeatedDebit() {
    rejectRefund("item-1");
    wallet.refundPayment(credit, 300, "item-1").join();
    source.repairInNewEpoch();
    source.applyTransfer(findRefund(0).orElseThrow(), network.ledgers.get(1));
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void refundReliesOnNoOutcomeThatItReadBeforeTheDeclaration() {
    rejectRefund("item-1");
    for (int node = 0; node < FakeLedger.NODES.size(); node++) {
      int nodeId = node;
      network.behaviors.put(
          node,
          call -> {
            if (call.call() instanceof Call.Read && !source.hasDeclaredBase) {
              source.repairInNewEpoch();
            }
            return network.answerByRole(nodeId, call);
          });
    }
    assertThat(wallet.refundPayment(credit, 500).join().id())
        .isEqualTo(RequestIds.deriveRefundId(ID, RECIPIENT, 0));
  }

  @Test
  void partThatRetriesAVoidRejectionPaysNothingBesideTheRepeat() {
    List<Payment> rows = List.of(new Payment(RECIPIENT, 5, "salary"));
    UUID slotId = RequestIds.deriveRowId(ID, RECIPIENT, BigInteger.ZERO);
    Request row =
        new Request(
            wallet.getAddress(), slotId, 130, new Action.Transfer(RECIPIENT, 5, 1, "salary"));
    source.saveOutcome(slotId, new Result.Rejection(row, Reason.UNKNOWN_RECIPIENT));
    wallet.recordBatchStart(ID.toString()).join();
    overrideAnswers(
        call -> findPart(call) != null, FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    CompletableFuture<List<RequestResult>> first = wallet.sendBatch(ID, rows, (_, _) -> {});
    waitUntil(() -> listParts().findAny().isPresent());
    Request delayed = listParts().findAny().orElseThrow();
    overrideAnswers(
        call -> delayed.equals(findPart(call)), FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    source.repairInNewEpoch();
    wallet.sendSplit(ID, rows).join();
    network.behaviors.clear();

    assertThat(first.join()).extracting(RequestResult::status).containsExactly(Status.UNKNOWN);
    assertThat(listPayments()).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partThatFollowsAVoidDebitPaysNothingBesideTheRepeat(boolean isRefunded) {
    Payment row = new Payment(RECIPIENT, 5, "salary");
    // The repeat lacks a row that was paid.
    Payment earlierRow = isRefunded ? row : new Payment(RECIPIENT, 7, "bonus");
    network.ledgers.get(1).isRefusing = isRefunded;
    wallet.sendBatch(ID, List.of(earlierRow), (_, _) -> {}).join();
    network.ledgers.get(1).isRefusing = false;
    network.receivedCalls.clear();
    overrideAnswers(
        call -> findPart(call) != null, FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    CompletableFuture<List<RequestResult>> first =
        wallet.sendBatch(ID, Stream.of(earlierRow, row).distinct().toList(), (_, _) -> {});
    UUID delayedId = RequestIds.derivePartId(ID, 1);
    waitUntil(() -> listParts().anyMatch(part -> part.id().equals(delayedId)));
    overrideAnswers(
        call -> findPart(call) instanceof Request part && part.id().equals(delayedId),
        FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    source.voidAllInNewEpoch();
    wallet.sendSplit(ID, List.of(row)).join();
    network.behaviors.clear();

    RequestResult delayedResult = first.join().getLast();
    assertThat(listPayments()).containsExactly(row);
    assertThat(delayedResult.status()).isEqualTo(Status.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondPartOfARunEndsOnlyAtADeclaredBase(boolean isDeclared) {
    List<Payment> rows =
        IntStream.range(0, 256).mapToObj(index -> new Payment(RECIPIENT, 1, "" + index)).toList();
    UUID delayedId = RequestIds.derivePartId(ID, 1);
    overrideAnswers(
        call -> findPart(call) instanceof Request part && part.id().equals(delayedId),
        FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    CompletableFuture<List<RequestResult>> first = wallet.sendBatch(ID, rows, (_, _) -> {});
    waitUntil(() -> listParts().anyMatch(part -> part.id().equals(delayedId)));
    if (isDeclared) {
      source.voidAllInNewEpoch();
      wallet.sendSplit(ID, List.of(rows.getLast())).join();
    } else {
      source.startEpoch(0, List.of(2, 3, 4));
    }
    network.behaviors.clear();

    Status status = first.join().getLast().status();
    assertThat(listPayments()).isEqualTo(isDeclared ? List.of(rows.getLast()) : rows);
    assertThat(status).isEqualTo(isDeclared ? Status.UNKNOWN : Status.COMPLETED);
  }

  private Optional<Request> findRefund(int slot) {
    UUID id = RequestIds.deriveRefundId(ID, RECIPIENT, slot);
    return listSubmissions()
        .map(SignedRequest::request)
        .filter(request -> request.id().equals(id))
        .findFirst();
  }

  @Test
  void plainPaymentUnderALaterAttemptsIdIsNoAttempt() {
    PaymentRequest request = network.createRequest(RECIPIENT, 5);
    sendRawPayment(wallet, RequestIds.deriveAttemptId(request.id(), 3), 5, request.reference());
    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void paidRequestKeepsItsStatusAndItsFirstOutcome() {
    PaymentRequest request = network.createRequest(RECIPIENT, 5);
    source.isRejecting = true;
    wallet.payRequest(request).join();
    source.isRejecting = false;
    wallet.payRequest(request).join();
    source.repairChannels();
    assertThat(wallet.getStatus(request).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.getStatus(request.id()).join().status()).isEqualTo(Status.COMPLETED);

    // A client of release 0.4 signs the first attempt again, which is refunded as ALREADY_PAID.
    Action attempt = new Action.Transfer(RECIPIENT, 5, 1, request.reference(), request.getTerms());
    source.applyTransfer(
        new Request(wallet.getAddress(), RequestIds.deriveAttemptId(request.id(), 0), 130, attempt),
        network.ledgers.get(1));
    assertThat(wallet.payRequest(request).join().status()).isEqualTo(Status.COMPLETED);
  }
}
