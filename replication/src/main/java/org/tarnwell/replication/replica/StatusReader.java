package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * Describes a replica for metrics and administration. It holds the one definition of a ledger's
 * health.
 */
final class StatusReader {
  private StatusReader() {}

  static NodeStatus.ReplicaStatus createStatus(
      NodeContext context,
      LedgerHead log,
      EpochSession session,
      int leader,
      long missingLiquidity,
      List<Integer> divergedLedgers) {
    Ledger ledger = log.findUnhashedLedger();
    EpochRecord record = session.rules.getRecord();
    if (hasLeft(context.self(), log, session)) {
      return createFormerStatus(record, log.getStorage().getState(), 0);
    }
    NodeStatus.Role role = NodeStatus.Role.MEMBER;
    if (record.operator() == context.self()) {
      role = NodeStatus.Role.OPERATOR;
    } else if (record.state() == EpochRecord.State.REGISTERED) {
      role = NodeStatus.Role.NEWCOMER;
    }
    // The members of a pending epoch may all be ready, but cannot vote until it begins.
    int votingCount =
        isPredecessorStalled(log, session) ? 0 : countVotingMembers(context.self(), session);
    Health health = getHealth(context.self(), log, session, votingCount);
    return new NodeStatus.ReplicaStatus(
        log.getLedgerId(),
        record.epoch(),
        role,
        session.getPhase(),
        log.getHeight(),
        log.getCertifiedHeight(),
        Math.max(0, log.getProvenHeight() - log.getHeight()),
        ledger == null ? 0 : ledger.getWalletCount(),
        ledger == null ? new Totals(0, 0, 0, 0, 0, 0, 0) : ledger.getTotals(),
        ledger == null ? 0 : ledger.getMaxChannelBacklog(),
        session.takeover.countAccusers(),
        Math.max(getMissingHeight(log, session), log.getDamagedUpdates().getUnservedHeight()),
        health == Health.SERVING && !divergedLedgers.isEmpty() ? Health.DEGRADED : health,
        leader,
        session.rules.getView().view(),
        votingCount,
        missingLiquidity,
        divergedLedgers.isEmpty() ? null : divergedLedgers,
        session.takeover.findWait());
  }

  /** Returns whether a committed handover, which no block shows yet, has ended this node's part. */
  private static boolean hasLeft(int self, LedgerHead log, EpochSession session) {
    if (!session.rules.hasHandedOver()) {
      return false;
    }
    Header handover = Objects.requireNonNull(session.rules.getState().proof()).header();
    EpochRecord next = log.getEpochs().findEpoch(handover.handoverEpoch());
    return next != null && !LedgerEpochs.isParticipant(next, self);
  }

  private static EpochRecord getCurrentEpoch(LedgerHead log) {
    LedgerEpochs epochs = log.getEpochs();
    return Objects.requireNonNull(epochs.findEpoch(epochs.getRecord().currentEpoch()));
  }

  /**
   * Returns the highest update that the log is not known to hold, or 0. A log without a gap may
   * still lack its end, and an empty one has no gap.
   */
  private static long getMissingHeight(LedgerHead log, EpochSession session) {
    long gapHeight = log.getStorage().getState().backfillHeight();
    UpdateId start = getCurrentEpoch(log).start();
    long startHeight = start == null ? 0 : start.height();
    long knownHeight = Math.max(1, Math.max(startHeight, log.getProvenHeight()));
    boolean hasLostState = session.rules.getState().hasLostState();
    long requiredHeight = hasLostState || !session.hasBegun() ? knownHeight : startHeight;
    boolean isCaughtUp =
        log.findUnhashedLedger() != null
            && log.getHeight() >= requiredHeight
            && (!hasLostState || hasReachedIntactMajority(log, session));
    return gapHeight > 0 || isCaughtUp ? gapHeight : knownHeight;
  }

  /** Peers that lost their state too may lack the same updates. */
  private static boolean hasReachedIntactMajority(LedgerHead log, EpochSession session) {
    EpochRecord record = session.rules.getRecord();
    return record.listMembers().stream()
            .map(session.peers::findAnswer)
            .filter(
                status ->
                    status != null
                        && !status.hasLostState()
                        && status.certifiedHeight() <= log.getHeight())
            .count()
        >= record.getThresholds().majority();
  }

  /** quarantinedHeight is the highest update in a store that was moved aside, or 0. */
  static NodeStatus.ReplicaStatus createFormerStatus(
      EpochRecord epoch, LedgerLog.State stored, long quarantinedHeight) {
    return createStoredStatus(
        epoch,
        NodeStatus.Role.FORMER,
        NodeStatus.Phase.SERVING,
        stored,
        quarantinedHeight > stored.headHeight() ? quarantinedHeight : stored.backfillHeight(),
        null);
  }

