package org.tarnwell.lab.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.lab.check.ChainAudit;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.ViolationCount;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.report.HostReport.ProcessUsage;
import org.tarnwell.lab.report.RunReport.PhaseReport;
import org.tarnwell.lab.report.RunReport.ProcessLoad;
import org.tarnwell.lab.report.RunReport.SecondReport;
import org.tarnwell.lab.report.RunReport.TakeoverReport;
import org.tarnwell.lab.report.RunReport.TransferCounts;
import org.tarnwell.lab.report.ShardReport.CheckCounts;
import org.tarnwell.lab.report.ShardReport.EpochService;
import org.tarnwell.lab.report.ShardReport.LedgerWait;
import org.tarnwell.lab.report.ShardReport.PhaseSamples;
import org.tarnwell.lab.report.ShardReport.TakeoverWait;

/** Combines the shard and host reports of one run, and checks the sums that span shards. */
public final class ReportMerger {
  private static final int BUSIEST_PROCESS_COUNT = 10;

  private final List<ShardReport> shards;
  private final List<HostReport> hosts;
  private final List<ProcessUsage> processes;
  private final ShardReport first;
  private final List<Integer> idleIndexes = new ArrayList<>();

  /** The shards that may have sent transfers, and have no report. */
  private final List<Integer> missingIndexes = new ArrayList<>();

  private final List<Integer> timedPhases;

  public ReportMerger(
      List<ShardReport> shards, List<HostReport> hosts, List<IdleShard> idleShards) {
    if (shards.isEmpty()) {
      throw new IllegalArgumentException("found no *" + ReportFiles.SHARD_SUFFIX + " file");
    }
    this.shards = shards;
    this.hosts = hosts;
    first = shards.getFirst();
    processes = hosts.stream().flatMap(host -> host.processes().stream()).toList();
    timedPhases =
        IntStream.range(0, first.phases().size())
            .filter(index -> !first.phases().get(index).warmup())
            .boxed()
            .toList();
    List<Integer> indexes = shards.stream().map(shard -> shard.shard().index()).sorted().toList();
    int shardCount = first.shard().count();
    if (Set.copyOf(indexes).size() != indexes.size()
        || shards.stream().anyMatch(report -> report.shard().count() != shardCount)) {
      throw new IllegalArgumentException(
          "found shards " + indexes + ", expected each of " + shardCount + " at most once");
    }
    for (int index = 0; index < shardCount; index++) {
      if (!indexes.contains(index)) {
        Shard shard = new Shard(first.shard().run(), index, shardCount);
        boolean isIdle = idleShards.stream().anyMatch(idle -> idle.shard().equals(shard));
        (isIdle ? idleIndexes : missingIndexes).add(index);
      }
    }
    if (shards.stream().anyMatch(shard -> shard.startAtMs() != first.startAtMs())
        || hosts.stream().anyMatch(host -> host.startAtMs() != first.startAtMs())
        || processes.stream().map(ProcessUsage::process).distinct().count() != processes.size()) {
      throw new IllegalArgumentException(
          "expected one report per process, all with --start-at " + first.startAtMs());
    }
  }

