package org.tarnwell.replication.replica;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Attestation.Kind;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** A member's votes and co-signatures. Each is signed only after what it depends on is durable. */
final class Voter {
  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private long voteRequestedHeight;
  private long cosignRequestedHeight;
  private @Nullable SignedAttestation newestVote;
  private @Nullable SignedAttestation newestCosignature;
  private long votedHeightAtLastTick;

  Voter(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
  }

  /** Votes for the updates up to the head, and co-signs those up to the lock. */
  void vote() {
    if (!session.canAttest() || replica.head.getId().epoch() != session.epoch) {
      return;
    }
    long lockedHeight = getLockedHeight();
    // A proof of another fork opens no window.
    long proofHeight = lockedHeight < 0 ? session.getCertifiedHeight() : session.getProofHeight();
    long voteHeight =
        Math.min(replica.head.getHeight(), proofHeight + Limits.MAX_UNCERTIFIED_UPDATES);
    boolean isCosignDue =
        lockedHeight > Math.max(cosignRequestedHeight, session.getCertifiedHeight());
    if (voteHeight <= voteRequestedHeight && !isCosignDue) {
      return;
    }
    voteRequestedHeight = Math.max(voteRequestedHeight, voteHeight);
    cosignRequestedHeight = Math.max(cosignRequestedHeight, lockedHeight);
    context
        .host()
        .sync(
            () -> {
              attestThrough(Kind.VOTE, voteHeight);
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
    long first = getHeight(kind == Kind.VOTE ? newestVote : newestCosignature) + 1;
    // A vote for a certified head is still sent, so that a slow member is not taken for dead.
    long floor = session.getCertifiedHeight() + 1;
    first = Math.max(first, kind == Kind.VOTE ? Math.min(floor, lastHeight) : floor);
    first = Math.max(first, lastHeight - Limits.MAX_UNCERTIFIED_UPDATES);
    for (long height = first; height <= lastHeight && session.canAttest(); height++) {
      UpdateId id = replica.head.findId(height);
      if (id == null || id.epoch() != session.epoch) {
        continue;
      }
      SignedAttestation signed = session.attest(kind, id);
      PeerMessage message = new PeerMessage.Attest(replica.id, signed);
      if (kind == Kind.VOTE) {
        newestVote = signed;
        context.broadcast(session.members, message);
      } else {
        newestCosignature = signed;
        context.send(session.operator, message);
      }
      session.collector.add(signed);
    }
  }

  private static long getHeight(@Nullable SignedAttestation signed) {
    return signed == null ? 0 : signed.attestation().update().height();
  }

  /** Repeats the newest signatures to everyone if an update has stayed unsaved for a tick. */
  void repair() {
    boolean isStuck = votedHeightAtLastTick > session.getCertifiedHeight();
    votedHeightAtLastTick = getHeight(newestVote);
    if (!isStuck || session.isClosed()) {
      return;
    }
    if (session.findProof() instanceof QuorumProof.Lock lock) {
      context.broadcast(session.members, new PeerMessage.Certified(replica.id, lock));
    }
    for (SignedAttestation signed : Arrays.asList(newestVote, newestCosignature)) {
      if (signed != null && getHeight(signed) > session.getCertifiedHeight()) {
        context.broadcast(session.participants, new PeerMessage.Attest(replica.id, signed));
      }
    }
  }
}
