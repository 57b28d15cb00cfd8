package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/** Parts that the ledger rejects, or that a node or its proxy refuses. */
class PartSenderTest extends NetworkFixture {
  private static final Payment REMOTE = new Payment(RECIPIENT, 5, "salary");
  private static final Payment LOCAL = new Payment(new Address(0, RECIPIENT.key()), 7, "salary");

  private List<RequestResult> sendRows(List<Payment> rows) {
    return wallet.sendBatch("March", rows, (_, _) -> {}).join();
  }

  private static List<Payment> createRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> new Payment(RECIPIENT, 1, "row " + index))
        .toList();
  }

  @Test
  void unavailableDestinationDelaysOnlyItsOwnRows() {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5)));
    overrideAnswers(
        call ->
            findPart(call) instanceof Request part
                && getRows(part).stream().anyMatch(row -> row.recipient().ledger() == 1),
        FakeNetwork.createProblem(ProblemCode.DESTINATION_UNAVAILABLE));
    assertThat(sendRows(List.of(REMOTE, LOCAL)))
        .extracting(RequestResult::status)
        .containsExactly(Status.UNKNOWN, Status.COMPLETED);

    wallet
        .sendBatch("March", List.of(REMOTE, LOCAL), _ -> network.behaviors.clear(), (_, _) -> {})
        .join();
    assertThat(listPayments()).containsExactly(LOCAL, REMOTE);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "DESTINATION_UNAVAILABLE", "TOO_LARGE"})
  void falseProblemOfTheLeaderEndsInAnEscalation(ProblemCode code) {
    network.behaviors.put(
        0,
        call ->
            findPart(call) != null
                ? FakeNetwork.createProblem(code)
                : network.answerByRole(0, call));
    assertThat(sendRows(List.of(REMOTE, LOCAL)))
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
    assertThat(listPayments()).containsExactlyInAnyOrder(REMOTE, LOCAL);
  }

  @Test
  void rejectedPartEndsEveryRowAndARepeatPaysThem() {
    List<Payment> rows = createRows(300);
    Consumer<BatchReview> spendBalance =
        _ -> wallet.sendPayment(LOCAL.recipient(), FakeLedger.OPENING_BALANCE - 100, "").join();
    assertThat(wallet.sendBatch("March", rows, spendBalance, (_, _) -> {}).join())
        .hasSize(300)
        .extracting(RequestResult::getReason)
        .containsOnly(Reason.INSUFFICIENT_FUNDS);
    assertThat(listParts().map(Request::id).distinct()).hasSize(1);

    source.appendCredits(SENDER.getPublicKey(), 100);
    assertThat(sendRows(rows)).extracting(RequestResult::status).containsOnly(Status.COMPLETED);
    assertThat(listPayments()).hasSize(301).containsAll(rows);
  }

  @Test
  void batchIsPaidWhileTheQuotaOfRejectionsIsExhausted() {
    overrideAnswers(
        call -> call.call() instanceof Call.Submit && findPart(call) == null,
        FakeNetwork.createProblem(ProblemCode.RATIONED));
    List<Payment> rows = createRows(300);
    assertThat(sendRows(rows)).extracting(RequestResult::status).containsOnly(Status.COMPLETED);
    // A part needs no quota while its debits offset its rejected rows.
    assertThat(source.outcomes.values())
        .filteredOn(outcome -> outcome.proof().result() instanceof Result.Rejection)
        .hasSameSizeAs(listParts().map(Request::id).distinct().toList());
  }

  @ParameterizedTest
  @EnumSource
  void batchIsPaidBehindAProxyWithASmallBodyLimit(WireFormat format) {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withFormat(format));
    network.maxBodyBytes = 3000;
    List<Payment> rows = createRows(600);
    assertThat(sendRows(rows)).extracting(RequestResult::status).containsOnly(Status.COMPLETED);
    assertThat(listPayments()).isEqualTo(rows);
  }

  /** All lookups together take longer than the timeout, and each window of them does not. */
  @Test
  void repeatPaysAnAppendedRowWhileASlowLinkAnswersItsLookupsSteadily() {
    List<Payment> rows = new ArrayList<>(Collections.nCopies(1200, LOCAL));
    sendRows(rows);
    rows.add(REMOTE);
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(10)));
    Semaphore link = new Semaphore(1, true);
    network.behaviors.put(
        0,
        call -> {
          if (call.call() instanceof Call.GetOutcome) {
            link.acquireUninterruptibly();
            LockSupport.parkNanos(10_000_000);
            link.release();
          }
          return network.answerByRole(0, call);
        });
    assertThat(sendRows(rows)).extracting(RequestResult::status).containsOnly(Status.COMPLETED);
    assertThat(listPayments()).isEqualTo(rows);
  }
}
