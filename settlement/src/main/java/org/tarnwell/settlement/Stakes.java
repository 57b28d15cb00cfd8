package org.tarnwell.settlement;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.PublicKey;

/** Posts, seizes, unbonds, forfeits and awards stake. */
final class Stakes {
  /** How long seized stake can be redeemed, and released stake stays exposed to late evidence. */
  static final int HOLD_BLOCKS = 30;

  /** One part in this many of a forfeited stake is awarded. The rest is burned. */
  static final int AWARD_DIVISOR = 5;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Seats seats;

  Stakes(ChainState state, SignatureCache signatures, Seats seats) {
    this.state = state;
    this.signatures = signatures;
    this.seats = seats;
  }

  /** Takes amount from the operator's account, and returns it. */
  long postStake(int ledger, int epoch, int operator, long amount) {
    if (amount > 0) {
      state.adjustBalance(state.getAccountKey(operator), -amount);
      addEvent(ledger, epoch, operator, StakeEvent.Kind.POSTED, amount);
    }
    return amount;
  }

  /** Moves the stake of the current epoch into escrow. */
  void seizeStake(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    if (ledger.stake > 0) {
      addEvent(ledger.id, epoch.epoch(), epoch.operator(), StakeEvent.Kind.SEIZED, ledger.stake);
    }
    holdStake(ledger, StakeRecord.Status.SEIZED);
  }

  /**
   * Replaces the operator's stake with its successor's. A resigning operator's starts to unbond.
   */
  void transferStake(LedgerState ledger) {
    if (!Vacancies.isDeposed(ledger)) {
      holdStake(ledger, StakeRecord.Status.UNBONDING);
      seats.vacateUnstakedSeats(ledger.getCurrentEpoch().operator());
    }
    ledger.stake = ledger.pendingStake;
    ledger.pendingStake = 0;
  }

