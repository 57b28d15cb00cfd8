package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.HistoryGap;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.channel.OutboundPrevotes;
import org.tarnwell.replication.channel.OutboundTags;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.ChannelTags;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.WitnessWriter;

/**
 * Sends a member's echoes, and its durable attestations and acknowledgements. It repeats them where
 * they are missed.
 */
final class MemberSession {

  final AcknowledgementRelay relay;
  private final NodeContext context;
  private final LedgerHead log;
  private final OutboundTags tags;
  private final OutboundPrevotes prevotes;
  private final SigningRules rules;
  private final PeerTable peers;
  private final WitnessWriter witnessWriter;
  private final List<Integer> members;
  private final Map<Attestation.Kind, SignedAttestation> newest =
      new EnumMap<>(Attestation.Kind.class);

  /** The leader passes certificates on once a tick, so an older uncommitted update is stuck. */
  private final int stuckTickCount;

  private final int activeTickCount;

  /** Newest first. */
  private final List<Long> headHeightsAtTicks = new ArrayList<>();

  private @Nullable SignedAttestation unshared;

  /** The height through which {@link #lockUncheckableUpdates} has inspected the log. */
  private long inspectedHeight;

  /** No update above this height is known to have an id that a member cannot check. */
  private long uncheckableHeight;

  MemberSession(
      NodeContext context,
      LedgerHead log,
      OutboundChannels outbound,
      SigningRules rules,
      PeerTable peers,
      WitnessWriter witnessWriter) {
    this.peers = peers;
    this.witnessWriter = witnessWriter;
    this.context = context;
    this.log = log;
    this.tags = outbound.tags;
    this.prevotes = outbound.prevotes;
    this.rules = rules;
    relay = new AcknowledgementRelay(context, rules);
    activeTickCount =
        context.getTimeouts().convertToTicks(context.getTimeouts().getActivityMicros());
    stuckTickCount = context.getTimeouts().convertToTicks(context.getTimeouts().getRetryMicros());
    members = rules.getRecord().listMembers();
  }

  void sendEcho(@Nullable UpdateId echo) {
    if (echo != null) {
      context.broadcastMessage(
          rules.listEchoRecipients(), new PeerMessage.Echo(log.getLedgerId(), echo));
    }
  }

  void sendAttestation(SignedAttestation signed) {
    Attestation.Kind kind = signed.attestation().kind();
    newest.put(kind, signed);
    if (unshared == null || getHeight(signed) >= getHeight(unshared)) {
      unshared = signed;
    }
    List<ChannelTags> created = tags.createTags(signed);
    if (rules.getLeader() == context.self()) {
      tags.addTags(signed, created);
    }
    context.broadcastMessage(
        kind == Attestation.Kind.VOTE ? listVoteRecipients() : List.of(rules.getLeader()),
        new PeerMessage.Attest(log.getLedgerId(), signed, created));
    if (kind == Attestation.Kind.PREVOTE) {
      sendToBackfillingMembers(signed);
      prevotes.sendPrevote(signed, created, members);
    }
  }

  /** Returns the members and the leader, each of which assembles locks. */
  private List<Integer> listVoteRecipients() {
    return members.contains(rules.getLeader()) ? members : rules.listParticipants();
  }

  /** Acknowledges the lock at height, which is now durable. */
  void acknowledgeLock(long height) {
    rules.applyMemberAcknowledgement(context.self(), height);
    sendAcknowledgement(listVoteRecipients());
    relay.sendIfRequested();
  }

  private void sendAcknowledgement(List<Integer> recipients) {
    long height = rules.getLockedHeight(context.self());
    if (height > rules.getCertifiedHeight()) {
      context.broadcastMessage(
          recipients, new PeerMessage.Locked(log.getLedgerId(), rules.getRecord().epoch(), height));
    }
  }

  /**
   * Takes the locked path until a proof covers each update with an id that a backfilling member may
   * be unable to check. After a prevote on that update or a descendant, this member would report
   * it, and the other could not endorse it. Call it before the rules sign.
   */
  void lockUncheckableUpdates() {
    long firstHeight = Math.max(inspectedHeight, rules.getCertifiedHeight()) + 1;
    inspectedHeight = log.getHeight();
    if (firstHeight <= inspectedHeight
        && rules.isMember()
        && members.stream().anyMatch(this::isBackfilling)
        && LongStream.rangeClosed(firstHeight, inspectedHeight).anyMatch(this::hasUncheckableId)) {
      uncheckableHeight = inspectedHeight;
    }
    if (uncheckableHeight > rules.getProofHeight()) {
      rules.requireLock(log.getHeight());
    }
  }

  private boolean hasUncheckableId(long height) {
    Update update = log.getStorage().findUpdate(height);
    return update != null
        && UncheckedSignatures.listRequests(update).stream()
            .anyMatch(signed -> HistoryGap.mayAnyGapHoldId(context, log, signed.request()));
  }

  private boolean isBackfilling(int member) {
    PeerMessage.Status status = peers.findRecentStatus(member);
    return status != null && !status.hasHistory();
  }

  /** They cannot check every id, and then prevote only after a majority has. */
  private void sendToBackfillingMembers(SignedAttestation prevote) {
    for (int member : members) {
      if (isBackfilling(member) && member != rules.getLeader()) {
        context.sendMessage(member, new PeerMessage.Attest(log.getLedgerId(), prevote));
      }
    }
  }

  private static long getHeight(SignedAttestation signed) {
    return signed.attestation().update().height();
  }

  /** Shows the participants, which otherwise get no prevotes, that this member takes part. */
  void shareAttestation() {
    if (unshared != null) {
      context.broadcastMessage(
          rules.listParticipants(), new PeerMessage.Attest(log.getLedgerId(), unshared));
      unshared = null;
    }
  }

  /** Sends recipients the newest signatures and acknowledgement of uncommitted updates. */
  void repeatAttestations(List<Integer> recipients) {
    sendAcknowledgement(recipients);
    for (SignedAttestation signed : newest.values()) {
      if (getHeight(signed) > rules.getCertifiedHeight()) {
        context.broadcastMessage(recipients, new PeerMessage.Attest(log.getLedgerId(), signed));
      }
    }
  }

  /** Returns the head's height at the tick that is tickCount ticks old, counting from 1; or 0. */
  private long getEarlierHeight(int tickCount) {
    return headHeightsAtTicks.size() < tickCount ? 0 : headHeightsAtTicks.get(tickCount - 1);
  }

  /** Returns the height for which every working member's vote has arrived. */
  long getExpectedVoteHeight() {
    return Math.min(getEarlierHeight(activeTickCount), log.getHeight());
  }

  /**
   * Takes the locked path for a stuck update, so that the members can commit it without the leader.
   */
  void onTick() {
    relay.onTick();
    UpdateId head = log.getId();
    headHeightsAtTicks.addFirst(head.epoch() == rules.getRecord().epoch() ? head.height() : 0);
    if (headHeightsAtTicks.size() > activeTickCount) {
      headHeightsAtTicks.removeLast();
    }
    if (getEarlierHeight(stuckTickCount) <= rules.getCertifiedHeight() || !rules.isMember()) {
      return;
    }
    rules.requestLock(head.height());
    if (rules.getState().proof() instanceof QuorumProof.Lock lock) {
      context.broadcastMessage(members, new PeerMessage.Certified(log.getLedgerId(), lock));
      witnessWriter.requestWrite();
    }
    repeatAttestations(rules.listParticipants());
  }
}