  public RunReport mergeReports() {
    ChainAudit chain =
        Collections.max(shards, Comparator.comparingLong(shard -> shard.chain().height())).chain();
    double completedCount = sumTimedPhases(phase -> (double) phase.completedCount());
    double timedS =
        timedPhases.stream().mapToDouble(index -> first.phases().get(index).durationS()).sum();
    List<Double> nodeRssMib =
        processes.stream()
            .filter(usage -> usage.process() != ResolvedFault.CHAIN)
            .map(ProcessUsage::maxRssMib)
            .sorted()
            .toList();
    CheckCounts checked =
        shards.stream()
            .map(ShardReport::check)
            .reduce(
                (left, right) ->
                    new CheckCounts(
                        left.wallets() + right.wallets(),
                        left.entries() + right.entries(),
                        left.reads() + right.reads(),
                        left.offlineWalletsRecovered() + right.offlineWalletsRecovered(),
                        Math.max(left.durationS(), right.durationS())))
            .orElseThrow();
    Map<String, Long> clientErrors = new TreeMap<>();
    shards.forEach(
        shard ->
            shard
                .clientErrors()
                .forEach((error, count) -> clientErrors.merge(error, count, Long::sum)));
    Violations sums = checkSums();
    return new RunReport(
        RunReport.VERSION,
        first.workload(),
        listViolations(sums),
        countViolations(sums),
        idleIndexes,
        countTransfers(),
        IntStream.range(0, first.phases().size()).mapToObj(this::mergePhase).toList(),
        completedCount == 0 || processes.isEmpty()
            ? null
            : roundValue(
                processes.stream().mapToDouble(this::sumTimedCpuS).sum() * 1e6 / completedCount),
        nodeRssMib.isEmpty() ? 0 : roundValue(nodeRssMib.getLast()),
        chain.takeovers().stream().map(this::mergeTakeover).toList(),
        IntStream.range(0, first.longestWaits().size())
            .mapToObj(
                ledger ->
                    Collections.max(
                        shards.stream().map(shard -> shard.longestWaits().get(ledger)).toList(),
                        LedgerWait.BY_WAIT))
            .toList(),
        LeaderChange.mergeChanges(hosts.stream().flatMap(host -> host.leaderChanges().stream())),
        chain.handoversAtMs().size(),
        chain.handoversAtMs().stream()
            .map(timeMs -> (timeMs - first.startAtMs()) / 1000.0)
            .toList(),
        chain.honestStakeLost(),
        checked.offlineWalletsRecovered(),
        nodeRssMib.isEmpty() ? 0 : roundValue(nodeRssMib.get(nodeRssMib.size() / 2)),
        completedCount == 0
            ? null
            : roundValue(sumTimedPhases(PhaseSamples::generatorCpuS) * 1e6 / completedCount),
        processes.size(),
        processes.stream()
            .sorted(Comparator.comparingDouble(this::sumTimedCpuS).reversed())
            .limit(BUSIEST_PROCESS_COUNT)
            .map(
                usage ->
                    new ProcessLoad(
                        ResolvedFault.describeProcess(usage.process()),
                        timedS == 0 ? 0 : roundValue(sumTimedCpuS(usage) / timedS),
                        roundValue(usage.maxRssMib())))
            .toList(),
        listUnavailableLedgers(),
        checked,
        clientErrors,
        IntStream.range(0, first.timeline().size()).mapToObj(this::mergeSecond).toList());
  }

