package org.tarnwell.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.ViolationCount;

/** Formats a report for a terminal. */
public final class ReportText {
  private static final int MAX_LISTED_ITEMS = 8;

  private ReportText() {}

  public static String formatReport(RunReport report) {
    List<String> lines = new ArrayList<>();
    RunReport.TransferCounts counts = report.transfers();
    lines.add(
        "transfers: %d offered, %d completed, %d refunded, %d rejected, %d expired, %d unresolved, %d not sent"
            .formatted(
                counts.offered(),
                counts.completed(),
                counts.refunded(),
                counts.rejected(),
                counts.expired(),
                counts.unresolved(),
                counts.notSent()));
    lines.addAll(formatPhases(report.phases()));
    if (report.measuredProcessCount() > 0) {
      lines.add(
          "CPU per transfer: %s us in %d servers, %s us in the load generator; node RSS: median %s MiB, maximum %s MiB"
              .formatted(
                  formatNumber(report.serverCpuUsPerTransfer()),
                  report.measuredProcessCount(),
                  formatNumber(report.generatorCpuUsPerTransfer()),
                  formatNumber(report.medianNodeRssMib()),
                  formatNumber(report.maxNodeRssMib())));
    }
    for (RunReport.TakeoverReport takeover : report.takeovers()) {
      lines.add(
          "%s of ledger %d, epoch %d: %s, outage %s blocks, longest wait %s ms, %d chain transactions, %s"
              .formatted(
                  takeover.frozen() ? "freeze" : "reassignment",
                  takeover.ledger(),
                  takeover.epoch(),
                  takeover.verdict(),
                  formatNumber(takeover.outageBlocks()),
                  formatNumber(takeover.maxWaitMs()),
                  takeover.chainTransactions(),
                  takeover.successor() == null
                      ? "no new operator"
                      : "operator "
                          + takeover.successor()
                          + " from "
                          + formatNumber(takeover.reassignedAtS())
                          + " s"));
    }
    lines.add(
        formatList(
            "leader changes",
            report.leaderChanges().stream()
                .map(
                    change ->
                        "ledger %d to operator %d at %s s"
                            .formatted(
                                change.ledger(), change.leader(), formatNumber(change.atS())))
                .toList()));
    lines.add(
        formatList(
            "longest waits",
            report.ledgers().stream()
                .sorted(ShardReport.LedgerWait.BY_WAIT.reversed())
                .map(
                    wait ->
                        "ledger %d %s ms at %s s"
                            .formatted(
                                wait.ledger(),
                                formatNumber(wait.maxWaitMs()),
                                formatNumber(wait.atS())))
                .toList()));
    lines.add(
        "rotations: %d; honest stake lost: %d; offline wallets recovered: %d; unavailable ledgers: %s"
            .formatted(
                report.rotationCount(),
                report.honestStakeLost(),
                report.offlineWalletsRecovered(),
                report.unavailableLedgers()));
    lines.add(
        "checked: %d wallets, %d history entries and %d reads in %s s"
            .formatted(
                report.checked().wallets(),
                report.checked().entries(),
                report.checked().reads(),
                formatNumber(report.checked().durationS())));
    report
        .clientErrors()
        .forEach((error, count) -> lines.add("client error (" + count + " times): " + error));
    if (!report.idleShards().isEmpty()) {
      lines.add(
          "shards " + report.idleShards() + " sent nothing, so the load was below the workload's");
    }
    report.violationCounts().forEach(count -> lines.add(formatCount("violations", count)));
    lines.add(
        report.violations().isEmpty()
            ? "PASS: no promise was violated"
            : formatViolations(report.violations()) + "FAIL");
    return String.join("\n", lines) + "\n";
  }

  /** Formats one shard's own latencies. It has no server figures, so those are 0. */
  public static String formatShardPhases(ShardReport report) {
    return String.join(
            "\n",
            formatPhases(
                IntStream.range(0, report.phases().size())
                    .mapToObj(index -> PhaseMerger.mergePhase(List.of(report.phases()), index, 0))
                    .toList()))
        + "\n";
  }

  private static List<String> formatPhases(List<RunReport.PhaseReport> phases) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "phase   completed/s  success   p50 ms   p99 ms p99.9 ms   max ms  unaffected p99  read p99  lag p99  server cores  load cores");
    for (RunReport.PhaseReport phase : phases) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%-7s %11.0f %8.5f %8s %8s %8s %8s %15s %9s %8s %13.2f %11.2f",
              phase.warmup() ? "warmup" : "timed",
              phase.completedPerS(),
              phase.successFraction(),
              formatNumber(phase.p50Ms()),
              formatNumber(phase.p99Ms()),
              formatNumber(phase.p999Ms()),
              formatNumber(phase.maxMs()),
              formatNumber(phase.unaffectedP99Ms()),
              formatNumber(phase.readP99Ms()),
              formatNumber(phase.generatorLagP99Ms()),
              phase.serverCores(),
              phase.generatorCores()));
    }
    return lines;
  }

  public static String formatViolations(List<Violation> violations) {
    return violations.stream()
        .map(violation -> "VIOLATION " + violation.promise() + ": " + violation.detail() + "\n")
        .collect(Collectors.joining());
  }

  private static String formatCount(String title, ViolationCount count) {
    return formatList(
        "%s, %s: %d; by ledger".formatted(title, count.promise(), count.count()),
        count.byLedger().entrySet().stream()
            .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
            .map(entry -> entry.getValue() + " on " + entry.getKey())
            .toList());
  }

  private static String formatList(String title, List<String> items) {
    int listedCount = Math.min(items.size(), MAX_LISTED_ITEMS);
    return title
        + ": "
        + (items.isEmpty() ? "none" : String.join("; ", items.subList(0, listedCount)))
        + (listedCount < items.size() ? "; and " + (items.size() - listedCount) + " more" : "");
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "inf" : String.format(Locale.ROOT, "%.1f", value);
  }
}
