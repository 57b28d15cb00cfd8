package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The channels that await their repair after a declared base. A held channel processes and queues
 * no message, because a reused sequence number would make the repair impossible.
 */
final class HeldChannels {
  /** How long a held channel defers all spending, so that the repair finds the payers' balances. */
  static final int SPENDING_DELAY_BLOCKS = 3;

  /** An authenticated head of one direction's hash chain. */
  record Checkpoint(long sequence, Hash head) {}

  /**
   * One held channel.
   *
   * @param heldAt the chain height of the update that booked the newest declared base
   * @param base the ledger's head before the first declared base that holds this channel
   * @param guarantor the account of base's operator
   * @param approvedHead the administrator's substitute for a void certificate
   * @param sent the target of the outbound direction, then ever nearer checkpoints; empty until the
   *     peer's cursor is known
   * @param received the same for the inbound direction
   */
  record Hold(
      int peer,
      long heldAt,
      UpdateId base,
      PublicKey guarantor,
      @Nullable Hash approvedHead,
      List<Checkpoint> sent,
      List<Checkpoint> received) {
    List<Checkpoint> getCheckpoints(boolean isSent) {
      return isSent ? sent : received;
    }

    @Nullable RepairTarget findTarget() {
      return sent.isEmpty()
          ? null
          : new RepairTarget(
              sent.getFirst().sequence(),
              sent.getFirst().head(),
              received.getFirst().sequence(),
              received.getFirst().head());
    }

    Hold withCheckpoints(List<Checkpoint> newSent, List<Checkpoint> newReceived) {
      return new Hold(peer, heldAt, base, guarantor, approvedHead, newSent, newReceived);
    }

    Hold withCheckpoint(boolean isSent, Checkpoint checkpoint) {
      List<Checkpoint> extended = new ArrayList<>(getCheckpoints(isSent));
      extended.add(checkpoint);
      return isSent ? withCheckpoints(extended, received) : withCheckpoints(sent, extended);
    }
  }

  /** In ascending order of peer. */
  @Domain(154)
  record HoldList(List<Hold> holds) {}

  private final NavigableMap<Integer, Hold> holds = new TreeMap<>();
  private @Nullable Hash cachedDigest;

  boolean isEmpty() {
    return holds.isEmpty();
  }

  boolean isHeld(int peer) {
    return !holds.isEmpty() && holds.containsKey(peer);
  }

  /** Each declared base holds every channel, so all holds have one heldAt. */
  boolean defersSpending(long chainHeight) {
    return !holds.isEmpty()
        && chainHeight < holds.firstEntry().getValue().heldAt() + SPENDING_DELAY_BLOCKS;
  }

  @Nullable Hold findHold(int peer) {
    return holds.get(peer);
  }

  Hold getHold(int peer) {
    return Objects.requireNonNull(holds.get(peer), "hold of the peer's channel");
  }

  List<Hold> listHolds() {
    return List.copyOf(holds.values());
  }

  /**
   * A channel that is still held keeps its base, whose void updates the peer may have processed.
   */
  void holdChannel(int peer, long chainHeight, UpdateId base, PublicKey guarantor) {
    Hold old = holds.get(peer);
    putHold(
        old == null
            ? new Hold(peer, chainHeight, base, guarantor, null, List.of(), List.of())
            : new Hold(
                peer,
                chainHeight,
                old.base,
                old.guarantor,
                old.approvedHead,
                List.of(),
                List.of()));
  }

  /** Has no effect on a channel that is not held. */
  void approveHead(int peer, Hash head) {
    Hold old = holds.get(peer);
    if (old != null) {
      putHold(new Hold(peer, old.heldAt, old.base, old.guarantor, head, old.sent, old.received));
    }
  }

  void putHold(Hold hold) {
    holds.put(hold.peer(), hold);
    cachedDigest = null;
  }

  void removeHold(int peer) {
    holds.remove(peer);
    cachedDigest = null;
  }

  /** Returns null if no channel is held. */
  @Nullable Hash computeDigest() {
    if (cachedDigest == null && !holds.isEmpty()) {
      cachedDigest = Hashing.hashRecord(new HoldList(listHolds()));
    }
    return cachedDigest;
  }
}
