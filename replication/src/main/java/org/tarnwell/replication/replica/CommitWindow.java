package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;

/**
 * Estimates the rate at which a quorum commits, and limits the leader's uncommitted work to that
 * rate times a latency budget. More would only queue at a member, ahead of priority work and of
 * that member's other ledgers. Work is counted in items: requests and channel messages. See
 * journal/flow-control.md.
 */
final class CommitWindow {
  /** The window holds at least this many updates, so that leader and members work in parallel. */
  private static final int MIN_UPDATE_COUNT = 3;

  static final int MIN_SIZE = 16;

  /** The budget is this much above the latency that the window's size does not cause. */
  static final long TARGET_DELAY_MICROS = 300_000;

  static final long MAX_BUDGET_MICROS = 1_000_000;

  /** A full window takes this machine at most this long to execute. */
  private static final double MAX_EXECUTION_SECONDS = 0.3;

  private static final long MIN_NANOS_PER_ITEM = 10_000;
  private static final long DEFAULT_NANOS_PER_ITEM = 20_000;

  /** A shorter run of late commits is a pause of one machine, and shows no rate. */
  private static final long MIN_LATE_RUN_MICROS = 700_000;

  /** Uncommitted items below this fraction of the window show a load that the window sustains. */
  private static final double SATURATED_FRACTION = 0.75;

  /** A rate below the measured one drains the queue. */
  private static final double DECREASE_FACTOR = 0.85;

  /** A decrease was effective if it lowered the latency to this fraction. */
  private static final double EFFECTIVE_LATENCY_RATIO = 0.9;

  /** The growth per commit without any latency. It falls to 0 at the budget. */
  private static final double MAX_GROWTH = 0.125;

  /**
   * At a latency of one second, a window with room keeps the items that this machine executes in
   * this time. So few are an unlikely cause of that latency. The floor is inversely proportional to
   * it.
   */
  private static final double FLOOR_EXECUTION_SECONDS = 0.004;

  /** An uncommitted update, and the last commit before it, which starts its rate sample. */
  private record Proposal(
      long height, int itemCount, int messageCount, long startMicros, Progress previous) {}

  /** The number of items that were committed at timeMicros. */
  private record Progress(long timeMicros, long itemCount) {
    double computeRateSince(Progress earlier) {
      return 1e6 * (itemCount - earlier.itemCount) / Math.max(1, timeMicros - earlier.timeMicros);
    }
  }

  /** The rate before a decrease, and the latency that caused it. */
  private record Decrease(double previousRate, long latencyMicros) {}

  private final Deque<Proposal> uncommitted = new ArrayDeque<>();
  private int itemCount;
  private int messageCount;
  private Progress progress = new Progress(0, 0);

  /** In items per second. */
  private double maxRate = 1e9 / DEFAULT_NANOS_PER_ITEM;

  private double rate = maxRate;
  private long budgetMicros = TARGET_DELAY_MICROS;

  /** The budget of the fastest commit, or 0 before the first. */
  private long minBudgetMicros;

  private long lastLatencyMicros;

  /** Both are null after a timely commit. */
  private @Nullable Progress lateRunStart;

  private @Nullable Decrease lastDecrease;

  int getSize() {
    return (int) Math.max(MIN_SIZE, Math.min(getBudgetSize(), maxRate * MAX_EXECUTION_SECONDS));
  }

  /** Returns the items that the quorum commits within the latency budget. */
  private double getBudgetSize() {
    return Math.max(MIN_SIZE, rate * budgetMicros / 1e6);
  }

  /**
   * Limits the rate on a slow or cold machine. nanosPerItem is 0 while it is unknown. A rate that
   * no delay has lowered also follows a rising limit: the first item of a process can cost a
   * thousand times the next (journal/cold-start.md).
   */
  void setExecutionCost(long nanosPerItem) {
    boolean isAtLimit = rate == maxRate;
    maxRate =
        1e9
            / (nanosPerItem == 0
                ? DEFAULT_NANOS_PER_ITEM
                : Math.max(MIN_NANOS_PER_ITEM, nanosPerItem));
    rate = isAtLimit ? maxRate : Math.min(rate, maxRate);
  }

  /**
   * An update takes all waiting credits, so one may fill the window. Others may overlap it, unless
   * the window is at its minimum or commits exceed every budget: a longer queue at a slow member
   * then causes accusations.
   */
  boolean isFull() {
    int size = getSize();
    boolean mayOverlap =
        uncommitted.size() < MIN_UPDATE_COUNT
            && size > MIN_SIZE
            && lastLatencyMicros < MAX_BUDGET_MICROS;
    return itemCount >= (mayOverlap ? MIN_UPDATE_COUNT * size : size);
  }