  private List<Integer> listUnavailableLedgers() {
    return shards.stream()
        .flatMap(shard -> shard.unavailableLedgers().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private Violations checkSums() {
    Violations sums = new Violations();
    for (int index : missingIndexes) {
      sums.addViolation(
          Violation.UNCHECKED,
          "shard " + index + " has no report, so no ledger's total is checked");
    }
    shards.stream()
        .flatMap(shard -> shard.ledgers().stream())
        .collect(Collectors.groupingBy(LedgerBooks::ledger, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(views -> views.size() == shards.size() + missingIndexes.size())
        .forEach(views -> LedgerBooks.checkConservation(views, sums));
    return sums;
  }

  /** Each shard that sees a violation of the chain or of a shared wallet counts it. */
  private List<ViolationCount> countViolations(Violations sums) {
    return ViolationCount.mergeCounts(
        Stream.of(
                hosts.stream()
                    .flatMap(host -> host.violations().stream())
                    .map(violation -> new ViolationCount(violation.promise(), 1, Map.of())),
                shards.stream().flatMap(shard -> shard.violationCounts().stream()),
                sums.listCounts().stream())
            .flatMap(counts -> counts));
  }

  private List<Violation> listViolations(Violations sums) {
    return Stream.of(
            hosts.stream().flatMap(host -> host.violations().stream()),
            shards.stream().flatMap(shard -> shard.violations().stream()),
            sums.listViolations().stream())
        .flatMap(violations -> violations)
        .distinct()
        .toList();
  }

  private TransferCounts countTransfers() {
    return new TransferCounts(
        Arrays.stream(Status.values()).mapToLong(this::countStatus).sum(),
        countStatus(Status.COMPLETED),
        countStatus(Status.REFUNDED),
        countStatus(Status.REJECTED),
        countStatus(Status.EXPIRED),
        countStatus(Status.UNRESOLVED),
        countStatus(Status.NOT_SENT));
  }

  private long countStatus(Status status) {
    return shards.stream().mapToLong(shard -> shard.statusCounts().getOrDefault(status, 0L)).sum();
  }

  private PhaseReport mergePhase(int index) {
    return PhaseMerger.mergePhase(
        shards.stream().map(ShardReport::phases).toList(),
        index,
        processes.stream().mapToDouble(usage -> usage.phaseCpuS().get(index)).sum());
  }

  private SecondReport mergeSecond(int second) {
    Latencies latencies =
        Latencies.mergeAll(shards.stream().map(shard -> shard.timeline().get(second).latencies()));
    return new SecondReport(
        second,
        latencies.getCount(),
        shards.stream().mapToLong(shard -> shard.timeline().get(second).completedCount()).sum(),
        latencies.getQuantileMs(0.5),
        latencies.getQuantileMs(0.99),
        latencies.getQuantileMs(1));
  }

  /**
   * A freeze's outage ends when clients have verified a debit and a credit of a later epoch.
   * Without a freeze, the outage is the longest wait.
   */
  private TakeoverReport mergeTakeover(TakeoverRecord takeover) {
    Double outageBlocks = null;
    Long activatedAtMs = takeover.resumedAtMs();
    Long reassignedAtMs = takeover.reassignedAtMs();
    Double maxWaitMs =
        shards.stream()
            .flatMap(shard -> shard.takeoverWaits().stream())
            .filter(
                wait ->
                    wait.longest().ledger() == takeover.ledger()
                        && wait.epoch() == takeover.epoch()
                        && wait.frozen() == takeover.frozen())
            .map(TakeoverWait::longest)
            .max(LedgerWait.BY_WAIT)
            .orElseThrow()
            .maxWaitMs();
    if (!takeover.frozen()) {
      outageBlocks = maxWaitMs == null ? null : roundValue(maxWaitMs / first.blockIntervalMs());
    } else if (activatedAtMs != null && !listUnavailableLedgers().contains(takeover.ledger())) {
      List<EpochService> laterEpochs =
          shards.stream()
              .flatMap(shard -> shard.epochs().stream())
              .filter(
                  service ->
                      service.ledger() == takeover.ledger() && service.epoch() > takeover.epoch())
              .toList();
      // A direction without any later traffic is taken to have resumed with the new epoch.
      long resumedAtMs =
          Math.max(
              laterEpochs.stream()
                  .map(EpochService::firstDebitAtMs)
                  .filter(Objects::nonNull)
                  .min(Long::compare)
                  .orElse(activatedAtMs),
              laterEpochs.stream()
                  .map(EpochService::firstCreditAtMs)
                  .filter(Objects::nonNull)
                  .min(Long::compare)
                  .orElse(activatedAtMs));
      outageBlocks =
          roundValue((double) (resumedAtMs - takeover.faultAtMs()) / first.blockIntervalMs());
    }
    return new TakeoverReport(
        takeover.ledger(),
        takeover.verdict(),
        outageBlocks,
        takeover.chainTransactions(),
        takeover.epoch(),
        takeover.frozen(),
        maxWaitMs,
        reassignedAtMs == null ? null : (reassignedAtMs - first.startAtMs()) / 1000.0,
        takeover.successor());
  }

  private double sumTimedPhases(ToDoubleFunction<PhaseSamples> value) {
    return shards.stream()
        .flatMap(shard -> timedPhases.stream().map(shard.phases()::get))
        .mapToDouble(value)
        .sum();
  }

  private double sumTimedCpuS(ProcessUsage usage) {
    return timedPhases.stream().mapToDouble(usage.phaseCpuS()::get).sum();
  }

  static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
