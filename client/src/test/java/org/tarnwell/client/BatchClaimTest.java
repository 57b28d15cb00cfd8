package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

class BatchClaimTest extends NetworkFixture {
  private static final Address OTHER = new Address(1, FakeLedger.createSigner(12).getPublicKey());
  private static final Payment SALARY = new Payment(RECIPIENT, 5, "salary");
  private static final Payment MOVED_SALARY = new Payment(OTHER, 5, "salary");
  private static final Payment BONUS = new Payment(OTHER, 7, "bonus");

  @BeforeEach
  void stopChainClock() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  private CompletableFuture<List<RequestResult>> sendRows(Payment... rows) {
    return wallet.sendBatch("March", List.of(rows), (_, _) -> {});
  }

  /** Returns a row's request that was signed, but has not reached the ledger. */
  private Request interruptRun(Payment... rows) {
    network.behaviors.put(
        0,
        call ->
            call.call() instanceof Call.Submit submit && isRow(submit.request())
                ? null
                : network.answerByRole(0, call));
    CompletableFuture<?> interrupted = sendRows(rows);
    waitUntil(() -> listRowSubmissions().findAny().isPresent());
    stopChainClock();
    assertThat(interrupted).isCompletedExceptionally();
    network.behaviors.clear();
    return listRowSubmissions().findFirst().orElseThrow().request();
  }

  private long getSpentAmount() {
    return FakeLedger.OPENING_BALANCE - source.getState(SENDER.getPublicKey()).balance();
  }

  @Test
  void editIsRefusedUntilTheEarlierSignatureHasExpired() {
    Request delayed = interruptRun(SALARY);
    source.chainHeight = delayed.expiry();
    assertFailsWith(wallet.reviewBatch("March", List.of(MOVED_SALARY)), ProblemCode.CONFLICT);
    assertThatThrownBy(sendRows(MOVED_SALARY)::join).hasMessageContaining("wait 1 blocks");
    assertThat(getSpentAmount()).isZero();

    source.chainHeight++;
    stopChainClock();
    assertThat(sendRows(MOVED_SALARY).join().getFirst().status()).isEqualTo(Status.COMPLETED);
    assertThat(getSpentAmount()).isEqualTo(6);
  }

  @Test
  void editIsRefusedForEverIfTheEarlierSignatureAppliesAtLast() {
    Request delayed = interruptRun(SALARY);
    source.chainHeight = delayed.expiry();
    source.applyTransfer(delayed, network.ledgers.get(1));
    source.chainHeight++;
    assertThatThrownBy(sendRows(MOVED_SALARY)::join).hasMessageContaining("already sent amount=5");
    assertThat(getSpentAmount()).isEqualTo(6);
  }

  @Test
  void reorderedAndAppendedRowsNeedNoWait() {
    interruptRun(SALARY, BONUS);
    assertThat(sendRows(BONUS, SALARY, new Payment(OTHER, 9, "")).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
    assertThat(getSpentAmount()).isEqualTo(6 + 8 + 10);
  }

  private CompletableFuture<List<RequestResult>> sendNextSalary() {
    return wallet.sendBatch("April", List.of(SALARY), _ -> {}, (_, _) -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishedBatchReleasesTheClaimOfAnInterruptedRun(boolean isPaidBeforeRepeat) {
    Request delayed = interruptRun(SALARY);
    if (isPaidBeforeRepeat) {
      source.applyTransfer(delayed, network.ledgers.get(1));
    }
    assertThat(sendRows(SALARY).join().getFirst().id()).isEqualTo(delayed.id());
    assertThatThrownBy(wallet.sendBatch("April", List.of(SALARY), (_, _) -> {})::join)
        .hasMessageContaining("outside this batch");
    sendNextSalary().join();
    assertThat(getSpentAmount()).isEqualTo(6 + 6);
  }

  @Test
  void repeatWithAFailedRowKeepsTheClaimOfAnInterruptedRun() {
    Request delayed = interruptRun(SALARY);
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.Submit submit && isRow(submit.request())) {
            source.saveOutcome(
                delayed.id(), new Result.Rejection(delayed, Reason.INSUFFICIENT_FUNDS));
          }
          return network.answerByRole(0, call);
        });
    assertThat(sendRows(SALARY).join().getFirst().status()).isEqualTo(Status.REJECTED);
    assertThatThrownBy(sendNextSalary()::join).hasMessageContaining("another id");
  }

