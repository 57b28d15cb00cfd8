package org.tarnwell.replication.detection;

import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A participant's timers for the leader of its view. They follow the failover timeout, not the
 * blocks.
 */
public final class LeaderMonitor {
  /** After its own start a node waits this many timeouts for a leader that it has not heard yet. */
  private static final int START_GRACE_TIMEOUTS = 20;

  private static final int MAX_DOUBLINGS = 3;

  /**
   * Round trips include the queues of starved machines, on which a fixed timeout would keep
   * expiring.
   */
  private static final int ROUND_TRIPS_PER_TIMEOUT = 8;

  /** One doubling is undone after this many timeouts without a suspicion. */
  private static final int DECAY_TIMEOUTS = 8;

  /** An idle ledger gets an update every 3 ticks. */
  private static final int IDLE_SLACK_TICKS = 3;

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final HeartbeatTracker heartbeats;
  private long unheardMicros;
  private long idleMicros;
  private long calmMicros;
  private long enteredAtMicros = Long.MIN_VALUE / 2;
  private long roundTripMicros;
  private int doublingCount;
  private boolean isDisconnected;

  public LeaderMonitor(
      NodeContext context, LedgerHead log, SigningRules rules, HeartbeatTracker heartbeats) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.heartbeats = heartbeats;
    // The leader of a new epoch may get its block later than this node.
    unheardMicros = -context.getTickMicros();
  }

  public void onLeaderHeard() {
    unheardMicros = 0;
    isDisconnected = false;
  }

  /**
   * Only a connection that closes during the view counts, or views could change as fast as messages
   * travel.
   */
  public void onLeaderDisconnected() {
    isDisconnected = true;
  }

  /** Handles a new update or certificate. */
  public void onProgress() {
    idleMicros = 0;
  }

  public void onViewEntered() {
    long now = context.getTimeMicros();
    if (unheardMicros >= getTimeoutMicros() || now - enteredAtMicros < 2 * getTimeoutMicros()) {
      doublingCount = Math.min(doublingCount + 1, MAX_DOUBLINGS);
      calmMicros = 0;
    }
    enteredAtMicros = now;
    onLeaderHeard();
    idleMicros = 0;
  }

  private long getTimeoutMicros() {
    long baseMicros = context.settings().failoverTimeoutMicros();
    return Math.clamp(
        ROUND_TRIPS_PER_TIMEOUT * roundTripMicros,
        baseMicros << doublingCount,
        baseMicros << MAX_DOUBLINGS);
  }

  /** areUpdatesDue is whether the epoch has begun and this node follows its updates. */
  public void onPoll(long elapsedMicros, boolean areUpdatesDue) {
    roundTripMicros = heartbeats.getMedianRoundTripMicros(false);
    calmMicros += elapsedMicros;
    if (calmMicros >= DECAY_TIMEOUTS * getTimeoutMicros()) {
      doublingCount = Math.max(0, doublingCount - 1);
      calmMicros = 0;
    }
    boolean wasOverdue = unheardMicros >= getTimeoutMicros();
    unheardMicros =
        rules.getLeader() == context.self() || isInStartGrace() ? 0 : unheardMicros + elapsedMicros;
    if (!wasOverdue && unheardMicros >= getTimeoutMicros()) {
      heartbeats.setUnreachable(rules.getLeader(), true);
    }
    // A leader is never suspected for the votes that its updates lack.
    boolean isIdle =
        areUpdatesDue && rules.isMember() && log.getHeight() == rules.getCertifiedHeight();
    idleMicros = isIdle && !isInStartGrace() ? idleMicros + elapsedMicros : 0;
  }

  private boolean isInStartGrace() {
    PeerMessage.Status status = heartbeats.findStatus(rules.getLeader());
    return (status == null || (!status.ready() && !status.hasLostState()))
        && rules.getView().view() == 0
        && rules.getRecord().registeredAt() <= context.startChainHeight()
        && context.getTimeMicros() - context.startedAtMicros()
            < START_GRACE_TIMEOUTS * context.settings().failoverTimeoutMicros();
  }

  /** Returns why this node suspects the leader, or null. */
  public @Nullable String findSuspicion() {
    if (rules.getLeader() == context.self()) {
      return null;
    }
    if (unheardMicros >= getTimeoutMicros()) {
      return "timeout";
    }
    if (isDisconnected && !isInStartGrace()) {
      return "disconnected";
    }
    long idleSlackMicros = IDLE_SLACK_TICKS * context.getTickMicros();
    return idleMicros >= idleSlackMicros + Math.max(idleSlackMicros, getTimeoutMicros())
        ? "no_updates"
        : null;
  }
}
