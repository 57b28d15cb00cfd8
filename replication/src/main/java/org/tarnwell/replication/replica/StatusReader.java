package org.tarnwell.replication.replica;

import java.util.Objects;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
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
      long missingLiquidity) {
    Ledger ledger = log.findLedger();
    EpochRecord record = session.rules.getRecord();
    if (hasLeft(context.self(), log, session)) {
      return createFormerStatus(record, log.getStorage().getState());
    }
    NodeStatus.Role role = NodeStatus.Role.MEMBER;
    if (record.operator() == context.self()) {
      role = NodeStatus.Role.OPERATOR;
    } else if (record.state() == EpochRecord.State.REGISTERED) {
      role = NodeStatus.Role.NEWCOMER;
    }
    int votingCount = countVotingMembers(context.self(), session);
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
        log.getStorage().getState().backfillHeight(),
        getHealth(log, session, votingCount),
        leader,
        session.rules.getView().view(),
        votingCount,
        missingLiquidity);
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

  static NodeStatus.ReplicaStatus createFormerStatus(EpochRecord epoch, LedgerLog.State stored) {
    return new NodeStatus.ReplicaStatus(
        epoch.ledger(),
        epoch.epoch(),
        NodeStatus.Role.FORMER,
        NodeStatus.Phase.SERVING,
        stored.headHeight(),
        stored.certifiedHeight(),
        0,
        0,
        new Totals(0, 0, 0, 0, 0, 0, 0),
        0,
        0,
        stored.backfillHeight(),
        null,
        Leadership.NO_LEADER,
        0,
        0,
        0);
  }

  private static int countVotingMembers(int self, EpochSession session) {
    return (int)
        session.rules.getRecord().listMembers().stream()
            .filter(
                member -> {
                  PeerMessage.Status status = session.peers.findLiveStatus(member);
                  return (member == self
                          ? session.rules.canAttest()
                          : status != null && status.ready())
                      && session.peers.getVotedHeight(member)
                          >= session.member.getExpectedVoteHeight();
                })
            .count();
  }

  private static Health getHealth(LedgerHead log, EpochSession session, int votingCount) {
    if (session.rules.isFrozen() || session.detector.isCommitOverdue()) {
      return Health.STALLED;
    }
    boolean isHistoryHeld =
        log.hasHistory()
            || session.rules.listParticipants().stream()
                .map(session.peers::findLiveStatus)
                .anyMatch(status -> status != null && status.hasHistory());
    return votingCount < session.rules.getRecord().members().size() || !isHistoryHeld
        ? Health.DEGRADED
        : Health.SERVING;
  }
}
