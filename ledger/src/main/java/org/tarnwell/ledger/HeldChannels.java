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
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The channels that await their repair after a declared base. A held channel processes and queues
 * no message, because a reused sequence number would make the repair impossible. After its release,
 * the repair lasts until the peer has delivered its unacknowledged credits again.
 */
final class HeldChannels {
  /** How long a held channel defers all spending, so that the repair finds the payers' balances. */
  static final int SPENDING_DELAY_BLOCKS = 3;

  /** An authenticated head of one direction's hash chain. */
  record Checkpoint(long sequence, Hash head) {}

  /** Why requests do not await a peer's repair. The order is part of the wire format. */
  enum Waiver {
    NONE,
    /** Surviving members hold every commit. It ends once any peer proves a lost message. */
    SURVIVORS,
    ADMINISTRATOR
  }

  /**
   * The repair of one channel.
   *
   * @param heldAt the chain height of the update that booked the newest declared base
   * @param base the ledger's head before the first declared base that holds this channel
   * @param guarantor the account of base's operator
   * @param approvedHead the administrator's substitute for a void certificate
   * @param sent the target of the outbound direction, then ever nearer checkpoints; empty until the
   *     peer's cursor is known
   * @param received the same for the inbound direction
   * @param cursorEpoch the peer's epoch that signed the newest cursor, or 0
   * @param pendingSequence that of the newest cursor
   * @param isReleased whether the channel is open again, and the repair awaits only the delivery of
   *     the messages up to pendingSequence
   */
  record Hold(
      int peer,
      long heldAt,
      UpdateId base,
      PublicKey guarantor,
      @Nullable Hash approvedHead,
      List<Checkpoint> sent,
      List<Checkpoint> received,
      @Since(5) int cursorEpoch,
      @Since(5) long pendingSequence,
      @Since(5) boolean isReleased,
      @Since(5) Waiver waiver) {
    static Hold createHold(
        int peer,
        long heldAt,
        UpdateId base,
        PublicKey guarantor,
        @Nullable Hash approvedHead,
        Waiver waiver) {
      return new Hold(
          peer, heldAt, base, guarantor, approvedHead, List.of(), List.of(), 0, 0, false, waiver);
    }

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

    /** Returns whether a request that this repair could contradict is refused at chainHeight. */
    boolean isAwaited(long chainHeight) {
      return waiver == Waiver.NONE || isInSpendingDelay(chainHeight);
    }

    boolean isInSpendingDelay(long chainHeight) {
      return chainHeight < heldAt + SPENDING_DELAY_BLOCKS;
    }

    Hold withCheckpoints(List<Checkpoint> newSent, List<Checkpoint> newReceived) {
      return new Hold(
          peer,
          heldAt,
          base,
          guarantor,
          approvedHead,
          newSent,
          newReceived,
          cursorEpoch,
          pendingSequence,
          isReleased,
          waiver);
    }

    Hold withCheckpoint(boolean isSent, Checkpoint checkpoint) {
      List<Checkpoint> extended = new ArrayList<>(getCheckpoints(isSent));
      extended.add(checkpoint);
      return isSent ? withCheckpoints(extended, received) : withCheckpoints(sent, extended);
    }

    Hold withCursor(int epoch, long newPendingSequence, boolean newIsReleased) {
      return new Hold(
          peer,
          heldAt,
          base,
          guarantor,
          approvedHead,
          sent,
          received,
          epoch,
          newPendingSequence,
          newIsReleased,
          waiver);
    }

    Hold withApproval(@Nullable Hash head, Waiver newWaiver) {
      return new Hold(
          peer,
          heldAt,
          base,
          guarantor,
          head,
          sent,
          received,
          cursorEpoch,
          pendingSequence,
          isReleased,
          newWaiver);
    }
  }

  /** In ascending order of peer. */
  @Domain(154)
  record HoldList(List<Hold> holds) {}

  private final UndoLog undoLog;
  private final NavigableMap<Integer, Hold> holds = new TreeMap<>();
  private @Nullable Hash cachedDigest;

