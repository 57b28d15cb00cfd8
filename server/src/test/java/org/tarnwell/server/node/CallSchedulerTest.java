package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs on a virtual clock that only the calls advance. */
class CallSchedulerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_WAIT_NANOS = 1000 * MILLISECOND;

  private long nowNanos;
  private boolean isPaused;
  private final CallScheduler scheduler = new CallScheduler(() -> nowNanos);

  private final class Source {
    final CallScheduler.Queue queue;
    final List<Long> startedArrivals = new ArrayList<>();
    long maxWaitNanos;
    int refusedCount;
    int expiredCount;

    Source(CallScheduler.Queue queue) {
      this.queue = queue;
    }

    Source() {
      this(scheduler.new Queue(MAX_WAIT_NANOS, () -> isPaused));
    }

    void offerCall(long costNanos) {
      long arrivalNanos = nowNanos;
      CallScheduler.Task task =
          new CallScheduler.Task() {
            @Override
            public void startCall() {
              startedArrivals.add(arrivalNanos);
              maxWaitNanos = Math.max(maxWaitNanos, nowNanos - arrivalNanos);
              nowNanos += costNanos;
            }

            @Override
            public void expireCall() {
              expiredCount++;
            }
          };
      refusedCount += queue.offerTask(this, task, nowNanos) ? 0 : 1;
    }
  }

  @Test
  void tripleLoadKeepsTheGoodputAndDelaysNoOtherQueueOrClient() {
    Source flood = new Source();
    Source otherClient = new Source(flood.queue);
    Source otherLedger = new Source();
    long costNanos = MILLISECOND / 10;
    for (long arrivalNanos = 0; nowNanos < 10_000 * MILLISECOND; scheduler.runSlice()) {
      for (; arrivalNanos <= nowNanos; arrivalNanos += costNanos / 3) {
        flood.offerCall(costNanos);
      }
      otherClient.offerCall(0);
      otherLedger.offerCall(0);
    }
    assertThat(flood.startedArrivals.size()).isGreaterThanOrEqualTo(100_000);
    assertThat(flood.startedArrivals).isSorted();
    assertThat(flood.maxWaitNanos).isLessThanOrEqualTo(MAX_WAIT_NANOS + MILLISECOND);
    assertThat(flood.refusedCount).isGreaterThan(flood.expiredCount);
    for (Source other : List.of(otherClient, otherLedger)) {
      assertThat(other.refusedCount + other.expiredCount).isZero();
      assertThat(other.maxWaitNanos).isLessThan(3 * MILLISECOND);
    }
  }

  @Test
  void pausedQueueStartsNothingButExpiresItsCalls() {
    Source source = new Source();
    isPaused = true;
    source.offerCall(0);
    nowNanos += MAX_WAIT_NANOS / 4;
    source.offerCall(0);
    assertThat(scheduler.hasRunnableWork()).isFalse();
    nowNanos = MAX_WAIT_NANOS + 1;
    assertThat(scheduler.hasRunnableWork()).isTrue();
    scheduler.runSlice();
    assertThat(source.expiredCount).isEqualTo(1);
    assertThat(source.startedArrivals).isEmpty();
    isPaused = false;
    scheduler.runSlice();
    assertThat(source.startedArrivals).containsExactly(MAX_WAIT_NANOS / 4);
    assertThat(scheduler.hasRunnableWork()).isFalse();
  }
}
