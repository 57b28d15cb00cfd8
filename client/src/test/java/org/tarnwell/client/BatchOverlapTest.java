package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/** Rows that are also paid by hand, under another batch id, or in a slot that members hide. */
class BatchOverlapTest extends NetworkFixture {
  private static final Address OTHER = new Address(1, FakeLedger.createSigner(12).getPublicKey());
  private static final Payment SALARY = new Payment(RECIPIENT, 5, "salary");
  private static final Payment BONUS = new Payment(RECIPIENT, 7, "bonus");
  private static final Payment TRAVEL = new Payment(OTHER, 9, "travel");

  @BeforeEach
  void stopChainClock() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  private CompletableFuture<List<RequestResult>> sendRows(String batchId, Payment... rows) {
    return wallet.sendBatch(batchId, List.of(rows), (_, _) -> {});
  }

  private long countDebits(long amount) {
    return source.outcomes.values().stream()
        .filter(
            outcome ->
                outcome.proof().result() instanceof Result.Posting entry
                    && entry.amount() == amount)
        .count();
  }

  /** Holds the first submission of SALARY until runMeanwhile has returned, and then applies it. */
  private List<RequestResult> sendSalaryAround(Runnable runMeanwhile) {
    CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.Submit submit
              && isRow(submit.request())
              && arrival.complete(true)) {
            release.join();
          }
          return network.answerByRole(0, call);
        });
    CompletableFuture<List<RequestResult>> run = sendRows("March", SALARY);
    arrival.join();
    try {
      runMeanwhile.run();
    } finally {
      release.complete(true);
    }
    return run.join();
  }

  @Test
  void rowThatIsPaidByHandDuringTheRunIsNotSent() {
    List<RequestResult> results =
        wallet
            .sendBatch(
                "March",
                List.of(SALARY, BONUS, TRAVEL),
                (rowIndex, _) -> {
                  if (rowIndex == 0) {
                    wallet.sendPayment(ID, RECIPIENT, 7, "by hand").join();
                  }
                })
            .join();
    assertThat(countDebits(7)).isEqualTo(1);
    assertThat(results)
        .extracting(RequestResult::status)
        .containsExactly(Status.COMPLETED, Status.UNKNOWN, Status.COMPLETED);
    assertThat(results.get(1).detail()).contains("not sent", ID.toString());
    assertThatThrownBy(sendRows("March", SALARY, BONUS, TRAVEL)::join)
        .hasMessageContaining("outside this batch");
  }

  @Test
  void otherAmountThatIsPaidByHandStopsNoRow() {
    assertThat(
            wallet
                .sendBatch(
                    "March",
                    List.of(SALARY, BONUS),
                    (_, _) -> wallet.sendPayment(RECIPIENT, 5, "by hand").join())
                .join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
  }

  @Test
  void rowThatAnotherBatchPaysAfterTheReviewIsNotSent() {
    assertFailsWith(
        wallet.sendBatch(
            "March", List.of(SALARY), _ -> sendRows("Marhc", SALARY).join(), (_, _) -> {}),
        ProblemCode.CONFLICT);
    assertThat(countDebits(5)).isEqualTo(1);
  }

  @Test
  void rowsInFlightAreRefusedUnderAnotherBatchId() {
    sendSalaryAround(() -> assertFailsWith(sendRows("Marhc", SALARY), ProblemCode.CONFLICT));
    assertThat(countDebits(5)).isEqualTo(1);
  }

  @Test
  void partlyPaidRowsAreRefusedUnderAnotherBatchId() {
    List<Payment> rows = List.of(SALARY, BONUS);
    List<CompletableFuture<?>> otherRuns = new ArrayList<>();
    wallet
        .sendBatch(
            "March",
            rows,
            (rowIndex, _) -> {
              if (rowIndex == 0) {
                otherRuns.add(wallet.sendBatch("Marhc", rows, _ -> {}, (_, _) -> {}));
                otherRuns.getFirst().exceptionally(_ -> null).join();
              }
            })
        .join();
    assertThatThrownBy(otherRuns.getFirst()::join).hasMessageContaining("another id");
    assertThat(List.of(countDebits(5), countDebits(7))).containsOnly(1L);
  }

  @Test
  void rowsInFlightAreRefusedAfterExpiredRecordsOfTheRowLog() {
    for (int day = 0; day < 5; day++) {
      wallet.sendBatch("day " + day, List.of(SALARY), _ -> {}, (_, _) -> {}).join();
    }
    source.timeMillis += Duration.ofDays(6).toMillis();
    source.chainHeight += 61;
    stopChainClock();
    sendSalaryAround(
        () ->
            assertThatThrownBy(sendRows("Marhc", SALARY)::join).hasMessageContaining("another id"));
    assertThat(countDebits(5)).isEqualTo(6);
  }

  @Test
  void ofRunsThatStartTogetherUnderDifferentIdsOnlyOnePays() {
    List<CompletableFuture<List<RequestResult>>> runs =
        Stream.of("a", "b", "c").map(batchId -> sendRows(batchId, SALARY, TRAVEL)).toList();
    runs.forEach(run -> run.exceptionally(_ -> List.of()).join());
    assertThat(List.of(countDebits(5), countDebits(9))).containsOnly(1L);
  }

  @Test
  void rowInFlightIsNotPaidByABatchWithOtherRows() {
    sendSalaryAround(
        () -> assertFailsWith(sendRows("Extras", SALARY, TRAVEL), ProblemCode.CONFLICT));
    assertThat(List.of(countDebits(5), countDebits(9))).containsExactly(1L, 0L);
  }

  @Test
  void rowInFlightIsNotPaidByHand() {
    sendSalaryAround(() -> wallet.sendPayment(RECIPIENT, 5, "by hand").join());
    expectFailure("j1-concurrent-batch-row", () -> assertThat(countDebits(5)).isEqualTo(1));
  }

  @Test
  void runThatIsRefusedForItsBalanceDatesTheBatch() {
    assertFailsWith(
        sendRows("March", SALARY, new Payment(OTHER, FakeLedger.OPENING_BALANCE, "")),
        ProblemCode.INVALID_TRANSACTION);
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    source.timeMillis += Duration.ofDays(60).toMillis();
    assertThatThrownBy(sendRows("March", SALARY)::join).hasMessageContaining("outside this batch");
  }

  @Test
  void refusalOfASimilarRowDoesNotLapse() {
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    for (int run = 0; run < 3; run++) {
      assertThatThrownBy(sendRows("March", SALARY)::join)
          .hasMessageContaining("outside this batch");
      source.timeMillis += Duration.ofDays(6).toMillis();
    }
    assertThat(source.outcomes).hasSize(2);
  }

  @Test
  void rowThatWasPaidByHandSixDaysBeforeTheFirstRunIsNotPaidAgain() {
    wallet.sendPayment(RECIPIENT, 5, "salary").join();
    source.timeMillis += Duration.ofDays(6).toMillis();
    sendRows("March", SALARY).exceptionally(_ -> List.of()).join();
    expectFailure("j2-row-paid-before-batch", () -> assertThat(countDebits(5)).isEqualTo(1));
  }

  private Request createSalaryRequest(int slotIndex) {
    UUID id =
        RequestIds.deriveRowId(
            BatchIds.deriveBatchUuid("March"), RECIPIENT, BigInteger.valueOf(slotIndex));
    return new Request(
        wallet.getAddress(), id, 130, new Action.Transfer(RECIPIENT, 5, 1, "salary"));
  }

  @Test
  void editedRowWhoseSignatureOfRelease02IsInFlightIsPaidOnce() {
    // That release signed slot 0 without a claim.
    Request delayed = createSalaryRequest(0);
    sendRows("March", new Payment(OTHER, 5, "salary")).exceptionally(_ -> List.of()).join();
    source.applyTransfer(delayed, network.ledgers.get(1));
    expectFailure("j3-edited-row-of-0-2", () -> assertThat(countDebits(5)).isEqualTo(1));
  }

  @Test
  void concurrentRunsCountARowOnce() {
    CompletableFuture<List<RequestResult>> second = new CompletableFuture<>();
    List<RequestResult> first =
        sendSalaryAround(() -> second.complete(sendRows("March", SALARY).join()));
    assertThat(countDebits(5)).isEqualTo(1);
    expectFailure(
        "j14-misleading-output",
        () ->
            assertThat(List.of(first.getFirst().isRepeat(), second.join().getFirst().isRepeat()))
                .containsOnlyOnce(false));
  }

  @Test
  void liarAndLaggingMemberHideNoRejectedSlot() {
    // Slots 0 to 2 are rejected, so the row is paid at a slot that is not among the first ones.
    for (int slotIndex = 0; slotIndex < 3; slotIndex++) {
      Request rejected = createSalaryRequest(slotIndex);
      source.saveOutcome(rejected.id(), new Result.Rejection(rejected, Reason.INSUFFICIENT_FUNDS));
    }
    sendRows("March", SALARY).join();
    stopChainClock();
    List<UUID> hiddenIds =
        Stream.of(0, 1, 2).map(slotIndex -> createSalaryRequest(slotIndex).id()).toList();
    // Node 2 lies, node 3 lags, and node 4 answers no poll that has a hidden id.
    for (int node : List.of(2, 3, 4)) {
      network.behaviors.put(
          node,
          call ->
              switch (call.call()) {
                case Call.GetAbsence get when get.ids().stream().anyMatch(hiddenIds::contains) ->
                    node == 4
                        ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                        : FakeLedger.signStatement(
                            node,
                            new Statement.Absence(
                                wallet.getAddress(), source.chainHeight, get.ids()));
                case Call.GetCommit _ when node == 3 ->
                    FakeNetwork.createProblem(ProblemCode.UNAVAILABLE);
                default -> network.answerByRole(node, call);
              });
    }
    network.receivedCalls.clear();
    CompletableFuture<?> edited = sendRows("March", new Payment(OTHER, 5, "salary"));
    waitUntil(() -> edited.isDone() || countPolls(hiddenIds.getFirst()) > 9);
    network.behaviors.clear();
    assertThatThrownBy(edited::join).hasMessageContaining("already sent amount=5");
    assertThat(countDebits(5)).isEqualTo(1);
  }

  private long countPolls(UUID id) {
    return network.receivedCalls.stream()
        .filter(call -> call.call() instanceof Call.GetAbsence get && get.ids().contains(id))
        .count();
  }
}
