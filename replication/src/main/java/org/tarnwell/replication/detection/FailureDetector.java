package org.tarnwell.replication.detection;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * What one participant observes of an epoch's leader and members. It performs no effect. Its {@link
 * ProgressTimer} is the replica's, because a dishonest participant can change epochs at will.
 */
public final class FailureDetector {
  /** Why a participant suspects the leader. */
  public enum Reason {
    TIMEOUT,
    DISCONNECTED,
    NO_UPDATES,
    OVERDUE
  }

  private static final int MAX_DOUBLINGS = 3;

  /** A leader skips the beacon after a proposal, so it can be silent for two polls. */
  private static final int MIN_LEADER_POLLS = 3;

  /** Round trips include the queues of starved machines, where a fixed timeout keeps expiring. */
  private static final int ROUND_TRIPS_PER_TIMEOUT = 8;

  /** One doubling is undone after this many timeouts without another. */
  private static final int DECAY_TIMEOUTS = 8;

  private final int epoch;
  private final int self;
  private final Timeouts timeouts;
  private final RunClock clock;
  private final PeerTable peers;
  private final ProgressTimer progress;
  private final MemberProbe probe;
  private final Deadline startup;
  private final Deadline leaderSilence;
  private final Deadline stableView;
  private final Deadline doublingDecay;
  private int view;
  private int leader;
  private int doublingCount;
  private long timeoutMicros;
  private long connectedSinceMicros;
  private long majorityHeardAtMicros;
  private boolean isLeaderDisconnected;

  /**
   * @param startup expires when peers that have not been heard yet are no longer waited for
   */
  public FailureDetector(
      EpochRecord record,
      int view,
      int self,
      Timeouts timeouts,
      PeerTable peers,
      ProgressTimer progress,
      Deadline startup) {
    this.epoch = record.epoch();
    this.view = view;
    this.leader = ViewCertificate.getLeader(record.listParticipants(), view);
    this.self = self;
    this.timeouts = timeouts;
    this.clock = peers.getClock();
    this.peers = peers;
    this.progress = progress;
    this.startup = startup;
    probe = new MemberProbe(peers);
    timeoutMicros = timeouts.failoverMicros();
    // The leader of a new epoch may get its block later than this node.
    leaderSilence = new Deadline(clock, timeouts.getTickMicros() + timeoutMicros);
    stableView = new Deadline(clock, 0);
    doublingDecay = new Deadline(clock, 0);
    connectedSinceMicros = clock.getTimeMicros();
    majorityHeardAtMicros = connectedSinceMicros;
  }

  /** Call it if the leader was silent before this epoch. The members get a poll to meet. */
  public void inheritLeaderSilence() {
    leaderSilence.restartTimeout(timeouts.getPollMicros());
  }

  /** Handles a proposal or a beacon of the leader. */
  public void onLeaderHeard() {
    restartLeaderSilence();
    isLeaderDisconnected = false;
  }

  /** The leader's beacons follow its own timeout, which may be longer than this node's. */
  private void restartLeaderSilence() {
    PeerMessage.Status status = leader == self ? null : peers.findStatus(leader);
    long pollMicros =
        status == null ? 0 : Math.clamp(status.timing().pollMicros(), 0, Timeouts.MAX_POLL_MICROS);
    leaderSilence.restartTimeout(Math.max(timeoutMicros, MIN_LEADER_POLLS * pollMicros));
  }

  /**
   * Only a connection that closes during the view counts against its leader, or views could change
   * as fast as messages travel.
   */
  public void onPeerReset(int participant) {
    peers.markUnreachable(participant);
    isLeaderDisconnected |= participant == leader;
  }

  public void onViewEntered(int nextView, int nextLeader) {
    // The others' timers may have expired just before this one, and all must double alike.
    boolean wasSilent = leaderSilence.getRemainingMicros() < timeouts.getPollMicros();
    // A saturated operator must lead now and then, and would lose the lead as it did before.
    PeerMessage.Status status = peers.findRecentStatus(nextLeader);
    boolean hasQueue = status != null && status.capacity().hasQueue();
    if (wasSilent || hasQueue || !stableView.isExpired()) {
      setDoublingCount(doublingCount + 1);
    }
    view = nextView;
    leader = nextLeader;
    stableView.restartTimeout(2 * timeoutMicros);
    majorityHeardAtMicros = clock.getTimeMicros();
    onLeaderHeard();
  }

  private void setDoublingCount(int count) {
    doublingCount = Math.clamp(count, 0, MAX_DOUBLINGS);
    updateTimeout();
    doublingDecay.restartTimeout(DECAY_TIMEOUTS * timeoutMicros);
  }

  private void updateTimeout() {
    timeoutMicros = computeTimeoutMicros(peers.getMaxRoundTripMicros(), doublingCount);
  }

