package org.tarnwell.replication.replica;

import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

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
        getHealth(session, votingCount),
        leader,
        session.rules.getView().view(),
        votingCount,
        missingLiquidity);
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

  private static Health getHealth(EpochSession session, int votingCount) {
    if (session.rules.isFrozen() || session.detector.isCommitOverdue()) {
      return Health.STALLED;
    }
    return votingCount < session.rules.getRecord().members().size()
        ? Health.DEGRADED
        : Health.SERVING;
  }
}
