package org.tarnwell.lab.report;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.report.ShardReport.LedgerProgress;
import org.tarnwell.lab.report.ShardReport.LedgerWait;
import org.tarnwell.lab.report.ShardReport.PhaseSamples;
import org.tarnwell.lab.report.ShardReport.SecondSamples;
import org.tarnwell.lab.report.ShardReport.TakeoverWait;
import org.tarnwell.lab.workload.Workload;

/**
 * Builds a shard's histograms from its record, after the run, so that the run itself pays nothing.
 */
public final class SampleCollector {
  private static final int PHASE_DIGITS = 3;

  /** A ledger has a backlog while a transfer from or to it has been open for this long. */
  private static final double BACKLOG_WAIT_S = 5;

  private final ClientRecord record;
  private final TransferLog log;

  /** Hundreds of histograms per shard must fit a small file; a lone shard's is never copied. */
  private final int detailDigits;

  public SampleCollector(ClientRecord record) {
    this.record = record;
    log = record.transfers();
    detailDigits = record.shard().count() == 1 ? 2 : 1;
  }

  public Map<Status, Long> countStatuses() {
    return IntStream.range(0, log.getRowCount())
        .mapToObj(log::getStatus)
        .collect(Collectors.groupingBy(status -> status, TreeMap::new, Collectors.counting()));
  }

  public PhaseSamples collectPhase(
      int index,
      Workload.Phase phase,
      BitSet affectedLedgers,
      Latencies sendLag,
      double generatorCpuS) {
    WalletLayout layout = record.wallets().getLayout();
    Latencies all = new Latencies(PHASE_DIGITS);
    Latencies untilFinal = new Latencies(PHASE_DIGITS);
    Latencies unaffected = new Latencies(PHASE_DIGITS);
    Latencies otherLedgers = new Latencies(PHASE_DIGITS);
    BitSet flowLedgers = new BitSet();
    Stream.of(phase.mix().outflow(), phase.mix().inflow())
        .filter(Objects::nonNull)
        .forEach(flow -> flowLedgers.set(flow.ledger()));
    List<Latencies> byLedger = createHistograms(layout.getLedgerCount());
    long completedCount = 0;
    for (int row = 0; row < log.getRowCount(); row++) {
      double finishedS = log.getFinishedUs(row) / 1e6;
      if (log.getStatus(row) == Status.COMPLETED
          && finishedS >= phase.startS()
          && finishedS < phase.getEndS()) {
        completedCount++;
      }
      Transfer transfer = log.getTransfer(row);
      if (transfer.phase() == index && log.isPayable(row)) {
        long latencyUs = getLatencyUs(row, transfer);
        int source = layout.getLedger(transfer.sender());
        int destination = layout.getLedger(transfer.receiver());
        all.addSample(latencyUs);
        untilFinal.addSample(
            log.getStatus(row) == Status.UNRESOLVED
                ? -1
                : log.getFinishedUs(row) - transfer.scheduledUs());
        byLedger.get(source).addSample(latencyUs);
        if (destination != source) {
          byLedger.get(destination).addSample(latencyUs);
        }
        if (!affectedLedgers.get(source) && !affectedLedgers.get(destination)) {
          unaffected.addSample(latencyUs);
        }
        if (!flowLedgers.get(source) && !flowLedgers.get(destination)) {
          otherLedgers.addSample(latencyUs);
        }
      }
    }
    Latencies reads = new Latencies(2);
    for (int row = 0; row < record.reads().getRowCount(); row++) {
      ReadLog.Read read = record.reads().getRead(row);
      if (read.phase() == index) {
        reads.addSample(read.isAnswered() ? read.finishedUs() - read.scheduledUs() : -1);
      }
    }
    return new PhaseSamples(
        phase.warmup(),
        phase.durationS(),
        completedCount,
        all.encodeLatencies(),
        untilFinal.encodeLatencies(),
        unaffected.encodeLatencies(),
        otherLedgers.encodeLatencies(),
        collectProgress(phase),
        reads.encodeLatencies(),
        phase.warmup() ? List.of() : byLedger.stream().map(Latencies::encodeLatencies).toList(),
        sendLag.encodeLatencies(),
        generatorCpuS);
  }

