package org.tarnwell.settlement;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Freezes an epoch on its members' reports, and resumes the ledger when their window closes. */
final class Freezes {
  /** The period in which a second contested stall redraws the whole quorum. */
  static final int CONTESTED_PERIOD_BLOCKS = 100;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Epochs epochs;
  private final Seats seats;
  private final Removals removals;
  private final Vacancies vacancies;
  private final Convictions convictions;
  private final Bases bases;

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
    this.bases = new Bases(state, signatures);
  }

  @Nullable Effect prepareFreeze(Transaction.Freeze freeze) {
    if (freeze.isEmpty()) {
      throw new RefusedException("a freeze needs at least one report, or an endorsed base");
    }
    List<SignedReport> signedReports = freeze.reports();
    EpochRecord epoch = state.requireStartedEpoch(freeze.getLedger(), freeze.getEpoch());
    LedgerState ledger = state.requireLedger(freeze.getLedger());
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
    EndorsedBase endorsed = freeze.endorsedBase();
    if (endorsed != null) {
      bases.requireValid(endorsed, epoch);
    }
    List<Report> reports =
        state.requiresEndorsements()
            ? mergeIntactReports(ledger, signedReports)
            : mergeReports(ledger, signedReports);
    int majority = epoch.getThresholds().majority();
    if (!ledger.isFrozen() && reports.size() < majority) {
      throw new RefusedException(
          "reportCount=" + reports.size() + " is below majority=" + majority);
    }
    Endorsement offered =
        endorsed == null || !state.requiresEndorsements() || Bases.findEndorsement(ledger) != null
            ? null
            : endorsed.endorsement();
    Endorsement accepted =
        offered == null || Bases.voidsCertificate(offered.base(), ledger, reports) ? null : offered;
    if (accepted != null || !reports.equals(ledger.reports)) {
      return Effect.createDeferring(
          Priority.REPORT, ledger.id, () -> applyFreeze(ledger, reports, accepted));
    }
    if (offered != null) {
      throw new RefusedException(
          "base=" + offered.base() + " would void a certificate on the chain");
    }
    return null;
  }

  /** As mergeReports, but a member's intact report replaces its recovered one. */
  private static List<Report> mergeIntactReports(
      LedgerState ledger, List<SignedReport> signedReports) {
    List<Report> intact =
        Stream.concat(ledger.reports.stream(), signedReports.stream().map(SignedReport::report))
            .filter(report -> !report.recovered())
            .toList();
    return Deduplication.mergeItems(intact, mergeReports(ledger, signedReports), Report::member);
  }

  /** Returns the ledger's reports and signedReports by member; a member's first report stands. */
  static List<Report> mergeReports(LedgerState ledger, List<SignedReport> signedReports) {
    return Deduplication.mergeItems(
        ledger.reports, signedReports.stream().map(SignedReport::report).toList(), Report::member);
  }

  private void applyFreeze(
      LedgerState ledger, List<Report> reports, @Nullable Endorsement endorsement) {
    if (!ledger.isFrozen()) {
      epochs.freezeEpoch(ledger);
    }
    reports.stream()
        .filter(report -> !ledger.reports.contains(report))
        .forEach(
            report -> {
              ledger.removals.remove(report.member());
              // The member has returned since the administrator's search.
              ledger.ignoredNodes =
                  ledger.ignoredNodes.stream().filter(node -> node != report.member()).toList();
            });
    ledger.reports = reports;
    if (endorsement != null) {
      ledger.endorsement = endorsement;
    }
    if (endorsement != null
        || reports.size() >= ledger.getCurrentEpoch().getThresholds().majority()) {
      startTimer(ledger);
    }
    convictions.convictFalseReporters(ledger);
  }

  private void startTimer(LedgerState ledger) {
    if (ledger.timerStartedAt == 0) {
      ledger.timerStartedAt = state.getNextHeight();
      requestRemovals(ledger);
    }
  }

  /** Starts the period for certificates once no report is awaited; runs at a block's end. */
  void recordCompletion(LedgerState ledger) {
    if (ledger.isWindowOpen()
        && ledger.completedAt == 0
        && (Bases.listAwaitedMembers(ledger).isEmpty()
            || (state.hasFormatFiveRules() && Recoveries.startsWithoutDeclaration(ledger)))) {
      ledger.completedAt = state.getNextHeight();
      startTimer(ledger);
    }
  }

  /**
   * Returns the removals that expire in this block whatever their deadline, because the ledger
   * cannot resume without them. One block has published them all, so a running member had the time
   * to answer. To redraw the seat of a restarting member, a coalition must give up one of its own,
   * or keep an honest member's write from the witnesses.
   */
  List<Removal> listEarlyRemovals(LedgerState ledger) {
    long height = state.getNextHeight();
    boolean arePublished =
        height > ledger.timerStartedAt
            || (state.hasFormatFiveRules()
                && ledger.removals.values().stream()
                    .allMatch(removal -> removal.requestedAt() < height));
    if (!state.requiresEndorsements() || !arePublished) {
      return List.of();
    }
    return isAwaitingRemovals(ledger)
        ? listNonReporterRemovals(ledger)
        : listBlockingRemovals(ledger);
  }

  /**
   * Returns the removals of the non-reporters without which no lock commits. A majority's reports
   * include an honest member's, whose write to the witnesses was overdue.
   */
  private List<Removal> listBlockingRemovals(LedgerState ledger) {
    return listNonReporterRemovals(ledger).stream()
        .filter(
            removal ->
                state.hasFormatFiveRules()
                    && Witnesses.countNamingReports(ledger.reports, removal.member())
                        >= ledger.getCurrentEpoch().getThresholds().majority())
        .toList();
  }

  /** Returns the pending removals that the window's start found or requested. */
  private static List<Removal> listNonReporterRemovals(LedgerState ledger) {
    return ledger.removals.values().stream()
        .filter(
            removal ->
                ledger.isFrozen()
                    && removal.requestedAt() <= ledger.timerStartedAt
                    && ledger.getCurrentEpoch().findSeat(removal.member()) != null
                    && !ledger.hasReport(removal.member()))
        .toList();
  }

  /** Starts to remove the members that have not reported. */
  void requestRemovals(LedgerState ledger) {
    for (int member : ledger.getCurrentEpoch().listMembers()) {
      if (!ledger.hasReport(member)) {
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
    Bases.Decision decision = bases.findDecision(ledger);
    Verdict verdict = decideVerdict(epoch, ledger.reports);
    if (decision == null
        || isAwaitingBlockingRemoval(ledger, verdict)
        || awaitPresentMajority(ledger)) {
      return;
    }
    UpdateId base = decision.base();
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
            decision.source()));
    if (ledger.isRegistered(decision.handoverEpoch())) {
      epochs.completeHandover(ledger, decision.handoverEpoch(), base);
    } else if (decision.source() == TakeoverOutcome.BaseSource.DECLARATION) {
      epochs.resumeAtDeclaredBase(ledger, base, Declarations.hasSurvivors(state, ledger));
    } else {
      epochs.resumeLedger(ledger, base);
    }
    challengeNewcomers(ledger, epoch);
  }

  /** Returns whether unwritable witnesses would stall the next epoch beside a non-reporter. */
  private boolean isAwaitingBlockingRemoval(LedgerState ledger, Verdict verdict) {
    if (state.hasFormatFiveRules()) {
      return !listBlockingRemovals(ledger).isEmpty();
    }
    // Format 4 infers that from a lock without a certificate.
    return state.requiresEndorsements()
        && verdict == Verdict.BLAMELESS
        && isContested(ledger)
        && Bases.hasUncertifiedLock(ledger)
        && !listNonReporterRemovals(ledger).isEmpty();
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
                        && !ledger.hasReport(member))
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