  @Test
  void paidBatchKeepsTheClaimOfAnInterruptedRunWithAnotherMemo() {
    Request delayed = interruptRun(SALARY);
    sendRawPayment(wallet, delayed.id(), 5, "edited");
    assertThat(sendRows(new Payment(RECIPIENT, 5, "edited")).join().getFirst().isRepeat()).isTrue();
    assertThatThrownBy(sendNextSalary()::join).hasMessageContaining("another id");
  }

  private static Payment[] createRows(int firstAmount, int rowCount) {
    return IntStream.range(firstAmount, firstAmount + rowCount)
        .mapToObj(amount -> new Payment(RECIPIENT, amount, ""))
        .toArray(Payment[]::new);
  }

  private CompletableFuture<List<RequestResult>> sendOtherBatch(String batchId, Payment... rows) {
    return wallet.sendBatch(batchId, List.of(rows), (_, _) -> {});
  }

  /** A claim holds up to 4 fingerprints, and each further record 16. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5, 16, 17, 33})
  void interruptedBatchStopsOnlyBatchesThatShareARow(int rowCount) {
    Payment[] rows = createRows(1, rowCount);
    Request delayed = interruptRun(rows);
    for (Payment row : rows) {
      assertThatThrownBy(sendOtherBatch("April", BONUS, row)::join)
          .hasMessageContaining("another id");
    }
    assertThat(sendOtherBatch("May", createRows(40, 5)).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);

    source.chainHeight = delayed.expiry() + 1;
    stopChainClock();
    assertThat(sendOtherBatch("April", BONUS, rows[0]).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
  }

  @Test
  void repeatClaimsOnlyItsUnpaidRows() {
    sendRows(createRows(1, 17)).join();
    network.receivedCalls.clear();
    interruptRun(createRows(1, 18));
    assertThat(
            listSubmissions()
                .filter(signed -> !isRow(signed))
                .map(signed -> signed.request().id())
                .distinct())
        .hasSize(2);
    assertThatThrownBy(sendOtherBatch("April", createRows(18, 1))::join)
        .hasMessageContaining("another id");
  }

  @Test
  void batchThatIsFinishedWithAnAppendedRowReleasesTheClaimOfAnInterruptedRun() {
    interruptRun(SALARY);
    sendRows(SALARY, BONUS).join();
    assertThat(sendNextSalary().join().getFirst().status()).isEqualTo(Status.COMPLETED);
  }

  private void saveRecord(UUID id, String memo) {
    Action action = new Action.Transfer(wallet.getAddress(), Long.MAX_VALUE, 0, memo);
    Request request = new Request(wallet.getAddress(), id, source.chainHeight + 30, action);
    source.saveOutcome(id, new Result.Rejection(request, Reason.INSUFFICIENT_FUNDS));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 31})
  void claimWithoutFingerprintsStopsARunOnlyAfterItsClaimHasExpired(int elapsedBlocks) {
    UUID recordId =
        RequestIds.deriveId(RequestIds.deriveId(BatchIds.BATCH_NAMESPACE, "rows"), "claim:1");
    CompletableFuture<?> run =
        wallet.sendBatch(
            "March",
            List.of(SALARY, new Payment(RECIPIENT, 7, "")),
            (_, _) -> {
              if (listRowSubmissions().map(signed -> signed.request().id()).distinct().count()
                  == 1) {
                source.chainHeight += elapsedBlocks;
                client.getChain().getRoute(0).join();
                saveRecord(
                    recordId, "claim %s 65537 %s 0 ".formatted("0".repeat(12), "0".repeat(64)));
              }
            });
    if (elapsedBlocks == 30) {
      run.join();
      assertThat(getSpentAmount()).isEqualTo(6 + 8);
    } else {
      assertFailsWith(run, ProblemCode.CONFLICT);
    }
  }

  @Test
  void runThatLosesEveryIndexOfTheRowLogEndsAtItsTimeout() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.Submit submit) {
            saveRecord(submit.request().request().id(), "other");
          }
          return network.answerByRole(0, call);
        });
    assertFailsWith(sendRows(SALARY), ProblemCode.TIMEOUT);
    assertThat(listRowSubmissions()).isEmpty();
  }

  @Test
  void claimStaysInForceAfterLaterBatchesHaveFinished() {
    interruptRun(SALARY);
    for (int amount = 10; amount < 20; amount++) {
      sendOtherBatch("batch " + amount, createRows(amount, 1)).join();
      assertThatThrownBy(sendOtherBatch("April", SALARY, BONUS)::join)
          .hasMessageContaining("another id");
    }
  }

  @Test
  void finishedBatchKeepsTheClaimOfARunWithOtherRowsThatHasNotReachedItsLog() {
    UUID claimId = RequestIds.deriveId(BatchIds.deriveBatchUuid("March"), "claim:0");
    network.behaviors.put(
        0,
        call ->
            call.call() instanceof Call.Submit submit
                    && submit.request().request().id().equals(claimId)
                ? null
                : network.answerByRole(0, call));
    CompletableFuture<?> _ = sendRows(SALARY, BONUS);
    waitUntil(() -> listSubmissions().anyMatch(signed -> signed.request().id().equals(claimId)));
    stopChainClock();
    network.behaviors.clear();
    sendRows(SALARY).join();
    assertThatThrownBy(sendOtherBatch("April", BONUS)::join).hasMessageContaining("another id");
  }

  @Test
  void batchIsPaidWhileTheQuotaOfRejectionsIsExhausted() {
    for (int node = 0; node < 6; node++) {
      int nodeId = node;
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.Submit submit && !isRow(submit.request())
                  ? FakeNetwork.createProblem(ProblemCode.RATIONED)
                  : network.answerByRole(nodeId, call));
    }
    assertThat(wallet.sendPayment(OTHER, 9, "").join().status()).isEqualTo(Status.COMPLETED);
    CompletableFuture<?> run = sendRows(SALARY);
    waitUntil(() -> run.isDone() || listSubmissions().filter(signed -> !isRow(signed)).count() > 5);
    expectFailure("batch-needs-rejection-quota", () -> assertThat(getSpentAmount()).isEqualTo(16));
    network.behaviors.clear();
    run.join();
    assertThat(getSpentAmount()).isEqualTo(16);
  }

  @Test
  void editedRunBetweenReviewAndSignatureStopsTheFirst() {
    Consumer<BatchReview> runEdited = _ -> sendRows(MOVED_SALARY).join();
    assertFailsWith(
        wallet.sendBatch("March", List.of(SALARY), runEdited, (_, _) -> {}), ProblemCode.CONFLICT);
    assertThat(getSpentAmount()).isEqualTo(6);
  }

  @Test
  void pausedRunSignsNothingAfterAnEditedRunHasTakenOver() {
    Payment edited = new Payment(OTHER, 7, "salary");
    List<Payment> rows = List.of(SALARY, new Payment(RECIPIENT, 7, "salary"));
    CompletableFuture<?> paused =
        wallet.sendBatch(
            "March",
            rows,
            (_, _) -> {
              source.chainHeight += 31;
              client.getChain().getRoute(0).join();
              sendRows(SALARY, edited).join();
            });
    assertFailsWith(paused, ProblemCode.CONFLICT);
    assertThat(getSpentAmount()).isEqualTo(6 + 8);
  }

  @Test
  void signatureNeverOutlivesItsClaim() {
    wallet
        .sendBatch(
            "March",
            List.of(SALARY, new Payment(RECIPIENT, 7, "")),
            (_, _) -> {
              source.chainHeight += 5;
              client.getChain().getRoute(0).join();
            })
        .join();
    long claimExpiry = listSubmissions().findFirst().orElseThrow().request().expiry();
    assertThat(listRowSubmissions().map(signed -> signed.request().expiry()))
        .containsOnly(claimExpiry);
  }

  @Test
  void repeatOfAPaidBatchSendsNothingAndReadsNoHistory() {
    source.appendCredits(SENDER.getPublicKey(), 100);
    sendRows(SALARY).join();
    network.receivedCalls.clear();
    assertThat(sendRows(SALARY).join().getFirst().isRepeat()).isTrue();
    assertThat(listSubmissions()).isEmpty();
    assertThat(network.receivedCalls)
        .noneMatch(call -> call.call() instanceof Call.Read read && read.limit() > 0);
  }
}
