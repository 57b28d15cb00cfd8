package org.tarnwell.server.peer;

import org.tarnwell.replication.call.FairQueue;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Keeps one participant's messages from delaying the others'. A peer's frames are handled at once
 * while they take at most a quarter of the core loop's time, and all such frames together at most
 * half. Beyond that they wait, and the connection stops reading: all such peers get equal time in
 * one slice per turn of the loop, so no number of them can take the rest. The slice is no rate
 * limit, because the leader of a busy ledger rightly takes most of a member's time. Confined to the
 * core loop.
 */
final class PeerScheduler implements CoreLoop.BackgroundWork {
  /** Each nanosecond of work uses up this much of a peer's allowance, which grows with time. */
  private static final int COST_FACTOR = 4;

  /** The same for the allowance that all peers share. */
  private static final int SHARED_COST_FACTOR = 2;

  private static final long MAX_ALLOWANCE_NANOS = 20_000_000;

  /** Twice what the wallets' calls get in a turn. */
  static final long SLICE_NANOS = 4_000_000;

  /** Each nanosecond of the loop's other work repays this much of a slice's overrun. */
  private static final int REPAYMENT_FACTOR = 2;

  /** Bounds the effect of a pause of the process during an event. */
  private static final long MAX_COST_NANOS = 100_000_000;

  private final FairQueue<PeerConnection, Runnable> queues = new FairQueue<>();
  private long sharedAllowanceEndNanos = System.nanoTime();
  private long sliceBalanceNanos;

  /** The end of the last slice, plus the duration of the frames that ran at once since. */
  private long otherWorkStartNanos = System.nanoTime();

  private long deferredCount;

  PeerScheduler(CoreLoop loop) {
    loop.addBackgroundWork(this);
  }

  long getDeferredCount() {
    return deferredCount;
  }

  void submitEvent(PeerConnection connection, Runnable event) {
    PeerLink link = connection.getLink();
    long startNanos = System.nanoTime();
    if (link.allowanceEndNanos - startNanos > 0
        || sharedAllowanceEndNanos - startNanos > 0
        || queues.getCount(connection) > 0) {
      deferredCount++;
      queues.addValue(connection, event, 0);
    } else {
      event.run();
      long costNanos = measureCost(startNanos);
      otherWorkStartNanos += costNanos;
      link.allowanceEndNanos =
          chargeAllowance(link.allowanceEndNanos, startNanos, COST_FACTOR * costNanos);
      sharedAllowanceEndNanos =
          chargeAllowance(sharedAllowanceEndNanos, startNanos, SHARED_COST_FACTOR * costNanos);
    }
  }

  /** Returns the new time from which the allowance is positive. */
  private static long chargeAllowance(long endNanos, long nowNanos, long chargeNanos) {
    return nowNanos + Math.max(endNanos - nowNanos, -MAX_ALLOWANCE_NANOS) + chargeNanos;
  }

  /** Runs event once the connection's waiting frames are handled, which is usually now. */
  void runAfterEvents(PeerConnection connection, Runnable event) {
    if (queues.getCount(connection) > 0) {
      queues.addValue(connection, event, 0);
    } else {
      event.run();
    }
  }

  @Override
  public boolean hasRunnableWork() {
    return !queues.isEmpty();
  }

  /**
   * A frame that overruns the slice shortens the next ones. Long turns repay that sooner, because a
   * descheduled process prolongs the other work as well.
   */
  @Override
  public void runSlice() {
    long repaidNanos = REPAYMENT_FACTOR * (System.nanoTime() - otherWorkStartNanos);
    sliceBalanceNanos =
        Math.min(SLICE_NANOS, sliceBalanceNanos + Math.max(SLICE_NANOS, repaidNanos));
    while (sliceBalanceNanos > 0 && !queues.isEmpty()) {
      queues.runNext(
          event -> {
            long startNanos = System.nanoTime();
            event.run();
            long costNanos = measureCost(startNanos);
            sliceBalanceNanos -= costNanos;
            return costNanos;
          });
    }
    queues.removeIdleKeys();
    otherWorkStartNanos = System.nanoTime();
  }

  private static long measureCost(long startNanos) {
    return Math.min(System.nanoTime() - startNanos, MAX_COST_NANOS);
  }
}
