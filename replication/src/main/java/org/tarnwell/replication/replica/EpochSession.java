package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** A node's part, as operator or member, in one epoch of a ledger. */
final class EpochSession {
  final Replica replica;
  final NodeContext context;
  final int epoch;
  final int operator;
  final List<Integer> members;
  final List<Integer> participants;
  final Thresholds thresholds;
  final Roster roster;
  final FraudMonitor fraud;
  final Freezer freezer;
  final SignatureCollector collector;
  final @Nullable Proposer proposer;
  final @Nullable Voter voter;
  final @Nullable FaultDetector detector;
  final Reconfigurer reconfigurer;
  final Claimant claimant;
  private final Rows rows;
  private EpochRecord record;
  private EpochState state;
  private long certifiedHeight;
  private boolean announced;
  private long attestedHeight;
  private boolean closed;
  private int tickCount;

  EpochSession(Replica replica, EpochRecord record) {
    this.replica = replica;
    this.context = replica.context;
    this.record = record;
    epoch = record.epoch();
    operator = record.operator();
    members = record.listMembers();
    participants = record.listParticipants();
    thresholds = record.getThresholds();
    rows = new Rows(context.store());
    EpochState stored = rows.findRow(EpochState.class, createKey());
    state = stored == null ? new EpochState(false, false, null, null, null, 0) : stored;
    if (record.registeredAt() <= context.amnesiaHeight()) {
      state = state.withAmnesia();
    }
    certifiedHeight = replica.head.getCertifiedHeight();
    boolean isOperator = operator == context.self();
    roster = new Roster(this);
    fraud = new FraudMonitor(this);
    collector = new SignatureCollector(this);
    freezer = new Freezer(this);
    proposer = isOperator ? new Proposer(this) : null;
    voter = isOperator ? null : new Voter(this);
    detector = isOperator ? null : new FaultDetector(this);
    reconfigurer = new Reconfigurer(this);
    claimant = new Claimant(this);
  }

  private byte[] createKey() {
    return Table.EPOCH_STATE.createKey(replica.id, epoch);
  }

  EpochRecord getRecord() {
    return record;
  }

  EpochState getState() {
    return state;
  }

  /** Writes the state. It is durable after the next sync. */
  void setState(EpochState next) {
    state = next;
    rows.putRow(EpochState.class, createKey(), next);
  }

  boolean isMember() {
    return voter != null;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isFrozen() {
    return state.freeze() != null || record.state() == EpochRecord.State.FROZEN;
  }

  /** Returns whether this node may propose, vote or co-sign. */
  boolean canAttest() {
    return !closed
        && !state.amnesia()
        && !isFrozen()
        && (roster.countAnswers() >= thresholds.voteThreshold()
            // No earlier process can have signed in such an epoch. Waiting for answers would let
            // members stall it by ignoring the operator, which the others cannot observe.
            || context.chain().isRegisteredSinceStart(record));
  }

  /** Returns whether it may attest and holds the state that the epoch needs. */
  boolean isReady() {
    return canAttest()
        && (record.start() == null
            ? replica.head.findLedger() != null
            : replica.head.getId().epoch() == epoch || replica.head.containsUpdate(record.start()));
  }

  /** Returns whether updates are due in this epoch, which a pending epoch's are not yet. */
  boolean hasStarted() {
    return record.state() != EpochRecord.State.REGISTERED
        || replica.head.getId().epoch() == epoch
        || replica.isNextIn(record);
  }

  /** Returns whether the epoch's handover is saved, so that no more updates are due. */
  boolean hasHandedOver() {
    return state.proof() instanceof Certificate certificate
        && certificate.header().handoverEpoch() != 0;
  }

  @Nullable QuorumProof findProof() {
    return state.proof();
  }

  /** Returns the height of the highest lock or certificate; the epoch's start counts as one. */
  long getProofHeight() {
    QuorumProof proof = state.proof();
    return proof != null ? proof.header().height() : getStartHeight();
  }

  /** Returns the height of the highest certificate; the epoch's start counts as one. */
  long getCertifiedHeight() {
    return Math.max(certifiedHeight, getStartHeight());
  }

  private long getStartHeight() {
    UpdateId start = record.start();
    return start != null ? start.height() : replica.head.getCertifiedHeight();
  }

  SignedAttestation signAttestation(Attestation.Kind kind, UpdateId update) {
    attestedHeight = Math.max(attestedHeight, update.height());
    Attestation attestation = new Attestation(kind, update);
    return new SignedAttestation(attestation, context.self(), context.signRecord(attestation));
  }

  /** Returns the highest height that this process has attested in this epoch, or 0. */
  long getAttestedHeight() {
    return attestedHeight;
  }

  void enterAmnesia(String reason) {
    if (!state.amnesia()) {
      context.host().logEvent("amnesia", replica.id, "epoch=" + epoch + " reason=" + reason);
      setState(state.withAmnesia());
      roster.broadcastStatus();
    }
  }

  boolean resignLedger() {
    if (proposer == null) {
      return false;
    }
    setState(state.withResigning());
    roster.broadcastStatus();
    return true;
  }

  void onChainAdvanced(EpochRecord next) {
    record = next;
    if (!announced) {
      announced = true;
      roster.broadcastStatus();
    }
    freezer.onChainAdvanced();
    claimant.submitEndorsed();
    if (proposer != null) {
      proposer.onChainAdvanced();
    }
    resumeSession();
    reconfigurer.onChainAdvanced();
  }

  /** Does whatever a changed precondition may have made possible. */
  void resumeSession() {
    replica.checkLeader();
    if (voter != null) {
      voter.sendVotes();
      freezer.signReport();
    }
    if (proposer != null) {
      proposer.scheduleProposal();
    }
  }

  void onAppended(Execution execution) {
    fraud.onAppended(execution.id());
    if (voter != null && detector != null) {
      detector.onProgress(execution.header());
      voter.sendVotes();
    }
    collector.assembleProof(execution.id().height());
  }

  /** Applies a verified lock or certificate of this epoch. */
  void onProof(QuorumProof proof) {
    long height = proof.header().height();
    boolean isCertificate = proof instanceof Certificate;
    boolean isHigher = state.proof() == null || height > getProofHeight();
    if (isHigher || (height == getProofHeight() && isCertificate)) {
      setState(state.withProof(proof));
    }
    if (isCertificate && height > certifiedHeight) {
      certifiedHeight = height;
      collector.discardThrough(height);
      if (detector != null) {
        detector.onSaved();
      }
      if (proposer != null) {
        proposer.onCertified((Certificate) proof);
      }
    }
    if (detector != null && isHigher) {
      detector.onProgress(proof.header());
    }
    resumeSession();
  }

  void onMessage(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Accept accept -> reconfigurer.onAcceptances(accept.acceptances());
      case PeerMessage.Endorse endorse -> {
        if (members.contains(peer) && endorse.configuration().previousEpoch() == epoch) {
          claimant.onEndorsement(peer, endorse.configuration(), endorse.signature());
          reconfigurer.onAcceptances(endorse.configuration().members());
        }
      }
      default -> {
        if (participants.contains(peer)) {
          onParticipantMessage(peer, message);
        }
      }
    }
  }

