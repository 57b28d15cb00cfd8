package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The decisions of a report window, which the chain and the nodes compute with the same code.
 *
 * <p><b>Turns.</b> {@code closedAt} is the first block that can contain a claim, and rank r may
 * claim in block {@code closedAt + r} or later. A window that closes on complete reports has the
 * height of the block that holds them, because rank 0 can predict the outcome and carry them in its
 * claim. A window that closes on a timeout at the end of block B has {@code closedAt = B + 1},
 * because no node knows the ranking before it sees B. Each rank therefore has its own first block,
 * and each crashed winner costs exactly one. Of several queued claims the chain keeps the lowest
 * rank, so a higher rank cannot overtake a claim that is waiting for block space.
 */
public final class TakeoverRules {
  /** The period in which a blameless operator ranks first at most twice. */
  static final int RETENTION_PERIOD_BLOCKS = 100;

  static final int MAX_RETENTIONS = 2;

  private TakeoverRules() {}

  /**
   * Returns whether a claim of rank, submitted by a node whose newest block is chainHeightSeen, is
   * eligible for the next block. For a predicted outcome only rank 0 is.
   */
  public static boolean isTurnOpen(TakeoverOutcome outcome, int rank, long chainHeightSeen) {
    if (rank < 0 || rank >= outcome.ranking().size()) {
      return false;
    }
    return outcome.closedAt() == 0 ? rank == 0 : chainHeightSeen + 1 >= outcome.closedAt() + rank;
  }

  /**
   * Returns whether every rank has had its turn, so that a claim in the next block needs no stake.
   */
  public static boolean isStakeWaived(TakeoverOutcome outcome, long chainHeightSeen) {
    return outcome.closedAt() != 0
        && chainHeightSeen + 1 >= outcome.closedAt() + outcome.ranking().size();
  }

  /**
   * Returns what the chain decides if reports close the window at once, with closedAt 0, or null if
   * they do not. Returns the recorded outcome if the window has closed. The ranking is empty if the
   * base is a handover, which needs no claim.
   *
   * @param reports valid reports of epoch, in any order; the first of each member counts
   */
  public static @Nullable TakeoverOutcome predictOutcome(
      ChainRecords chain, EpochRecord epoch, List<Report> reports) {
    LedgerRecord ledger = chain.findLedger(epoch.ledger());
    UpdateId start = epoch.start();
    if (ledger == null || start == null || ledger.currentEpoch() != epoch.epoch()) {
      return null;
    }
    Takeover takeover = ledger.takeover();
    if (takeover != null && takeover.outcome() != null) {
      return takeover.outcome();
    }
    List<Report> distinct = sortByMember(reports);
    if (!BaseSelection.isComplete(epoch, distinct)) {
      return null;
    }
    // Complete reports contain every saved update. A higher certificate shows that a member rolled
    // back undetected, and leaves the decision to a timed window.
    UpdateId base = BaseSelection.selectBase(epoch, start, distinct);
    if (base.height()
        < Math.max(
            ledger.vault().anchoredHeight(), takeover == null ? 0 : takeover.highestHeight())) {
      return null;
    }
    return decideOutcome(
        chain, epoch, distinct, base, Lottery.computeSeed(epoch, distinct, null), 0);
  }

  /** Returns the first report of each member, in ascending order of member. */
  static List<Report> sortByMember(List<Report> reports) {
    SortedMap<Integer, Report> byMember = new TreeMap<>();
    reports.forEach(report -> byMember.putIfAbsent(report.member(), report));
    return List.copyOf(byMember.values());
  }

  static TakeoverOutcome decideOutcome(
      ChainRecords chain,
      EpochRecord epoch,
      List<Report> reports,
      UpdateId base,
      Hash seed,
      long closedAt) {
    Verdict verdict = decideVerdict(chain, epoch, reports);
    List<Integer> revealers =
        listRevealers(reports).stream().filter(member -> !isConvicted(chain, member)).toList();
    List<Integer> retained =
        revealers.stream()
            .filter(
                member ->
                    !hasMajority(epoch, reports, report -> report.notVoting().contains(member)))
            .toList();
    int pendingEpoch = Objects.requireNonNull(chain.findLedger(epoch.ledger())).pendingEpoch();
    if (BaseSelection.isHandover(base, pendingEpoch, reports)) {
      return new TakeoverOutcome(closedAt, base, verdict, seed, List.of(), retained);
    }
    List<Integer> ranking = new ArrayList<>(Lottery.shuffleOperators(seed, retained));
    if (retained.size() < epoch.getThresholds().majority()) {
      // A minority may be entirely Byzantine and never claim, so the other reporters rank after it.
      List<Integer> others =
          reports.stream()
              .map(Report::member)
              .filter(member -> !retained.contains(member) && !isConvicted(chain, member))
              .toList();
      ranking.addAll(Lottery.shuffleOperators(seed, others));
    }
    if (verdict == Verdict.BLAMELESS) {
      ranking.add(
          countRetentions(chain, epoch) < MAX_RETENTIONS ? 0 : ranking.size(), epoch.operator());
    }
    return new TakeoverOutcome(closedAt, base, verdict, seed, List.copyOf(ranking), retained);
  }

  static Verdict decideVerdict(ChainRecords chain, EpochRecord epoch, List<Report> reports) {
    if (isConvicted(chain, epoch.operator())
        || hasMajority(epoch, reports, report -> report.verdict() == Verdict.FRAUD)) {
      return Verdict.FRAUD;
    }
    return hasMajority(epoch, reports, report -> report.verdict() != Verdict.BLAMELESS)
        ? Verdict.UNRESPONSIVE
        : Verdict.BLAMELESS;
  }

  static List<Integer> listRevealers(List<Report> reports) {
    return reports.stream().filter(report -> report.secret() != null).map(Report::member).toList();
  }

  static boolean hasMajority(EpochRecord epoch, List<Report> reports, Predicate<Report> condition) {
    return reports.stream().filter(condition).count() >= epoch.getThresholds().majority();
  }

  private static boolean isConvicted(ChainRecords chain, int operatorId) {
    OperatorRecord operator = chain.findOperator(operatorId);
    return operator != null && operator.convicted();
  }

  /** Counts the takeovers in the retention period after which frozen's operator kept the ledger. */
  private static long countRetentions(ChainRecords chain, EpochRecord frozen) {
    long frozenAt = frozen.stoppedAt() == 0 ? chain.getHeight() + 1 : frozen.stoppedAt();
    return PastTakeover.listTakeovers(chain, frozen, frozenAt - RETENTION_PERIOD_BLOCKS).stream()
        .filter(takeover -> takeover.frozen().operator() == frozen.operator())
        .filter(takeover -> takeover.successor().operator() == frozen.operator())
        .count();
  }
}
