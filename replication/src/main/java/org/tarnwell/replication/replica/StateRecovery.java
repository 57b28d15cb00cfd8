package org.tarnwell.replication.replica;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.Synchronizer;

/**
 * Decides when a member that lost its state may report (docs/protocol.md, "Restart and disk loss").
 * A majority of intact members holds every committed update. With fewer, any participant, newcomer
 * or former participant may hold the last copy of one, so the member waits for all of them. The
 * stores that it has moved aside count as one more peer.
 */
final class StateRecovery {
  /** Where a peer's log ends, relative to this node's. */
  private enum Position {
    UNKNOWN,
    AHEAD,
    CONTAINED,
    FORKED
  }

  private final ReplicaParts parts;
  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;

  /** Whether the intact members' logs conflict with a lock or certificate that this node holds. */
  private boolean areIntactLogsRefuted;

  private List<Integer> loggedPeers = List.of();

  StateRecovery(ReplicaParts parts, SigningRules rules, PeerTable peers) {
    this.parts = parts;
    this.rules = rules;
    this.peers = peers;
    context = parts.context;
    log = parts.log;
  }

  /** Returns whether this node is a frozen member that lost its state, and has yet to report. */
  private boolean isRecovering() {
    return rules.getState().hasLostState()
        && rules.isMember()
        && rules.isFrozen()
        && rules.getState().report() == null;
  }

  boolean hasRecovered() {
    return rules.getState().hasLostState()
        && log.findLedger() != null
        && (hasIntactMajority() || listAwaitedPeers().isEmpty());
  }

  private boolean hasIntactMajority() {
    return listIntactMembers().stream().filter(this::isCaughtUp).count()
        >= rules.getRecord().getThresholds().majority();
  }

  private List<Integer> listAwaitedPeers() {
    return Stream.of(
            Stream.of(context.self()).filter(_ -> !isCaughtUpWithQuarantinedStores()),
            listPeers().stream().filter(peer -> !isCaughtUp(peer) || isContested(peer)),
            listOutsideHolders().stream().filter(holder -> !isCaughtUpWithHolder(holder)))
        .flatMap(awaited -> awaited)
        .toList();
  }

  /** Returns the head of a store that was moved aside if that may be committed, else the log's. */
  UpdateId getOwnHead() {
    UpdateId head = parts.quarantinedHistory.findMissingHead(rules.getState().proof());
    if (head == null) {
      return log.getId();
    }
    boolean isRuledOut =
        getPosition(context.self(), head) == Position.FORKED
            && (head.height() <= rules.getProofHeight()
                || rulesOutCommit(countIntactMembers(Position.CONTAINED)));
    return isRuledOut ? log.getId() : head;
  }

  /**
   * Returns the highest certified height that this node's stores may hold. No peer catches up with
   * Long.MAX_VALUE, which stands for an unknown height.
   */
  long getOwnCertifiedHeight() {
    return mayHideLastCopy() ? Long.MAX_VALUE : parts.quarantinedHistory.getCertifiedHeight();
  }

  /** Returns whether a damaged store may hide a committed update that no intact member holds. */
  private boolean mayHideLastCopy() {
    return parts.quarantinedHistory.hasUnknownHead() && !rulesOutCommit(listIntactMembers().size());
  }

  private boolean isCaughtUpWithQuarantinedStores() {
    return !mayHideLastCopy()
        && getOwnHead().equals(log.getId())
        && !parts.quarantinedHistory.hasProofAbove(rules.getProofHeight());
  }

  private List<Integer> listPeers() {
    return rules.listParticipants().stream().filter(this::isAwaitable).toList();
  }

  private boolean isAwaitable(int peer) {
    return peer != context.self()
        && !context.submitter().isConvicted(peer)
        && !context.settings().lostOperators().contains(peer);
  }

  /**
   * Returns the nodes outside this epoch that may hold a newer update of it than this node does.
   * They append only committed updates, so their certificates describe their logs.
   */
  private List<Integer> listOutsideHolders() {
    Certificate certificate = log.findCertificate();
    long chainHeight =
        Math.max(
            rules.getRecord().registeredAt(),
            certificate == null ? 0 : certificate.header().chainHeight());
    return log.getEpochs().listParticipantsSince(chainHeight).stream()
        .filter(holder -> !peers.isParticipant(holder) && isAwaitable(holder))
        .toList();
  }

  private @Nullable UpdateId findCertifiedHead(int holder) {
    Synchronizer.CertifiedHead head = parts.synchronizer.findCertifiedHead(holder);
    return head == null
            || context.getTimeMicros() - head.receivedAtMicros()
                > context.getTimeouts().getActivityMicros()
        ? null
        : head.update();
  }

