package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** The operator's role: turns waiting work into signed updates. */
final class Proposer {
  private static final int MAX_UPDATES_IN_FLIGHT = 12;

  /** More would only queue at a disk or member, ahead of the next escalated request. */
  private static final int MAX_FULL_UPDATES_IN_FLIGHT = 2;

  /** Members verify only every so many certificates; that keeps their voting window open. */
  private static final int CERTIFICATE_STRIDE = 12;

  /** Keeping an update of this size in memory costs a member more than checking a certificate. */
  private static final int LARGE_UPDATE_ENTRIES = 128;

  /** An idle ledger saves an empty update after this many ticks. */
  private static final int IDLE_TICKS = 3;

  private static final int MAX_ACKNOWLEDGEMENTS_PER_TICK = 64;

  /** How long a handover waits for a newcomer after its {@link RotationDelay}. Members allow 30. */
  private static final int HANDOVER_WAIT_TICKS = 15;

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;

  private final Deque<Long> fullUpdateHeights = new ArrayDeque<>();
  private final Pacer pacer;
  private long chainHeight;
  private long scheduledAtMicros = Long.MAX_VALUE;
  private long passedOnHeight;
  private long lockRequestedHeight;
  private long minCosignedHeight = 1;
  private boolean isLocking = true;
  private boolean isHeartbeatDue = true;
  private boolean areAcknowledgementsDue;
  private int idleTickCount;
  private int pendingTickCount;
  private long heightAtRegistration;

  Proposer(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    pacer = new Pacer(context);
    chainHeight = context.chain().getHeight();
  }

  void onChainAdvanced() {
    // Members cannot execute an update before they hold its block, so they get a head start.
    long height = context.chain().getHeight();
    context
        .host()
        .scheduleTask(
            context.getTickMicros() / 2,
            () -> {
              isHeartbeatDue |= height > chainHeight;
              chainHeight = Math.max(chainHeight, height);
              scheduleProposal();
            });
  }

  void onTick() {

    pacer.onTick();
    QuorumProof.Certificate certificate = takeCertificate(1);
    if (certificate != null) {
      context.broadcastMessage(
          replica.listParticipants(), new PeerMessage.Certified(replica.id, certificate));
    }
    isHeartbeatDue |= ++idleTickCount >= IDLE_TICKS;
    areAcknowledgementsDue = true;
    if (replica.getRecord().pendingEpoch() <= session.epoch) {
      pendingTickCount = 0;
    } else if (pendingTickCount++ == 0) {
      heightAtRegistration = replica.head.getCertifiedHeight();
    }

    scheduleProposal();
  }

  /** Schedules the next update, at the earliest after the events that are already queued. */
  void scheduleProposal() {
    long now = context.getTimeMicros();
    long delayMicros =
        pacer.getDelayMicros(
            replica.queue.getLength() + replica.inbound.getMessageCount(), isLocking);
    // A growing queue shortens the delay; the timer is replaced only when that halves it.
    boolean isEarlier =
        scheduledAtMicros == Long.MAX_VALUE || scheduledAtMicros - now > 2 * delayMicros + 1000;
    if (isEarlier && canPropose() && hasWork()) {
      long dueMicros = now + delayMicros;
      scheduledAtMicros = dueMicros;
      context
          .host()
          .scheduleTask(
              delayMicros,
              () -> {
                if (scheduledAtMicros == dueMicros) {
                  scheduledAtMicros = Long.MAX_VALUE;
                  proposeUpdate();
                }
              });
    }
  }

  private boolean canPropose() {
    return session.canAttest()
        && replica.head.getHeight() - session.getCertifiedHeight() < MAX_UPDATES_IN_FLIGHT
        && (fullUpdateHeights.size() < MAX_FULL_UPDATES_IN_FLIGHT
            || fullUpdateHeights.getFirst() <= session.getCertifiedHeight())
        && replica.isNextIn(session.getRecord());
  }

  private boolean hasWork() {
    return isHeartbeatDue
        || !replica.queue.isEmpty()
        || replica.inbound.hasDeliveries(chainHeight)
        || isHandoverDue();
  }

  private boolean isHandoverDue() {
    if (pendingTickCount == 0) {
      return false;
    }
    EpochRecord next = context.chain().findEpoch(replica.id, replica.getRecord().pendingEpoch());
    if (next == null || next.registeredAt() > chainHeight) {
      return false;
    }
    EpochSession successor = replica.findSession(next.epoch());
    if (successor == null) {
      // A resigning operator does not hear the newcomers, so it gives them a fixed time.
      return pendingTickCount >= NodeContext.TICKS_PER_BLOCK;
    }
    long delayTicks = RotationDelay.computeDelayMicros(replica) / context.getTickMicros();
    return pendingTickCount >= delayTicks + HANDOVER_WAIT_TICKS
        || (successor.canAttest()
            && successor.members.stream()
                .map(successor.roster::findRecentStatus)
                .allMatch(
                    status ->
                        status != null
                            && status.ready()
                            && status.head().height() >= heightAtRegistration));
  }

