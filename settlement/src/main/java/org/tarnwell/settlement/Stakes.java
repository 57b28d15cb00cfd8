package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.PublicKey;

/** Posts, seizes, unbonds, forfeits and awards stake. */
final class Stakes {
  /** How long an operator deposed for silence has to redeem its stake. */
  static final int REDEMPTION_BLOCKS = 30;

  /** How long released stake stays exposed to late fraud evidence. */
  static final int UNBONDING_BLOCKS = 30;

  private final ChainState state;
  private final SignatureCache signatures;

  Stakes(ChainState state, SignatureCache signatures) {
    this.state = state;
    this.signatures = signatures;
  }

  /** Takes amount from the account of epoch's operator, and returns it. */
  long postStake(EpochRecord epoch, long amount) {
    if (amount > 0) {
      state.adjustBalance(epoch.operatorKey(), -amount);
      addEvent(epoch.ledger(), epoch.epoch(), epoch.operator(), StakeEvent.Kind.POSTED, amount);
    }
    return amount;
  }

  /** Moves the stake of the current epoch into escrow. */
  void seizeStake(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    if (ledger.stake > 0) {
      addEvent(ledger.id, epoch.epoch(), epoch.operator(), StakeEvent.Kind.SEIZED, ledger.stake);
    }
    holdStake(ledger, HeldStake.Status.SEIZED, REDEMPTION_BLOCKS);
  }

  /** Starts to unbond the stake of the current epoch, whose operator is replaced without blame. */
  void unbondStake(LedgerState ledger) {
    holdStake(ledger, HeldStake.Status.UNBONDING, UNBONDING_BLOCKS);
  }

  private void holdStake(LedgerState ledger, HeldStake.Status status, int durationBlocks) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    if (ledger.heldStakes.stream().anyMatch(held -> held.epoch() == epoch.epoch())) {
      return;
    }
    List<Integer> beneficiaries =
        ledger.reports.isEmpty()
            ? epoch.listMembers()
            : TakeoverRules.listRevealers(ledger.reports);
    // An amount of 0 is held too, because fraud also forfeits the operator's liquidity.
    ledger.heldStakes.add(
        new HeldStake(
            epoch.epoch(),
            epoch.operator(),
            ledger.stake,
            status,
            state.getNextHeight() + durationBlocks,
            beneficiaries));
    ledger.stake = 0;
  }

  /** Releases the stake that the operator of a cancelled epoch posted, at the end of the block. */
  void releasePendingStake(LedgerState ledger, EpochRecord cancelled) {
    if (ledger.pendingStake > 0) {
      ledger.heldStakes.add(
          new HeldStake(
              cancelled.epoch(),
              cancelled.operator(),
              ledger.pendingStake,
              HeldStake.Status.UNBONDING,
              state.getNextHeight(),
              TakeoverRules.listRevealers(ledger.reports)));
    }
    ledger.pendingStake = 0;
  }

  @Nullable Effect prepareRedeem(Transaction.Redeem redeem) {
    EpochRecord epoch = state.requireEpoch(redeem.presence().ledger(), redeem.presence().epoch());
    signatures.requireValid(epoch.operatorKey(), redeem.presence(), redeem.signature());
    LedgerState ledger = state.requireLedger(epoch.ledger());
    HeldStake held =
        ledger.heldStakes.stream()
            .filter(stake -> stake.epoch() == epoch.epoch())
            .findFirst()
            .orElse(null);
    if (held == null || state.isConvicted(epoch.operator())) {
      throw new RefusedException(
          "ledger=" + ledger.id + " epoch=" + epoch.epoch() + " has no redeemable stake");
    }
    if (held.status() == HeldStake.Status.UNBONDING) {
      return null;
    }
    // Redeemed stake stays exposed for the longest report window, so that an operator cannot
    // escape fraud evidence by going silent first.
    long returnAt = held.deadline() - REDEMPTION_BLOCKS + BaseSelection.DISAGREEMENT_WINDOW_BLOCKS;
    return Effect.createDeferring(
        Priority.DEADLINE,
        ledger.id,
        () ->
            ledger.heldStakes.set(
                ledger.heldStakes.indexOf(held),
                new HeldStake(
                    held.epoch(),
                    held.operator(),
                    held.amount(),
                    HeldStake.Status.UNBONDING,
                    returnAt,
                    held.beneficiaries())));
  }

  /** Pays out the held stakes that are due, once their epoch has a successor. */
  void settleHeldStakes(LedgerState ledger, boolean isDeferred) {
    for (HeldStake held : List.copyOf(ledger.heldStakes)) {
      boolean isConvicted = state.isConvicted(held.operator());
      boolean isDue = isConvicted || (!isDeferred && state.getNextHeight() >= held.deadline());
      if (!isDue || held.epoch() == ledger.currentEpoch) {
        continue;
      }
      ledger.heldStakes.remove(held);
      if (isConvicted) {
        state.addVaultEvent(
            new VaultEvent(
                ledger.id,
                VaultEvent.Kind.FORFEIT_LIQUIDITY,
                0,
                state.operators.get(held.operator()).key(),
                null));
      }
      if (isConvicted || held.status() == HeldStake.Status.SEIZED) {
        forfeitStake(ledger, held);
      } else {
        returnStake(ledger, held.epoch(), held.operator(), held.amount());
      }
    }
  }

  private void returnStake(LedgerState ledger, int epoch, int operator, long amount) {
    if (amount > 0) {
      state.adjustBalance(state.operators.get(operator).key(), amount);
      addEvent(ledger.id, epoch, operator, StakeEvent.Kind.RETURNED, amount);
    }
  }

  private void forfeitStake(LedgerState ledger, HeldStake held) {
    if (held.amount() == 0) {
      return;
    }
    addEvent(ledger.id, held.epoch(), held.operator(), StakeEvent.Kind.FORFEITED, held.amount());
    List<Integer> recipients =
        held.beneficiaries().stream().filter(member -> !state.isConvicted(member)).toList();
    if (recipients.isEmpty()) {
      recipients = List.of(ledger.getCurrentEpoch().operator());
    }
    for (int index = 0; index < recipients.size(); index++) {
      long share =
          held.amount() / recipients.size() + (index < held.amount() % recipients.size() ? 1 : 0);
      addEvent(ledger.id, held.epoch(), recipients.get(index), StakeEvent.Kind.AWARDED, share);
      payIncome(state.operators.get(recipients.get(index)).key(), share);
    }
  }

  /** Pays an award or withdrawal to an account, less the stake that its ledgers still lack. */
  void payIncome(PublicKey account, long amount) {
    state.adjustBalance(account, amount);
    OperatorRecord operator = state.findOperatorByKey(account);
    if (operator == null || operator.convicted()) {
      return;
    }
    long remaining = amount;
    for (LedgerState ledger : state.ledgers) {
      EpochRecord epoch = ledger.getCurrentEpoch();
      if (epoch.operator() == operator.id() && epoch.state() == EpochRecord.State.ACTIVE) {
        long posted =
            postStake(epoch, Math.min(remaining, state.parameters.stakeAmount() - ledger.stake));
        ledger.stake += posted;
        remaining -= posted;
      }
    }
  }

  private void addEvent(int ledger, int epoch, int operator, StakeEvent.Kind kind, long amount) {
    state.blockStakeEvents.add(new StakeEvent(ledger, epoch, operator, kind, amount));
  }
}