  /** Returns how many requests an update may add to its newMessageCount channel messages. */
  int getRequestLimit(int newMessageCount) {
    int updateSize = Math.ceilDiv(getSize(), MIN_UPDATE_COUNT);
    // The reserved quarter bounds the wait of an admitted request under any number of credits.
    return Math.min(
        Limits.MAX_UPDATE_ENTRIES, Math.max(updateSize - newMessageCount, updateSize / 4));
  }

  /**
   * Returns whether heldCount waiting messages and the uncommitted ones take half of the budget.
   */
  boolean isCongested(int heldCount) {
    return heldCount + messageCount > getBudgetSize() / 2;
  }

  /**
   * Returns the messages per second that bring the waiting and uncommitted ones to the budget's
   * size within two budgets. A faster correction would oscillate, since the sources take about one
   * budget to follow it. But the next update takes all heldCount waiting messages and blocks the
   * leader's thread, so the result falls to 0 as they near the limit of execution time.
   */
  double computeInflowRate(int heldCount) {
    double backlogRate =
        1e6 * (3 * getBudgetSize() - heldCount - messageCount) / (2 * budgetMicros);
    double executionRate = 3 * (maxRate - heldCount / MAX_EXECUTION_SECONDS);
    return Math.max(0, Math.min(backlogRate, executionRate));
  }

  /** startMicros is when the update's execution began, or earlier its oldest message arrived. */
  void onProposed(long height, int requestCount, int newMessageCount, long startMicros) {
    Progress previous =
        uncommitted.isEmpty() ? new Progress(startMicros, progress.itemCount()) : progress;
    int count = requestCount + newMessageCount;
    uncommitted.add(new Proposal(height, count, newMessageCount, startMicros, previous));
    itemCount += count;
    messageCount += newMessageCount;
  }

  void onCertified(long height, long nowMicros) {
    Proposal newest = null;
    long committedCount = progress.itemCount();
    while (!uncommitted.isEmpty() && uncommitted.getFirst().height() <= height) {
      newest = uncommitted.removeFirst();
      itemCount -= newest.itemCount();
      messageCount -= newest.messageCount();
      committedCount += newest.itemCount();
    }
    if (newest == null) {
      return;
    }
    progress = new Progress(nowMicros, committedCount);
    long latencyMicros = nowMicros - newest.startMicros();
    lastLatencyMicros = latencyMicros;
    if (minBudgetMicros == 0) {
      minBudgetMicros = MAX_BUDGET_MICROS;
      budgetMicros = MAX_BUDGET_MICROS;
    }
    budgetMicros = Math.min(budgetMicros, computeBudget(latencyMicros));
    minBudgetMicros = Math.min(minBudgetMicros, budgetMicros);
    if (latencyMicros <= budgetMicros) {
      double grownRate = rate * (1 + MAX_GROWTH * (budgetMicros - latencyMicros) / budgetMicros);
      rate = Math.min(maxRate, Math.max(grownRate, progress.computeRateSince(newest.previous())));
      lateRunStart = null;
      lastDecrease = null;
    } else if (lateRunStart == null) {
      lateRunStart = progress;
    } else if (newest.startMicros() - lateRunStart.timeMicros() >= MIN_LATE_RUN_MICROS) {
      long pendingCount = committedCount - newest.previous().itemCount();
      onLateRun(
          progress.computeRateSince(lateRunStart),
          latencyMicros,
          pendingCount < SATURATED_FRACTION * getSize());
      lateRunStart = progress;
    }
  }

  private static long computeBudget(long baseLatencyMicros) {
    return Math.min(MAX_BUDGET_MICROS, baseLatencyMicros + TARGET_DELAY_MICROS);
  }

  /**
   * Lowers the rate, unless the window's size is not the cause of the latency: the window had room,
   * or the last decrease has left the latency as it was. Then the budget rises instead.
   */
  private void onLateRun(double measuredRate, long latencyMicros, boolean hadRoom) {
    boolean hasOtherCause =
        lastDecrease == null
            ? hadRoom
            : latencyMicros > EFFECTIVE_LATENCY_RATIO * lastDecrease.latencyMicros();
    if (hasOtherCause && latencyMicros < MAX_BUDGET_MICROS) {
      budgetMicros = computeBudget(latencyMicros);
      rate = lastDecrease == null ? rate : Math.min(lastDecrease.previousRate(), maxRate);
      lastDecrease = null;
      return;
    }
    budgetMicros = Math.max(minBudgetMicros, (long) (DECREASE_FACTOR * budgetMicros));
    double floorSize = hadRoom ? maxRate * FLOOR_EXECUTION_SECONDS * 1e6 / latencyMicros : 0;
    double floorRate = Math.max(MIN_SIZE, floorSize) * 1e6 / budgetMicros;
    double bestRate = lastDecrease == null ? floorRate : lastDecrease.previousRate();
    lastDecrease = new Decrease(Math.max(measuredRate, bestRate), latencyMicros);
    rate = Math.min(rate, Math.max(DECREASE_FACTOR * measuredRate, floorRate));
  }
}