  private void onParticipantMessage(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Status status when status.epoch() == epoch -> roster.onStatus(peer, status);
      case PeerMessage.Attest attest -> onAttestation(peer, attest);
      case PeerMessage.Forward forward when proposer != null ->
          replica.queue.onForward(peer, forward);
      case PeerMessage.RequestLock request
          when request.epoch() == epoch && peer == operator && voter != null ->
          voter.requestLock(request.throughHeight());
      case PeerMessage.Accuse accuse -> freezer.onAccusations(accuse.accusations());
      case PeerMessage.Reports reports -> freezer.onReports(reports.reports());
      case PeerMessage.Claimed claimed when claimed.epoch() == epoch -> freezer.onClaimed(peer);
      case PeerMessage.Conflict conflict -> fraud.onEvidence(conflict.evidence());
      case PeerMessage.Invalid invalid -> fraud.onVerdict(peer, invalid);
      case PeerMessage.InvalidDelivery invalid -> fraud.inspectDeliveries(invalid.update());
      default -> {}
    }
  }

  private void onAttestation(int peer, PeerMessage.Attest attest) {
    SignedAttestation signed = attest.attestation();
    UpdateId update = signed.attestation().update();
    if (update.ledger() != replica.id || update.epoch() != epoch) {
      return;
    }
    if (signed.attestation().kind() != Attestation.Kind.PROPOSE
        && signed.signer() == peer
        && peer != operator) {
      roster.onAttestation(signed);
      replica.synchronizer.recordClaim(peer, update.height());
      replica.outbound.tags.addTags(signed, attest.tags());
      collector.addAttestation(signed);
      // A member that is stuck will soon name those that have not voted, so they vote at once.
      // A convicted one could keep the ledger on the locked path until its seat is rotated.
      if (signed.attestation().kind() == Attestation.Kind.VOTE
          && voter != null
          && !voter.needsVote(update.height())
          && update.height() > getCertifiedHeight()
          && update.height() <= replica.head.getHeight() + LedgerHead.WINDOW
          && !context.duties().isConvicted(peer)) {
        voter.requestLock(update.height());
      }
    }
    fraud.inspectAttestation(peer, signed);
  }

  /** Handles an endorsement by this node itself. */
  void onOwnEndorsement(Configuration configuration, Signature signature) {
    claimant.onEndorsement(context.self(), configuration, signature);
  }

  void onTick(long elapsedMicros) {
    boolean isHeartbeat = ++tickCount % 2 == 0;
    if (isHeartbeat) {
      roster.broadcastStatus();
      fraud.repeatEvidence();
      if (voter != null) {
        voter.sharePrevote();
      }
    }
    if (voter != null && detector != null) {
      voter.retryStuckUpdates();
      detector.onTick(elapsedMicros, isHeartbeat);
    }
    if (proposer != null) {
      proposer.onTick();
    }
    // The next epoch certifies nothing without its newcomer's vote, so until then the base is the
    // only new state whose snapshot can be proven.
    if (isMember() && isFrozen() && thresholds.voteThreshold() == members.size()) {
      replica.snapshotter.snapshotHead();
    }
    freezer.onTick(isHeartbeat);
    reconfigurer.onTick(isHeartbeat);
    claimant.onTick();
  }

  NodeStatus.Phase getPhase() {
    if (isFrozen()) {
      return NodeStatus.Phase.FROZEN;
    }
    if (state.amnesia()) {
      return NodeStatus.Phase.AMNESIA;
    }
    return isReady() ? NodeStatus.Phase.SERVING : NodeStatus.Phase.SYNCING;
  }

  void closeSession() {
    closed = true;
    rows.deleteRow(createKey());
  }
}
