package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Freezes an epoch on its members' reports, and resumes the ledger when their window closes. */
final class Freezes {
  /** How long a window stays open if too few members report to decide it, but all agree. */
  static final int CONSISTENT_WINDOW_BLOCKS = 3;

  /** The period in which a second contested stall redraws the whole quorum. */
  static final int CONTESTED_PERIOD_BLOCKS = 100;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Epochs epochs;
  private final Seats seats;
  private final Removals removals;
  private final Vacancies vacancies;
  private final Convictions convictions;

  Freezes(
      ChainState state,
      SignatureCache signatures,
      Epochs epochs,
      Seats seats,
      Removals removals,
      Vacancies vacancies,
      Convictions convictions) {
    this.state = state;
    this.signatures = signatures;
    this.epochs = epochs;
    this.seats = seats;
    this.removals = removals;
    this.vacancies = vacancies;
    this.convictions = convictions;
  }

  @Nullable Effect prepareFreeze(List<SignedReport> signedReports) {
    if (signedReports.isEmpty()) {
      throw new RefusedException("a freeze needs at least one report");
    }
    Report first = signedReports.getFirst().report();
    EpochRecord epoch = state.requireStartedEpoch(first.ledger(), first.epoch());
    LedgerState ledger = state.requireLedger(first.ledger());
    if (epoch.epoch() != ledger.currentEpoch || ledger.outcome != null) {
      return null;
    }
    if (signedReports.size() > epoch.members().size()) {
      throw new RefusedException(
          "reportCount=" + signedReports.size() + " exceeds memberCount=" + epoch.members().size());
    }
    for (SignedReport signed : signedReports) {
      signatures.requireValid(
          ReportChecks.listChecks(signed, epoch), "report of member=" + signed.report().member());
    }
    List<Report> reports = mergeReports(ledger, signedReports);
    int majority = epoch.getThresholds().majority();
    if (!ledger.isFrozen() && reports.size() < majority) {
      throw new RefusedException(
          "reportCount=" + reports.size() + " is below majority=" + majority);
    }
    return reports.size() == ledger.reports.size()
        ? null
        : Effect.createDeferring(Priority.REPORT, ledger.id, () -> applyReports(ledger, reports));
  }

  /** Returns the ledger's reports and signedReports by member; a member's first report stands. */
  static List<Report> mergeReports(LedgerState ledger, List<SignedReport> signedReports) {
    return Deduplication.mergeItems(
        ledger.reports, signedReports.stream().map(SignedReport::report).toList(), Report::member);
  }

  private void applyReports(LedgerState ledger, List<Report> reports) {
    if (!ledger.isFrozen()) {
      epochs.freezeEpoch(ledger);
    }
    reports.stream()
        .filter(report -> !ledger.reports.contains(report))
        .forEach(report -> ledger.removals.remove(report.member()));
    ledger.reports = reports;
    if (ledger.timerStartedAt == 0
        && reports.size() >= ledger.getCurrentEpoch().getThresholds().majority()) {
      ledger.timerStartedAt = state.getNextHeight();
      requestRemovals(ledger);
    }
    convictions.convictFalseReporters(ledger);
  }

  /** Starts to remove the members that have not reported. */
  void requestRemovals(LedgerState ledger) {
    for (int member : ledger.getCurrentEpoch().listMembers()) {
      if (ledger.reports.stream().noneMatch(report -> report.member() == member)) {
        removals.requestRemoval(ledger, member);
      }
    }
  }

  /** Closes the ledger's report window if it is due, and resumes it; runs at a block's end. */
  void closeWindow(LedgerState ledger) {
    if (!ledger.isFrozen() || ledger.timerStartedAt == 0 || isAwaitingRemovals(ledger)) {
      return;
    }
    EpochRecord epoch = ledger.getCurrentEpoch();
    BaseSelection selection = new BaseSelection(epoch, ledger.certified, ledger.reports);
    if (ledger.outcome == null
        && state.getNextHeight() < ledger.timerStartedAt + getWindowBlocks(selection)) {
      return;
    }
    if (awaitPresentMajority(ledger)) {
      return;
    }
    UpdateId base = ledger.outcome == null ? selection.getBase() : ledger.outcome.base();
    Verdict verdict = decideVerdict(epoch, ledger.reports);
    // A contestedAt within this freeze marks its redraw, after which the stall must not count
    // again.
    boolean hasRedrawn = ledger.contestedAt != 0 && ledger.contestedAt >= ledger.timerStartedAt;
    if (hasRedrawn) {
      ledger.contestedAt = 0;
    }
    if (verdict != Verdict.BLAMELESS) {
      vacancies.vacateLedger(
          ledger, verdict == Verdict.FRAUD ? Vacancy.Cause.FRAUD : Vacancy.Cause.SILENCE);
    } else if (!hasRedrawn && isContested(ledger)) {
      recordContestedStall(ledger);
      if (awaitPresentMajority(ledger)) {
        ledger.contestedAt = state.getNextHeight();
        return;
      }
    }
    vacancies.rankReporters(ledger);
    state.blockOutcomes.add(
        new TakeoverOutcome(
            state.getNextHeight(),
            base,
            verdict,
            Hash.ZERO,
            ledger.vacancy == null ? List.of() : List.copyOf(ledger.vacancy.ranking),
            epoch.listMembers().stream().filter(ledger.seats::contains).toList(),
            TakeoverOutcome.BaseSource.TIMEOUT));
    Header header = ledger.outcome == null ? selection.findBaseHeader() : null;
    if (header != null && ledger.isHandover(header)) {
      epochs.completeHandover(ledger, header);
    } else {
      epochs.resumeLedger(ledger, base);
    }
    challengeNewcomers(ledger, epoch);
  }

