package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.LockAcknowledgement;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Passes signed acknowledgements of a lock through the leader, on its request. Otherwise one broken
 * link between two members would stop a quorum of 3.
 */
final class AcknowledgementRelay {
  private final NodeContext context;
  private final SigningRules rules;

  /** The height of each member's last acknowledgement that this node has relayed in this tick. */
  private final Map<Integer, Long> relayedHeights = new HashMap<>();

  private PeerMessage.@Nullable SignedLocked signed;

  /** The height of the lock whose signed acknowledgement the leader awaits, or 0. */
  private long requestedHeight;

  AcknowledgementRelay(NodeContext context, SigningRules rules) {
    this.context = context;
    this.rules = rules;
  }

  void onTick() {
    relayedHeights.clear();
  }

  void onRequest(int peer, long height) {
    if (peer == rules.getLeader()) {
      requestedHeight = height;
      sendIfRequested();
    }
  }

  /** Signs only what this member has already acknowledged, and each height once. */
  void sendIfRequested() {
    long height = rules.getLockedHeight(context.self());
    if (requestedHeight <= rules.getCertifiedHeight() || height <= rules.getCertifiedHeight()) {
      return;
    }
    EpochRecord epoch = rules.getRecord();
    if (signed == null || signed.acknowledgement().height() < height) {
      LockAcknowledgement own = new LockAcknowledgement(epoch.ledger(), epoch.epoch(), height);
      signed =
          new PeerMessage.SignedLocked(
              epoch.ledger(), context.self(), own, context.signRecord(own));
    }
    context.sendMessage(rules.getLeader(), signed);
  }

  void onSignedAcknowledgement(int peer, PeerMessage.SignedLocked message) {
    LockAcknowledgement acknowledgement = message.acknowledgement();
    int signer = message.signer();
    long height = acknowledgement.height();
    if (acknowledgement.ledger() != rules.getRecord().ledger()
        || rules.getRecord().findSeat(signer) == null) {
      return;
    }
    if (peer == signer) {
      // One relay per lock and tick bounds what a member can make the leader send.
      if (rules.getLeader() == context.self()
          && height <= rules.getProofHeight()
          && height > relayedHeights.getOrDefault(signer, rules.getCertifiedHeight())) {
        relayedHeights.put(signer, height);
        context.broadcastMessage(
            rules.getRecord().listMembers().stream().filter(member -> member != signer).toList(),
            message);
      }
    } else if (peer == rules.getLeader()
        && signer != context.self()
        && height > rules.getLockedHeight(signer)
        && context.verifySignature(signer, acknowledgement, message.signature())) {
      rules.applyMemberAcknowledgement(signer, height);
    }
  }
}
