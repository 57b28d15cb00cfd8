package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;

/** Rows that are also paid by hand, under another batch id, or by another run of the batch. */
class BatchOverlapTest extends NetworkFixture {
  private static final Address OTHER = new Address(1, FakeLedger.createSigner(12).getPublicKey());
  private static final Payment SALARY = new Payment(RECIPIENT, 5, "salary");
  private static final Payment MOVED_SALARY = new Payment(OTHER, 5, "salary");
  private static final Payment TRAVEL = new Payment(OTHER, 9, "travel");

  @BeforeEach
  void stopChainClock() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  private CompletableFuture<List<RequestResult>> sendRows(String batchId, Payment... rows) {
    return wallet.sendBatch(batchId, List.of(rows), (_, _) -> {});
  }

  /** Holds the first part of a run with SALARY until runMeanwhile has returned. */
  private CompletableFuture<List<RequestResult>> sendSalaryAround(Runnable runMeanwhile) {
    CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> {
            if (findPart(call) instanceof Request part
                && part.equals(listParts().findFirst().orElseThrow())) {
              arrival.complete(true);
              release.join();
            }
            return network.answerByRole(node, call);
          });
    }
    CompletableFuture<List<RequestResult>> run = sendRows("March", SALARY);
    arrival.join();
    try {
      runMeanwhile.run();
    } finally {
      release.complete(true);
    }
    return run;
  }

  @Test
  void concurrentRunsCountARowOnce() {
    CompletableFuture<List<RequestResult>> second = new CompletableFuture<>();
    List<RequestResult> first =
        sendSalaryAround(() -> second.complete(sendRows("March", SALARY).join())).join();
    assertThat(listPayments()).containsExactly(SALARY);
    assertThat(List.of(first.getFirst(), second.join().getFirst()))
        .allMatch(result -> result.status() == Status.COMPLETED)
        .extracting(RequestResult::isRepeat)
        .containsExactly(true, false);
  }

  @Test
  void editNeedsNoWaitAndVoidsThePartInFlight() {
    assertFailsWith(
        sendSalaryAround(() -> sendRows("March", MOVED_SALARY).join()), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(MOVED_SALARY);
  }

  @Test
  void editedRunBetweenReviewAndSignatureStopsTheFirst() {
    Consumer<BatchReview> runEdited = _ -> sendRows("March", MOVED_SALARY).join();
    assertFailsWith(
        wallet.sendBatch("March", List.of(SALARY), runEdited, (_, _) -> {}), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(MOVED_SALARY);
  }

  @Test
  void refundedRowOfAnotherRunStopsNoRun() {
    Consumer<BatchReview> runEdited =
        _ -> sendRows("March", new Payment(OTHER, 5, "refuse")).join();
    wallet.sendBatch("March", List.of(SALARY), runEdited, (_, _) -> {}).join();
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @Test
  void rowThatFailsInAConcurrentRunIsNotRetried() {
    Payment refused = new Payment(OTHER, 5, "refuse");
    List<RequestResult> results =
        wallet
            .sendBatch(
                "March", List.of(refused), _ -> sendRows("March", refused).join(), (_, _) -> {})
            .join();
    assertThat(results).extracting(RequestResult::status).containsExactly(Status.REFUNDED);
    assertThat(source.listEntries(SENDER.getPublicKey())).hasSize(2);
  }

  /** The first run's attempt is refunded, and a second run's retry completes. */
  @Test
  void rowThatAnotherRunHasRetriedIsNotReportedAsRefunded() {
    FakeLedger destination = network.ledgers.get(1);
    Consumer<BatchReview> failAndRetry =
        _ -> {
          destination.isRefusing = true;
          assertThat(sendRows("March", SALARY).join().getFirst().status())
              .isEqualTo(Status.REFUNDED);
          destination.isRefusing = false;
          sendRows("March", SALARY).join();
        };
    List<RequestResult> reported = new ArrayList<>();
    List<RequestResult> results =
        wallet
            .sendBatch("March", List.of(SALARY), failAndRetry, (_, result) -> reported.add(result))
            .join();
    assertThat(results)
        .isEqualTo(reported)
        .extracting(RequestResult::status)
        .containsExactly(Status.COMPLETED);
    assertThat(results.getFirst().isRepeat()).isTrue();
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @Test
  void batchesWithOtherIdsDoNotWaitForAPartInFlight() {
    sendSalaryAround(
            () -> {
              for (String batchId : List.of("order 1", "order 2", "order 3")) {
                wallet.sendBatch(batchId, List.of(SALARY), _ -> {}, (_, _) -> {}).join();
              }
            })
        .join();
    assertThat(listPayments()).hasSize(4);
    assertThat(listSubmissions().map(signed -> signed.request().id()).distinct()).hasSize(4);
  }

  @Test
  void paymentByHandBesideARowInFlightIsItsOwnPayment() {
    sendSalaryAround(() -> wallet.sendPayment(ID, RECIPIENT, 5, "by hand").join()).join();
    assertThat(sendRows("March", SALARY).join().getFirst().isRepeat()).isTrue();
    assertThat(listPayments()).containsExactly(new Payment(RECIPIENT, 5, "by hand"), SALARY);
  }

  @Test
  void rowInFlightIsNotPaidUnderAnotherBatchId() {
    sendSalaryAround(() -> sendRows("Payroll of March", SALARY).join()).join();
    expectFailure(
        "j1-concurrent-batch-row", () -> assertThat(listPayments()).containsExactly(SALARY));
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

  @ParameterizedTest
  @ValueSource(strings = {"amount", "ledger", "fee", "file"})
  void runThatIsRefusedBeforeItsReviewDatesTheBatch(String defect) {
    Payment absent = new Payment(new Address(9, OTHER.key()), 5, "");
    CompletableFuture<?> run =
        switch (defect) {
          case "amount" -> sendRows("March", SALARY, new Payment(OTHER, 0, ""));
          case "ledger" -> sendRows("March", SALARY, absent);
          case "fee" -> wallet.withMaxFee(0).sendBatch("March", List.of(SALARY), (_, _) -> {});
          default -> wallet.recordBatchStart("March");
        };
    assertThat(run.handle((_, failure) -> failure != null).join())
        .isEqualTo(!defect.equals("file"));
    wallet.sendPayment(RECIPIENT, 5, "by hand").join();
    source.timeMillis += Duration.ofDays(6).toMillis();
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
  void equalPaymentOfAnyAgeIsNamedBeforeTheRowIsPaid() {
    wallet.sendPayment(ID, RECIPIENT, 5, "salary").join();
    source.timeMillis += Duration.ofDays(600).toMillis();
    Consumer<BatchReview> checkReview =
        review -> {
          BatchReview.SimilarPayment similar = review.rows().getLast().similarPayment();
          assertThat(similar.debit().id()).isEqualTo(ID);
          assertThat(similar.needsConfirmation()).isFalse();
          assertThat(listParts()).isEmpty();
        };
    wallet.sendBatch("March", List.of(TRAVEL, SALARY), checkReview, (_, _) -> {}).join();
    assertThat(listPayments()).containsExactly(SALARY, TRAVEL, SALARY);
  }
}
