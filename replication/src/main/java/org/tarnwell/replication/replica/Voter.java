package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Attestation.Kind;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A member's prevotes, votes and co-signatures. Each is signed only after what it depends on is
 * durable. An update gets a prevote, for the unanimous path, unless the locked path is requested.
 */
final class Voter {
  /** The operator passes certificates on once a tick, so an older unsaved update is stuck. */
  private static final int STUCK_TICKS = 3;

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;

  private final Map<Kind, SignedAttestation> newest = new EnumMap<>(Kind.class);
  private final Deque<Long> headHeightsAtTicks = new ArrayDeque<>();
  private long lockRequestedHeight;
  private long prevoteSyncHeight;
  private long voteSyncHeight;
  private long cosignSyncHeight;
  private long sharedPrevoteHeight;

  Voter(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    lockRequestedHeight = context.settings().tuning().unanimousPath() ? 0 : Long.MAX_VALUE;
  }

  /** Returns whether the update at height takes the locked path. */
  boolean needsVote(long height) {
    return height <= lockRequestedHeight;
  }

  void requestLock(long throughHeight) {
    lockRequestedHeight = Math.max(lockRequestedHeight, throughHeight);
    sendVotes();
  }

  /** Prevotes or votes for the updates up to the head, and co-signs those up to the lock. */
  void sendVotes() {
    if (!session.canAttest() || replica.head.getId().epoch() != session.epoch) {
      return;
    }
    long certifiedHeight = session.getCertifiedHeight();
    long lockedHeight = getLockedHeight();
    // A proof of another fork opens no window.
    long proofHeight = lockedHeight < 0 ? certifiedHeight : session.getProofHeight();
    long lastHeight =
        Math.min(replica.head.getHeight(), proofHeight + Limits.MAX_UNCERTIFIED_UPDATES);
    long checkedHeight = replica.deferredChecks.getCheckedHeight();
    if (checkedHeight < Math.min(lastHeight, lockRequestedHeight)) {
      replica.deferredChecks.checkAll();
    }
    long voteHeight = Math.min(Math.min(lastHeight, lockRequestedHeight), checkedHeight);
    long prevoteHeight = needsVote(lastHeight) ? 0 : lastHeight;
    if (prevoteHeight <= prevoteSyncHeight
        && voteHeight <= voteSyncHeight
        && lockedHeight <= Math.max(cosignSyncHeight, certifiedHeight)) {
      return;
    }
    prevoteSyncHeight = Math.max(prevoteSyncHeight, prevoteHeight);
    voteSyncHeight = Math.max(voteSyncHeight, voteHeight);
    cosignSyncHeight = Math.max(cosignSyncHeight, lockedHeight);
    context
        .host()
        .syncStore(
            () -> {
              attestThrough(Kind.VOTE, voteHeight);
              attestThrough(Kind.PREVOTE, prevoteHeight);
              attestThrough(Kind.COSIGN, lockedHeight);
            });
  }

  /** Returns the height of the proof if the log contains it, 0 if unknown, -1 if it conflicts. */
  private long getLockedHeight() {
    QuorumProof proof = session.findProof();
    Header own = proof == null ? null : replica.head.findHeader(proof.header().height());
    if (proof == null || own == null) {
      return 0;
    }
    return own.equals(proof.header()) ? own.height() : -1;
  }

  private void attestThrough(Kind kind, long lastHeight) {
    // A certified head still gets a vote, so that a slow member is not taken for dead.
    long floor = session.getCertifiedHeight() + 1;
    long first =
        Math.max(getHeight(kind) + 1, kind == Kind.COSIGN ? floor : Math.min(floor, lastHeight));
    first = Math.max(first, lastHeight - Limits.MAX_UNCERTIFIED_UPDATES);
    if (kind == Kind.PREVOTE) {
      first = Math.max(first, getHeight(Kind.VOTE) + 1);
    }
    for (long height = first; height <= lastHeight && session.canAttest(); height++) {
      UpdateId id = replica.head.findId(height);
      if (id == null || id.epoch() != session.epoch || height <= getHeight(kind)) {
        continue;
      }
      SignedAttestation signed = session.signAttestation(kind, id);
      newest.put(kind, signed);
      List<Integer> recipients = kind == Kind.VOTE ? session.members : List.of(session.operator);
      context.broadcastMessage(
          recipients,
          new PeerMessage.Attest(replica.id, signed, replica.outbound.tags.createTags(signed)));
      session.collector.addAttestation(signed);
    }
  }

  private long getHeight(Kind kind) {
    SignedAttestation signed = newest.get(kind);
    return signed == null ? 0 : signed.attestation().update().height();
  }

  /** Shows the other members, which otherwise get no prevotes, that this one takes part. */
  void sharePrevote() {
    SignedAttestation prevote = newest.get(Kind.PREVOTE);
    if (prevote != null && getHeight(Kind.PREVOTE) > sharedPrevoteHeight) {
      sharedPrevoteHeight = getHeight(Kind.PREVOTE);
      context.broadcastMessage(session.members, new PeerMessage.Attest(replica.id, prevote));
    }
  }

  /** Takes the locked path, and repeats its signatures to everyone, for a stuck update. */
  void retryStuckUpdates() {
    UpdateId head = replica.head.getId();
    headHeightsAtTicks.addLast(head.epoch() == session.epoch ? head.height() : 0);
    if (headHeightsAtTicks.size() < STUCK_TICKS
        || headHeightsAtTicks.removeFirst() <= session.getCertifiedHeight()
        || session.isClosed()) {
      return;
    }
    requestLock(head.height());

    if (session.findProof() instanceof QuorumProof.Lock lock) {
      context.broadcastMessage(session.members, new PeerMessage.Certified(replica.id, lock));
    }
    for (Kind kind : List.of(Kind.VOTE, Kind.COSIGN)) {
      SignedAttestation signed = newest.get(kind);
      if (signed != null && getHeight(kind) > session.getCertifiedHeight()) {
        context.broadcastMessage(session.participants, new PeerMessage.Attest(replica.id, signed));
      }
    }
  }
}