  static NodeStatus.ReplicaStatus createPausedStatus(
      int self, EpochRecord epoch, LedgerLog.State stored) {
    return createStoredStatus(
        epoch,
        getRole(self, epoch),
        NodeStatus.Phase.PAUSED,
        stored,
        stored.backfillHeight(),
        null);
  }

  /** Until its state is loaded, a replica cannot tell whether it lacks any update. */
  static NodeStatus.ReplicaStatus createLoadingStatus(
      int self, EpochRecord epoch, LedgerLog.State stored) {
    return createStoredStatus(
        epoch,
        getRole(self, epoch),
        NodeStatus.Phase.SYNCING,
        stored,
        Math.max(1, stored.headHeight()),
        epoch.state() == EpochRecord.State.FROZEN ? Health.STALLED : Health.DEGRADED);
  }

  private static NodeStatus.Role getRole(int self, EpochRecord epoch) {
    if (epoch.operator() == self) {
      return NodeStatus.Role.OPERATOR;
    }
    return epoch.findSeat(self) == null ? NodeStatus.Role.NEWCOMER : NodeStatus.Role.MEMBER;
  }

  private static NodeStatus.ReplicaStatus createStoredStatus(
      EpochRecord epoch,
      NodeStatus.Role role,
      NodeStatus.Phase phase,
      LedgerLog.State stored,
      long backfillHeight,
      @Nullable Health health) {
    return new NodeStatus.ReplicaStatus(
        epoch.ledger(),
        epoch.epoch(),
        role,
        phase,
        stored.headHeight(),
        stored.certifiedHeight(),
        0,
        0,
        new Totals(0, 0, 0, 0, 0, 0, 0),
        0,
        0,
        backfillHeight,
        health,
        Leadership.NO_LEADER,
        0,
        0,
        0,
        null,
        null);
  }

  private static int countVotingMembers(int self, EpochSession session) {
    return (int)
        session.rules.getRecord().listMembers().stream()
            .filter(
                member -> {
                  PeerMessage.Status status = session.peers.findLiveStatus(member);
                  return (member == self ? session.isReady() : status != null && status.ready())
                      && session.peers.getVotedHeight(member)
                          >= session.member.getExpectedVoteHeight();
                })
            .count();
  }

  /** A pending epoch's session neither freezes nor times the commits of the current epoch. */
  private static boolean isPredecessorStalled(LedgerHead log, EpochSession session) {
    return !session.hasBegun()
        && (getCurrentEpoch(log).state() == EpochRecord.State.FROZEN || log.isCertificateOverdue());
  }

  /**
   * Returns whether the certificates that arrive may be replays: this node has lost its state, or
   * so many members have that no new one can form.
   */
  private static boolean mayReplayCertificates(int self, EpochSession session) {
    if (session.rules.getState().hasLostState()) {
      return true;
    }
    long intactCount =
        session.rules.getRecord().listMembers().stream()
            .filter(
                member -> {
                  PeerMessage.Status status = session.peers.findLiveStatus(member);
                  return member == self || status == null || !status.hasLostState();
                })
            .count();
    return intactCount < session.rules.getRecord().getThresholds().voteThreshold();
  }

  private static Health getHealth(int self, LedgerHead log, EpochSession session, int votingCount) {
    // Covers the time until an epoch's first commit, or the first after a restart, is overdue.
    boolean lacksVotes =
        session.hasBegun()
            && !session.rules.hasHandedOver()
            && (!log.isCommitting(session.epoch) || mayReplayCertificates(self, session))
            && votingCount < session.rules.getRecord().getThresholds().voteThreshold();
    if (session.rules.isFrozen()
        || session.detector.isCommitOverdue()
        || lacksVotes
        || isPredecessorStalled(log, session)) {
      return Health.STALLED;
    }
    boolean isHistoryHeld =
        log.hasHistory()
            || session.rules.listParticipants().stream()
                .map(session.peers::findLiveStatus)
                .anyMatch(status -> status != null && status.hasHistory());
    // New requests wait for that majority. A pending epoch's newcomers backfill routinely.
    boolean delaysRequests =
        session.hasBegun() && !session.peers.hasMajorityWithHistory(log.hasHistory());
    return votingCount < session.rules.getRecord().members().size()
            || !isHistoryHeld
            || delaysRequests
        ? Health.DEGRADED
        : Health.SERVING;
  }
}
