package org.tarnwell.replication.detection;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A member's timers for the operator's silence and for a leader's censorship. They outlast views
 * and epochs, which a dishonest participant can change again and again.
 */
public final class OperatorMonitor {

  /** The time that a new leader gets for work that was overdue under its predecessor. */
  private static final int NEW_LEADER_TICKS = 3;

  /**
   * That time doubles from the third leader on, because overload does not end with a view change.
   */
  private static final int MAX_NEGLECT_COUNT = 7;

  /** The next leader ends the censorship, so the accusation must outlast the observation. */
  private static final int CENSORSHIP_MEMORY_BLOCKS = 2;

  private final NodeContext context;
  private final LedgerHead log;
  private final Escalations escalations;
  private int operator = -1;
  private int leader = -1;
  private long unheardMicros;
  private long notLeadingMicros;
  private long leaderMicros;

  /** For how long the operator has led without any sign of overload. */
  private long unexcusedMicros;

  /** How many leaders in a row have lost the lead with work overdue. */
  private int neglectCount;

  private long censoredThroughHeight = -1;
  private boolean isWorkOverdue;

  public OperatorMonitor(NodeContext context, LedgerHead log, Escalations escalations) {
    this.context = context;
    this.log = log;
    this.escalations = escalations;
  }

  /** Handles an update that proposer has just proposed as the leader. */
  public void onProposed(int proposer) {
    if (proposer == operator) {
      unheardMicros = 0;
      notLeadingMicros = 0;
    }
  }

  /** Advances the timers with the state of the epoch that makes the next update. */
  public void onTick(
      long elapsedMicros,
      SigningRules rules,
      HeartbeatTracker heartbeats,
      QuorumMonitor quorum,
      boolean isHandoverOverdue) {
    if (operator != rules.getRecord().operator()) {
      operator = rules.getRecord().operator();
      censoredThroughHeight = -1;
      onProposed(operator);
    }
    if (leader != rules.getLeader()) {
      leader = rules.getLeader();
      leaderMicros = 0;
      unexcusedMicros = 0;
      neglectCount = isWorkOverdue ? Math.min(neglectCount + 1, MAX_NEGLECT_COUNT) : 0;
    }
    boolean isConnected = heartbeats.isConnected() && !rules.isFrozen();
    long watchedMicros =
        isConnected && quorum.isCommitting() && log.getHeight() >= rules.getCertifiedHeight()
            ? elapsedMicros
            : 0;
    unheardMicros += isConnected && !heartbeats.isAlive(operator) ? elapsedMicros : 0;
    notLeadingMicros += watchedMicros;
    leaderMicros += watchedMicros;
    boolean isCongested =
        quorum.isSlow() || context.host().getLoadPercent() >= NodeHost.OVERLOADED_PERCENT;
    long waitMicros = escalations.advanceTimers(watchedMicros);
    isWorkOverdue = waitMicros > escalations.getTimeoutMicros() || isHandoverOverdue;
    // An operator that is unheard, distant or overloaded may be honest, so it only loses the lead.
    PeerMessage.Status status = heartbeats.findRecentStatus(operator);
    boolean isExcused =
        isCongested
            || escalations.hasResumedRequest()
            || leader != operator
            || status == null
            || status.loadPercent() >= NodeHost.OVERLOADED_PERCENT
            || heartbeats.getRoundTripMicros(operator) > escalations.getTimeoutMicros() / 4;
    unexcusedMicros = isExcused ? 0 : unexcusedMicros + watchedMicros;
    if (watchedMicros > 0
        && Math.min(waitMicros, unexcusedMicros) > escalations.getTimeoutMicros()) {
      censoredThroughHeight = context.chain().getHeight() + CENSORSHIP_MEMORY_BLOCKS;
    }
  }

  /** Returns whether an escalation or a handover is overdue, under whichever leaders. */
  public boolean isWorkOverdue() {
    return isWorkOverdue;
  }

  /** Returns whether participant has led for long enough to have done the overdue work. */
  public boolean isNeglectedBy(int participant) {
    return isWorkOverdue
        && participant == leader
        && leaderMicros
            > Math.max(
                    NEW_LEADER_TICKS * context.getTickMicros(),
                    context.settings().failoverTimeoutMicros())
                << Math.max(0, neglectCount - 2);
  }

  /** Returns what this member holds against the operator now. */
  public Accusation.@Nullable Kind findFault() {
    long silenceMicros = context.chain().getParameters().silenceBlocks() * context.getBlockMicros();
    if (context.chain().getHeight() <= censoredThroughHeight) {
      return Accusation.Kind.CENSORSHIP;
    }
    // An operator that has returned gets as long again to catch up and take the lead.
    return unheardMicros >= silenceMicros || notLeadingMicros >= 2 * silenceMicros
        ? Accusation.Kind.SILENCE
        : null;
  }
}
