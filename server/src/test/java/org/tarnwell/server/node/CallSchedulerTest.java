package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
      // At least one arrival, because a slice that only expires calls does not advance the clock.
      do {
        flood.offerCall(costNanos);
        arrivalNanos += costNanos / 3;
      } while (arrivalNanos <= nowNanos);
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
  void turnIsOverdueBehindManyClientsButNotBehindOneFlood() {
    Source flood = new Source();
    for (int index = 0; index < 1000; index++) {
      flood.offerCall(MILLISECOND);
    }
    runSlices(600 * MILLISECOND);
    assertThat(flood.queue.isTurnOverdue(nowNanos)).isFalse();

    for (int index = 0; index < 1000; index++) {
      new Source(flood.queue).offerCall(MILLISECOND);
    }
    runSlices(600 * MILLISECOND);
    assertThat(flood.queue.isTurnOverdue(nowNanos)).isTrue();
  }

  @Test
  void queueOfManyClientsGetsAsMuchTimeAsAQueueOfOne() {
    Source gateway = new Source();
    CallScheduler.Queue walletQueue = new Source().queue;
    for (int index = 0; index < 2000; index++) {
      gateway.offerCall(MILLISECOND / 10);
      new Source(walletQueue).offerCall(MILLISECOND / 10);
    }
    runSlices(200 * MILLISECOND);
    assertThat(gateway.startedArrivals).hasSize(1000);
  }

  @Test
  void busyLoopRefusesAFloodButNoClientWithFewCalls() {
    Source flood = new Source();
    Source otherClient = new Source(flood.queue);
    for (int index = 0; index < 1000; index++) {
      flood.offerCall(MILLISECOND);
    }
    otherClient.offerCall(0);
    nowNanos += 2 * MAX_WAIT_NANOS;
    flood.offerCall(MILLISECOND);
    otherClient.offerCall(0);
    runSlices(MAX_WAIT_NANOS);

    assertThat(otherClient.startedArrivals).hasSize(2);
    assertThat(flood.refusedCount).isEqualTo(1);
    assertThat(flood.expiredCount).isEqualTo(1000 - 16);
  }

  @Test
  void callsOfManyClientsExpireAlthoughEachHasOne() {
    CallScheduler.Queue queue = new Source().queue;
    List<Source> clients = Stream.generate(() -> new Source(queue)).limit(1000).toList();
    clients.forEach(client -> client.offerCall(MILLISECOND));
    nowNanos += 2 * MAX_WAIT_NANOS;
    runSlices(MAX_WAIT_NANOS);

    assertThat(clients).filteredOn(client -> client.expiredCount == 0).hasSize(16);
  }

  private void runSlices(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (nowNanos < endNanos && scheduler.hasRunnableWork()) {
      scheduler.runSlice();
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
