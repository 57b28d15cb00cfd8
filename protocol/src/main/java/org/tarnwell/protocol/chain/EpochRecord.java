package org.tarnwell.protocol.chain;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/**
 * One operator with one quorum.
 *
 * @param members in ascending order of operator id
 * @param registeredAt the first chain height at which its certificates count; 0 while FORMING
 * @param stoppedAt the chain height at which it was first frozen, ended or cancelled; else 0
 * @param drawSeed orders the candidates of a rotation
 * @param start the parent of its first update; null while REGISTERED
 * @param end its last update, or its start if it has none; null unless ENDED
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
    @Nullable UpdateId end) {
  /** The order is part of the wire format. */
  public enum State {
    /** A new ledger's first quorum, drawn by the chain, of which not every member has accepted. */
    FORMING,
    /** The successor of a rotation, whose handover is not yet on the chain. */
    REGISTERED,
    ACTIVE,
    FROZEN,
    ENDED,
    CANCELLED
  }

  public Thresholds getThresholds() {
    return Thresholds.forMemberCount(members.size());
  }

  /** Returns the members' operator ids, in ascending order. */
  public List<Integer> listMembers() {
    return members.stream().map(Seat::operator).toList();
  }

  /** Returns the operator's id, then the members'. */
  public List<Integer> listParticipants() {
    List<Integer> participants = new ArrayList<>(members.size() + 1);
    participants.add(operator);
    members.forEach(seat -> participants.add(seat.operator()));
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

  /** Returns whether a proposal's signer is the operator, or another attestation's is a member. */
  public boolean hasSignerRole(SignedAttestation signed) {
    return signed.attestation().kind() == Attestation.Kind.PROPOSE
        ? signed.signer() == operator
        : findSeat(signed.signer()) != null;
  }

  /** Returns whether the chain at chainHeight showed it registered, and not frozen or ended. */
  public boolean isLiveAt(long chainHeight) {
    return state != State.FORMING
        && registeredAt <= chainHeight
        && (stoppedAt == 0 || chainHeight < stoppedAt);
  }
}