  private long computeTimeoutMicros(long roundTripMicros, int doublings) {
    return Math.clamp(
        ROUND_TRIPS_PER_TIMEOUT * roundTripMicros,
        timeouts.failoverMicros() << doublings,
        timeouts.failoverMicros() << MAX_DOUBLINGS);
  }

  /** isLeading is whether this node sends proposals or beacons, which members answer. */
  public void onPoll(boolean isLeading) {
    if (doublingDecay.isExpired()) {
      setDoublingCount(doublingCount - 1);
    } else {
      updateTimeout();
    }
    if (leader == self || isLeaderStarting()) {
      restartLeaderSilence();
    } else if (leaderSilence.isExpired()) {
      peers.markUnreachable(leader);
    }
    if (!isLeading || peers.isMajorityHeardAfter(majorityHeardAtMicros)) {
      majorityHeardAtMicros = clock.getTimeMicros();
    }
    if (!peers.isConnected()) {
      connectedSinceMicros = clock.getTimeMicros();
    }
  }

  private boolean isLeaderStarting() {
    if (view > 0 || startup.isExpired()) {
      return false;
    }
    PeerMessage.Status status = peers.findStatus(leader);
    return status == null || (!status.canLead() && !status.hasLostState());
  }

  private boolean areMembersStarting() {
    return !startup.isExpired() && !peers.areAllMembersKnown();
  }

  /** Returns whether another participant leads, and has fallen silent or closed its connection. */
  public boolean isLeaderUnreachable() {
    return leader != self
        && (isLeaderDisconnected || leaderSilence.isExpired())
        && !isLeaderStarting();
  }

  /** Returns the time until the leader counts as silent, which is negative afterwards. */
  public long getRemainingMicros() {
    return leaderSilence.getRemainingMicros();
  }

  /** Returns why the leader should be replaced, or null. */
  public @Nullable Reason findSuspicion() {
    if (isLeaderUnreachable()) {
      return isLeaderDisconnected ? Reason.DISCONNECTED : Reason.TIMEOUT;
    }
    // A leader whose updates commit has started, whatever its heartbeats claim.
    if (!progress.isTiming(epoch, view) || (isLeaderStarting() && !progress.isCommitting())) {
      return null;
    }
    if (progress.isWorkNeglected()) {
      return Reason.OVERDUE;
    }
    return leader != self && progress.isLeaderIdle() ? Reason.NO_UPDATES : null;
  }

  /**
   * Returns whether this leader's messages go unanswered by a majority of the members. They cannot
   * observe that themselves if its own messages still arrive.
   */
  public boolean isIsolated() {
    return clock.getTimeMicros() - majorityHeardAtMicros >= timeoutMicros * 3 / 2
        && leader == self
        && !peers.isMajorityHeardAfter(majorityHeardAtMicros);
  }

  public boolean isWorkOverdue() {
    return progress.isWorkOverdue();
  }

  /** Returns whether the epoch should be frozen. */
  public boolean isStalled() {
    return progress.isTiming(epoch) && progress.isStalled() && !areMembersStarting();
  }

  /**
   * Returns whether the epoch should be frozen before its stall timeout, for lack of members. After
   * a majority has returned, the others get the activity timeout to follow, or only the failover
   * timeout if the chain has missed them too.
   */
  public boolean lacksVoteThreshold(BooleanSupplier isConfirmedByChain) {
    return progress.isTiming(epoch)
        && progress.hasStoppedCommitting()
        && !peers.isVoteThresholdHeard()
        && !areMembersStarting()
        && progress.getRunningMicros()
            >= (isConfirmedByChain.getAsBoolean()
                ? timeouts.failoverMicros()
                : timeouts.getActivityMicros());
  }

  /**
   * Call it at each poll of a member.
   *
   * @param isAwaitingMembers whether this member waits for a lock above proofHeight, or for a view
   */
  public MemberProbe.Step pollMembers(boolean isAwaitingMembers, long proofHeight) {
    boolean isWaiting =
        (isAwaitingMembers || isLeaderUnreachable())
            && progress.hasCommitted(epoch)
            && !areMembersStarting();
    // A dishonest member gains nothing by a long round trip, since it could answer instead.
    long roundTripMicros =
        Math.max(peers.getMaxRoundTripMicros(), peers.getThresholdRoundTripMicros());
    return probe.onPoll(
        isWaiting ? proofHeight : MemberProbe.NOT_WAITING,
        computeTimeoutMicros(roundTripMicros, 0));
  }

  /** Returns whether a commit has been due for longer than on an idle ledger. */
  public boolean isCommitOverdue() {
    return progress.hasCommitted(epoch)
        ? !progress.isCommitting()
        : !peers.isConnected() || (progress.isTiming(epoch) && progress.isFirstCommitOverdue());
  }

  /** Returns the members whose seats should be redrawn. */
  public List<Integer> listAbsentMembers() {
    return areMembersStarting() ? List.of() : peers.listAbsentMembers(connectedSinceMicros);
  }
}
