package org.tarnwell.replication.detection;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.LogView;
import org.tarnwell.replication.message.HeartbeatTiming;
import org.tarnwell.replication.message.PeerMessage;

/** What the participants of an epoch last said and signed, and when. */
public final class PeerTable {
  private static final class Peer {
    final int id;
    final boolean isMember;
    PeerMessage.@Nullable Status status;
    long statusAtMicros = Long.MIN_VALUE;

    /** The same time on the clock of the heartbeats' timestamps. */
    long statusTimestampMicros;

    long messageAtMicros = Long.MIN_VALUE;
    boolean hasAnswered;
    boolean isUnreachable;
    @Nullable SignedAttestation newestAttestation;
    long votedHeight;
    long roundTripMicros;
    long previousRoundTripMicros;

    Peer(int id, boolean isMember) {
      this.id = id;
      this.isMember = isMember;
    }
  }

  private final EpochRecord record;
  private final int self;
  private final long incarnation;
  private final Timeouts timeouts;
  private final RunClock clock;
  private final List<Peer> peers;

  /** self need not be a participant of record. */
  public PeerTable(
      EpochRecord record, int self, long incarnation, Timeouts timeouts, RunClock clock) {
    this.record = record;
    this.self = self;
    this.incarnation = incarnation;
    this.timeouts = timeouts;
    this.clock = clock;
    peers =
        record.listParticipants().stream()
            .map(id -> new Peer(id, record.findSeat(id) != null))
            .toList();
  }

  public static PeerTable createTable(NodeContext context, EpochRecord record, RunClock clock) {
    return new PeerTable(
        record, context.self(), context.settings().incarnation(), context.getTimeouts(), clock);
  }

  public RunClock getClock() {
    return clock;
  }

  private @Nullable Peer findPeer(int id) {
    for (int index = 0; index < peers.size(); index++) {
      if (peers.get(index).id == id) {
        return peers.get(index);
      }
    }
    return null;
  }

  private Peer getPeer(int participant) {
    return Objects.requireNonNull(findPeer(participant));
  }

  public boolean isParticipant(int id) {
    return findPeer(id) != null;
  }

  /** Records that any message has arrived from sender. Returns whether that is a participant. */
  public boolean recordMessage(int sender) {
    Peer peer = findPeer(sender);
    if (peer != null) {
      peer.messageAtMicros = clock.getTimeMicros();
      peer.isUnreachable = false;
    }
    return peer != null;
  }

  /** Records that a peer's connection has closed or timed out since its last message. */
  public void markUnreachable(int participant) {
    getPeer(participant).isUnreachable = true;
  }

  /** Returns whether the sender is new to this node, or has restarted. */
  public boolean recordStatus(int sender, PeerMessage.Status status) {
    Peer peer = getPeer(sender);
    boolean isRestarted = peer.status == null || peer.status.incarnation() != status.incarnation();
    peer.status = status;
    peer.statusAtMicros = clock.getTimeMicros();
    peer.statusTimestampMicros = clock.getUnscaledClock().getTimeMicros();
    if (status.echo() == incarnation) {
      HeartbeatTiming timing = status.timing();
      peer.hasAnswered = true;
      peer.previousRoundTripMicros = peer.roundTripMicros;
      peer.roundTripMicros =
          Math.clamp(
              peer.statusTimestampMicros - timing.echoMicros() - timing.heldMicros(),
              0,
              Integer.MAX_VALUE);
    }
    return isRestarted;
  }

  /** Returns the timestamps for a heartbeat to recipient, which may be no participant. */
  public HeartbeatTiming createTiming(int recipient, long roundTripMicros, int tipAgeMillis) {
    long now = clock.getUnscaledClock().getTimeMicros();
    Peer peer = findPeer(recipient);
    return peer == null || peer.status == null
        ? new HeartbeatTiming(now, 0, 0, roundTripMicros, timeouts.getPollMicros(), tipAgeMillis)
        : new HeartbeatTiming(
            now,
            peer.status.timing().sentAtMicros(),
            now - peer.statusTimestampMicros,
            roundTripMicros,
            timeouts.getPollMicros(),
            tipAgeMillis);
  }

  /** Returns whether participant has received a heartbeat that left at or after sentAtMicros. */
  public boolean hasAcknowledged(int participant, long sentAtMicros) {
    PeerMessage.Status status = findStatus(participant);
    return status != null
        && status.echo() == incarnation
        && status.timing().echoMicros() >= sentAtMicros;
  }

  public long getRoundTripMicros(int participant) {
    return getPeer(participant).roundTripMicros;
  }

  /** Returns the median of the lesser of each live peer's last two round trips. */
  public long getMinRoundTripMicros() {
    return computeMedian(peer -> Math.min(peer.roundTripMicros, peer.previousRoundTripMicros));
  }

  /** Returns the median of the greater of each live peer's last two round trips. */
  public long getMaxRoundTripMicros() {
    return computeMedian(peer -> Math.max(peer.roundTripMicros, peer.previousRoundTripMicros));
  }

