package org.tarnwell.protocol.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/**
 * One operator with one quorum. The operator may also hold a seat.
 *
 * @param members in ascending order of operator id
 * @param registeredAt the first chain height at which its certificates count; 0 while FORMING
 * @param stoppedAt the chain height at which it was first frozen, ended or cancelled; else 0
 * @param drawSeed unused since format 2
 * @param start the parent of its first update; null while REGISTERED
 * @param end its last update, or its start if it has none; null unless ENDED. A {@link
 *     BaseDeclaration} can lower start and end
 * @param operatorAccount the key that holds the operator's money, if that is not operatorKey
 * @param endedAt the height at which it became ENDED; 0 if it has not, or did so in format 1
 */
public record EpochRecord(
    int ledger,
    int epoch,
    int operator,
    PublicKey operatorKey,
    List<Seat> members,
    State state,
    long registeredAt,
    long stoppedAt,
    Hash drawSeed,
    @Nullable UpdateId start,
    @Nullable UpdateId end,
    @Since(2) @Nullable PublicKey operatorAccount,
    @Since(2) long endedAt) {
  /** The order is part of the wire format. */
  public enum State {
    /** A new ledger's first quorum, drawn by the chain, of which not every member has accepted. */
    FORMING,
    /** A possible successor of the current epoch, to which no handover is on the chain yet. */
    REGISTERED,
    ACTIVE,
    FROZEN,
    ENDED,
    CANCELLED
  }

  public EpochRecord(
      int ledger,
      int epoch,
      int operator,
      PublicKey operatorKey,
      List<Seat> members,
      State state,
      long registeredAt,
      long stoppedAt,
      Hash drawSeed,
      @Nullable UpdateId start,
      @Nullable UpdateId end) {
    this(
        ledger,
        epoch,
        operator,
        operatorKey,
        members,
        state,
        registeredAt,
        stoppedAt,
        drawSeed,
        start,
        end,
        null,
        0);
  }

  /** Returns the key of the operator's chain account and of its wallet on the ledger. */
  public PublicKey getAccountKey() {
    return operatorAccount == null ? operatorKey : operatorAccount;
  }

  public Thresholds getThresholds() {
    return Thresholds.forMemberCount(members.size());
  }

  /** Returns the members' operator ids, in ascending order. */
  public List<Integer> listMembers() {
    return members.stream().map(Seat::operator).toList();
  }

  /** Returns the operator's id, then the other members'. */
  public List<Integer> listParticipants() {
    List<Integer> participants = new ArrayList<>(members.size() + 1);
    participants.add(operator);
    for (Seat seat : members) {
      if (seat.operator() != operator) {
        participants.add(seat.operator());
      }
    }
    return participants;
  }

  public @Nullable Seat findSeat(int operatorId) {
    for (Seat seat : members) {
      if (seat.operator() == operatorId) {
        return seat;
      }
    }
    return null;
  }

  /** Returns whether the signer is a member, or the operator signing a proposal. */
  public boolean hasSignerRole(SignedAttestation signed) {
    return findSeat(signed.signer()) != null
        || (signed.signer() == operator && signed.attestation().kind() == Attestation.Kind.PROPOSE);
  }

  /** Returns whether the chain at chainHeight showed it registered, and not frozen or ended. */
  public boolean isLiveAt(long chainHeight) {
    return state != State.FORMING
        && registeredAt <= chainHeight
        && (stoppedAt == 0 || chainHeight < stoppedAt);
  }

  /**
   * Returns the earlier epochs from that of its start on, whose ends a declared base may have
   * moved.
   */
  public IntStream streamEpochsSinceStart() {
    return start == null ? IntStream.empty() : IntStream.range(Math.max(1, start.epoch()), epoch);
  }

  /**
   * Returns whether later, a later epoch, shows that a declared base has lowered this record's end.
   */
  public boolean isOutdatedBy(EpochRecord later) {
    return end != null && later.start != null && end.height() > later.start.height();
  }

  /** Returns whether it ended so long before chainHeight that the chain ignores its signatures. */
  public boolean isRetiredAt(long chainHeight) {
    return state == State.ENDED
        && chainHeight > Math.max(stoppedAt, endedAt) + Limits.ENDED_EPOCH_BLOCKS;
  }
}
