package org.tarnwell.server.peer;

import org.tarnwell.replication.call.FairQueue;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Keeps one participant's messages from delaying the others'. A peer's frames are handled at once
 * while they take at most a quarter of the core loop's time. Beyond that they wait, and the
 * connection stops reading: all such peers take turns in one slice per turn of the loop. The slice
 * is no rate limit, because the leader of a busy ledger rightly takes most of a member's time.
 * Confined to the core loop.
 */
final class PeerScheduler implements CoreLoop.BackgroundWork {
  /** Each nanosecond of work uses up this much of a peer's allowance, which grows with time. */
  private static final int COST_FACTOR = 4;

  private static final long MAX_ALLOWANCE_NANOS = 20_000_000;

  /** Twice what the wallets' calls get in a turn. */
  static final long SLICE_NANOS = 4_000_000;

  /** Bounds the effect of a pause of the process during an event. */
  private static final long MAX_COST_NANOS = 100_000_000;

  private final FairQueue<PeerConnection, Runnable> queues = new FairQueue<>();
  private long sliceBalanceNanos;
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
    if (link.allowanceEndNanos - startNanos > 0 || queues.getCount(connection) > 0) {
      deferredCount++;
      queues.addValue(connection, event, 1);
    } else {
      event.run();
      link.allowanceEndNanos =
          startNanos
              + Math.max(link.allowanceEndNanos - startNanos, -MAX_ALLOWANCE_NANOS)
              + COST_FACTOR * measureCost(startNanos);
    }
  }

  /** Runs event once the connection's waiting frames are handled, which is usually now. */
  void runAfterEvents(PeerConnection connection, Runnable event) {
    if (queues.getCount(connection) > 0) {
      queues.addValue(connection, event, 1);
    } else {
      event.run();
    }
  }

  @Override
  public boolean hasRunnableWork() {
    return !queues.isEmpty();
  }

  /** A frame that overruns the slice shortens the next ones. */
  @Override
  public void runSlice() {
    sliceBalanceNanos = Math.min(0, sliceBalanceNanos) + SLICE_NANOS;
    while (sliceBalanceNanos > 0 && !queues.isEmpty()) {
      long startNanos = System.nanoTime();
      queues.removeNext().run();
      sliceBalanceNanos -= measureCost(startNanos);
    }
  }

  private static long measureCost(long startNanos) {
    return Math.min(System.nanoTime() - startNanos, MAX_COST_NANOS);
  }
}
