package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.Handshake;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.Capacity;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.Synchronizer;

/**
 * An epoch's heartbeats. They drive repair, and are the handshake that detects a rolled-back disk.
 */
final class Heartbeats {
  private final Synchronizer synchronizer;
  private final ReplicaTimers timers;
  private final EpochSession session;
  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;
  private NodeStatus.@Nullable Phase sentPhase;
  private int sentStallPercent;
  private boolean hasSetProposalFloor;

  /**
   * It counts from when this process saw the freeze on the chain, so its peers can answer first.
   */
  private long handshakeDeadlineMicros = Long.MAX_VALUE;

  Heartbeats(
      NodeContext context,
      LedgerHead log,
      Synchronizer synchronizer,
      ReplicaTimers timers,
      EpochSession session) {
    this.synchronizer = synchronizer;
    this.timers = timers;
    this.session = session;
    this.context = context;
    this.log = log;
    rules = session.rules;
    peers = session.peers;
    // The head may be in the next epoch, and the proof is then this one's handover.
    QuorumProof proof = rules.getState().proof();
    for (long height : List.of(proof == null ? 0 : proof.header().height(), log.getHeight())) {
      UpdateId id = log.findId(height);
      SignedAttestation proposal =
          id == null || id.epoch() != session.epoch ? null : log.findProposal(height);
      if (proposal != null) {
        peers.recordSignature(proposal);
      }
    }
  }

  void onStatus(int peer, PeerMessage.Status status) {
    PeerMessage.Status previous = peers.findStatus(peer);
    boolean isRestarted = peers.recordStatus(peer, status);
    // A newcomer has ignored the votes that preceded its block or its snapshot.
    if (status.ready() && (previous == null || !previous.ready())) {
      session.member.repeatAttestations(List.of(peer));
    }
    context.clock().recordPeerTipAge(status.timing().tipAgeMillis());
    SignedAttestation own = status.yourAttestation();
    if (own != null) {
      session.fraud.inspectOwnSignature(own);
    }
    if (status.yourReport() != null && rules.getState().report() == null) {
      session.takeover.onReports(List.of(status.yourReport()));
    }
    // The view goes before the answer, so that a restarted leader does not resume one that is over.
    if (status.view() < rules.getView().view() && !rules.isFrozen()) {
      session.viewChanger.sendView(peer);
    }
    if (isRestarted || status.echo() != context.settings().incarnation()) {
      sendStatus(List.of(peer));
    }
    long height = rules.isMember() ? status.head().height() : status.certifiedHeight();
    if (isRestarted) {
      synchronizer.fetchNow(peer, height);
    } else {
      synchronizer.recordClaim(peer, height);
    }
    Certificate certificate = log.findCertificate();
    if (certificate != null && status.certifiedHeight() < certificate.header().height()) {
      context.sendMessage(peer, new PeerMessage.Certified(log.getLedgerId(), certificate));
    }
    sendMissedHandover(peer, status);
    session.fraud.compareHead(peer, status.head());
    applyHandshake();
  }

  /**
   * Until a block records a handover, only its own certificate lets a peer into the next epoch, and
   * the newest certificate is no substitute.
   */
  private void sendMissedHandover(int peer, PeerMessage.Status status) {
    long height = status.head().height();
    if (status.certifiedHeight() < height && status.head().epoch() < log.getId().epoch()) {
      Certificate certificate =
          log.getDamagedUpdates().readIfIntact(() -> log.getStorage().findCertificate(height));
      if (certificate != null && certificate.header().handoverEpoch() != 0) {
        context.sendMessage(peer, new PeerMessage.Certified(log.getLedgerId(), certificate));
      }
    }
  }

  void applyHandshake() {
    rules.applyHandshake(
        new Handshake(countAnswers(), context.chain().isRegisteredSinceStart(rules.getRecord())));
    updateProposalFloor();
  }

