package org.tarnwell.replication.replica;

import java.util.List;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.sync.UpdateJudge;

/** Decides which of an epoch's uncommitted updates enter the log, and with which checks. */
record AppendPolicy(
    NodeContext context, LedgerHead log, SigningRules rules, TimeBounds timeBounds) {
  UpdateJudge.Permission getPermission(Update update, SignedAttestation proposal) {
    Header header = update.header();
    if (!rules.mayAppend(proposal.attestation().update(), proposal.signer())) {
      return proposal.signer() == rules.getLeader()
          ? UpdateJudge.Permission.HOLD
          : UpdateJudge.Permission.DROP;
    }
    if (header.handoverEpoch() != 0 && !mayHandOver(header.handoverEpoch())) {
      return UpdateJudge.Permission.HOLD;
    }
    Header head = log.findHeader(log.getHeight());
    long parentMillis = head == null ? 0 : head.timeMillis();
    long nowMillis = context.clock().getEpochMillis();
    if (rules.isFrozen()
        ? TimeBounds.isAhead(update, parentMillis, nowMillis)
        : !timeBounds.isTimely(update, parentMillis, nowMillis)) {
      return UpdateJudge.Permission.HOLD;
    }
    // This bounds what a dishonest leader can make this node store. It must not depend on the
    // node's
    // own snapshots, or honest members would report different heads.
    long maxHeight = rules.getCertifiedHeight() + LedgerHead.WINDOW;
    return header.height() <= maxHeight
        ? UpdateJudge.Permission.APPEND
        : UpdateJudge.Permission.HOLD;
  }

  /**
   * The chain cancels a pending epoch only when the current one ends, so this stays true until
   * then.
   */
  private boolean mayHandOver(int successor) {
    EpochRecord next = log.getEpochs().findEpoch(successor);
    return log.getEpochs().getRecord().currentEpoch() == rules.getRecord().epoch()
        && next != null
        && next.state() == EpochRecord.State.REGISTERED;
  }

  List<SignatureCheck> takeDeferrable(Header header, List<SignatureCheck> checks) {
    EpochRecord record = rules.getRecord();
    return rules.isMember()
            && !rules.isFrozen()
            && !rules.needsVote(header.height())
            && context.settings().tuning().sharedChecks()
        ? UncheckedSignatures.takeDeferrable(
            checks,
            header.height(),
            record.listMembers().indexOf(context.self()),
            record.getThresholds())
        : List.of();
  }

  /**
   * Returns whether an invalid proposal may have reached the other members. One that a member
   * slipped into a view change has not, and would freeze this node alone.
   */
  boolean concernsEpoch(SignedAttestation proposal) {
    return rules.isFrozen()
        || proposal.signer() == rules.getLeader()
        || proposal.attestation().update().height() <= rules.getState().maxSignedHeight();
  }
}
