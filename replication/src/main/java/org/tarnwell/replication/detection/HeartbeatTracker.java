package org.tarnwell.replication.detection;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.HeartbeatTiming;
import org.tarnwell.replication.message.PeerMessage;

/** What the participants of an epoch last said and signed, and which of them are alive. */
public final class HeartbeatTracker {
  /**
   * A peer counts as alive for this many ticks after a heartbeat, which comes every second tick.
   */
  public static final int ALIVE_TICKS = 7;

  private static final class Peer {
    PeerMessage.@Nullable Status status;
    long heardAtMicros;
    boolean hasAnswered;
    boolean isUnreachable;
    @Nullable SignedAttestation newestAttestation;
    long votedHeight;
    long roundTripMicros;
    long previousRoundTripMicros;
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final EpochRecord record;
  private final List<Integer> members;
  private final Map<Integer, Peer> peers = new TreeMap<>();

  public HeartbeatTracker(
      NodeContext context, LedgerHead log, EpochRecord record, @Nullable QuorumProof proof) {
    this.context = context;
    this.log = log;
    this.record = record;
    members = record.listMembers();
    record.listParticipants().forEach(participant -> peers.put(participant, new Peer()));
    getPeer(context.self()).hasAnswered = true;
    // The head may be in the next epoch, and the proof is then this one's handover.
    for (long height : List.of(proof == null ? 0 : proof.header().height(), log.getHeight())) {
      UpdateId id = log.findId(height);
      SignedAttestation proposal =
          id == null || id.epoch() != record.epoch() ? null : log.findProposal(height);
      if (proposal != null) {
        recordSignature(proposal);
      }
    }
  }

  private Peer getPeer(int participant) {
    return Objects.requireNonNull(peers.get(participant));
  }

  /** Returns whether the sender is new to this node, or has restarted. */
  public boolean recordStatus(int sender, PeerMessage.Status status) {
    Peer peer = getPeer(sender);
    boolean isRestarted = peer.status == null || peer.status.incarnation() != status.incarnation();
    peer.status = status;
    peer.heardAtMicros = context.getTimeMicros();
    if (status.timing().echoMicros() != 0 && status.echo() == context.settings().incarnation()) {
      long sampleMicros =
          Math.clamp(context.getTimeMicros() - status.timing().echoMicros(), 0, Integer.MAX_VALUE);
      peer.previousRoundTripMicros = peer.roundTripMicros;
      peer.roundTripMicros = sampleMicros;
    }
    peer.hasAnswered |= status.echo() == context.settings().incarnation();
    return isRestarted;
  }

  /** Returns the timestamps for a heartbeat to recipient, which may be no participant. */
  public HeartbeatTiming createTiming(int recipient) {
    long now = context.getTimeMicros();
    Peer peer = peers.get(recipient);
    long echoMicros =
        peer == null || peer.status == null
            ? 0
            : peer.status.timing().sentAtMicros() + now - peer.heardAtMicros;
    return new HeartbeatTiming(now, echoMicros, computeMedian(each -> each.roundTripMicros));
  }

  public long getRoundTripMicros(int participant) {
    return getPeer(participant).roundTripMicros;
  }

  /**
   * Returns the median round trip to the peers: the lesser of the last two if isLasting, else the
   * greater.
   */
  public long getMedianRoundTripMicros(boolean isLasting) {
    return computeMedian(
        peer ->
            isLasting
                ? Math.min(peer.roundTripMicros, peer.previousRoundTripMicros)
                : Math.max(peer.roundTripMicros, peer.previousRoundTripMicros));
  }

  /** Returns the median of the round trips that the peers report as their own. */
  public long getPeersRoundTripMicros() {
    return computeMedian(
        peer ->
            Math.clamp(
                Objects.requireNonNull(peer.status).timing().roundTripMicros(),
                0,
                Integer.MAX_VALUE));
  }

