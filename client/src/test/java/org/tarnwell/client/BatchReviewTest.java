package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

/** What a batch checks before its first part, and between its parts. */
class BatchReviewTest extends NetworkFixture {
  private static final Payment SALARY = new Payment(RECIPIENT, 500, "salary");

  @BeforeEach
  void stopChainClock() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  private CompletableFuture<List<RequestResult>> sendRows(List<Payment> rows) {
    return wallet.sendBatch("March", rows, (_, _) -> {});
  }

  /** Returns the rows of one whole part, and lastRow. */
  private static List<Payment> createRows(Payment lastRow) {
    return Stream.concat(
            IntStream.range(0, 255).mapToObj(index -> new Payment(RECIPIENT, 1, "row " + index)),
            Stream.of(lastRow))
        .toList();
  }

  private void applyPayment(UUID id, long amount) {
    Action transfer = new Action.Transfer(RECIPIENT, amount, 1, "by hand");
    source.applyTransfer(
        new Request(wallet.getAddress(), id, 130, transfer), network.ledgers.get(1));
  }

  /** Runs change once, before the leader answers the first call of callType. */
  private void runBeforeCall(Class<? extends Call> callType, Runnable change) {
    AtomicBoolean hasRun = new AtomicBoolean();
    network.behaviors.put(
        0,
        call -> {
          if (callType.isInstance(call.call()) && !hasRun.getAndSet(true)) {
            change.run();
          }
          return network.answerByRole(0, call);
        });
  }

  @Test
  void unpairedSurrogateInALaterPartSendsNothing() {
    assertThatThrownBy(sendRows(createRows(new Payment(RECIPIENT, 5, "😀".substring(0, 1))))::join)
        .cause()
        .isInstanceOfSatisfying(
            InvalidRowException.class, invalid -> assertThat(invalid.getRowIndex()).isEqualTo(255));
    assertThat(listPayments()).isEmpty();
  }

  @Test
  void unpairedSurrogateIsRefusedBeforeItSharesASignature() {
    assertThatThrownBy(() -> new Action.Transfer(RECIPIENT, 5, 1, "a" + "😀".substring(1)))
        .hasMessage("memo has an unpaired surrogate at index=1");
    assertThat(wallet.sendPayment(RECIPIENT, 5, "😀").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void holdThatIsCapturedDuringTheReviewIsNotAvailable() {
    long heldAmount = FakeLedger.OPENING_BALANCE - 600;
    source.heldAmount = heldAmount;
    runBeforeCall(
        Call.GetOutcome.class,
        () -> {
          source.heldAmount = 0;
          applyPayment(ID, heldAmount - 1);
        });
    assertFailsWith(sendRows(createRows(SALARY)), ProblemCode.INVALID_TRANSACTION);
    assertThat(listParts()).isEmpty();
  }

  @Test
  void paymentDuringTheReviewIsNotAvailable() {
    runBeforeCall(Call.GetOutcome.class, () -> applyPayment(ID, FakeLedger.OPENING_BALANCE - 600));
    assertFailsWith(sendRows(createRows(SALARY)), ProblemCode.INVALID_TRANSACTION);
    assertThat(listParts()).isEmpty();
  }

  @Test
  void rowThatIsPaidByHandDuringTheReviewSendsNothing() {
    runBeforeCall(Call.GetOutcome.class, () -> applyPayment(ID, 500));
    assertThatThrownBy(sendRows(List.of(SALARY))::join).hasMessageContaining("outside this batch");
    assertThat(listParts()).isEmpty();
  }

  @Test
  void rowThatIsPaidByHandDuringAnEarlierPartIsNotSent() {
    runBeforeCall(Call.Submit.class, () -> applyPayment(ID, 500));
    List<RequestResult> results = sendRows(createRows(SALARY)).join();
    assertThat(results.subList(0, 255)).allMatch(result -> result.status() == Status.COMPLETED);
    assertThat(results.getLast().detail()).contains("outside this batch");
    assertThatThrownBy(sendRows(createRows(SALARY))::join)
        .hasMessageContaining("outside this batch");
    assertThat(listPayments()).doesNotContain(SALARY);
  }

  @Test
  void callerCanAcceptAPaymentDuringTheRun() {
    runBeforeCall(Call.Submit.class, () -> applyPayment(ID, 500));
    wallet.sendBatch("March", createRows(SALARY), _ -> {}, (_, _) -> {}).join();
    assertThat(listPayments()).contains(SALARY);
  }

  @Test
  void gatewayPaymentsAndRowsOfOtherBatchesAreNotOfRelease02() {
    applyPayment(RequestIds.deriveLabelId("key:bonus-1"), 100);
    wallet.submitSplit(RequestIds.createId(), List.of(new Payment(RECIPIENT, 200, "split"))).join();
    wallet.sendBatch(ID, List.of(new Payment(RECIPIENT, 300, "batch")), (_, _) -> {}).join();
    source.timeMillis += Duration.ofDays(1).toMillis();
    List<Payment> rows =
        Stream.of("by hand", "split", "batch")
            .map(memo -> new Payment(RECIPIENT, 7, memo))
            .toList();
    assertThat(sendRows(rows).join()).allMatch(result -> result.status() == Status.COMPLETED);
  }
}
