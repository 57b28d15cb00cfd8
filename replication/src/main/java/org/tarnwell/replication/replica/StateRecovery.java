package org.tarnwell.replication.replica;

import java.util.List;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Decides when a member that lost its state may report (docs/protocol.md, "Restart and disk loss").
 * A majority of intact members holds every committed update. With fewer, any participant may hold
 * the last copy of one, so the member waits for all of them.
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
    return listPeers().stream().filter(peer -> !isCaughtUp(peer) || isContested(peer)).toList();
  }

  private List<Integer> listPeers() {
    return rules.listParticipants().stream()
        .filter(
            peer ->
                peer != context.self()
                    && !context.submitter().isConvicted(peer)
                    && !context.settings().lostOperators().contains(peer))
        .toList();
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
    if (status == null) {
      return Position.UNKNOWN;
    }
    UpdateId head = status.head();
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

  /** Names the participants that delay this member's report, whenever they change. */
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