  /** The chain has decided the earlier epochs, and a former participant's log may be void there. */
  private boolean isCaughtUpWithHolder(int holder) {
    UpdateId head = findCertifiedHead(holder);
    return head != null
        && (head.epoch() < rules.getRecord().epoch()
            || (head.height() <= rules.getProofHeight() && log.containsUpdate(head)));
  }

  /** Fetches from this node's stores that were moved aside, once the peers supply no commit. */
  void pollQuarantinedStores() {
    if (rules.getState().hasLostState()
        && log.isCertificateOverdue()
        && getOwnHead().height() > log.getHeight()
        && !hasIntactMajority()
        && !defersFetch(context.self())) {
      parts.synchronizer.fetchUpdates(context.self());
    }
  }

  /** Asks the nodes that send no heartbeats in this epoch for their certificates and updates. */
  void pollOutsideHolders() {
    if (!isRecovering() || hasIntactMajority()) {
      return;
    }
    for (int holder : listOutsideHolders()) {
      if (findCertifiedHead(holder) != null && !isCaughtUpWithHolder(holder)) {
        parts.synchronizer.fetchUpdates(holder);
      }
      parts.synchronizer.requestCertifiedHead(holder);
    }
  }

  private List<Integer> listIntactMembers() {
    return listPeers().stream().filter(this::isIntactMember).toList();
  }

  private boolean isIntactMember(int peer) {
    PeerMessage.Status status = peers.findAnswer(peer);
    return status != null && !status.hasLostState() && rules.getRecord().findSeat(peer) != null;
  }

  /** A peer with a certificate of a later epoch stays ahead until its handover ends this one. */
  private boolean isCaughtUp(int peer) {
    PeerMessage.Status status = peers.findAnswer(peer);
    return status != null
        && status.certifiedHeight() <= rules.getProofHeight()
        && getPosition(peer) != Position.AHEAD;
  }

  private Position getPosition(int peer) {
    PeerMessage.Status status = peers.findAnswer(peer);
    return status == null ? Position.UNKNOWN : getPosition(peer, status.head());
  }

  private Position getPosition(int peer, UpdateId head) {
    if (head.height() > log.getHeight()) {
      return parts.synchronizer.isForked(peer) ? Position.FORKED : Position.AHEAD;
    }
    return log.containsUpdate(head) ? Position.CONTAINED : Position.FORKED;
  }

  /** Returns whether so many intact members lack an update that it cannot have been committed. */
  private boolean rulesOutCommit(long intactCount) {
    Thresholds thresholds = rules.getRecord().getThresholds();
    return intactCount > thresholds.memberCount() - thresholds.voteThreshold();
  }

  /** Returns whether peer's log conflicts with this node's, and either may be the committed one. */
  private boolean isContested(int peer) {
    PeerMessage.Status status = peers.findAnswer(peer);
    return status != null
        && status.head().height() > rules.getProofHeight()
        && getPosition(peer) == Position.FORKED
        && !(areIntactLogsRefuted && isIntactMember(peer))
        && !rulesOutCommit(countIntactMembers(Position.CONTAINED));
  }

  private long countIntactMembers(Position position) {
    return listIntactMembers().stream().filter(member -> getPosition(member) == position).count();
  }

  /**
   * Leaves a fork that the intact members rule out. An update of the unanimous path is in all their
   * logs, and reaches the base only if the recovered reports name it too.
   */
  void abandonForkIfDiverged() {
    if (!isRecovering() || areIntactLogsRefuted) {
      return;
    }
    long forkedCount = countIntactMembers(Position.FORKED);
    if (forkedCount == listIntactMembers().size()
        && rulesOutCommit(forkedCount)
        && listPeers().stream().noneMatch(peer -> getPosition(peer) == Position.UNKNOWN)) {
      areIntactLogsRefuted = !parts.writer.dropUnprovenUpdates(rules);
    }
  }

  /** Returns whether an intact member's updates must enter the log before those of peer. */
  boolean defersFetch(int peer) {
    return isRecovering() && !isIntactMember(peer) && countIntactMembers(Position.AHEAD) > 0;
  }

  /** Names the nodes that delay this member's report, whenever they change. */
  void logAwaitedPeers() {
    List<Integer> awaited = isRecovering() && !hasRecovered() ? listAwaitedPeers() : List.of();
    if (!awaited.isEmpty() && !awaited.equals(loggedPeers)) {
      context
          .host()
          .logEvent(
              "recovery_waiting",
              log.getLedgerId(),
              "epoch=" + rules.getRecord().epoch() + " operators=" + awaited);
    }
    loggedPeers = awaited;
  }
}
