package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Heartbeats between the participants of an epoch: who is alive, and whether any of them holds a
 * signature of this node that its disk lacks.
 */
final class Roster {
  /**
   * A peer counts as alive for this many ticks after a heartbeat, which comes every second tick.
   */
  private static final int ALIVE_TICKS = 7;

  private static final class Peer {
    PeerMessage.@Nullable Status status;
    long heardAtMicros;
    boolean answered;
    @Nullable SignedAttestation newestAttestation;
    long votedHeight;
  }

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final long initialHeight;
  private int answerCount;

  Roster(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    initialHeight = Math.max(replica.head.getHeight(), session.getState().signedHeight());
    session.participants.forEach(participant -> peers.put(participant, new Peer()));
    answerCount = session.operator == context.self() ? 0 : 1;
  }

  private Peer getPeer(int operator) {
    return Objects.requireNonNull(peers.get(operator));
  }

  /** Returns how many members, this node included, have answered since it started. */
  int countAnswers() {
    return answerCount;
  }

  void broadcastStatus() {
    for (int participant : session.participants) {
      if (participant != context.self()) {
        sendStatus(participant);
      }
    }
  }

  private void sendStatus(int recipient) {
    Peer peer = getPeer(recipient);
    context.sendMessage(
        recipient,
        new PeerMessage.Status(
            replica.id,
            session.epoch,
            context.settings().incarnation(),
            peer.status == null ? 0 : peer.status.incarnation(),
            context.chain().getHeight(),
            replica.head.getId(),
            replica.head.getCertifiedHeight(),
            session.isReady(),
            session.getState().amnesia(),
            session.getState().resigning(),
            findNewestAttestation(recipient),
            session.freezer.findReport(recipient)));
  }

  private @Nullable SignedAttestation findNewestAttestation(int signer) {
    if (signer == session.operator) {
      return replica.head.getId().epoch() == session.epoch
          ? replica.head.findProposal(replica.head.getHeight())
          : null;
    }
    SignedAttestation newest = getPeer(signer).newestAttestation;
    QuorumProof proof = session.findProof();
    if (newest != null || proof == null) {
      return newest;
    }
    Attestation.Kind kind = QuorumChecks.getKind(proof, session.getRecord());
    for (NodeSignature signature : proof.signatures()) {
      if (signature.signer() == signer) {
        return new SignedAttestation(
            new Attestation(kind, proof.header().computeId()), signer, signature.signature());
      }
    }
    return null;
  }

  void onAttestation(SignedAttestation signed) {
    Peer peer = getPeer(signed.signer());
    UpdateId update = signed.attestation().update();
    if (peer.newestAttestation == null
        || update.height() >= peer.newestAttestation.attestation().update().height()) {
      peer.newestAttestation = signed;
    }
    // A vote far ahead, or on another fork, does not count as taking part.
    UpdateId own = replica.head.findId(update.height());
    if (own == null ? update.height() <= replica.head.getHeight() + 8 : own.equals(update)) {
      peer.votedHeight = Math.max(peer.votedHeight, update.height());
    }
  }

  void onStatus(int sender, PeerMessage.Status status) {
    Peer peer = getPeer(sender);
    boolean isRestarted = peer.status == null || peer.status.incarnation() != status.incarnation();
    boolean isAnswer = status.echo() == context.settings().incarnation();
    boolean wasReady = session.isReady();
    peer.status = status;
    peer.heardAtMicros = context.getTimeMicros();
    checkOwnSignatures(status);
    if (isAnswer && !peer.answered) {
      peer.answered = true;
      answerCount += sender == session.operator ? 0 : 1;
    }
    if (session.isReady() && !wasReady) {
      broadcastStatus();
    } else if (isRestarted || !isAnswer) {
      sendStatus(sender);
    }
    if (isRestarted || session.isFrozen()) {
      replica.synchronizer.fetchNow(sender, status.head().height());
    } else {
      replica.synchronizer.recordClaim(sender, status.head().height());
    }
    QuorumProof.Certificate certificate = replica.head.findCertificate();
    if (certificate != null
        && status.certifiedHeight() < certificate.header().height()
        && status.head().height() <= certificate.header().height()) {
      context.sendMessage(sender, new PeerMessage.Certified(replica.id, certificate));
    }
    session.fraud.compareHead(sender, status.head());
    session.resumeSession();
  }

  /** Updates fetched since the start explain no signature until this process has signed them. */
  long getExplainedHeight() {
    return Math.max(initialHeight, session.getAttestedHeight());
  }

  /** Enters amnesia if the peer holds a signature of this node that the log does not explain. */
  private void checkOwnSignatures(PeerMessage.Status status) {
    SignedAttestation signed = status.yourAttestation();
    if (signed != null && signed.signer() == context.self() && !session.getState().amnesia()) {
      UpdateId update = signed.attestation().update();
      UpdateId own = replica.head.findId(update.height());

      // A frozen log may have dropped an invalid update that this node prevoted for.
      boolean isExplained =
          update.height() <= getExplainedHeight()
              && (own == null || own.equals(update) || session.isFrozen());
      // After a takeover's base is decided, a log legitimately loses its void updates.
      if (!isExplained
          && update.ledger() == replica.id
          && update.epoch() == session.epoch
          && replica.findFinalUpdate(session.getRecord()) == null
          && context.verifyAttestation(signed)) {
        session.enterAmnesia("a peer holds its signature at height=" + update.height());
      }
    }
    if (status.yourReport() != null && session.getState().report() == null) {
      session.freezer.onReports(List.of(status.yourReport()));
    }
  }

  PeerMessage.@Nullable Status findStatus(int operator) {
    return getPeer(operator).status;
  }

  /** Returns the peer's last heartbeat if that is recent. */
  PeerMessage.@Nullable Status findRecentStatus(int operator) {
    Peer peer = getPeer(operator);
    boolean isRecent =
        context.getTimeMicros() - peer.heardAtMicros <= ALIVE_TICKS * context.getTickMicros();
    return isRecent ? peer.status : null;
  }

  boolean isAlive(int operator) {
    return operator == context.self() || findRecentStatus(operator) != null;
  }

  /** Returns whether a majority of the members is alive as seen from here. */
  boolean isConnected() {
    return session.members.stream().filter(this::isAlive).count() >= session.thresholds.majority();
  }

  long getVotedHeight(int member) {
    return getPeer(member).votedHeight;
  }

  /**
   * Returns whether a node with amnesia holds what enough intact members hold, so that its head
   * covers every update that it may have voted for and that could be saved.
   */
  boolean hasRecovered() {
    if (replica.head.findLedger() == null) {
      return false;
    }
    int syncedCount = 0;
    boolean isSyncedFromAll = true;
    for (int participant : session.participants) {
      Peer peer = getPeer(participant);
      if (participant == context.self()) {
        continue;
      }
      PeerMessage.Status status = peer.answered ? peer.status : null;
      boolean isIntact = status != null && !status.amnesia();
      boolean isSynced = status != null && status.head().height() <= replica.head.getHeight();
      if (isIntact && isSynced && participant != session.operator) {
        syncedCount++;
      }
      // The operator may be the node that vanished, so only its answer, if any, is waited for.
      if (status == null ? participant != session.operator : isIntact && !isSynced) {
        isSyncedFromAll = false;
      }
    }
    return isSyncedFromAll
        || syncedCount > session.members.size() - session.thresholds.voteThreshold();
  }
}