  /**
   * The survivors of a declaration have no majority to hear, and sign only their reports. Any other
   * member stops waiting for answers before the chain seizes its stakes for the missing report.
   */
  private int countAnswers() {
    EpochRecord record = rules.getRecord();
    if (record.state() != EpochRecord.State.FROZEN) {
      return peers.countAnswers();
    }
    long nowMicros = context.getTimeMicros();
    long silenceMicros = context.chain().getParameters().silenceBlocks() * context.getBlockMicros();
    handshakeDeadlineMicros = Math.min(handshakeDeadlineMicros, nowMicros + silenceMicros / 2);
    return nowMicros >= handshakeDeadlineMicros
            || !context.chain().listLostMembers(log.getLedgerId(), session.epoch).isEmpty()
        ? record.members().size()
        : peers.countAnswers();
  }

  /**
   * A member that has not answered may hold the only copy of a proposal that a rolled-back disk
   * lacks. A vote threshold includes a holder of every committed update, so its heads bound the
   * height of that proposal.
   *
   * <p>If every participant has a floor, only a freeze resumes the ledger. So without the chain,
   * the members drop theirs. They vote at those heights in any case.
   */
  private void updateProposalFloor() {
    Thresholds thresholds = rules.getRecord().getThresholds();
    int answerCount = peers.countAnswers();
    if (answerCount == thresholds.memberCount()
        || context.chain().isRegisteredSinceStart(rules.getRecord())
        || (hasSetProposalFloor
            && rules.getRecord().operator() != context.self()
            && timers.isChainUnavailable())) {
      rules.setProposalFloor(0);
    } else if (!hasSetProposalFloor && answerCount >= thresholds.voteThreshold()) {
      hasSetProposalFloor = true;
      long headHeight = log.getHeight();
      for (int member : rules.getRecord().listMembers()) {
        PeerMessage.Status answer = peers.findAnswer(member);
        headHeight = Math.max(headHeight, answer == null ? 0 : answer.head().height());
      }
      rules.setProposalFloor(
          Math.min(headHeight, Long.MAX_VALUE / 2) + LeaderSession.MAX_UPDATES_IN_FLIGHT);
    }
  }

  void broadcastIfChanged() {
    if (session.getPhase() != sentPhase || timers.meter.hasStallChanged(sentStallPercent)) {
      broadcastStatus();
    }
  }

  /**
   * A pending epoch's heartbeats also go to the current one, whose leader decides on the handover.
   */
  void broadcastStatus() {
    sentPhase = session.getPhase();
    sentStallPercent = timers.meter.getStallPercent();
    sendStatus(isPending() ? log.getEpochs().listParticipants() : rules.listParticipants());
  }

  private boolean isPending() {
    return rules.getRecord().state() == EpochRecord.State.REGISTERED;
  }

  private void sendStatus(List<Integer> recipients) {
    boolean canLead = session.failover.canLead();
    Capacity capacity = session.leadPolicy.measureCapacity();
    long roundTripMicros = peers.getMinRoundTripMicros();
    for (int recipient : recipients) {
      PeerMessage.Status status = createStatus(recipient, canLead, capacity, roundTripMicros);
      if (recipient != context.self()) {
        context.sendMessage(recipient, status);
      } else if (isPending()) {
        timers.handoverPolicy.onStatus(recipient, status);
      }
    }
  }

  PeerMessage.Status createStatus(int recipient) {
    return createStatus(
        recipient,
        session.failover.canLead(),
        session.leadPolicy.measureCapacity(),
        peers.getMinRoundTripMicros());
  }

  private PeerMessage.Status createStatus(
      int recipient, boolean canLead, Capacity capacity, long roundTripMicros) {
    boolean isParticipant = peers.isParticipant(recipient);
    PeerMessage.Status heard = isParticipant ? peers.findStatus(recipient) : null;
    return new PeerMessage.Status(
        log.getLedgerId(),
        session.epoch,
        context.settings().incarnation(),
        heard == null ? 0 : heard.incarnation(),
        context.chain().getHeight(),
        log.getId(),
        log.getCertifiedHeight(),
        session.isReady(),
        rules.getState().hasLostState(),
        canLead,
        log.hasHistory(),
        capacity,
        rules.getView().view(),
        peers.createTiming(recipient, roundTripMicros, context.clock().getTipAgeMillis()),
        isParticipant ? peers.findNewestSignature(recipient, rules.getState().proof()) : null,
        session.takeover.findReport(recipient));
  }
}
