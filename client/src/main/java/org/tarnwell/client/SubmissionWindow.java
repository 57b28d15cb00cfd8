package org.tarnwell.client;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's outstanding submissions at one ledger's operator, once that has refused one for
 * overload. The rest wait here, oldest first, so that a refused request does not compete with newer
 * ones for admission (journal/overload.md). Thread-safe.
 */
final class SubmissionWindow {
  /** Enough to keep an operator busy, and for the client to notice at once that it has room. */
  static final int MIN_LIMIT = 64;

  private static final double MAX_LIMIT = 1 << 20;
  private static final double DECREASE_FACTOR = 0.75;
  private static final double INCREASE_PER_ANSWER = 0.125;

  private final Executor executor;

  // Guarded by this.
  private final Queue<Waiter> waiters =
      new PriorityQueue<>((first, second) -> Long.signum(first.startNs - second.startNs));
  private double limit = MAX_LIMIT;
  private int outstandingCount;
  private int decreaseCount;
  private boolean isGrantScheduled;

  /** The right to one outstanding attempt. Release it exactly once. */
  record Permit(int decreaseCount) {}

  /** How the attempt of a permit ended. */
  enum Feedback {
    ANSWERED,
    OVERLOADED,
    NONE
  }

  private record Waiter(long startNs, Consumer<Permit> receiver) {}

  /** executor must not run a task on the calling thread. */
  SubmissionWindow(Executor executor) {
    this.executor = executor;
  }

  /** Returns a permit, or null after queueing receiver for one, in the order of startNs. */
  synchronized @Nullable Permit acquirePermit(long startNs, Consumer<Permit> receiver) {
    if (waiters.isEmpty() && outstandingCount < limit) {
      return createPermit();
    }
    waiters.add(new Waiter(startNs, receiver));
    return null;
  }

  synchronized void releasePermit(Permit permit, Feedback feedback) {
    if (feedback == Feedback.ANSWERED) {
      limit = Math.min(MAX_LIMIT, limit + INCREASE_PER_ANSWER);
    } else if (feedback == Feedback.OVERLOADED && permit.decreaseCount == decreaseCount) {
      // Attempts that were sent before the last decrease say nothing about the new limit.
      decreaseCount++;
      limit = Math.max(MIN_LIMIT, Math.min(limit, outstandingCount) * DECREASE_FACTOR);
    }
    outstandingCount--;
    if (!isGrantScheduled && !waiters.isEmpty() && outstandingCount < limit) {
      isGrantScheduled = true;
      executor.execute(this::grantPermits);
    }
  }

  private void grantPermits() {
    while (true) {
      Waiter waiter;
      Permit permit;
      synchronized (this) {
        if (waiters.isEmpty() || outstandingCount >= limit) {
          isGrantScheduled = false;
          return;
        }
        waiter = waiters.remove();
        permit = createPermit();
      }
      waiter.receiver.accept(permit);
    }
  }

  private Permit createPermit() {
    outstandingCount++;
    return new Permit(decreaseCount);
  }
}
