package org.tarnwell.replication.detection;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongUnaryOperator;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;

/**
 * Times a ledger's progress: its commits, and the priority work that every leader serves first.
 * Overdue work leads to a suspicion, and then to a stall, which blames nobody. So the timer accepts
 * no excuse, and runs whenever a majority of the members is heard, which no minority can prevent.
 */
public final class ProgressTimer {
  /**
   * The state, at a tick, of the epoch that makes the next update.
   *
   * @param isRunning whether the epoch has begun, has not handed over, and a majority is heard
   * @param signableHeight the highest update of the epoch that members can have signed, or 0
   * @param isAtCertificate whether the log ends with the newest certified update
   * @param chainHeight the height of the newest block that showed a running chain
   * @param stallMicros the time without progress that counts as a stall
   */
  public record Observation(
      int epoch,
      int view,
      boolean isRunning,
      boolean isFrozen,
      long signableHeight,
      long certifiedHeight,
      boolean isAtCertificate,
      long chainHeight,
      long stallMicros) {}

  private record Sample(long height, long timeMicros) {}

  private final Timeouts timeouts;
  private final RunClock clock;
  private final Deque<Sample> uncommitted = new ArrayDeque<>();
  private final Deadline idleLeader;
  private Observation observed = new Observation(0, 0, false, false, 0, 0, false, 0, 0);
  private long observedAtMicros;
  private int committedEpoch;
  private long committedAtMicros;
  private long runningSinceMicros;
  private long chainHeightAtProgress;
  private long blockAtMicros;
  private long leaderMicros;
  private long workWaitMicros;

  /** For how long work has been overdue, under whichever leaders, since the last freeze. */
  private long overdueMicros;

  public ProgressTimer(Timeouts timeouts, RunClock clock) {
    this.timeouts = timeouts;
    this.clock = clock;
    idleLeader = new Deadline(clock, timeouts.getActivityMicros());
    observedAtMicros = clock.getTimeMicros();
  }

  public void onAppended() {
    idleLeader.restartTimeout(timeouts.getActivityMicros());
  }

  public void onCommitted(int epoch) {
    committedEpoch = Math.max(committedEpoch, epoch);
    committedAtMicros = clock.getTimeMicros();
    onAppended();
  }

  public boolean hasCommitted(int epoch) {
    return committedEpoch >= epoch;
  }

  /**
   * @param advanceWork adds a duration to the waits of the priority work, and returns the longest
   */
  public void onTick(Observation next, LongUnaryOperator advanceWork) {
    long now = clock.getTimeMicros();
    boolean isRunning = next.isRunning() && !next.isFrozen();
    boolean isNewEpoch = next.epoch() != observed.epoch();
    boolean isNewView = isNewEpoch || next.view() != observed.view();
    // An epoch's first update has a timeout of its own, which leaves newcomers time to sync.
    boolean isFirstUpdateOpen = !hasCommitted(next.epoch()) && !next.isAtCertificate();
    long elapsedMicros = isRunning && !isFirstUpdateOpen ? now - observedAtMicros : 0;
    if (isNewEpoch) {
      uncommitted.clear();
    }
    if (!isRunning || isNewEpoch) {
      runningSinceMicros = isRunning ? observedAtMicros : now;
    }
    if (!isRunning || isNewView || !next.isAtCertificate()) {
      idleLeader.restartTimeout(timeouts.getActivityMicros());
    }
    if (next.chainHeight() > observed.chainHeight()) {
      blockAtMicros = now;
    }
    observed = next;
    observedAtMicros = now;
    if (uncommitted.isEmpty() || uncommitted.getLast().height() < next.signableHeight()) {
      uncommitted.addLast(new Sample(next.signableHeight(), now));
    }
    uncommitted.removeIf(
        sample ->
            sample.height() <= next.certifiedHeight() || sample.height() > next.signableHeight());
    leaderMicros = isNewView ? 0 : leaderMicros + elapsedMicros;
    workWaitMicros = advanceWork.applyAsLong(elapsedMicros);
    overdueMicros =
        next.isFrozen()
            ? 0
            : Math.clamp(
                workWaitMicros - timeouts.getProgressMicros(), 0, overdueMicros + elapsedMicros);
    if (getDelayMicros() < timeouts.getActivityMicros() / 2) {
      chainHeightAtProgress = next.chainHeight();
    }
  }

  boolean isTiming(int epoch) {
    return observed.epoch() == epoch;
  }

  boolean isTiming(int epoch, int view) {
    return isTiming(epoch) && observed.view() == view;
  }

  /** Members that release one vote at a time keep commits coming, so an update's age counts too. */
  private long getCommitWaitMicros() {
    long sinceMicros = hasCommitted(observed.epoch()) ? committedAtMicros : runningSinceMicros;
    if (!uncommitted.isEmpty()) {
      sinceMicros = Math.min(sinceMicros, uncommitted.getFirst().timeMicros());
    }
    return observedAtMicros - Math.max(sinceMicros, runningSinceMicros);
  }

  private long getDelayMicros() {
    return Math.max(getCommitWaitMicros(), overdueMicros);
  }

  /** Returns whether priority work is overdue, under whichever leaders. */
  public boolean isWorkOverdue() {
    return workWaitMicros > timeouts.getProgressMicros();
  }

  /** Returns whether the leader has had enough time for the overdue work. */
  boolean isWorkNeglected() {
    return isWorkOverdue() && leaderMicros >= timeouts.getRetryMicros();
  }

  /** A leader whose updates lack votes is not idle. That is a stall, which no other leader ends. */
  boolean isLeaderIdle() {
    return idleLeader.isExpired();
  }

  /** The chain must be making blocks, or nothing would end the freeze. */
  boolean isStalled() {
    return getDelayMicros() >= observed.stallMicros()
        && observed.chainHeight() > chainHeightAtProgress;
  }

  /**
   * Returns whether commits have stopped while no block is overdue. A wait for the next block, as
   * in {@link #isStalled}, would make the freeze miss that block. The last certificate can arrive a
   * tick after a fault, so this must not take the whole activity timeout.
   */
  boolean hasStoppedCommitting() {
    long now = clock.getTimeMicros();
    return hasCommitted(observed.epoch())
        && now - committedAtMicros >= timeouts.getActivityMicros() - timeouts.getTickMicros()
        && isChainOnTime();
  }

  /** Returns whether no block is overdue, so that a freeze can end. */
  public boolean isChainOnTime() {
    return observed.chainHeight() > 0
        && clock.getTimeMicros() - blockAtMicros
            <= timeouts.blockMicros() + 2 * timeouts.getTickMicros();
  }

  /** Returns for how long the epoch has been running without a break, as of the last tick. */
  long getRunningMicros() {
    return observedAtMicros - runningSinceMicros;
  }

  /** Returns whether an update of the epoch has committed lately. */
  public boolean isCommitting() {
    return hasCommitted(Math.max(1, observed.epoch()))
        && clock.getTimeMicros() - committedAtMicros < timeouts.getActivityMicros();
  }

  boolean isFirstCommitOverdue() {
    return getCommitWaitMicros() >= timeouts.getActivityMicros();
  }
}
