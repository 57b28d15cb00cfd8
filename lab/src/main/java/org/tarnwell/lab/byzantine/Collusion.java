package org.tarnwell.lab.byzantine;

import org.tarnwell.protocol.chain.EpochRecord;

/** What a Byzantine node knows about its accomplices. */
public interface Collusion {
  /** Misbehaves in every seat, and expects the first minority of a quorum to collude. */
  Collusion UNRESTRICTED = new Collusion() {};

  /** Returns whether the node misbehaves as a member of epoch. The answer must never change. */
  default boolean isCorruptSeat(EpochRecord epoch) {
    return true;
  }

  /** Returns whether the node misbehaves as a witness of that epoch of ledger. */
  default boolean isCorruptWitness(int ledger, int epoch) {
    return true;
  }

  /** Returns whether an equivocating operator shows both forks to member. */
  default boolean isAccomplice(EpochRecord epoch, int member) {
    return epoch.members().stream()
        .limit(epoch.members().size() / 2)
        .anyMatch(seat -> seat.operator() == member);
  }

  /** Returns whether certificates and double votes stay hidden from honest members for good. */
  default boolean hidesEvidence() {
    return false;
  }

  /** Accomplices make the same choice, because lies that agree close the window soonest. */
  default FalseHead chooseFalseHead(EpochRecord epoch) {
    return switch (Math.floorMod(epoch.operatorKey().hashCode() + epoch.epoch(), 6)) {
      case 0 -> FalseHead.START;
      case 1 -> FalseHead.INVENTED;
      case 4 -> FalseHead.TRUNCATED;
      case 5 -> FalseHead.SPLIT;
      default -> FalseHead.ECHOED;
    };
  }
}
