package org.tarnwell.settlement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Opens a chain that format 1 wrote. Its blocks ran under other rules, so they are not executed
 * again: each is signed and lists its changes, from which the state follows.
 */
final class Format1Migration {
  private final ChainState state;
  private final Seats seats;
  private final Vacancies vacancies;
  private final Freezes freezes;

  Format1Migration(ChainState state, Seats seats, Vacancies vacancies, Freezes freezes) {
    this.state = state;
    this.seats = seats;
    this.vacancies = vacancies;
    this.freezes = freezes;
  }

  /** Applies the changes of the next block, which has format 1. */
  void importBlock(Block block) {
    block.operators().forEach(state::putOperator);
    Map<Integer, LedgerRecord> previous = new HashMap<>();
    for (LedgerRecord record : block.ledgers()) {
      if (!state.hasLedger(record.id())) {
        state.ledgers.add(
            new LedgerState(record, UpdateId.createOrigin(record.id()), state.archive));
      } else {
        LedgerState ledger = state.ledgers.get(record.id());
        previous.put(record.id(), ledger.published);
        ledger.adoptRecord(record);
      }
    }
    block.epochs().forEach(this::importEpoch);
    for (LedgerState ledger : state.ledgers) {
      importStakes(
          ledger,
          previous.get(ledger.id),
          block.stakeEvents().stream().filter(event -> event.ledger() == ledger.id).toList());
    }
    block.transactions().forEach(this::importTransaction);
    state.poolBalance = block.poolBalance();
    state.checkConservation();
    state.acceptBlock(block);
  }

  private void importEpoch(EpochRecord epoch) {
    LedgerState ledger = state.ledgers.get(epoch.ledger());
    EpochRecord before = ledger.findEpoch(epoch.epoch());
    state.putEpoch(epoch);
    boolean wasStarted =
        before != null
            && before.state() != EpochRecord.State.REGISTERED
            && before.state() != EpochRecord.State.FORMING;
    if (epoch.epoch() == ledger.currentEpoch && !wasStarted) {
      ledger.certified = Objects.requireNonNull(epoch.start());
      ledger.reports = List.of();
      ledger.timerStartedAt = ledger.isForming() ? state.getNextHeight() : 0;
    }
  }

  /** before is the ledger's record before the block, if the block changed it. */
  private void importStakes(
      LedgerState ledger, @Nullable LedgerRecord before, List<StakeEvent> events) {
    long total =
        (before == null ? ledger.stake : before.stake())
            + ledger.pendingStake
            + sumHeldStakes(ledger);
    if (before != null
        && before.pendingEpoch() != 0
        && ledger.pendingStake > 0
        && ledger.getEpoch(before.pendingEpoch()).state() == EpochRecord.State.CANCELLED) {
      holdStake(ledger, before.pendingEpoch(), ledger.pendingStake, StakeRecord.Status.UNBONDING);
    }
    for (StakeEvent event : events) {
      PublicKey account = state.getAccountKey(event.operator());
      switch (event.kind()) {
        case POSTED -> {
          state.adjustBalance(account, -event.amount());
          total += event.amount();
        }
        case SEIZED -> holdStake(ledger, event.epoch(), event.amount(), StakeRecord.Status.SEIZED);
        case AWARDED -> state.adjustBalance(account, event.amount());
        case FORFEITED, RETURNED -> {
          state.adjustBalance(
              account, event.kind() == StakeEvent.Kind.RETURNED ? event.amount() : 0);
          ledger.heldStakes.removeIf(held -> held.epoch() == event.epoch());
          total -= event.amount();
        }
      }
    }
    ledger.pendingStake =
        ledger.getNewestEpoch().operator() == ledger.getCurrentEpoch().operator()
            ? 0
            : state.parameters.stakeAmount();
    // Unbonding has no event: it is the stake that is no longer anywhere else.
    long unbonding = total - ledger.stake - ledger.pendingStake - sumHeldStakes(ledger);
    if (before != null && unbonding > 0) {
      EpochRecord last =
          ledger
              .epochs
              .subList(before.currentEpoch() - 1, ledger.currentEpoch - 1)
              .reversed()
              .stream()
              .filter(
                  epoch ->
                      epoch.state() == EpochRecord.State.ENDED
                          && epoch.operator() != ledger.getCurrentEpoch().operator()
                          && events.stream()
                              .noneMatch(
                                  event ->
                                      event.epoch() == epoch.epoch()
                                          && event.kind() == StakeEvent.Kind.SEIZED))
              .findFirst()
              .orElseThrow();
      holdStake(ledger, last.epoch(), unbonding, StakeRecord.Status.UNBONDING);
    }
  }

