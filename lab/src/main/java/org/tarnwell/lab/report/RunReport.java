package org.tarnwell.lab.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.ViolationCount;

/** The final report of a run (docs/lab.md). A null latency or outage is infinite. */
public record RunReport(
    int version,
    String workload,
    List<Violation> violations,
    List<ViolationCount> violationCounts,
    List<Integer> idleShards,
    TransferCounts transfers,
    List<PhaseReport> phases,
    @Nullable Double serverCpuUsPerTransfer,
    double maxNodeRssMib,
    List<TakeoverReport> takeovers,
    List<ShardReport.LedgerWait> ledgers,
    List<LeaderChange> leaderChanges,
    int rotationCount,
    List<Double> handoversAtS,
    long honestStakeLost,
    int offlineWalletsRecovered,
    double medianNodeRssMib,
    @Nullable Double generatorCpuUsPerTransfer,
    int measuredProcessCount,
    List<ProcessLoad> busiestProcesses,
    List<Integer> unavailableLedgers,
    ShardReport.CheckCounts checked,
    Map<String, Long> clientErrors,
    List<SecondReport> timeline) {
  public static final int VERSION = 1;

  /** offered is the sum of the others. */
  public record TransferCounts(
      long offered,
      long completed,
      long refunded,
      long rejected,
      long expired,
      long unresolved,
      long notSent) {}

  /** One phase. */
  public record PhaseReport(
      boolean warmup,
      double completedPerS,
      double successFraction,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double maxMs,
      @Nullable Double maxOpenMs,
      @Nullable Double worstLedgerP99Ms,
      @Nullable Double unaffectedP99Ms,
      @Nullable Double unaffectedMaxMs,
      @Nullable Double otherLedgersP99Ms,
      List<LedgerGoodput> backloggedLedgers,
      @Nullable Double readP99Ms,
      int worstLedger,
      @Nullable Double generatorLagP99Ms,
      double generatorCores,
      double serverCores,
      List<LedgerLatency> ledgers) {}

  /** The payable transfers from or to one ledger in one timed phase. */
  public record LedgerLatency(
      long payable,
      double completedPerS,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double maxMs) {}

  /** The transfers from or to a ledger that completed per second, in a phase with a backlog. */
  public record LedgerGoodput(int ledger, double completedPerS, double bestCompletedPerS) {}

  /** One takeover. */
  public record TakeoverReport(
      int ledger,
      String verdict,
      @Nullable Double outageBlocks,
      int chainTransactions,
      int epoch,
      boolean frozen,
      @Nullable Double maxWaitMs,
      @Nullable Double reassignedAtS,
      @Nullable Integer successor) {}

  /** A server process's mean CPU use over the timed phases. */
  public record ProcessLoad(String process, double cores, double maxRssMib) {}

  /** One second of the timeline. */
  public record SecondReport(
      int second,
      long payable,
      long completed,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double maxMs) {}
}
