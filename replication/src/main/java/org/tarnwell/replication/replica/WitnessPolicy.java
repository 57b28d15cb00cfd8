package org.tarnwell.replication.replica;

import java.util.List;
import java.util.function.LongSupplier;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.WitnessWriter;

/**
 * Decides when the leader of one view writes its locks to the witnesses, and when it relays the
 * members' acknowledgements.
 */
final class WitnessPolicy {
  private final NodeContext context;
  private final SigningRules rules;
  private final PeerTable peers;
  private final WitnessWriter writer;
  private final LongSupplier getTimeoutMicros;
  private final List<Integer> members;
  private final int view;

  /** Writes continue until every member has acknowledged a lock of this height. */
  private long overdueHeight;

  /** Whether a lock's certificate has been overdue since the last unanimous one. */
  private boolean isRelaying;

  WitnessPolicy(
      NodeContext context,
      SigningRules rules,
      PeerTable peers,
      WitnessWriter writer,
      LongSupplier getTimeoutMicros) {
    this.context = context;
    this.rules = rules;
    this.peers = peers;
    this.writer = writer;
    this.getTimeoutMicros = getTimeoutMicros;
    members = rules.getRecord().listMembers();
    view = rules.getView().view();
  }

  /** Handles the highest proof, which is new to this view. */
  void onProof() {
    if (rules.getState().proof() instanceof QuorumProof.Lock lock) {
      if (isAnyMemberUnavailable()) {
        // A member that returns must first catch up.
        overdueHeight = lock.header().height();
      }
      if (isRelaying || isAcknowledgementMissing(overdueHeight)) {
        writer.requestWrite();
      }
      if (isRelaying && !isAcknowledgementMissing(rules.getCertifiedHeight())) {
        requestAcknowledgements(lock);
      }
      scheduleTimeout(rules.getProofHeight(), getTimeoutMicros.getAsLong());
    }
  }

  /** Writes every lock until each member has acknowledged one at height. */
  void writeUntilAcknowledged(long height) {
    overdueHeight = Math.max(overdueHeight, height);
  }

  private boolean isAcknowledgementMissing(long height) {
    return members.stream().anyMatch(member -> rules.getLockedHeight(member) < height);
  }

  void onUnanimity() {
    isRelaying = false;
  }

  void onMemberReset() {
    writer.requestWrite();
  }

  boolean isAnyMemberUnavailable() {
    return members.stream().anyMatch(this::isUnavailable);
  }

  private boolean isUnavailable(int member) {
    PeerMessage.Status status = peers.findLiveStatus(member);
    return member != context.self() && (status == null || !status.ready());
  }

  /**
   * A member can acknowledge to the leader alone, so only a certificate shows that the others did
   * not need the witnesses.
   */
  private void scheduleTimeout(long height, long timeoutMicros) {
    context.host().scheduleTask(timeoutMicros, () -> onTimeout(height, timeoutMicros));
  }

  private void onTimeout(long height, long timeoutMicros) {
    if (height <= rules.getCertifiedHeight()
        || !rules.isOpen()
        || rules.getView().view() != view
        || !(rules.getState().proof() instanceof QuorumProof.Lock lock)) {
      return;
    }
    isRelaying = true;
    overdueHeight = height;
    writer.requestWrite();
    requestAcknowledgements(lock);
    if (height == rules.getProofHeight()) {
      scheduleTimeout(
          height, Math.max(timeoutMicros, Math.min(2 * timeoutMicros, context.getTickMicros())));
    }
  }

  /** Serves a member that is behind, or that lacks another one's vote or acknowledgement. */
  private void requestAcknowledgements(QuorumProof.Lock lock) {
    context.broadcastMessage(members, new PeerMessage.RequestLocked(lock.header().ledger(), lock));
  }
}