  private static long sumHeldStakes(LedgerState ledger) {
    return ledger.heldStakes.stream().mapToLong(HeldStake::amount).sum();
  }

  private void holdStake(LedgerState ledger, int number, long amount, StakeRecord.Status status) {
    EpochRecord epoch = ledger.getEpoch(number);
    ledger.heldStakes.add(
        new HeldStake(
            number,
            epoch.operator(),
            amount,
            status,
            state.getNextHeight() + Stakes.HOLD_BLOCKS,
            epoch.listMembers()));
  }

  private void importTransaction(Transaction transaction) {
    switch (transaction) {
      case Transaction.Order order -> importOrder(order.order());
      case Transaction.Anchor anchor -> importCertificate(anchor.certificate());
      case Transaction.AddCertificate addition -> importCertificate(addition.certificate());
      case Transaction.Withdrawal withdrawal -> {
        Result.WalletEntry entry = (Result.WalletEntry) withdrawal.proof().result();
        QuorumProof.Certificate certificate = withdrawal.proof().header().certificate();
        importCertificate(certificate);
        state.ledgers.get(certificate.header().ledger()).paidWithdrawals.add(entry.computeHash());
        state.adjustBalance(Objects.requireNonNull(entry.counterparty()).key(), entry.amount());
      }
      case Transaction.Freeze freeze -> importReports(freeze.reports());
      case Transaction.Redeem redeem ->
          state
              .ledgers
              .get(redeem.presence().ledger())
              .heldStakes
              .replaceAll(
                  held ->
                      held.epoch() == redeem.presence().epoch()
                          ? held.withStatus(StakeRecord.Status.UNBONDING)
                          : held);
      default -> {
        // The block's records contain the whole effect.
      }
    }
  }

  private void importOrder(AccountOrder order) {
    long spent =
        switch (order.instruction()) {
          case AccountOrder.Pay pay -> {
            state.adjustBalance(pay.recipient(), pay.amount());
            yield pay.amount();
          }
          case AccountOrder.Deposit deposit -> deposit.amount();
          case AccountOrder.AddLiquidity liquidity -> liquidity.amount();
          case AccountOrder.OpenLedger opening -> opening.liquidity();
          default -> 0;
        };
    state.putAccount(
        new AccountState(
            order.account(),
            state.getAccount(order.account()).balance() - spent,
            order.nonce() + 1,
            Hashing.hashRecord(order)));
  }

  private void importCertificate(QuorumProof.Certificate certificate) {
    Header header = certificate.header();
    LedgerState ledger = state.ledgers.get(header.ledger());
    if (header.epoch() == ledger.currentEpoch && header.height() > ledger.certified.height()) {
      ledger.certified = header.computeId();
    }
  }

  private void importReports(List<SignedReport> reports) {
    Report first = reports.getFirst().report();
    LedgerState ledger = state.ledgers.get(first.ledger());
    if (first.epoch() == ledger.currentEpoch) {
      ledger.reports = Freezes.mergeReports(ledger, reports);
      if (ledger.timerStartedAt == 0
          && ledger.reports.size() >= ledger.getCurrentEpoch().getThresholds().majority()) {
        ledger.timerStartedAt = state.getNextHeight();
      }
    }
  }

  /** Derives what format 2 adds to the state. Runs in its first block, which may be block 1. */
  void upgradeState() {
    for (LedgerState ledger : state.ledgers) {
      EpochRecord newest = ledger.getNewestEpoch();
      ledger.seats = newest.listMembers();
      if (newest.operator() != ledger.getCurrentEpoch().operator()) {
        vacancies.vacateLedger(ledger, Vacancy.Cause.RESIGNATION).successor = newest.operator();
      }
      TakeoverOutcome outcome = ledger.outcome;
      if (outcome != null && outcome.verdict() != Verdict.BLAMELESS) {
        vacancies.vacateLedger(
            ledger,
            outcome.verdict() == Verdict.FRAUD ? Vacancy.Cause.FRAUD : Vacancy.Cause.SILENCE);
      }
      if (ledger.isFrozen() && ledger.timerStartedAt != 0) {
        freezes.requestRemovals(ledger);
      }
    }
    if (state.getHeight() > 0) {
      state.operators.forEach(operator -> seats.vacateUnstakedSeats(operator.id()));
    }
  }
}
