package org.tarnwell.lab.report;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.check.ChainAudit;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.ViolationCount;
import org.tarnwell.lab.report.Latencies.Encoded;

/**
 * What one load shard measured and checked, in a form that can be merged with the other shards'.
 *
 * @param statusCounts transfers by final status
 * @param ledgers the books of the ledgers that answered at the end
 * @param unavailableLedgers the ledgers that did not
 */
public record ShardReport(
    int version,
    String workload,
    Shard shard,
    long startAtMs,
    int blockIntervalMs,
    List<Violation> violations,
    List<ViolationCount> violationCounts,
    Map<TransferLog.Status, Long> statusCounts,
    List<PhaseSamples> phases,
    List<SecondSamples> timeline,
    List<LedgerWait> longestWaits,
    List<TakeoverWait> takeoverWaits,
    List<LedgerBooks> ledgers,
    List<Integer> unavailableLedgers,
    ChainAudit chain,
    List<EpochService> epochs,
    CheckCounts check,
    Map<String, Long> clientErrors) {
  public static final int VERSION = 5;

  /**
   * The payable transfers and the reads that were scheduled in one phase.
   *
   * @param completedCount the transfers that completed during the phase, whenever they were
   *     scheduled
   * @param untilFinal as all, but until any final status
   * @param otherLedgers the transfers that touch neither the phase's outflow nor its inflow ledger
   * @param progress for each ledger
   * @param byLedger for each ledger, the transfers from or to it; empty in a warmup phase
   * @param sendLag from the scheduled time until the generator began to sign
   */
  public record PhaseSamples(
      boolean warmup,
      double durationS,
      long completedCount,
      Encoded all,
      Encoded untilFinal,
      Encoded unaffected,
      Encoded otherLedgers,
      List<LedgerProgress> progress,
      Encoded reads,
      List<Encoded> byLedger,
      Encoded sendLag,
      double generatorCpuS) {}

  /**
   * The transfers from or to one ledger that completed during a phase, and whether any had been
   * open for long at its start, and at its end.
   */
  public record LedgerProgress(
      long completedCount, boolean hadBacklogAtStart, boolean hadBacklogAtEnd) {}

  /** The payable transfers scheduled in one second, and the count of those that completed in it. */
  public record SecondSamples(long completedCount, Encoded latencies) {}

  /** When a client first verified a debit, and a credit, of an epoch after the first. */
  public record EpochService(
      int ledger, int epoch, @Nullable Long firstDebitAtMs, @Nullable Long firstCreditAtMs) {}

  /** The longest wait of a transfer from or to a ledger, and when that transfer was scheduled. */
  public record LedgerWait(int ledger, @Nullable Double maxWaitMs, double atS) {
    static final Comparator<LedgerWait> BY_WAIT =
        Comparator.comparing(
            LedgerWait::maxWaitMs, Comparator.nullsLast(Comparator.naturalOrder()));
  }

  /** The longest wait among the transfers that were open between a takeover's fault and end. */
  public record TakeoverWait(int epoch, boolean frozen, LedgerWait longest) {}

  /** How much the checker examined. */
  public record CheckCounts(
      long wallets, long entries, long reads, int offlineWalletsRecovered, double durationS) {}
}
