package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.Accusation;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A member's timers for silence, censorship, stalls and dead members. They count only time in which
 * the member ran and heard a majority of the quorum.
 */
final class FaultDetector {
  /** After its own start a member waits this long for peers that it has not heard from yet. */
  private static final long MIN_START_GRACE_MICROS = 45_000_000;

  private static final int START_GRACE_BLOCKS = 4;

  /** A new epoch's newcomers get this many blocks to sync before a stall is declared. */
  private static final int NEW_EPOCH_STALL_BLOCKS = 3;

  private static final int MAX_STALL_DOUBLINGS = 4;

  private static final int HANDOVER_BLOCKS = 3;
  private static final int UNHEARD_OPERATOR_BLOCKS = 3;
  private static final int DEAD_MEMBER_BLOCKS = 3;
  private static final int SYNCING_MEMBER_BLOCKS = 12;

  /** A member is not voting if it lacks a vote for this node's head of this many ticks ago. */
  private static final int VOTE_SLACK_TICKS = 7;

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final Map<Integer, Long> notVotingMicros = new TreeMap<>();
  private final Deque<Long> recentHeadHeights = new ArrayDeque<>();
  private long frozenMicros;
  private long silentMicros;
  private long unsavedMicros;
  private long handoverMicros;
  private long unheardMicros;
  private long chainHeightAtProgress;
  private long chainHeightAtSave;
  private boolean hasSaved;
  private Accusation.@Nullable Kind observed;

  FaultDetector(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    chainHeightAtProgress = context.chain().getHeight();
    chainHeightAtSave = chainHeightAtProgress;
  }

  /** Handles a new valid update, lock or certificate. */
  void onProgress(Header header) {
    if (header.chainHeight() + 1 >= context.chain().getHeight()) {
      silentMicros = 0;
      chainHeightAtProgress = context.chain().getHeight();
    }
  }

  void onSaved() {
    hasSaved = true;
    unsavedMicros = 0;
    chainHeightAtSave = context.chain().getHeight();
  }

  void onTick(long elapsedMicros, boolean isHeartbeat) {
    if (session.isFrozen()) {
      frozenMicros += elapsedMicros;
      if (isFrozenAlone() && session.roster.isConnected()) {
        timeMembers(elapsedMicros);
      }
      return;
    }
    Accusation.Kind previous = observed;
    observed = null;
    if (!session.roster.isConnected() || !session.hasStarted() || session.hasHandedOver()) {
      silentMicros = 0;
      unsavedMicros = 0;
      handoverMicros = 0;
      unheardMicros = 0;
      notVotingMicros.clear();
      recentHeadHeights.clear();
      return;
    }
    timeMembers(elapsedMicros);
    observed = detectFault(elapsedMicros);
    if (isHeartbeat && session == replica.findLiveSession()) {
      replica.escalations.forwardAll();
    }
    if (observed != null && (isHeartbeat || observed != previous)) {
      session.freezer.accuseOperator(observed);
    }
  }

  private Accusation.@Nullable Kind detectFault(long elapsedMicros) {
    long blockMicros = context.getBlockMicros();
    PeerMessage.Status operator = session.roster.findRecentStatus(session.operator);
    // An operator that is alive and waits for votes, answers or a freeze could not have proposed.
    long certifiedHeight = session.getCertifiedHeight();
    boolean isOperatorBlocked =
        operator != null
            && (!operator.ready()
                || operator.head().height() > certifiedHeight
                || replica.head.getHeight() > certifiedHeight);
    unsavedMicros += elapsedMicros;
    boolean isSaving = unsavedMicros < blockMicros / 2;
    if ((isSaving || !isOperatorBlocked) && !isInStartGrace(session.operator)) {
      silentMicros += elapsedMicros;
    }
    boolean isCaughtUp = replica.head.getHeight() >= certifiedHeight;
    // The timers outlast the epoch, so a new quorum's wait for its first votes must not add to
    // them.
    boolean isAwaitingFirstSave = !hasSaved && replica.head.getHeight() > certifiedHeight;
    long watchedMicros =
        isSaving && isCaughtUp && !isAwaitingFirstSave && operator != null ? elapsedMicros : 0;
    // Censorship is timed only while the operator is heard, so an operator that saves updates but
    // withholds its heartbeats must lose its epoch some other way. A broken link looks the same.
    if (watchedMicros > 0) {
      unheardMicros = 0;
    } else if (isSaving && operator == null) {
      unheardMicros += elapsedMicros;
    }
    boolean isHandoverPending = replica.getRecord().pendingEpoch() > session.epoch;
    handoverMicros = isHandoverPending ? handoverMicros + watchedMicros : 0;
    long escalatedMicros = replica.escalations.advanceTimers(watchedMicros);
    escalatedMicros = Math.min(escalatedMicros, replica.operatorMicros += watchedMicros);

    long chainHeight = context.chain().getHeight();
    if (silentMicros >= Limits.SILENCE_BLOCKS * blockMicros
        && chainHeight > chainHeightAtProgress) {
      return Accusation.Kind.SILENCE;
    }
    if (watchedMicros > 0
        && (escalatedMicros > replica.escalations.getTimeoutMicros()
            || handoverMicros > HANDOVER_BLOCKS * blockMicros)) {
      return Accusation.Kind.CENSORSHIP;
    }
    boolean isStalled =
        isOperatorBlocked
            && unsavedMicros >= computeStallBlocks() * blockMicros
            && chainHeight > chainHeightAtSave
            && session.members.stream().noneMatch(this::isInStartGrace);
    return isStalled
            || unheardMicros > UNHEARD_OPERATOR_BLOCKS * blockMicros
            || (operator != null && operator.amnesia())
        ? Accusation.Kind.STALL
        : null;
  }