  HeldChannels(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  boolean isEmpty() {
    return holds.isEmpty();
  }

  boolean isHeld(int peer) {
    Hold hold = findHold(peer);
    return hold != null && !hold.isReleased;
  }

  /** Each declared base holds every channel, so all holds have one heldAt. */
  boolean defersSpending(long chainHeight) {
    return !holds.isEmpty() && holds.firstEntry().getValue().isInSpendingDelay(chainHeight);
  }

  /** Returns whether an awaited repair may still use an id or charge a grant. */
  boolean mayRepeatDebit(long chainHeight) {
    return !holds.isEmpty()
        && holds.values().stream()
            .anyMatch(hold -> !hold.isReleased && hold.isAwaited(chainHeight));
  }

  /** Returns whether an awaited repair may still pay a payment request. */
  boolean mayRepeatCredit(long chainHeight) {
    return !holds.isEmpty()
        && holds.values().stream().anyMatch(hold -> hold.isAwaited(chainHeight));
  }

  /** Returns whether a void update may have accepted the credit of a released channel. */
  boolean isPendingCredit(int peer, long sequence) {
    Hold hold = findHold(peer);
    return hold != null && sequence <= hold.pendingSequence;
  }

  @Nullable Hold findHold(int peer) {
    return holds.isEmpty() ? null : holds.get(peer);
  }

  Hold getHold(int peer) {
    return Objects.requireNonNull(holds.get(peer), "hold of the peer's channel");
  }

  List<Hold> listHolds() {
    return List.copyOf(holds.values());
  }

  /**
   * A channel that is still held keeps its base, whose void updates the peer may have processed.
   * Likewise, the survivors of this declaration do not waive the repair of an earlier one.
   */
  void holdChannel(
      int peer, long chainHeight, UpdateId base, PublicKey guarantor, boolean hasSurvivors) {
    Hold old = holds.get(peer);
    Waiver waiver = !hasSurvivors ? Waiver.NONE : old == null ? Waiver.SURVIVORS : old.waiver;
    putHold(
        old == null || old.isReleased
            ? Hold.createHold(peer, chainHeight, base, guarantor, null, waiver)
            : Hold.createHold(
                peer, chainHeight, old.base, old.guarantor, old.approvedHead, waiver));
  }

  /** Has no effect on a channel without a repair. */
  void approveHead(int peer, Hash head) {
    Hold old = holds.get(peer);
    if (old != null) {
      putHold(old.withApproval(head, old.waiver));
    }
  }

  /** Has no effect on a channel without a repair. */
  void waiveRepair(int peer) {
    Hold old = holds.get(peer);
    if (old != null) {
      putHold(old.withApproval(old.approvedHead, Waiver.ADMINISTRATOR));
    }
  }

  void revokeSurvivorWaivers() {
    for (Hold hold : listHolds()) {
      if (hold.waiver == Waiver.SURVIVORS) {
        putHold(hold.withApproval(hold.approvedHead, Waiver.NONE));
      }
    }
  }

  /** Ends the repair of a released channel once it has processed its pending credits. */
  void removeIfComplete(int peer, long inboundSequence) {
    Hold hold = findHold(peer);
    if (hold != null && hold.isReleased && inboundSequence >= hold.pendingSequence) {
      setHold(peer, null);
    }
  }

  void putHold(Hold hold) {
    setHold(hold.peer(), hold);
  }

  private void setHold(int peer, @Nullable Hold hold) {
    Hold old = hold == null ? holds.remove(peer) : holds.put(peer, hold);
    undoLog.addAction(() -> setHold(peer, old));
    cachedDigest = null;
  }

  /** Returns null if no channel has a repair. */
  @Nullable Hash computeDigest() {
    if (cachedDigest == null && !holds.isEmpty()) {
      cachedDigest = Hashing.hashRecord(new HoldList(listHolds()));
    }
    return cachedDigest;
  }
}
