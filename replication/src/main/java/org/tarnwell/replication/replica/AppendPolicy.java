package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.sync.UpdateValidator;

/** Decides which uncommitted updates enter the log, and with which checks. */
record AppendPolicy(
    NodeContext context,
    LedgerHead log,
    EpochSessions sessions,
    DivergedChannels divergedChannels,
    TimeBounds timeBounds,
    LogSync sync)
    implements UpdateValidator {
  @Override
  public Permission getPermission(Update update, SignedAttestation proposal) {
    Header header = update.header();
    EpochSession session = sessions.findSession(header.epoch());
    if (isOffered(proposal.attestation().update())) {
      return TimeBounds.isAhead(update, getHeadMillis(), context.clock().getEpochMillis())
          ? Permission.HOLD
          : Permission.APPEND;
    }
    if (session == null || sync.recovery.isFenced(header.epoch())) {
      return Permission.HOLD;
    }
    SigningRules rules = session.rules;
    if (!rules.mayAppend(proposal.attestation().update(), proposal.signer())) {
      return proposal.signer() == rules.getLeader() ? Permission.HOLD : Permission.DROP;
    }
    // Another update would displace the selected one, and each switch reloads the state.
    if (sync.branchFetcher.isFetchingSelection() && !isSelected(proposal.attestation().update())) {
      return Permission.DROP;
    }
    long parentMillis = getHeadMillis();
    long nowMillis = context.clock().getEpochMillis();
    if (!context.clock().isSynchronized() && hasMajoritySigned(session, header.timeMillis())) {
      nowMillis = Math.max(nowMillis, header.timeMillis());
    }
    // Other members already hold an inherited update, so refusing it for its age would stall the
    // view.
    boolean isAnyAgeAllowed =
        rules.isFrozen() || rules.isInherited(proposal.attestation().update());
    // Such a leader has nothing left to lose, and could split the members before its view ends.
    if (!isAnyAgeAllowed && session.failover.isLeaderIneligible()) {
      return Permission.HOLD;
    }
    boolean isTimely =
        isAnyAgeAllowed
            ? !TimeBounds.isAhead(update, parentMillis, nowMillis)
            : timeBounds.isTimely(update, parentMillis, nowMillis);
    // This bounds what a dishonest leader can make this node store. It must not depend on the
    // node's own snapshots, or honest members would report different heads.
    long maxHeight = rules.getCertifiedHeight() + LedgerHead.WINDOW;
    return isTimely
            && header.height() <= maxHeight
            && (header.handoverEpoch() == 0 || mayHandOver(header))
            && !divergedChannels.isRefused(update)
        ? Permission.APPEND
        : Permission.HOLD;
  }

  private long getHeadMillis() {
    Header head = log.findHeader(log.getHeight());
    return head == null ? 0 : head.timeMillis();
  }

  @Override
  public boolean isOffered(UpdateId update) {
    return sync.branchFetcher.isOffered(update);
  }

  @Override
  public boolean isSelected(UpdateId update) {
    return sync.branchFetcher.isSelected(update);
  }

  /**
   * Returns whether a majority has signed updates of timeMillis or later, so that an honest
   * member's clock accepts that time. It sets no clock, or a dishonest leader could advance it step
   * by step.
   */
  private boolean hasMajoritySigned(EpochSession session, long timeMillis) {
    EpochRecord record = session.rules.getRecord();
    return record.listMembers().stream()
            .map(member -> session.peers.findNewestSignature(member, null))
            .filter(
                signed ->
                    signed != null
                        && sync.ingest.holdsUpdateSince(signed.attestation().update(), timeMillis))
            .count()
        >= record.getThresholds().majority();
  }

  /**
   * The chain cancels a pending epoch only when the current one ends, so this stays true until
   * then.
   */
  private boolean mayHandOver(Header header) {
    EpochRecord next = log.getEpochs().findEpoch(header.handoverEpoch());
    return log.getEpochs().getRecord().currentEpoch() == header.epoch()
        && next != null
        && next.state() == EpochRecord.State.REGISTERED;
  }

  /**
   * A majority includes an honest member, and the first such to append an update checked its ids.
   */
  @Override
  public boolean maySkipIdCheck(List<UpdateId> branch) {
    EpochSession session = sessions.findSession(branch.getFirst().epoch());
    return session != null
        && session.countHolders(branch) >= session.rules.getRecord().getThresholds().majority();
  }

  @Override
  public List<SignedRequest> takeDeferrable(Header header, List<SignedRequest> requests) {
    EpochSession session = sessions.findSession(header.epoch());
    if (requests.isEmpty()
        || session == null
        || !session.rules.isMember()
        || session.rules.isFrozen()
        || session.rules.needsVote(header.height())) {
      return List.of();
    }
    EpochRecord record = session.rules.getRecord();
    return UncheckedSignatures.takeDeferrable(
        requests,
        header.height(),
        record.members().indexOf(record.findSeat(context.self())),
        record.getThresholds());
  }

  @Override
  public void onProposal(SignedAttestation proposal, @Nullable SignedAttestation sibling) {
    EpochSession session = sessions.findSession(proposal.attestation().update().epoch());
    if (session != null) {
      session.fraud.inspectOwnSignature(proposal);
      session.peers.recordSignature(proposal);
      session.fraud.inspectProposal(proposal);
      if (sibling != null) {
        session.fraud.inspectPair(sibling, proposal);
      }
    }
  }

  /**
   * An invalid proposal that a member slipped into a view change has not reached the other members,
   * and would freeze this node alone.
   */
  @Override
  public void onInvalidUpdate(Update update, SignedAttestation proposal, boolean isProposerOnly) {
    EpochSession session = sessions.findSession(update.header().epoch());
    if (session != null
        && (session.rules.isFrozen()
            || proposal.signer() == session.rules.getLeader()
            || update.header().height() <= session.rules.getState().maxSignedHeight())) {
      session.fraud.onInvalidUpdate(update, proposal, isProposerOnly);
    }
  }
}
