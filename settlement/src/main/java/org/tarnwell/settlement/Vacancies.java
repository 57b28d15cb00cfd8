package org.tarnwell.settlement;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Succession;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;

/** Changes a ledger's operator while it keeps serving: vacancy, reveals, lottery and succession. */
final class Vacancies {
  /** How long the lottery waits for a missing secret. */
  static final int REVEAL_BLOCKS = 2;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;
  private final Signer chainSigner;

  Vacancies(ChainState state, SignatureCache signatures, Stakes stakes, Signer chainSigner) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
    this.chainSigner = chainSigner;
  }

  /** Returns whether the ledger is vacated with blame, so that its stake has been seized. */
  static boolean isDeposed(LedgerState ledger) {
    return ledger.vacancy != null && ledger.vacancy.cause != Vacancy.Cause.RESIGNATION;
  }

  /** Opens a vacancy, or raises the cause of the open one, whose lottery continues. */
  VacancyState vacateLedger(LedgerState ledger, Vacancy.Cause cause) {
    if (cause != Vacancy.Cause.RESIGNATION && !isDeposed(ledger)) {
      stakes.seizeStake(ledger);
    }
    VacancyState vacancy = ledger.vacancy;
    if (vacancy == null) {
      vacancy = new VacancyState(cause, ledger.currentEpoch, state.getNextHeight());
      ledger.vacancy = vacancy;
    } else if (cause.compareTo(vacancy.cause) > 0) {
      vacancy.cause = cause;
    }
    return vacancy;
  }

  /** Vacates every ledger of operator as after its silence. */
  void deposeOperator(int operator) {
    for (LedgerState ledger : state.ledgers) {
      if (!ledger.isForming()
          && ledger.getCurrentEpoch().operator() == operator
          && !isDeposed(ledger)) {
        vacateLedger(ledger, Vacancy.Cause.SILENCE);
      }
    }
  }

  @Nullable Effect prepareReveal(Transaction.Reveal reveal) {
    EpochRecord epoch = state.requireEpoch(reveal.ledger(), reveal.epoch());
    VacancyState vacancy = state.requireLedger(reveal.ledger()).vacancy;
    if (vacancy == null || vacancy.epoch != epoch.epoch() || !vacancy.isRevealOpen()) {
      return null;
    }
    Map<Integer, Hash> secrets = new TreeMap<>();
    for (RevealedSecret revealed : reveal.secrets()) {
      Seat seat = epoch.findSeat(revealed.member());
      if (seat == null
          || !Lottery.isCommitted(seat, revealed.secret())
          || secrets.put(seat.operator(), revealed.secret()) != null) {
        throw new RefusedException(
            "secret of member=" + revealed.member() + " is repeated or matches no commitment");
      }
    }
    return vacancy.secrets.keySet().containsAll(secrets.keySet())
        ? null
        : Effect.createDeferring(
            Priority.DEADLINE, epoch.ledger(), () -> vacancy.secrets.putAll(secrets));
  }

  /** Draws the ranking of the frozen epoch's vacancy, if any, with the secrets in its reports. */
  void rankReporters(LedgerState ledger) {
    VacancyState vacancy = ledger.vacancy;
    if (vacancy == null || !vacancy.isRevealOpen() || vacancy.epoch != ledger.currentEpoch) {
      return;
    }
    for (Report report : ledger.reports) {
      Seat seat = Objects.requireNonNull(ledger.getCurrentEpoch().findSeat(report.member()));
      if (report.secret() != null && Lottery.isCommitted(seat, report.secret())) {
        vacancy.secrets.put(seat.operator(), report.secret());
      }
    }
    drawRanking(ledger, vacancy);
  }

  /**
   * Draws the ranking when it is due, and extends it when it is exhausted; runs at a block's end.
   */
  void advanceLottery(LedgerState ledger, boolean isDeferred) {
    VacancyState vacancy = ledger.vacancy;
    if (vacancy == null || vacancy.hasSuccessor()) {
      return;
    }
    if (vacancy.isRevealOpen()) {
      boolean isComplete =
          listCandidates(ledger, vacancy.epoch).noneMatch(seat -> isWithholder(vacancy, seat));
      if (!isComplete
          && (isDeferred || state.getNextHeight() < vacancy.vacatedAt + REVEAL_BLOCKS)) {
        return;
      }
      drawRanking(ledger, vacancy);
    }
    vacancy.ranking.stream().filter(state::isConvicted).forEach(vacancy.passed::add);
    if (vacancy.toRecord().isExhausted(state.getNextHeight())) {
      // The ranked members may all be dead or Byzantine, so withholders and newcomers follow them.
      appendRanks(ledger, vacancy, listCandidates(ledger, ledger.currentEpoch));
    }
  }

  private void drawRanking(LedgerState ledger, VacancyState vacancy) {
    vacancy.rankedAt = state.getNextHeight() + 1;
    appendRanks(
        ledger,
        vacancy,
        listCandidates(ledger, vacancy.epoch).filter(seat -> !isWithholder(vacancy, seat)));
    ledger.heldStakes.replaceAll(
        held ->
            held.epoch() >= vacancy.epoch
                ? held.withBeneficiaries(List.copyOf(vacancy.ranking))
                : held);
  }

  private void appendRanks(LedgerState ledger, VacancyState vacancy, Stream<Seat> candidates) {
    List<Integer> unranked =
        candidates.map(Seat::operator).filter(member -> !vacancy.ranking.contains(member)).toList();
    if (!unranked.isEmpty()) {
      Hash randomness =
          Lottery.drawRandomness(chainSigner, ledger.id, vacancy.epoch, state.getNextHeight());
      Hash seed =
          Lottery.computeSeed(ledger.id, vacancy.epoch, vacancy.secrets.values(), randomness);
      vacancy.ranking.addAll(
          new SeatPools(state).sortRanking(ledger, Lottery.shuffleOperators(seed, unranked)));
    }
  }

  private Stream<Seat> listCandidates(LedgerState ledger, int epoch) {
    int operator = ledger.getCurrentEpoch().operator();
    return ledger.getEpoch(epoch).members().stream()
        .filter(seat -> seat.operator() != operator && !state.isConvicted(seat.operator()));
  }

  private static boolean isWithholder(VacancyState vacancy, Seat seat) {
    return seat.hasCommitment() && !vacancy.secrets.containsKey(seat.operator());
  }

  /** The effect's urgency is the negated rank, so that the lowest queued rank succeeds. */
  @Nullable Effect prepareSucceed(Transaction.Succeed transaction) {
    Succession succession = transaction.succession();
    LedgerState ledger = state.requireLedger(succession.ledger());
    OperatorRecord operator = state.requireOperator(succession.operator());
    VacancyState vacancy = ledger.vacancy;
    if (vacancy == null || vacancy.hasSuccessor() || succession.epoch() < vacancy.epoch) {
      return null;
    }
    int rank = vacancy.ranking.indexOf(operator.id());
    if (rank < 0 || operator.convicted() || succession.epoch() > ledger.currentEpoch) {
      throw new RefusedException(
          "expected an unconvicted operator of ranking="
              + vacancy.ranking
              + " and a started epoch: "
              + succession);
    }
    signatures.requireValid(operator.key(), succession, transaction.signature());
    Vacancy record = vacancy.toRecord();
    long stakeAmount = state.parameters.stakeAmount();
    long stake = Math.min(stakeAmount, state.getAccount(operator.getAccountKey()).balance());
    boolean isStakeWaived = isDeposed(ledger) && record.isExhausted(state.getHeight());
    if (!succession.accepts() || (stake < stakeAmount && !isStakeWaived)) {
      return vacancy.passed.contains(operator.id())
          ? null
          : Effect.createEffect(
              Priority.ROTATION, Integer.MIN_VALUE, () -> vacancy.passed.add(operator.id()));
    }
    if (!record.isTurnOpen(operator.id(), state.getHeight())) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE, "the turn of rank=" + rank + " has not come");
    }
    // A successor with its full stake precedes every one without.
    long urgency = -(rank + (stake < stakeAmount ? (long) vacancy.ranking.size() : 0));
    return Effect.createEffect(
        Priority.ROTATION,
        urgency,
        () -> {
          vacancy.successor = operator.id();
          ledger.pendingStake =
              stakes.postStake(ledger.id, ledger.getNextEpoch(), operator.id(), stake);
          // A convicted operator's forfeiture is certain, so the seat needs no rotation of its own.
          ledger.heldStakes.stream()
              .filter(held -> held.epoch() >= vacancy.epoch && state.isConvicted(held.operator()))
              .forEach(held -> stakes.vacateWinnersSeat(ledger, held, operator.id()));
        });
  }
}