  private void proposeUpdate() {

    Ledger ledger = replica.head.findLedger();
    if (ledger == null || !canPropose() || !hasWork()) {
      return;
    }
    chainHeight = Math.max(chainHeight, ledger.getChainHeight());
    int handoverEpoch = isHandoverDue() ? replica.getRecord().pendingEpoch() : 0;
    List<Integer> acknowledgements =
        areAcknowledgementsDue
            ? ledger.listDueAcknowledgements(MAX_ACKNOWLEDGEMENTS_PER_TICK)
            : List.of();
    UpdateBuilder builder =
        ledger.beginUpdate(
            session.epoch,
            chainHeight,
            replica.inbound.chooseTimeMillis(),
            context.macKeys().createSalt(ledger.getHeadId()),
            context.chain());
    replica.queue.addEscalatedRequests(builder);
    replica.inbound.addDeliveries(builder, chainHeight);
    acknowledgements.forEach(source -> builder.addEntry(new Entry.Acknowledge(source)));
    replica.queue.addOtherRequests(builder);
    Execution execution = builder.finishUpdate(replica.queue.takeNonces(), handoverEpoch);
    if (EntryChecks.isMostlyFull(execution.body().entries())) {
      fullUpdateHeights.addLast(execution.id().height());
      if (fullUpdateHeights.size() > MAX_FULL_UPDATES_IN_FLIGHT) {
        fullUpdateHeights.removeFirst();
      }
    }
    isHeartbeatDue = false;
    areAcknowledgementsDue = false;
    idleTickCount = 0;
    Signature signature =
        session.signAttestation(Attestation.Kind.PROPOSE, execution.id()).signature();
    replica.appendUpdate(execution, signature);
    Update update = new Update(execution.header(), signature, execution.body());
    pacer.onProposed(execution.id().height());
    Map<Integer, Bytes> tags = replica.inboundTags.takeMemberTags(update, session.members);
    context.host().syncStore(() -> sendProposal(update, tags));
    scheduleProposal();
  }

  private void sendProposal(Update update, Map<Integer, Bytes> tags) {
    long height = update.header().height();
    isLocking = !pacer.mayTryUnanimity() || (isLocking && !areAllMembersCosigning());
    if (isLocking) {
      requestLock(height);
    } else {
      context
          .host()
          .scheduleTask(
              pacer.getUnanimityTimeoutMicros(),
              () -> {
                if (height > Math.max(session.getCertifiedHeight(), lockRequestedHeight)
                    && !session.isClosed()) {
                  pacer.onUnanimityTimeout();
                  List<Integer> slowMembers =
                      session.members.stream()
                          .filter(member -> session.roster.getVotedHeight(member) < height)
                          .toList();
                  context
                      .host()
                      .logEvent("unanimity_timeout", replica.id, "members=" + slowMembers);
                  isLocking = true;
                  requestLock(replica.head.getHeight());
                }
              });
    }
    tags.forEach(
        (member, own) ->
            context.sendMessage(member, new PeerMessage.ProposalTags(replica.id, own)));
    context.broadcastMessage(
        replica.listParticipants(),
        new PeerMessage.Propose(
            replica.id,
            update,
            takeCertificate(
                update.body().entries().size() < LARGE_UPDATE_ENTRIES ? CERTIFICATE_STRIDE : 1)));
  }

  /** A member whose connection closed may have stopped, so the timeout is not waited out. */
  void onPeerReset(int peer) {
    if (!session.members.contains(peer)) {
      return;
    }
    long height = replica.head.getHeight();
    minCosignedHeight = height + 1;
    if (!isLocking && height > session.getCertifiedHeight()) {
      requestLock(height);
    }
    isLocking = true;
  }

  private void requestLock(long height) {
    lockRequestedHeight = Math.max(lockRequestedHeight, height);
    context.broadcastMessage(
        session.members, new PeerMessage.RequestLock(replica.id, session.epoch, height));
  }

  /** Returns whether the locked path shows that no member is dead or lagging. */
  private boolean areAllMembersCosigning() {
    long expectedHeight = Math.max(minCosignedHeight, session.getCertifiedHeight() - 1);
    return session.members.stream()
        .allMatch(member -> session.roster.getVotedHeight(member) >= expectedHeight);
  }

  /**
   * Returns the newest certificate if it is at least stride updates past the last one passed on.
   */
  private QuorumProof.@Nullable Certificate takeCertificate(int stride) {
    QuorumProof.Certificate certificate = replica.head.findCertificate();
    if (certificate == null || certificate.header().height() < passedOnHeight + stride) {
      return null;
    }
    passedOnHeight = certificate.header().height();
    return certificate;
  }

  void onCertified(QuorumProof.Certificate certificate) {
    pacer.onCertified(certificate.header().height());
    if (certificate.header().handoverEpoch() != 0) {
      context.broadcastMessage(
          replica.listParticipants(), new PeerMessage.Certified(replica.id, certificate));
    }
  }
}
