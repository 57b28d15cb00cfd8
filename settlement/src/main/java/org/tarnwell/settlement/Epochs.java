package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/** The state transitions of epochs. */
final class Epochs {
  private final ChainState state;
  private final Stakes stakes;

  Epochs(ChainState state, Stakes stakes) {
    this.state = state;
    this.stakes = stakes;
  }

  /**
   * Registers a pending epoch if the newest one no longer has the ledger's operator and seats; runs
   * at a block's end. Older pending epochs stay, because a handover to one may already be saved.
   */
  void registerChanges(LedgerState ledger) {
    EpochRecord newest = ledger.getNewestEpoch();
    int operator = ledger.getNextOperator();
    boolean isChanged =
        ledger.isRenewalDue
            || newest.operator() != operator
            || !newest.getAccountKey().equals(state.getAccountKey(operator))
            || !newest.listMembers().equals(ledger.seats);
    ledger.isRenewalDue = false;
    // The members that select the base of a recovery fetch the ledger as a pending epoch.
    if (isChanged
        && (ledger.getCurrentEpoch().state() == EpochRecord.State.ACTIVE
            || ledger.recovery != null)) {
      ledger.pendingEpoch = registerEpoch(ledger).epoch();
    }
  }

  private EpochRecord registerEpoch(LedgerState ledger) {
    OperatorRecord operator = state.operators.get(ledger.getNextOperator());
    EpochRecord epoch =
        new EpochRecord(
            ledger.id,
            ledger.getNextEpoch(),
            operator.id(),
            operator.key(),
            ledger.seats.stream().map(state::createSeat).toList(),
            EpochRecord.State.REGISTERED,
            state.getNextHeight(),
            0,
            Hash.ZERO,
            null,
            null,
            operator.account(),
            0);
    state.putEpoch(epoch);
    return epoch;
  }

  /** Ends the frozen epoch at base, and starts one with the ledger's next operator and seats. */
  void resumeLedger(LedgerState ledger, UpdateId base) {
    activateEpoch(ledger, registerEpoch(ledger), base);
  }

  /** As resumeLedger, and makes the ledger hold its channels, because base may void commits. */
  void resumeAtDeclaredBase(LedgerState ledger, UpdateId base, boolean hasSurvivors) {
    resumeLedger(ledger, base);
    state.addVaultEvent(
        VaultEvent.createBaseDeclared(ledger.id, hasSurvivors && state.hasFormatFiveRules()));
  }

  /**
   * Moves each start and end of a past epoch that is above base down to it, so that the epochs
   * after base's have no updates. Their chain heights stay: past updates of other ledgers replay
   * against them, and a retired epoch's keys must not count again.
   */
  void voidUpdatesAfter(LedgerState ledger, UpdateId base) {
    int firstEpoch = Math.max(1, base.epoch());
    ledger.loadEpochs(firstEpoch);
    for (int number = firstEpoch; number < ledger.currentEpoch; number++) {
      EpochRecord epoch = ledger.getEpoch(number);
      if (epoch.state() == EpochRecord.State.ENDED) {
        state.putEpoch(
            new EpochRecord(
                epoch.ledger(),
                epoch.epoch(),
                epoch.operator(),
                epoch.operatorKey(),
                epoch.members(),
                epoch.state(),
                epoch.registeredAt(),
                epoch.stoppedAt(),
                epoch.drawSeed(),
                number == base.epoch() ? epoch.start() : base,
                base,
                epoch.operatorAccount(),
                epoch.endedAt()));
      }
    }
  }

  void completeHandover(LedgerState ledger, int nextEpoch, UpdateId handover) {
    activateEpoch(ledger, ledger.getEpoch(nextEpoch), handover);
  }

  private void activateEpoch(LedgerState ledger, EpochRecord next, UpdateId start) {
    EpochRecord current = ledger.getCurrentEpoch();
    if (next.operator() != current.operator()) {
      stakes.transferStake(ledger);
      ledger.vacancy = null;
    }
    for (EpochRecord open : ledger.listOpenEpochs()) {
      if (open.epoch() == current.epoch()) {
        stopEpoch(open, EpochRecord.State.ENDED, start);
      } else if (open.epoch() != next.epoch()) {
        stopEpoch(open, EpochRecord.State.CANCELLED, null);
      }
    }
    state.putEpoch(
        new EpochRecord(
            ledger.id,
            next.epoch(),
            next.operator(),
            next.operatorKey(),
            next.members(),
            EpochRecord.State.ACTIVE,
            next.registeredAt(),
            0,
            next.drawSeed(),
            start,
            null,
            next.operatorAccount(),
            0));
    ledger.currentEpoch = next.epoch();
    ledger.pendingEpoch = 0;
    ledger.witnessSets.keySet().retainAll(List.of(next.epoch()));
    ledger.certified = start;
    ledger.certifiedSigners = List.of();
    if (!ledger.reports.isEmpty()) {
      ledger.pastReports = ledger.reports;
    }
    ledger.reports = List.of();
    ledger.endorsement = null;
    ledger.lostMembers = List.of();
    ledger.ignoredNodes = List.of();
    ledger.preferredUpdates = List.of();
    ledger.otherHolders = List.of();
    ledger.recovery = null;
    ledger.selectedBase = null;
    ledger.completedAt = 0;
    ledger.outcome = null;
    ledger.timerStartedAt = 0;
  }

  void freezeEpoch(LedgerState ledger) {
    stopEpoch(ledger.getCurrentEpoch(), EpochRecord.State.FROZEN, null);
  }

  private void stopEpoch(EpochRecord epoch, EpochRecord.State newState, @Nullable UpdateId end) {
    long height = state.getNextHeight();
    state.putEpoch(
        new EpochRecord(
            epoch.ledger(),
            epoch.epoch(),
            epoch.operator(),
            epoch.operatorKey(),
            epoch.members(),
            newState,
            epoch.registeredAt(),
            epoch.stoppedAt() == 0 ? height : epoch.stoppedAt(),
            epoch.drawSeed(),
            epoch.start(),
            end,
            epoch.operatorAccount(),
            end == null ? 0 : height));
  }
}
