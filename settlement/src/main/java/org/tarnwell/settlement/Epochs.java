package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.EndorsedConfiguration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** The state transitions of epochs, and the rules for configurations and rotations. */
final class Epochs {
  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;
  private final Signer chainSigner;

  Epochs(ChainState state, SignatureCache signatures, Stakes stakes, Signer chainSigner) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
    this.chainSigner = chainSigner;
  }

  @Nullable Effect prepareRotation(Transaction.Rotation rotation) {
    Configuration configuration = rotation.configuration().configuration();
    if (isRegistered(configuration)) {
      return null;
    }
    LedgerState ledger = state.requireLedger(configuration.ledger());
    EpochRecord current = ledger.getCurrentEpoch();
    if (current.state() != EpochRecord.State.ACTIVE
        || ledger.pendingEpoch != 0
        || configuration.base() != null) {
      throw new RefusedException(
          "a rotation needs state=ACTIVE, pendingEpoch=0 and no base; ledger="
              + ledger.id
              + " has state="
              + current.state()
              + " and pendingEpoch="
              + ledger.pendingEpoch);
    }
    requireValid(rotation.configuration(), ledger);
    long requiredStake =
        configuration.operator() == current.operator() ? 0 : state.parameters.stakeAmount();
    state.requireBalance(state.requireOperator(configuration.operator()).key(), requiredStake);
    long soundMemberCount =
        current.members().stream()
            .filter(seat -> state.operators.get(seat.operator()).isEligible())
            .filter(
                seat ->
                    configuration.members().stream()
                        .anyMatch(member -> member.acceptance().operator() == seat.operator()))
            .count();
    // The weakest quorum is the one with the fewest sound members beyond its vote threshold.
    return Effect.createEffect(
        Priority.ROTATION,
        current.getThresholds().voteThreshold() - soundMemberCount,
        () -> {
          EpochRecord successor = registerEpoch(configuration);
          ledger.pendingEpoch = successor.epoch();
          ledger.pendingStake = stakes.postStake(successor, requiredStake);
        });
  }

  /** Returns whether the chain has registered exactly this operator and quorum under its number. */
  boolean isRegistered(Configuration configuration) {
    EpochRecord epoch = state.findEpoch(configuration.ledger(), configuration.epoch());
    return epoch != null
        && epoch.state() != EpochRecord.State.CANCELLED
        && epoch.operator() == configuration.operator()
        && epoch.members().equals(listSeats(configuration));
  }

  /** Checks a configuration's numbers, size, endorsements and acceptances, but not its draw. */
  void requireValid(EndorsedConfiguration endorsed, LedgerState ledger) {
    Configuration configuration = endorsed.configuration();
    EpochRecord current = ledger.getCurrentEpoch();
    if (configuration.previousEpoch() != current.epoch()
        || configuration.epoch() != ledger.getNextEpoch()) {
      throw new RefusedException(
          "configuration has previousEpoch=%d and epoch=%d; expected %d and %d"
              .formatted(
                  configuration.previousEpoch(),
                  configuration.epoch(),
                  current.epoch(),
                  ledger.getNextEpoch()));
    }
    int memberCount = configuration.members().size();
    if (!SeatDraw.isValidQuorumSize(memberCount) || memberCount > ledger.published.quorumSize()) {
      throw new RefusedException(
          "memberCount="
              + memberCount
              + " must be 3, 5 or 7 and at most quorumSize="
              + ledger.published.quorumSize());
    }
    OperatorRecord operator = state.requireOperator(configuration.operator());
    if (operator.convicted()) {
      throw new RefusedException("operator=" + operator.id() + " is convicted");
    }
    int majority = current.getThresholds().majority();
    if (endorsed.endorsements().size() < majority) {
      throw new RefusedException(
          "endorsementCount=" + endorsed.endorsements().size() + " is below majority=" + majority);
    }
    signatures.requireValid(
        QuorumChecks.listMemberChecks(
            Hashing.hashRecord(configuration), endorsed.endorsements(), current),
        "endorsement list");
    if (endorsed.operatorSignature() != null) {
      signatures.requireValid(operator.key(), configuration, endorsed.operatorSignature());
    } else if (configuration.base() != null || operator.id() != current.operator()) {
      throw new RefusedException(
          "the configuration lacks the signature of operator=" + operator.id());
    }
    int previousMember = -1;
    for (SignedAcceptance signed : configuration.members()) {
      SeatAcceptance acceptance = signed.acceptance();
      if (acceptance.ledger() != ledger.id
          || acceptance.epoch() != configuration.epoch()
          || acceptance.operator() <= previousMember
          || acceptance.operator() == operator.id()) {
        throw new RefusedException(
            "acceptance of member="
                + acceptance.operator()
                + " must name this ledger and epoch, be in ascending order, and not be the operator's");
      }
      previousMember = acceptance.operator();
      signatures.requireValid(
          state.requireOperator(previousMember).key(), acceptance, signed.signature());
    }
  }

  private List<Seat> listSeats(Configuration configuration) {
    return configuration.members().stream()
        .map(SignedAcceptance::acceptance)
        .map(
            member ->
                new Seat(
                    member.operator(),
                    state.requireOperator(member.operator()).key(),
                    member.commitment()))
        .toList();
  }

  EpochRecord registerEpoch(Configuration configuration) {
    EpochRecord epoch =
        new EpochRecord(
            configuration.ledger(),
            configuration.epoch(),
            configuration.operator(),
            state.operators.get(configuration.operator()).key(),
            listSeats(configuration),
            EpochRecord.State.REGISTERED,
            state.getNextHeight(),
            0,
            Lottery.drawRandomness(chainSigner, configuration.ledger(), configuration.epoch(), 0),
            null,
            null);
    state.putEpoch(epoch);
    return epoch;
  }

  /**
   * Ends the current epoch at base and activates its successor, which has posted successorStake.
   */
  void activateSuccessor(
      LedgerState ledger, EpochRecord successor, UpdateId base, long successorStake) {
    EpochRecord current = ledger.getCurrentEpoch();
    if (successor.operator() != current.operator()) {
      stakes.unbondStake(ledger);
    }
    stopEpoch(current, EpochRecord.State.ENDED, base);
    state.putEpoch(
        new EpochRecord(
            ledger.id,
            successor.epoch(),
            successor.operator(),
            successor.operatorKey(),
            successor.members(),
            EpochRecord.State.ACTIVE,
            successor.registeredAt(),
            0,
            successor.drawSeed(),
            base,
            null));
    ledger.stake += successorStake;
    ledger.currentEpoch = successor.epoch();
    ledger.pendingEpoch = 0;
    ledger.pendingStake = 0;
    ledger.certified = base;
    ledger.reports = List.of();
    ledger.outcome = null;
    ledger.timerStartedAt = 0;
  }

  /** Activates the pending epoch. A fraud verdict on the frozen old epoch freezes it at once. */
  void completeHandover(LedgerState ledger, UpdateId handover) {
    boolean hasFraudVerdict =
        ledger.isFrozen() && state.isConvicted(ledger.getCurrentEpoch().operator());
    activateSuccessor(ledger, ledger.getEpoch(ledger.pendingEpoch), handover, ledger.pendingStake);
    if (hasFraudVerdict) {
      freezeEpoch(ledger);
    }
  }

  void freezeEpoch(LedgerState ledger) {
    stopEpoch(ledger.getCurrentEpoch(), EpochRecord.State.FROZEN, null);
  }

  void cancelPendingEpoch(LedgerState ledger) {
    if (ledger.pendingEpoch != 0) {
      EpochRecord pending = ledger.getEpoch(ledger.pendingEpoch);
      stopEpoch(pending, EpochRecord.State.CANCELLED, null);
      stakes.releasePendingStake(ledger, pending);
      ledger.pendingEpoch = 0;
    }
  }

  private void stopEpoch(EpochRecord epoch, EpochRecord.State newState, @Nullable UpdateId end) {
    state.putEpoch(
        new EpochRecord(
            epoch.ledger(),
            epoch.epoch(),
            epoch.operator(),
            epoch.operatorKey(),
            epoch.members(),
            newState,
            epoch.registeredAt(),
            epoch.stoppedAt() == 0 ? state.getNextHeight() : epoch.stoppedAt(),
            epoch.drawSeed(),
            epoch.start(),
            end));
  }
}
