package org.tarnwell.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's outstanding calls of one kind at one ledger's leader, once that has refused one
 * for overload. The rest wait here, oldest first, so that a refused call does not compete with
 * newer ones for admission (journal/admission.md). Thread-safe.
 */
final class CallWindow {
  /** Enough to keep an operator busy, and for the client to notice at once that it has room. */
  static final int MIN_LIMIT = 64;

  private static final double MAX_LIMIT = 1 << 20;
  private static final double DECREASE_FACTOR = 0.75;
  private static final double MIN_INCREASE_PER_ANSWER = 0.125;

  /** About a millisecond of signing, which other tasks of the executor may have to wait for. */
  private static final int GRANTS_PER_TASK = 64;

  private final Executor executor;

  // Guarded by this.
  private final Queue<Waiter> waiters =
      new PriorityQueue<>((first, second) -> Long.signum(first.startNs - second.startNs));
  private final Queue<UnsignedWaiter> unsignedWaiters = new ArrayDeque<>();
  private double limit = MAX_LIMIT;

  /** Doubles with each window of answers without a refusal, until the limit itself doubles. */
  private double increasePerAnswer = MIN_INCREASE_PER_ANSWER;

  /** Whether a call was answered since the last decrease. */
  private boolean hasAnswer = true;

  private int outstandingCount;
  private int decreaseCount;
  private int grantTaskCount;

  /** The right to one outstanding attempt. Release it exactly once. */
  record Permit(CallWindow window, int decreaseCount) {}

  /** How the attempt of a permit ended. */
  enum Feedback {
    ANSWERED,
    OVERLOADED,
    NONE
  }

  private record Waiter(long startNs, Consumer<Permit> receiver) {}

  private record UnsignedWaiter(BooleanSupplier isAbandoned, Consumer<Permit> receiver) {}

  private record Grant(Consumer<Permit> receiver, Permit permit) {}

  /** executor must not run a task on the calling thread. */
  CallWindow(Executor executor) {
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

  /** Returns whether a new call would have to wait. */
  synchronized boolean isFull() {
    return outstandingCount >= limit || hasWaiters();
  }

  /**
   * Queues receiver for a permit behind all signed calls. A request that waits here unsigned cannot
   * expire, and so costs no proof of its absence. An abandoned one gets no permit.
   */
  synchronized void queueUnsigned(BooleanSupplier isAbandoned, Consumer<Permit> receiver) {
    unsignedWaiters.add(new UnsignedWaiter(isAbandoned, receiver));
    scheduleGrants();
  }

  /** Lowers the limit for the refusal of permit's attempt, and leaves the permit held. */
  synchronized void recordRefusal(Permit permit) {
    // Attempts that were sent before the last decrease say nothing about the new limit.
    if (permit.decreaseCount == decreaseCount) {
      decreaseCount++;
      limit = Math.max(MIN_LIMIT, Math.min(limit, outstandingCount) * DECREASE_FACTOR);
      // A whole round without an answer shows an outage, and no limit of capacity.
      increasePerAnswer = hasAnswer ? MIN_INCREASE_PER_ANSWER : 1;
      hasAnswer = false;
    }
  }

  synchronized void releasePermit(Permit permit, Feedback feedback) {
    if (feedback == Feedback.ANSWERED) {
      hasAnswer = true;
      increasePerAnswer = Math.min(1, increasePerAnswer * (1 + Math.log(2) / limit));
      limit = Math.min(MAX_LIMIT, limit + increasePerAnswer);
    } else if (feedback == Feedback.OVERLOADED) {
      recordRefusal(permit);
    }
    outstandingCount--;
    scheduleGrants();
  }

  private boolean hasWaiters() {
    return !waiters.isEmpty() || !unsignedWaiters.isEmpty();
  }

  private int countGrantablePermits() {
    return Math.min(
        waiters.size() + unsignedWaiters.size(), (int) Math.ceil(limit) - outstandingCount);
  }

  /** Receivers sign requests, which is more than one thread sustains at a busy ledger. */
  private void scheduleGrants() {
    if (countGrantablePermits() > grantTaskCount * GRANTS_PER_TASK) {
      grantTaskCount++;
      executor.execute(this::grantPermits);
    }
  }

  private void grantPermits() {
    List<Grant> grants = new ArrayList<>();
    synchronized (this) {
      while (grants.size() < GRANTS_PER_TASK && countGrantablePermits() > 0) {
        if (!waiters.isEmpty()) {
          grants.add(new Grant(waiters.remove().receiver, createPermit()));
          continue;
        }
        UnsignedWaiter oldest = unsignedWaiters.remove();
        if (!oldest.isAbandoned.getAsBoolean()) {
          grants.add(new Grant(oldest.receiver, createPermit()));
        }
      }
      scheduleGrants();
    }
    grants.forEach(grant -> grant.receiver.accept(grant.permit));
    synchronized (this) {
      grantTaskCount--;
      scheduleGrants();
    }
  }

  private Permit createPermit() {
    outstandingCount++;
    return new Permit(this, decreaseCount);
  }
}
