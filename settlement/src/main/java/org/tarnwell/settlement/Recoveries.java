package org.tarnwell.settlement;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Lets a ledger's next quorum select the base of a freeze that its members cannot end. */
final class Recoveries {
  /** After the last report, the frozen epoch's members get this long to endorse a base. */
  static final int START_DELAY_BLOCKS = 2;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Removals removals;

  Recoveries(ChainState state, SignatureCache signatures, Removals removals) {
    this.state = state;
    this.signatures = signatures;
    this.removals = removals;
  }

  /**
   * Returns whether every member has reported and a majority is intact, but that majority needs a
   * witness read. Lost disks can make the read impossible, and no further report can replace it.
   */
  static boolean startsWithoutDeclaration(LedgerState ledger) {
    Thresholds thresholds = ledger.getCurrentEpoch().getThresholds();
    long intactCount = ledger.reports.stream().filter(report -> !report.recovered()).count();
    return ledger.reports.size() == thresholds.memberCount()
        && intactCount >= thresholds.majority()
        && intactCount < thresholds.agreementThreshold();
  }

  /**
   * Starts the ledger's recovery if it is due, and publishes its changes; runs at a block's end.
   */
  void advanceRecovery(LedgerState ledger) {
    Recovery previous = ledger.recovery;
    if (!state.hasFormatFiveRules()
        || !ledger.isWindowOpen()
        || ledger.completedAt == 0
        || (previous == null
            && (state.getNextHeight() < ledger.completedAt + START_DELAY_BLOCKS
                || Bases.findEndorsement(ledger) != null
                || Bases.hasAllReports(state, ledger)))) {
      return;
    }
    List<Integer> ignoredNodes =
        Stream.concat(
                ledger.ignoredNodes.stream(),
                state.lostOperators.stream().filter(node -> !ledger.otherHolders.contains(node)))
            .distinct()
            .sorted()
            .toList();
    ledger.recovery =
        new Recovery(
            previous == null ? state.getNextHeight() : previous.startedAt(),
            ledger.getHighestProven(),
            ignoredNodes,
            ledger.preferredUpdates,
            ledger.otherHolders);
    if (!ledger.recovery.equals(previous)) {
      Declarations.publishLostMembers(state, ledger);
    }
    // The selection needs a running majority of the seats.
    for (int member : ledger.seats) {
      if (state.presences.getOrDefault(member, 0L) < ledger.timerStartedAt
          && (!ledger.hasReport(member) || ignoredNodes.contains(member))) {
        removals.requestRemoval(ledger, member);
      }
    }
  }

  @Nullable Effect prepareSelection(Transaction.SelectBase transaction) {
    List<SignedSelection> selections = transaction.selections();
    if (selections.isEmpty()) {
      throw new RefusedException("expected at least one selection");
    }
    UpdateId base = selections.getFirst().selection().base();
    LedgerState ledger = state.requireLedger(base.ledger());
    Recovery recovery = ledger.recovery;
    if (recovery == null || findSelectedBase(ledger) != null) {
      return null;
    }
    if (selections.stream()
            .anyMatch(signed -> signed.selection().chainHeight() != recovery.startedAt())
        || !canEndEpoch(ledger, base)) {
      throw new RefusedException(
          "expected chainHeight=%d, and a base of epoch=%d at or after floor=%s: base=%s"
              .formatted(
                  recovery.startedAt(), ledger.currentEpoch, ledger.getHighestProven(), base));
    }
    requireMajority(signatures, selections, ledger.getNewestEpoch());
    return Effect.createDeferring(Priority.REPORT, ledger.id, () -> ledger.selectedBase = base);
  }

  /**
   * Refuses selections unless a majority of epoch has signed them for one base, which it returns.
   */
  static UpdateId requireMajority(
      SignatureCache signatures, List<SignedSelection> selections, EpochRecord epoch) {
    List<Integer> members = selections.stream().map(SignedSelection::member).distinct().toList();
    if (members.size() != selections.size()
        || members.size() < epoch.getThresholds().majority()
        || !epoch.listMembers().containsAll(members)
        || selections.stream().map(signed -> signed.selection().base()).distinct().count() != 1) {
      throw new RefusedException(
          "expected one base from a majority of members=%s: signers=%s"
              .formatted(epoch.listMembers(), members));
    }
    for (SignedSelection signed : selections) {
      Seat seat = Objects.requireNonNull(epoch.findSeat(signed.member()));
      signatures.requireValid(seat.key(), signed.selection(), signed.signature());
    }
    return selections.getFirst().selection().base();
  }

  /** Returns the selected base, unless a later proof has overruled it. */
  static @Nullable UpdateId findSelectedBase(LedgerState ledger) {
    UpdateId base = ledger.selectedBase;
    return base != null && canEndEpoch(ledger, base) ? base : null;
  }

  private static boolean canEndEpoch(LedgerState ledger, UpdateId base) {
    UpdateId floor = ledger.getHighestProven();
    return base.equals(floor)
        || (base.epoch() == ledger.currentEpoch && base.height() > floor.height());
  }
}
