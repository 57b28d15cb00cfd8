package org.tarnwell.replication.replica;

import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;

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
    NodeStatus.Role role = NodeStatus.Role.MEMBER;
    if (record.operator() == context.self()) {
      role = NodeStatus.Role.OPERATOR;
    } else if (record.state() == EpochRecord.State.REGISTERED) {
      role = NodeStatus.Role.NEWCOMER;
    }
    int votingCount = session.countVotingMembers();
    return new NodeStatus.ReplicaStatus(
        log.getLedgerId(),
        record.epoch(),
        role,
        getPhase(session),
        log.getHeight(),
        log.getCertifiedHeight(),
        Math.max(0, log.getProvenHeight() - log.getHeight()),
        ledger == null ? 0 : ledger.getWalletCount(),
        ledger == null ? new Totals(0, 0, 0, 0, 0, 0, 0) : ledger.getTotals(),
        ledger == null ? 0 : ledger.getMaxChannelBacklog(),
        session.takeover.countAccusers(),
        log.getStorage().getState().backfillHeight(),
        getHealth(session, votingCount),
        leader,
        session.rules.getView().view(),
        votingCount,
        missingLiquidity);
  }

  private static Health getHealth(EpochSession session, int votingCount) {
    if (session.rules.isFrozen() || session.detector.isCommitOverdue()) {
      return Health.STALLED;
    }
    return votingCount < session.rules.getRecord().members().size()
        ? Health.DEGRADED
        : Health.SERVING;
  }

  private static NodeStatus.Phase getPhase(EpochSession session) {
    if (session.rules.isFrozen()) {
      return NodeStatus.Phase.FROZEN;
    }
    if (session.rules.getState().hasLostState()) {
      return NodeStatus.Phase.AMNESIA;
    }
    return session.isReady() ? NodeStatus.Phase.SERVING : NodeStatus.Phase.SYNCING;
  }
}
