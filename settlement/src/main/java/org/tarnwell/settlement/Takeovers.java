package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;

/** Freezes epochs, closes report windows and applies claims. */
final class Takeovers {
  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;
  private final Epochs epochs;
  private final Convictions convictions;
  private final Signer chainSigner;

  Takeovers(
      ChainState state,
      SignatureCache signatures,
      Stakes stakes,
      Epochs epochs,
      Convictions convictions,
      Signer chainSigner) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
    this.epochs = epochs;
    this.convictions = convictions;
    this.chainSigner = chainSigner;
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

  /** Validates signedReports, and returns them with the chain's; a member's first report stands. */
  private List<Report> mergeReports(LedgerState ledger, List<SignedReport> signedReports) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    if (signedReports.size() > epoch.members().size()) {
      throw new RefusedException(
          "reportCount=" + signedReports.size() + " exceeds memberCount=" + epoch.members().size());
    }
    List<Report> reports = new ArrayList<>(ledger.reports);
    for (SignedReport signed : signedReports) {
      signatures.requireValid(
          ReportChecks.listChecks(signed, epoch), "report of member=" + signed.report().member());
      reports.add(signed.report());
    }
    return TakeoverRules.sortByMember(reports);
  }

  private void applyReports(LedgerState ledger, List<Report> reports) {
    if (!ledger.isFrozen()) {
      epochs.freezeEpoch(ledger);
    }
    EpochRecord epoch = ledger.getCurrentEpoch();
    ledger.reports = reports;
    if (ledger.timerStartedAt == 0 && reports.size() >= epoch.getThresholds().majority()) {
      ledger.timerStartedAt = state.getNextHeight();
    }
    convictions.recordVerdicts(ledger);
    TakeoverOutcome outcome = findImmediateOutcome(ledger, reports);
    if (outcome != null) {
      closeWindow(ledger, outcome);
    }
  }

  private @Nullable TakeoverOutcome findImmediateOutcome(LedgerState ledger, List<Report> reports) {
    TakeoverOutcome predicted =
        TakeoverRules.predictOutcome(state, ledger.getCurrentEpoch(), reports);
    if (predicted == null
        || predicted.base().height() < ledger.certified.height()
        || predicted.base().conflictsWith(ledger.certified)) {
      return null;
    }
    return new TakeoverOutcome(
        state.getNextHeight(),
        predicted.base(),
        predicted.verdict(),
        predicted.seed(),
        predicted.ranking(),
        predicted.retainedMembers());
  }

  /** Closes the ledger's report window if it has been open long enough; runs at a block's end. */
  void closeExpiredWindow(LedgerState ledger) {
    if (!ledger.isWindowOpen() || ledger.timerStartedAt == 0) {
      return;
    }
    EpochRecord epoch = ledger.getCurrentEpoch();
    List<Report> reports = ledger.reports;
    UpdateId base = BaseSelection.selectBase(epoch, ledger.certified, reports);
    if (state.getNextHeight()
        < ledger.timerStartedAt + BaseSelection.getWindowBlocks(epoch, base, reports)) {
      return;
    }
    long closedAt = state.getNextHeight() + 1;
    boolean isSecretMissing = TakeoverRules.listRevealers(reports).size() < epoch.members().size();
    Hash seed =
        Lottery.computeSeed(
            epoch,
            reports,
            isSecretMissing
                ? Lottery.drawRandomness(chainSigner, ledger.id, epoch.epoch(), closedAt)
                : null);
    closeWindow(ledger, TakeoverRules.decideOutcome(state, epoch, reports, base, seed, closedAt));
  }

  /**
   * Ranks the remaining members once convictions leave only a minority ranked, which may be
   * entirely dead or Byzantine. Runs at a block's end.
   */
  void extendExhaustedRanking(LedgerState ledger) {
    TakeoverOutcome outcome = ledger.outcome;
    if (outcome == null) {
      return;
    }
    EpochRecord epoch = ledger.getCurrentEpoch();
    List<Integer> unconvicted =
        epoch.listMembers().stream().filter(member -> !isConvicted(member)).toList();
    List<Integer> remaining =
        unconvicted.stream().filter(member -> !outcome.ranking().contains(member)).toList();
    if (remaining.isEmpty()
        || unconvicted.size() - remaining.size() >= epoch.getThresholds().majority()) {
      return;
    }
    List<Integer> ranking = new ArrayList<>(outcome.ranking());
    ranking.addAll(Lottery.shuffleOperators(outcome.seed(), remaining));
    ledger.outcome =
        new TakeoverOutcome(
            outcome.closedAt(),
            outcome.base(),
            outcome.verdict(),
            outcome.seed(),
            List.copyOf(ranking),
            outcome.retainedMembers());
  }

  private boolean isConvicted(int operator) {
    return state.operators.get(operator).convicted();
  }

  private void closeWindow(LedgerState ledger, TakeoverOutcome outcome) {
    state.blockOutcomes.add(outcome);
    if (BaseSelection.isHandover(outcome.base(), ledger.pendingEpoch, ledger.reports)) {
      epochs.completeHandover(ledger, outcome.base());
      return;
    }
    epochs.cancelPendingEpoch(ledger);
    ledger.outcome = outcome;
    if (outcome.verdict() != Verdict.BLAMELESS) {
      stakes.seizeStake(ledger);
    }
  }

  /** The effect's urgency is the negated rank, by which the mempool chooses between claims. */
  @Nullable Effect prepareClaim(Transaction.Claim claim) {
    Configuration configuration = claim.configuration().configuration();
    if (epochs.isRegistered(configuration)) {
      return null;
    }
    LedgerState ledger = state.requireLedger(configuration.ledger());
    EpochRecord current = ledger.getCurrentEpoch();
    epochs.requireValid(claim.configuration(), ledger);
    boolean isClosed = ledger.outcome != null;
    List<Report> reports = isClosed ? ledger.reports : mergeReports(ledger, claim.reports());
    TakeoverOutcome outcome = isClosed ? ledger.outcome : findImmediateOutcome(ledger, reports);
    if (outcome == null || current.state() == EpochRecord.State.FORMING) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE, "the report window of ledger=" + ledger.id + " has not closed");
    }
    int rank = outcome.ranking().indexOf(configuration.operator());
    if (rank < 0 || !outcome.base().equals(configuration.base())) {
      throw new RefusedException(
          "claim of operator="
              + configuration.operator()
              + " on base="
              + configuration.base()
              + " does not match outcome="
              + outcome);
    }
    if (!TakeoverRules.isTurnOpen(outcome, rank, state.getHeight())) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE,
          "rank=" + rank + " may claim from height=" + (outcome.closedAt() + rank));
    }
    long stake = computeClaimStake(ledger, outcome, configuration.operator());
    Priority priority = outcome.verdict() == Verdict.FRAUD ? Priority.FRAUD_CLAIM : Priority.CLAIM;
    // A claim with its full stake precedes every claim without.
    boolean isUnderstaked =
        configuration.operator() != current.operator() && stake < state.parameters.stakeAmount();
    return new Effect(
        priority,
        -(rank + (isUnderstaked ? (long) outcome.ranking().size() : 0)),
        ledger.id,
        () -> true,
        () -> {
          if (!isClosed) {
            applyReports(ledger, reports);
          }
          EpochRecord successor = epochs.registerEpoch(configuration);
          epochs.activateSuccessor(
              ledger, successor, outcome.base(), stakes.postStake(successor, stake));
        });
  }

  private long computeClaimStake(LedgerState ledger, TakeoverOutcome outcome, int claimant) {
    if (claimant == ledger.getCurrentEpoch().operator()) {
      return 0; // A blameless operator's stake was never seized.
    }
    PublicKey account = state.operators.get(claimant).key();
    if (!TakeoverRules.isStakeWaived(outcome, state.getHeight())) {
      state.requireBalance(account, state.parameters.stakeAmount());
    }
    return Math.min(state.parameters.stakeAmount(), state.getAccount(account).balance());
  }
}