  /**
   * An epoch whose majority is down can neither commit nor freeze. Unless a majority of the seats
   * has reported or proved its presence during this freeze, starts to remove the others. Returns
   * whether the window stays open for those removals.
   */
  private boolean awaitPresentMajority(LedgerState ledger) {
    List<Integer> unproven =
        ledger.seats.stream()
            .filter(
                member ->
                    state.presences.getOrDefault(member, 0L) < ledger.timerStartedAt
                        && ledger.reports.stream().noneMatch(report -> report.member() == member))
            .toList();
    if (2 * unproven.size() < ledger.seats.size()
        || state.replayedOutcomeLedgers.contains(ledger.id)) {
      return false;
    }
    unproven.forEach(member -> removals.requestRemoval(ledger, member));
    return unproven.stream().anyMatch(member -> ledger.removals.containsKey(member));
  }

  /**
   * Starts to remove the members that the resumed epoch needs and that no freeze has shown present.
   * A running one proves its presence, and a dead one is replaced by the time the epoch stalls.
   */
  private void challengeNewcomers(LedgerState ledger, EpochRecord frozen) {
    EpochRecord resumed = ledger.getCurrentEpoch();
    List<Integer> newcomers =
        resumed.listMembers().stream().filter(member -> frozen.findSeat(member) == null).toList();
    if (!state.isFormatTwo()
        && resumed.members().size() - newcomers.size() < resumed.getThresholds().voteThreshold()) {
      newcomers.forEach(member -> removals.requestRemoval(ledger, member));
    }
  }

  private int getWindowBlocks(BaseSelection selection) {
    return switch (selection.computeCertainty(state::isConvicted)) {
      case DECIDED -> 0;
      case CONSISTENT -> CONSISTENT_WINDOW_BLOCKS;
      case DISPUTED -> state.getNetworkParameters().disputeBlocks();
    };
  }

  /** Returns whether the next epoch would stall again unless pending removals complete first. */
  private boolean isAwaitingRemovals(LedgerState ledger) {
    return !ledger.removals.isEmpty()
        && listPresentMembers(ledger).size()
            < Thresholds.forMemberCount(ledger.seats.size()).voteThreshold();
  }

  private List<Integer> listPresentMembers(LedgerState ledger) {
    return ledger.seats.stream()
        .filter(
            member ->
                !ledger.removals.containsKey(member)
                    && !state.isConvicted(member)
                    && !(ledger.vacatedSeats.contains(member)
                        && state.absences.containsKey(member)))
        .toList();
  }

  private Verdict decideVerdict(EpochRecord epoch, List<Report> reports) {
    int majority = epoch.getThresholds().majority();
    if (state.isConvicted(epoch.operator())
        || reports.stream().filter(report -> report.verdict() == Verdict.FRAUD).count()
            >= majority) {
      return Verdict.FRAUD;
    }
    return reports.stream().filter(report -> report.verdict() != Verdict.BLAMELESS).count()
            >= majority
        ? Verdict.UNRESPONSIVE
        : Verdict.BLAMELESS;
  }

  /**
   * Returns whether enough members to commit keep their seats, and no fraud explains the freeze.
   */
  private boolean isContested(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    List<Integer> members = epoch.listMembers();
    return members.stream().noneMatch(state::isConvicted)
        && listPresentMembers(ledger).stream().filter(members::contains).count()
            >= epoch.getThresholds().voteThreshold();
  }

  private void recordContestedStall(LedgerState ledger) {
    // Anyone can claim a lost disk, so that explains only one stall per period.
    if (ledger.reports.stream().anyMatch(Report::recovered)
        && !isInPeriod(ledger, ledger.recoveredAt)) {
      ledger.recoveredAt = state.getNextHeight();
    } else if (isInPeriod(ledger, ledger.contestedAt)) {
      ledger.contestedAt = 0;
      seats.redrawQuorum(ledger);
    } else {
      ledger.contestedAt = state.getNextHeight();
    }
  }

  /** The period ends at the freeze, so that a long dispute cannot carry a stall past it. */
  private static boolean isInPeriod(LedgerState ledger, long height) {
    return height != 0 && ledger.getCurrentEpoch().stoppedAt() <= height + CONTESTED_PERIOD_BLOCKS;
  }
}
