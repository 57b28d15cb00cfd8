package org.tarnwell.lab.report;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tarnwell.lab.report.RunReport.LedgerGoodput;
import org.tarnwell.lab.report.RunReport.LedgerLatency;
import org.tarnwell.lab.report.RunReport.PhaseReport;
import org.tarnwell.lab.report.ShardReport.PhaseSamples;

/** Computes a phase's figures from the samples of one or more shards. */
final class PhaseMerger {
  private PhaseMerger() {}

  /** phasesByShard holds every phase of each shard. */
  static PhaseReport mergePhase(
      List<List<PhaseSamples>> phasesByShard, int index, double serverCpuS) {
    List<PhaseSamples> parts = listParts(phasesByShard, index);
    double durationS = parts.getFirst().durationS();
    Latencies all = Latencies.mergeAll(parts.stream().map(PhaseSamples::all));
    Latencies unaffected = Latencies.mergeAll(parts.stream().map(PhaseSamples::unaffected));
    List<LedgerLatency> ledgers =
        IntStream.range(0, parts.getFirst().byLedger().size())
            .mapToObj(ledger -> mergeLedger(parts, ledger))
            .toList();
    List<Double> ledgerP99Ms =
        ledgers.stream()
            .map(ledger -> Objects.requireNonNullElse(ledger.p99Ms(), Double.POSITIVE_INFINITY))
            .toList();
    double worstP99Ms = ledgerP99Ms.isEmpty() ? 0 : Collections.max(ledgerP99Ms);
    return new PhaseReport(
        parts.getFirst().warmup(),
        ReportMerger.roundValue(
            parts.stream().mapToLong(PhaseSamples::completedCount).sum() / durationS),
        all.getFiniteFraction(),
        all.getQuantileMs(0.5),
        all.getQuantileMs(0.99),
        all.getQuantileMs(0.999),
        all.getQuantileMs(1),
        Latencies.mergeAll(parts.stream().map(PhaseSamples::untilFinal)).getQuantileMs(1),
        Double.isInfinite(worstP99Ms) ? null : worstP99Ms,
        unaffected.getQuantileMs(0.99),
        unaffected.getQuantileMs(1),
        Latencies.mergeAll(parts.stream().map(PhaseSamples::otherLedgers)).getQuantileMs(0.99),
        listBackloggedLedgers(phasesByShard, parts),
        Latencies.mergeAll(parts.stream().map(PhaseSamples::reads)).getQuantileMs(0.99),
        ledgerP99Ms.indexOf(worstP99Ms),
        Latencies.mergeAll(parts.stream().map(PhaseSamples::sendLag)).getQuantileMs(0.99),
        ReportMerger.roundValue(
            parts.stream().mapToDouble(PhaseSamples::generatorCpuS).sum() / durationS),
        ReportMerger.roundValue(serverCpuS / durationS),
        ledgers);
  }

  private static LedgerLatency mergeLedger(List<PhaseSamples> parts, int ledger) {
    Latencies latencies =
        Latencies.mergeAll(parts.stream().map(part -> part.byLedger().get(ledger)));
    return new LedgerLatency(
        latencies.getCount(),
        computeGoodput(parts, ledger),
        latencies.getQuantileMs(0.5),
        latencies.getQuantileMs(0.99),
        latencies.getQuantileMs(1));
  }

  private static List<PhaseSamples> listParts(List<List<PhaseSamples>> phasesByShard, int index) {
    return phasesByShard.stream().map(phases -> phases.get(index)).toList();
  }

  private static List<LedgerGoodput> listBackloggedLedgers(
      List<List<PhaseSamples>> phasesByShard, List<PhaseSamples> parts) {
    return IntStream.range(0, parts.getFirst().progress().size())
        .filter(
            ledger ->
                parts.stream().anyMatch(part -> part.progress().get(ledger).hadBacklogAtStart())
                    && parts.stream()
                        .anyMatch(part -> part.progress().get(ledger).hadBacklogAtEnd()))
        .mapToObj(
            ledger ->
                new LedgerGoodput(
                    ledger,
                    computeGoodput(parts, ledger),
                    IntStream.range(0, phasesByShard.getFirst().size())
                        .mapToDouble(
                            index -> computeGoodput(listParts(phasesByShard, index), ledger))
                        .max()
                        .orElseThrow()))
        .toList();
  }

  private static double computeGoodput(List<PhaseSamples> parts, int ledger) {
    return ReportMerger.roundValue(
        parts.stream().mapToLong(part -> part.progress().get(ledger).completedCount()).sum()
            / parts.getFirst().durationS());
  }
}
