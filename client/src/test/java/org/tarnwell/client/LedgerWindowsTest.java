package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.CallWindow.Feedback;
import org.tarnwell.client.CallWindow.Permit;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class LedgerWindowsTest {
  private static final Address WALLET =
      new Address(1, PublicKey.wrapArray(new byte[PublicKey.LENGTH]));
  private static final Action TRANSFER = new Action.Transfer(WALLET, 1, 1, "");
  private static final Timing TIMING = new Timing(Duration.ofHours(1).toNanos());
  private static final Call SUBMIT =
      new Call.Submit(
          new SignedRequest(
              new Request(WALLET, new UUID(0, 1), 30, TRANSFER),
              Signature.wrapArray(new byte[64]),
              null,
              null));

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LedgerWindows windows = new LedgerWindows(tasks::add, TIMING);

  @Test
  void unsignedTransfersStayUnsignedWhenTheirDestinationGetsItsOwnWindow() {
    List<Permit> sharedPermits = fillWindow();
    List<Permit> granted = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      windows.queueUnsigned(TRANSFER, () -> false, granted::add);
    }
    windows.separateDestination(SUBMIT);
    List<Permit> destinationPermits = fillWindow();

    releasePermits(sharedPermits);
    assertThat(granted).isEmpty();
    releasePermits(destinationPermits.subList(0, 3));
    assertThat(granted).hasSize(3);
  }

  @Test
  void refusalLimitsTheCreditCallsOfOneSourceAndTheOldestGoesFirst() {
    CallWindow window = windows.findWindow(new Call.GetCredit(1, 1));
    assertThat(window).isNotNull().isSameAs(windows.findWindow(new Call.GetCredit(1, 2)));
    List<Permit> permits = fillWindow(window);
    List<Long> grantedStartsNs = new ArrayList<>();
    for (long startNs : List.of(3L, 1L, 2L)) {
      assertThat(window.acquirePermit(startNs, _ -> grantedStartsNs.add(startNs))).isNull();
    }

    assertThat(windows.findWindow(new Call.GetCredit(2, 1)).isFull()).isFalse();
    assertThat(windows.findWindow(SUBMIT).isFull()).isFalse();
    releasePermits(permits.subList(0, 2));
    assertThat(grantedStartsNs).containsExactly(1L, 2L);
  }

  /** The permits return in the timeout's callback, before its thread has run the other ones. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void transferThatTimesOutInTheQueueIsNeverSigned(long timeoutMs) {
    List<Permit> permits = fillWindow();
    AtomicInteger signedCount = new AtomicInteger();
    Scheduler scheduler = new Scheduler();
    CompletableFuture<Integer> result =
        windows.signWhenAdmitted(
            scheduler,
            TRANSFER,
            null,
            System.nanoTime() + Duration.ofMillis(timeoutMs).toNanos(),
            () -> CompletableFuture.completedFuture(signedCount.incrementAndGet()));
    CompletableFuture<List<Permit>> freePermits =
        result.handle(
            (_, _) -> {
              releasePermits(permits);
              return fillWindow();
            });

    assertThat(freePermits.join()).hasSize(CallWindow.MIN_LIMIT);
    assertThatThrownBy(result::join)
        .hasRootCauseInstanceOf(ClientException.class)
        .hasMessageContaining("nothing was signed");
    assertThat(signedCount).hasValue(0);
    scheduler.stopThreads();
  }

  @Test
  void paymentThatMissesItsDeadlineInTheQueueIsNeverSigned() {
    List<Permit> permits = fillWindow();
    AtomicInteger signedCount = new AtomicInteger();
    Scheduler scheduler = new Scheduler();
    long nowNs = System.nanoTime();
    CompletableFuture<Integer> result =
        windows.signWhenAdmitted(
            scheduler,
            TRANSFER,
            startDeadline(nowNs - 3 * TIMING.blockNs()),
            Timing.computeEndlessDeadlineNs(),
            () -> CompletableFuture.completedFuture(signedCount.incrementAndGet()));

    assertThatThrownBy(result::join).hasRootCauseInstanceOf(OverloadedException.class);
    releasePermits(permits);
    assertThat(signedCount).hasValue(0);
    scheduler.stopThreads();
  }

  @Test
  void outageRestartsTheWaitOfAnUnsignedPaymentWhichThenGetsTheLatestExpiry() {
    long blockNs = TIMING.blockNs();
    long startNs = System.nanoTime();
    PaymentDeadline payment = startDeadline(startNs);
    assertThat(payment.getSigningDeadlineNs(startNs)).isEqualTo(startNs + blockNs);
    assertThat(payment.chooseFirstExpiry(30, startNs)).isEqualTo(2);

    long resumptionNs = startNs + 5 * blockNs;
    assertThat(payment.getSigningDeadlineNs(resumptionNs - 1)).isGreaterThan(resumptionNs);
    for (int step = 0; step < 8; step++) {
      windows.getHistory(TRANSFER).recordRefusal(resumptionNs + step * blockNs / 4);
    }

    long nowNs = resumptionNs + 2 * blockNs;
    assertThat(payment.getSigningDeadlineNs(nowNs)).isEqualTo(resumptionNs + 2 * blockNs);
    assertThat(payment.chooseFirstExpiry(30, nowNs)).isEqualTo(30);
  }

  private PaymentDeadline startDeadline(long startNs) {
    ChainClock clock = new ChainClock(TIMING, InstantSource.system());
    return new PaymentDeadline(clock, TIMING, windows, 0, TRANSFER, startNs);
  }

  private List<Permit> fillWindow() {
    return fillWindow(windows.findWindow(SUBMIT));
  }

  /** Takes every permit of window, after a refusal has lowered its limit. */
  private static List<Permit> fillWindow(CallWindow window) {
    window.releasePermit(window.acquirePermit(0, _ -> {}), Feedback.OVERLOADED);
    List<Permit> permits = new ArrayList<>();
    while (!window.isFull()) {
      permits.add(window.acquirePermit(0, _ -> {}));
    }
    return permits;
  }

  private void releasePermits(List<Permit> permits) {
    permits.forEach(permit -> permit.window().releasePermit(permit, Feedback.NONE));
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