  private List<LedgerProgress> collectProgress(Workload.Phase phase) {
    WalletLayout layout = record.wallets().getLayout();
    long[] completedCounts = new long[layout.getLedgerCount()];
    BitSet backlogsAtStart = new BitSet();
    BitSet backlogsAtEnd = new BitSet();
    for (int row = 0; row < log.getRowCount(); row++) {
      Transfer transfer = log.getTransfer(row);
      double lateS = transfer.scheduledUs() / 1e6 + BACKLOG_WAIT_S;
      double finishedS =
          log.getStatus(row) == Status.UNRESOLVED
              ? Double.POSITIVE_INFINITY
              : log.getFinishedUs(row) / 1e6;
      if (finishedS < phase.startS()) {
        continue;
      }
      int source = layout.getLedger(transfer.sender());
      int destination = layout.getLedger(transfer.receiver());
      for (int ledger :
          source == destination ? new int[] {source} : new int[] {source, destination}) {
        if (lateS <= phase.startS()) {
          backlogsAtStart.set(ledger);
        }
        if (finishedS < phase.getEndS()) {
          completedCounts[ledger] += log.getStatus(row) == Status.COMPLETED ? 1 : 0;
        } else if (lateS <= phase.getEndS()) {
          backlogsAtEnd.set(ledger);
        }
      }
    }
    return IntStream.range(0, completedCounts.length)
        .mapToObj(
            ledger ->
                new LedgerProgress(
                    completedCounts[ledger],
                    backlogsAtStart.get(ledger),
                    backlogsAtEnd.get(ledger)))
        .toList();
  }

  public List<SecondSamples> collectTimeline(double durationS) {
    List<Latencies> latencies = createHistograms((int) Math.ceil(durationS));
    long[] completedCounts = new long[latencies.size()];
    for (int row = 0; row < log.getRowCount(); row++) {
      Transfer transfer = log.getTransfer(row);
      if (log.isPayable(row)) {
        latencies
            .get((int) (transfer.scheduledUs() / 1_000_000))
            .addSample(getLatencyUs(row, transfer));
      }
      int finishedSecond = (int) (log.getFinishedUs(row) / 1_000_000);
      if (log.getStatus(row) == Status.COMPLETED && finishedSecond < completedCounts.length) {
        completedCounts[finishedSecond]++;
      }
    }
    return IntStream.range(0, completedCounts.length)
        .mapToObj(
            second ->
                new SecondSamples(completedCounts[second], latencies.get(second).encodeLatencies()))
        .toList();
  }

  /** Returns each ledger's longest wait in the timed phases. */
  public List<LedgerWait> listLongestWaits(List<Workload.Phase> phases) {
    return findLongestWaits(row -> !phases.get(log.getTransfer(row).phase()).warmup());
  }

  public TakeoverWait findTakeoverWait(TakeoverRecord takeover, long startAtMs) {
    long fromUs = (takeover.faultAtMs() - startAtMs) * 1000;
    Long endedAtMs = takeover.getEndMs();
    long untilUs = endedAtMs == null ? Long.MAX_VALUE : (endedAtMs - startAtMs) * 1000;
    List<LedgerWait> waits =
        findLongestWaits(
            row ->
                (log.getStatus(row) == Status.UNRESOLVED || log.getFinishedUs(row) >= fromUs)
                    && log.getSentUs(row) <= untilUs);
    // A ledger that was opened during the run carries none of its transfers.
    int ledger = takeover.ledger();
    return new TakeoverWait(
        takeover.epoch(),
        takeover.frozen(),
        ledger < waits.size() ? waits.get(ledger) : new LedgerWait(ledger, 0.0, 0));
  }

  private List<LedgerWait> findLongestWaits(IntPredicate isIncluded) {
    WalletLayout layout = record.wallets().getLayout();
    long[] waitsUs = new long[layout.getLedgerCount()];
    long[] scheduledUs = new long[waitsUs.length];
    for (int row = 0; row < log.getRowCount(); row++) {
      if (isIncluded.test(row) && log.isPayable(row)) {
        Transfer transfer = log.getTransfer(row);
        long latencyUs = getLatencyUs(row, transfer);
        long waitUs = latencyUs < 0 ? Long.MAX_VALUE : latencyUs;
        for (int wallet : new int[] {transfer.sender(), transfer.receiver()}) {
          int ledger = layout.getLedger(wallet);
          if (waitUs > waitsUs[ledger]) {
            waitsUs[ledger] = waitUs;
            scheduledUs[ledger] = transfer.scheduledUs();
          }
        }
      }
    }
    return IntStream.range(0, waitsUs.length)
        .mapToObj(
            ledger ->
                new LedgerWait(
                    ledger,
                    waitsUs[ledger] == Long.MAX_VALUE ? null : waitsUs[ledger] / 1000.0,
                    ReportMerger.roundValue(scheduledUs[ledger] / 1e6)))
        .toList();
  }

  private long getLatencyUs(int row, Transfer transfer) {
    return log.getStatus(row) == Status.COMPLETED
        ? log.getFinishedUs(row) - transfer.scheduledUs()
        : -1;
  }

  private List<Latencies> createHistograms(int count) {
    return Stream.generate(() -> new Latencies(detailDigits)).limit(count).toList();
  }
}
