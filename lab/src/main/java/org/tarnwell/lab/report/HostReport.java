package org.tarnwell.lab.report;

import java.util.List;
import org.tarnwell.lab.record.Violation;

/** The resource use of one machine's servers, their leader changes, and their crashes. */
public record HostReport(
    int version,
    long startAtMs,
    List<ProcessUsage> processes,
    List<LeaderChange> leaderChanges,
    List<Violation> violations) {
  public static final int VERSION = 2;

  /** process is an operator index, or -1 for the chain. phaseCpuS has one value per phase. */
  public record ProcessUsage(int process, List<Double> phaseCpuS, double maxRssMib) {}
}