  private void holdStake(LedgerState ledger, StakeRecord.Status status) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    // An amount of 0 is held too, because fraud also forfeits the operator's liquidity.
    if (findHeldStake(ledger, epoch.epoch()) == null) {
      ledger.heldStakes.add(
          new HeldStake(
              epoch.epoch(),
              epoch.operator(),
              ledger.stake,
              status,
              state.getNextHeight() + HOLD_BLOCKS,
              epoch.listMembers()));
      ledger.stake = 0;
    }
  }

  static @Nullable HeldStake findHeldStake(LedgerState ledger, int epoch) {
    return ledger.heldStakes.stream()
        .filter(held -> held.epoch() == epoch)
        .findFirst()
        .orElse(null);
  }

  @Nullable Effect prepareRedeem(Transaction.Redeem redeem) {
    EpochRecord epoch = state.requireEpoch(redeem.presence().ledger(), redeem.presence().epoch());
    signatures.requireValid(epoch.operatorKey(), redeem.presence(), redeem.signature());
    LedgerState ledger = state.requireLedger(epoch.ledger());
    HeldStake held = findHeldStake(ledger, epoch.epoch());
    if (held == null || state.isConvicted(epoch.operator())) {
      throw new RefusedException(
          "ledger=" + ledger.id + " epoch=" + epoch.epoch() + " has no redeemable stake");
    }
    // The deadline stays, so that an operator cannot escape fraud evidence by going silent first.
    return held.status() != StakeRecord.Status.SEIZED
        ? null
        : Effect.createDeferring(
            Priority.DEADLINE,
            ledger.id,
            () ->
                ledger.heldStakes.set(
                    ledger.heldStakes.indexOf(held), held.withStatus(StakeRecord.Status.REDEEMED)));
  }

  /** Pays out the held stakes that are due, once the ledger has another operator. */
  void settleHeldStakes(
      LedgerState ledger, boolean isDeferred, Confiscations.NonReporters nonReporters) {
    for (HeldStake held : List.copyOf(ledger.heldStakes)) {
      boolean isConvicted = state.isConvicted(held.operator());
      boolean isDue = isConvicted || (!isDeferred && state.getNextHeight() >= held.deadline());
      boolean isForfeited =
          isConvicted
              || held.status() == StakeRecord.Status.SEIZED
              || nonReporters.forfeiting().contains(held.operator());
      if (!isDue
          || (!isForfeited && nonReporters.blocked().contains(held.operator()))
          || (ledger.vacancy != null && held.epoch() >= ledger.vacancy.epoch)) {
        continue;
      }
      ledger.heldStakes.remove(held);
      if (isConvicted) {
        forfeitLiquidity(ledger, state.operators.get(held.operator()));
      }
      if (isForfeited) {
        forfeitStake(ledger, held);
        seats.vacateUnstakedSeats(held.operator());
        vacateWinnersSeat(ledger, held, ledger.getCurrentEpoch().operator());
      } else {
        returnStake(ledger, held);
      }
    }
  }

  /**
   * The loss of a full stake pays for this redraw, which deposing an operator must not get free.
   */
  void vacateWinnersSeat(LedgerState ledger, HeldStake forfeited, int winner) {
    if (forfeited.amount() == state.parameters.stakeAmount()) {
      Seats.vacateSeat(ledger, winner);
    }
  }

  private void forfeitLiquidity(LedgerState ledger, OperatorRecord operator) {
    Stream.of(operator.getAccountKey(), operator.key())
        .distinct()
        .forEach(
            key ->
                state.addVaultEvent(
                    new VaultEvent(ledger.id, VaultEvent.Kind.FORFEIT_LIQUIDITY, 0, key, null)));
  }

  private void returnStake(LedgerState ledger, HeldStake held) {
    if (held.amount() > 0) {
      state.adjustBalance(state.getAccountKey(held.operator()), held.amount());
      addEvent(ledger.id, held.epoch(), held.operator(), StakeEvent.Kind.RETURNED, held.amount());
    }
    if (held.status() == StakeRecord.Status.REDEEMED) {
      if (!state.isFormatTwo()) {
        state.accountBackedOperators.add(held.operator());
      }
      // The takeover was contested, so those who caused it must not keep their position.
      seats.redrawQuorum(ledger);
    }
  }

  /**
   * Makes a returned stake back its operator's seats from the account; runs at a block's end.
   * Vacating them at once would give those who deposed the operator free draws.
   */
  void enforceAccountBacking() {
    long stakeAmount = state.parameters.stakeAmount();
    for (int id : List.copyOf(state.accountBackedOperators)) {
      OperatorRecord operator = state.operators.get(id);
      if (!state.isBackedByAccount(operator)) {
        state.accountBackedOperators.remove(id);
      } else if (state.getAccount(operator.getAccountKey()).balance() < stakeAmount) {
        seats.vacateUnstakedSeats(id);
      }
    }
    if (state.hasFormatFiveRules()) {
      // Before format 5, a presence cancelled these vacancies.
      state.operators.stream()
          .filter(Stakes::needsAccountBacking)
          .map(OperatorRecord::id)
          .filter(id -> !state.accountBackedOperators.contains(id) && !isOperating(id))
          .forEach(seats::vacateUnstakedSeats);
    }
  }

  private boolean isOperating(int operator) {
    return state.ledgers.stream().anyMatch(ledger -> ledger.getNextOperator() == operator);
  }

  private static boolean needsAccountBacking(OperatorRecord operator) {
    return operator.seatCount() > 0 && operator.stakedLedgerCount() == 0;
  }

  private void forfeitStake(LedgerState ledger, HeldStake held) {
    if (held.amount() == 0) {
      return;
    }
    addEvent(ledger.id, held.epoch(), held.operator(), StakeEvent.Kind.FORFEITED, held.amount());
    List<Integer> recipients =
        held.beneficiaries().stream()
            .filter(member -> member != held.operator() && !state.isConvicted(member))
            .toList();
    long share = recipients.isEmpty() ? 0 : held.amount() / AWARD_DIVISOR / recipients.size();
    state.burned += held.amount() - share * recipients.size();
    if (share > 0) {
      for (int recipient : recipients) {
        addEvent(ledger.id, held.epoch(), recipient, StakeEvent.Kind.AWARDED, share);
        payIncome(state.getAccountKey(recipient), share);
      }
    }
  }

  /** Pays an award or withdrawal to an account, less the stake that its ledgers still lack. */
  void payIncome(PublicKey account, long amount) {
    state.adjustBalance(account, amount);
    OperatorRecord operator = state.findOperatorByKey(account);
    if (operator == null || operator.convicted() || !operator.getAccountKey().equals(account)) {
      return;
    }
    long remaining = amount;
    for (LedgerState ledger : state.ledgers) {
      if (ledger.getCurrentEpoch().operator() == operator.id() && ledger.vacancy == null) {
        long posted =
            postStake(
                ledger.id,
                ledger.currentEpoch,
                operator.id(),
                Math.min(remaining, state.parameters.stakeAmount() - ledger.stake));
        ledger.stake += posted;
        remaining -= posted;
      }
    }
  }

  private void addEvent(int ledger, int epoch, int operator, StakeEvent.Kind kind, long amount) {
    state.blockStakeEvents.add(new StakeEvent(ledger, epoch, operator, kind, amount));
  }
}
