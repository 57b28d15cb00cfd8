package org.tarnwell.client;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.wallet.Action;

/**
 * Ends one payment within 3 blocks if its ledgers are overloaded, and lets it wait for any other
 * cause (docs/client-calls.md, "The deadline"). Its signature expires early, and is renewed unless
 * an overload has delayed it. Times are values of {@link System#nanoTime}. Thread-safe.
 */
final class PaymentDeadline {
  private final ChainClock clock;
  private final LedgerWindows windows;
  private final int ledger;
  private final Action action;
  private final long periodNs;
  private final long minOutageNs;
  private final long startNs;

  // Guarded by this.
  private Set<Integer> refusingMembers = Set.of();
  private long maxExpiry;
  private @Nullable Long firstSubmissionNs;
  private @Nullable Long firstEscalationNs;
  private @Nullable Long firstDeferralNs;
  private int majority;
  private boolean isInterrupted;

  PaymentDeadline(
      ChainClock clock,
      Timing timing,
      LedgerWindows windows,
      int ledger,
      Action action,
      long startNs) {
    this.clock = clock;
    this.windows = windows;
    this.ledger = ledger;
    this.action = action;
    this.periodNs = timing.getOverloadPeriodNs();
    this.minOutageNs = timing.getMinOutageNs();
    this.startNs = startNs;
  }

  /** The first signature is valid through the block of this time. */
  long getLastBlockTimeNs() {
    return startNs + periodNs * 3 / 2;
  }

  /** Returns until when the payment may wait unsigned. The backlog of an outage gets longer. */
  long getSigningDeadlineNs(long nowNs) {
    return getSigningDeadlineNs(windows.getHistory(action), nowNs);
  }

  private long getSigningDeadlineNs(ServiceHistory history, long nowNs) {
    return startNs + Math.max(periodNs, history.getLastOutageEndNs(nowNs) - startNs + 2 * periodNs);
  }

  private boolean hasWaitedThroughOutage(ServiceHistory history, long nowNs) {
    return history.getLastOutageEndNs(nowNs) - startNs >= minOutageNs;
  }

  /** Fails lookup, which precedes the signature, once only the members' overload has delayed it. */
  void limitLookup(CoarseTimers timers, CompletableFuture<?> lookup) {
    var _ = lookup.thenRun(() -> windows.getLookupHistory().recordAnswer(System.nanoTime()));
    watchLookup(timers, lookup);
  }

  private void watchLookup(CoarseTimers timers, CompletableFuture<?> lookup) {
    ServiceHistory history = windows.getLookupHistory();
    long nowNs = System.nanoTime();
    if (hasWaitedThroughOutage(history, nowNs)) {
      return;
    }
    if (nowNs - getSigningDeadlineNs(history, nowNs) >= 0
        && history.hasRefusalSince(nowNs - periodNs / 4)) {
      lookup.completeExceptionally(OverloadedException.FAILURE);
    } else {
      CoarseTimers.Timer timer =
          timers.scheduleAt(
              Math.max(startNs + periodNs, nowNs + periodNs / 4),
              () -> watchLookup(timers, lookup));
      var _ = lookup.whenComplete((_, _) -> timer.cancelTimer());
    }
  }

  /**
   * Returns the expiry of the first signature.
   *
   * @param maxExpiry bounds every signature, so that the ledger remembers the id of one that
   *     applies until all have expired
   */
  synchronized long chooseFirstExpiry(long maxExpiry, long nowNs) {
    this.maxExpiry = maxExpiry;
    boolean followsOutage = getSigningDeadlineNs(nowNs) - startNs > periodNs;
    return followsOutage && nowNs - startNs > periodNs ? maxExpiry : chooseExpiry(0, nowNs);
  }

  /** Returns the expiry of the signature that replaces one with previousExpiry. */
  synchronized long chooseNextExpiry(long previousExpiry, long nowNs) {
    return nowNs - getLastBlockTimeNs() < 0 ? chooseExpiry(previousExpiry + 1, nowNs) : maxExpiry;
  }

  private long chooseExpiry(long minExpiry, long nowNs) {
    return hasOtherDelay(nowNs)
        ? maxExpiry
        : Math.min(
            maxExpiry, Math.max(minExpiry, clock.predictHeight(ledger, getLastBlockTimeNs())));
  }

  /** Returns whether a later signature would be allowed. */
  synchronized boolean isEarly(long expiry) {
    return expiry < maxExpiry;
  }

  /** Returns whether to sign again after expiry, which a stale height can also make too low. */
  synchronized boolean shouldRenew(long expiry, long nowNs) {
    return isEarly(expiry)
        && (nowNs - getLastBlockTimeNs() < 0
            || hasOtherDelay(nowNs)
            || !windows.getHistory(action).hasRefusalSince(startNs));
  }

  private boolean hasOtherDelay(long nowNs) {
    // An honest leader takes an escalated request first, so this one may be a censor.
    boolean isHeldByMembers =
        firstEscalationNs != null
            && nowNs - firstEscalationNs >= periodNs / 4
            && refusingMembers.size() < majority;
    return isInterrupted
        || isHeldByMembers
        || hasWaitedThroughOutage(windows.getHistory(action), nowNs);
  }

  /** Returns the time of the first submission, whose order and timers a later one inherits. */
  synchronized long recordSubmission(long nowNs) {
    if (firstSubmissionNs == null) {
      firstSubmissionNs = nowNs;
    }
    return firstSubmissionNs;
  }

  synchronized void recordEscalation(int majority, long nowNs) {
    this.majority = majority;
    if (firstEscalationNs == null) {
      firstEscalationNs = nowNs;
    }
  }

  synchronized void recordMemberProblem(int member, Answer.Problem problem) {
    if (problem.showsFullCapacity()) {
      refusingMembers = new HashSet<>(refusingMembers);
      refusingMembers.add(member);
    }
  }

  /** A split, or a payment that is deferred by itself, shares a window that is being served. */
  synchronized void recordLeaderProblem(Answer.Problem problem, long nowNs) {
    if (problem.showsFullCapacity()) {
      firstDeferralNs = null;
    } else if (firstDeferralNs == null) {
      firstDeferralNs = nowNs;
    } else {
      isInterrupted |= nowNs - firstDeferralNs >= minOutageNs;
    }
  }
}