  private long computeMedian(ToLongFunction<Peer> getValue) {
    long[] values =
        peers.keySet().stream()
            .filter(participant -> findRecentStatus(participant) != null)
            .map(this::getPeer)
            .mapToLong(getValue)
            .sorted()
            .toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  /** Keeps a participant's newest signature, which shows it a rollback of its disk. */
  public void recordSignature(SignedAttestation signed) {
    Peer peer = getPeer(signed.signer());
    if (peer.newestAttestation == null
        || signed.attestation().update().height()
            >= peer.newestAttestation.attestation().update().height()) {
      peer.newestAttestation = signed;
    }
  }

  /** Records a member's prevote, vote or co-signature. */
  public void recordVote(SignedAttestation signed) {
    recordSignature(signed);
    // A vote far ahead, or on another fork, does not count as taking part.
    UpdateId update = signed.attestation().update();
    UpdateId own = log.findId(update.height());
    if (own == null ? update.height() <= log.getHeight() + LedgerHead.WINDOW : own.equals(update)) {
      Peer peer = getPeer(signed.signer());
      peer.votedHeight = Math.max(peer.votedHeight, update.height());
    }
  }

  /** Returns the newest signature of signer that this node holds, in proof or elsewhere. */
  public @Nullable SignedAttestation findNewestSignature(int signer, @Nullable QuorumProof proof) {
    SignedAttestation newest = getPeer(signer).newestAttestation;
    if (proof == null
        || (newest != null && newest.attestation().update().height() >= proof.header().height())) {
      return newest;
    }
    for (NodeSignature signature : proof.signatures()) {
      if (signature.signer() == signer) {
        Attestation attestation =
            new Attestation(QuorumChecks.getKind(proof, record), proof.header().computeId());
        return new SignedAttestation(attestation, signer, signature.signature());
      }
    }
    return newest;
  }

  /** Returns how many members, this node included, have answered since it started. */
  public int countAnswers() {
    return (int) members.stream().filter(member -> getPeer(member).hasAnswered).count();
  }

  public PeerMessage.@Nullable Status findStatus(int participant) {
    return getPeer(participant).status;
  }

  /** Returns the peer's last heartbeat if that is recent. */
  public PeerMessage.@Nullable Status findRecentStatus(int participant) {
    Peer peer = getPeer(participant);
    return context.getTimeMicros() - peer.heardAtMicros <= ALIVE_TICKS * context.getTickMicros()
        ? peer.status
        : null;
  }

  public boolean isAlive(int participant) {
    return participant == context.self() || findRecentStatus(participant) != null;
  }

  /** Records whether a peer's connection has closed or timed out since its last message. */
  public void setUnreachable(int participant, boolean isUnreachable) {
    getPeer(participant).isUnreachable = isUnreachable;
  }

  /** Returns the peer's last heartbeat if nothing suggests that it has failed since. */
  public PeerMessage.@Nullable Status findLiveStatus(int participant) {
    return getPeer(participant).isUnreachable ? null : findRecentStatus(participant);
  }

  /** Returns whether a majority of the members is alive as seen from here. */
  public boolean isConnected() {
    return members.stream().filter(this::isAlive).count() >= record.getThresholds().majority();
  }

  public long getVotedHeight(int member) {
    return getPeer(member).votedHeight;
  }

  /**
   * Returns whether a node that lost its state holds what enough intact members hold, so that its
   * head covers every update that it may have voted for and that could be committed.
   */
  public boolean hasRecovered() {
    if (log.findLedger() == null) {
      return false;
    }
    int syncedCount = 0;
    boolean isSyncedFromAll = true;
    for (int participant : peers.keySet()) {
      if (participant == context.self()) {
        continue;
      }
      PeerMessage.Status status = getPeer(participant).hasAnswered ? findStatus(participant) : null;
      boolean isMember = members.contains(participant);
      boolean isIntact = status != null && !status.hasLostState();
      boolean isSynced = status != null && status.head().height() <= log.getHeight();
      if (isIntact && isSynced && isMember) {
        syncedCount++;
      }
      // The operator may be the node that vanished, so only its answer, if any, is waited for.
      if (status == null ? isMember : isIntact && !isSynced) {
        isSyncedFromAll = false;
      }
    }
    return isSyncedFromAll || syncedCount > members.size() - record.getThresholds().voteThreshold();
  }
}
