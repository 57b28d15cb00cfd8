package org.tarnwell.replication.takeover;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.settlement.ReportedChain;

/**
 * The verified reports of one epoch. Relaying {@link #listAllReports} makes the pools of the honest
 * members yield the same chains, whichever reports a dishonest member signs.
 */
final class ReportPool {
  /** Each member's first intact report, or else its recovered one. */
  private final Map<Integer, SignedReport> reports = new TreeMap<>();

  /** An intact report that differs from its member's first. */
  private final Map<Integer, SignedReport> secondReports = new TreeMap<>();

  /** Returns whether adding report would change the pool. */
  boolean isNew(Report report) {
    SignedReport held = reports.get(report.member());
    return held == null
        || (!report.recovered()
            && !held.report().equals(report)
            && !secondReports.containsKey(report.member()));
  }

  void addReport(SignedReport signed) {
    if (isNew(signed.report())) {
      int member = signed.report().member();
      (hasIntactReport(member) ? secondReports : reports).put(member, signed);
    }
  }

  @Nullable SignedReport findReport(int member) {
    return reports.get(member);
  }

  boolean hasIntactReport(int member) {
    SignedReport held = reports.get(member);
    return held != null && !held.report().recovered();
  }

  Set<Integer> listReporters() {
    return reports.keySet();
  }

  /** Returns one report per reporter. */
  List<SignedReport> listReports() {
    return List.copyOf(reports.values());
  }

  List<SignedReport> listAllReports() {
    return Stream.concat(reports.values().stream(), secondReports.values().stream()).toList();
  }

  /**
   * Returns the chain of each member with an intact report, in ascending order of member. Two
   * different reports count as one that omits everything.
   */
  Map<Integer, ReportedChain> listIntactChains(UpdateId epochStart) {
    Map<Integer, ReportedChain> chains = new TreeMap<>();
    reports.forEach(
        (member, signed) -> {
          if (secondReports.containsKey(member)) {
            chains.put(member, new ReportedChain(epochStart, List.of()));
          } else if (!signed.report().recovered()) {
            chains.put(member, ReportedChain.createChain(epochStart, signed.report()));
          }
        });
    return chains;
  }
}