  /** Returns the recent round trip to the slowest member that a vote threshold cannot omit. */
  long getThresholdRoundTripMicros() {
    return peers.stream()
        .filter(peer -> peer.isMember)
        .mapToLong(peer -> Math.max(peer.roundTripMicros, peer.previousRoundTripMicros))
        .sorted()
        .toArray()[record.getThresholds().voteThreshold() - 1];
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
    long[] values = new long[peers.size()];
    int count = 0;
    for (Peer peer : peers) {
      if (isRecent(peer)) {
        values[count++] = getValue.applyAsLong(peer);
      }
    }
    Arrays.sort(values, 0, count);
    return count == 0 ? 0 : values[(count - 1) / 2];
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
  public void recordVote(SignedAttestation signed, LogView log) {
    recordSignature(signed);
    // A vote far ahead, or on another fork, does not count as taking part.
    UpdateId update = signed.attestation().update();
    UpdateId own = log.findId(update.height());
    if (own == null
        ? update.height() <= log.getId().height() + LedgerHead.WINDOW
        : own.equals(update)) {
      Peer peer = getPeer(signed.signer());
      peer.votedHeight = Math.max(peer.votedHeight, update.height());
    }
  }

  public long getVotedHeight(int member) {
    return getPeer(member).votedHeight;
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

  public PeerMessage.@Nullable Status findStatus(int participant) {
    return getPeer(participant).status;
  }

  /** Returns the peer's last heartbeat, if it has answered one of this process. */
  public PeerMessage.@Nullable Status findAnswer(int participant) {
    Peer peer = getPeer(participant);
    return peer.hasAnswered ? peer.status : null;
  }

  private boolean isRecent(Peer peer) {
    return peer.statusAtMicros >= clock.getTimeMicros() - timeouts.getActivityMicros();
  }

  /** Returns the peer's last heartbeat if that is recent. */
  public PeerMessage.@Nullable Status findRecentStatus(int participant) {
    Peer peer = getPeer(participant);
    return isRecent(peer) ? peer.status : null;
  }

  /** Returns the peer's last heartbeat if nothing suggests that it has failed since. */
  public PeerMessage.@Nullable Status findLiveStatus(int participant) {
    return getPeer(participant).isUnreachable ? null : findRecentStatus(participant);
  }

  /** Returns whether a live peer reports a queue, which lengthens the round trips to it. */
  public boolean hasQueuedPeer() {
    return peers.stream()
        .anyMatch(
            peer -> peer.status != null && isRecent(peer) && peer.status.capacity().hasQueue());
  }

  /** Returns how many members match. This node always does. */
  private int countMembers(Predicate<Peer> isMatch) {
    int count = 0;
    for (Peer peer : peers) {
      count += peer.isMember && (peer.id == self || isMatch.test(peer)) ? 1 : 0;
    }
    return count;
  }

  /** See {@link Leadership#hasMemberWithoutHistory}. */
  public boolean hasMemberWithoutHistory(boolean hasOwnHistory) {
    return countHistoryHolders(hasOwnHistory, _ -> true) < record.members().size();
  }

  /** See {@link Leadership#hasMajorityWithHistory}. */
  public boolean hasMajorityWithHistory(boolean hasOwnHistory) {
    return !hasMemberWithoutHistory(hasOwnHistory)
        || countHistoryHolders(hasOwnHistory, peer -> !peer.isUnreachable && isRecent(peer))
            >= record.getThresholds().majority();
  }

  private int countHistoryHolders(boolean hasOwnHistory, Predicate<Peer> isMatch) {
    int count =
        countMembers(peer -> peer.status != null && peer.status.hasHistory() && isMatch.test(peer));
    return hasOwnHistory || record.findSeat(self) == null ? count : count - 1;
  }

  /**
   * Returns whether a majority of the members says that it has lost its state. No update can commit
   * then, and a new one may conflict with a committed one that only a replaced store holds.
   */
  public boolean hasMajorityLostState() {
    int count = 0;
    for (Peer peer : peers) {
      count += peer.isMember && peer.status != null && peer.status.hasLostState() ? 1 : 0;
    }
    return count >= record.getThresholds().majority();
  }

  /** Returns how many members, this node included, have answered since it started. */
  public int countAnswers() {
    return countMembers(peer -> peer.hasAnswered);
  }

  /** Returns whether a majority of the members has a recent heartbeat. */
  public boolean isConnected() {
    return countMembers(this::isRecent) >= record.getThresholds().majority();
  }

  /**
   * Returns whether enough members to commit have sent a message lately. A saturated one's timers
   * run late, so its votes can be more recent than its heartbeats.
   */
  boolean isVoteThresholdHeard() {
    long sinceMicros = clock.getTimeMicros() - timeouts.getActivityMicros();
    return countMembers(peer -> isRecent(peer) || peer.messageAtMicros >= sinceMicros)
        >= record.getThresholds().voteThreshold();
  }

  /** Returns whether enough members to commit were heard after timeMicros, and not lost since. */
  boolean isVoteThresholdReachableAfter(long timeMicros) {
    return countMembers(peer -> peer.messageAtMicros > timeMicros && !peer.isUnreachable)
        >= record.getThresholds().voteThreshold();
  }

  /** Returns whether a majority of the members has sent any message after timeMicros. */
  boolean isMajorityHeardAfter(long timeMicros) {
    return countMembers(peer -> peer.messageAtMicros > timeMicros)
        >= record.getThresholds().majority();
  }

  /** Returns whether every member has sent a heartbeat since this table was created. */
  boolean areAllMembersKnown() {
    return countMembers(peer -> peer.status != null) == record.members().size();
  }

  /** Returns the members without a heartbeat for the absence timeout since sinceMicros. */
  public List<Integer> listAbsentMembers(long sinceMicros) {
    long maxMicros = clock.getTimeMicros() - timeouts.getAbsenceMicros();
    return sinceMicros > maxMicros
        ? List.of()
        : peers.stream()
            .filter(peer -> peer.isMember && peer.id != self && peer.statusAtMicros <= maxMicros)
            .map(peer -> peer.id)
            .toList();
  }
}
