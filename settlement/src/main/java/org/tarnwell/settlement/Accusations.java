package org.tarnwell.settlement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;

/** Checks that a majority of a quorum accuses one participant, and applies the consequence. */
final class Accusations {
  private final ChainState state;
  private final SignatureCache signatures;
  private final Removals removals;
  private final Vacancies vacancies;

  Accusations(ChainState state, SignatureCache signatures, Removals removals, Vacancies vacancies) {
    this.state = state;
    this.signatures = signatures;
    this.removals = removals;
    this.vacancies = vacancies;
  }

  @Nullable Effect prepareAccuse(Transaction.Accuse transaction) {
    List<SignedAccusation> accusations = transaction.accusations();
    if (accusations.isEmpty()) {
      throw new RefusedException("accusationCount=0 is below a majority");
    }
    Accusation first = accusations.getFirst().accusation();
    EpochRecord epoch = state.requireStartedEpoch(first.ledger(), first.epoch());
    LedgerState ledger = state.requireLedger(first.ledger());
    if (epoch.epoch() != ledger.currentEpoch) {
      return null;
    }
    Set<Integer> accusers = new HashSet<>();
    for (SignedAccusation signed : accusations) {
      Accusation accusation = signed.accusation();
      Seat seat = epoch.findSeat(accusation.accuser());
      if (seat == null || !accusers.add(seat.operator()) || !hasSameSubject(first, accusation)) {
        throw new RefusedException(
            "expected distinct members' accusations of one subject, not STALL: " + accusation);
      }
      long height = state.getHeight();
      if (accusation.expiry() < height
          || accusation.expiry() > height + Accusation.MAX_EXPIRY_BLOCKS) {
        throw new RefusedException(
            "expiry=%d must be from %d to %d"
                .formatted(accusation.expiry(), height, height + Accusation.MAX_EXPIRY_BLOCKS));
      }
      signatures.requireValid(seat.key(), accusation, signed.signature());
    }
    int majority = epoch.getThresholds().majority();
    if (accusers.size() < majority) {
      throw new RefusedException(
          "accusationCount=" + accusers.size() + " is below majority=" + majority);
    }
    if (first.kind() == Accusation.Kind.ABSENCE) {
      return removals.prepareRemoval(ledger, first.accused());
    }
    if (first.accused() != epoch.operator()) {
      throw new RefusedException(
          "kind="
              + first.kind()
              + " must accuse operator="
              + epoch.operator()
              + ", not "
              + first.accused());
    }
    if (first.kind() == Accusation.Kind.MISSING_VOTES) {
      return removals.prepareMissingVotes(ledger, accusers);
    }
    boolean isCensorship =
        accusations.stream()
            .allMatch(signed -> signed.accusation().kind() == Accusation.Kind.CENSORSHIP);
    Vacancy.Cause cause = isCensorship ? Vacancy.Cause.CENSORSHIP : Vacancy.Cause.SILENCE;
    return Vacancies.isDeposed(ledger)
        ? null
        : Effect.createEffect(Priority.ROTATION, 0, () -> vacancies.vacateLedger(ledger, cause));
  }

  private static boolean hasSameSubject(Accusation first, Accusation other) {
    return other.ledger() == first.ledger()
        && other.epoch() == first.epoch()
        && other.accused() == first.accused()
        && other.kind() != Accusation.Kind.STALL
        && other.kind().getCharge() == first.kind().getCharge();
  }
}