  /**
   * Returns the stall timeout. A takeover replaces a syncing newcomer by one that starts anew, so
   * while one syncs, the timeout doubles with each preceding epoch that saved nothing.
   */
  private int computeStallBlocks() {
    if (hasSaved) {
      return 1;
    }
    QuorumProof.Certificate certificate = replica.head.findCertificate();
    if (certificate == null || session.members.stream().noneMatch(this::isSyncing)) {
      return NEW_EPOCH_STALL_BLOCKS;
    }
    long unsavedEpochCount =
        IntStream.range(certificate.header().epoch() + 1, session.epoch)
            .mapToObj(number -> context.chain().findEpoch(replica.id, number))
            .filter(epoch -> epoch != null && epoch.state() != EpochRecord.State.CANCELLED)
            .limit(MAX_STALL_DOUBLINGS)
            .count();
    return NEW_EPOCH_STALL_BLOCKS << (int) unsavedEpochCount;
  }

  private boolean isSyncing(int member) {
    PeerMessage.Status status = session.roster.findRecentStatus(member);
    return status != null
        && !status.amnesia()
        && status.head().height() < session.getCertifiedHeight();
  }

  private boolean isInStartGrace(int peer) {
    long graceMicros =
        Math.max(MIN_START_GRACE_MICROS, START_GRACE_BLOCKS * context.getBlockMicros());
    return peer != context.self()
        && session.roster.findStatus(peer) == null
        && context.getTimeMicros() - context.startedAtMicros() < graceMicros
        // An epoch that began well after this node's start is no part of a whole-network restart.
        && session.getRecord().registeredAt() <= context.startChainHeight() + 1;
  }

  private void timeMembers(long elapsedMicros) {
    UpdateId head = replica.head.getId();
    recentHeadHeights.addLast(head.epoch() == session.epoch ? head.height() : 0);
    long expectedHeight =
        recentHeadHeights.size() > VOTE_SLACK_TICKS ? recentHeadHeights.removeFirst() : 0;
    for (int member : session.members) {
      PeerMessage.Status status = session.roster.findRecentStatus(member);
      boolean isVoting =
          member == context.self()
              || isInStartGrace(member)
              || (status != null
                  && !status.amnesia()
                  && session.roster.getVotedHeight(member) >= expectedHeight);
      if (isVoting) {
        notVotingMicros.remove(member);
      } else {
        notVotingMicros.merge(member, elapsedMicros, Long::sum);
      }
    }
  }

  /**
   * Returns the members to name in a report: those that are silent, have amnesia, or have sent no
   * valid vote on updates that have stayed unsaved. A live member is never named for lacking a vote
   * on a saved update, which this node may simply have missed.
   */
  List<Integer> listNotVoting() {
    Set<Integer> voters = listVerifiedVoters();
    // What kept this node from voting, such as unanswered handshakes, may hold for the others too.
    boolean areVotesOverdue =
        voters.contains(context.self())
            && recentHeadHeights.size() == VOTE_SLACK_TICKS
            && recentHeadHeights.getFirst() > session.getCertifiedHeight();
    List<Integer> notVoting = new ArrayList<>();
    for (int member : session.members) {
      PeerMessage.Status status = session.roster.findRecentStatus(member);
      if ((status == null || status.amnesia())
          ? notVotingMicros.containsKey(member)
          : areVotesOverdue && !voters.contains(member)) {
        notVoting.add(member);
      }
    }
    return notVoting;
  }

  /** Returns the members with a correctly signed vote on an unsaved update of this node's log. */
  private Set<Integer> listVerifiedVoters() {
    Set<Integer> voters = new HashSet<>();
    for (long height = replica.head.getHeight(); height > session.getCertifiedHeight(); height--) {
      UpdateId update = replica.head.findId(height);
      if (update == null) {
        break;
      }
      for (SignedAttestation signed : session.collector.listAttestations(update)) {
        if (signed.attestation().kind() == Attestation.Kind.VOTE
            && !voters.contains(signed.signer())
            && context.verifyAttestation(signed)) {
          voters.add(signed.signer());
        }
      }
    }
    return voters;
  }

  /**
   * Returns whether this member froze and no takeover followed. It can vote again only in a new
   * epoch, and the rotation to that may need its endorsement.
   */
  boolean isFrozenAlone() {
    return frozenMicros >= DEAD_MEMBER_BLOCKS * context.getBlockMicros()
        && session.getRecord().state() == EpochRecord.State.ACTIVE
        && session.freezer.listReports().size() < session.thresholds.majority();
  }

  /** Returns whether a member has not voted for so long that its seat should be rotated. */
  boolean isDead(int member) {
    PeerMessage.Status status = session.roster.findRecentStatus(member);
    if (member == context.self()
        ? session.getState().amnesia() || session.isFrozen()
        : status != null && status.amnesia()) {
      return true;
    }
    int limitBlocks =
        status != null && !status.ready() ? SYNCING_MEMBER_BLOCKS : DEAD_MEMBER_BLOCKS;
    return notVotingMicros.getOrDefault(member, 0L) >= limitBlocks * context.getBlockMicros();
  }

  /** Returns whether this member itself observes silence or censorship now. */
  boolean isOperatorUnresponsive() {
    return observed == Accusation.Kind.SILENCE || observed == Accusation.Kind.CENSORSHIP;
  }
}
