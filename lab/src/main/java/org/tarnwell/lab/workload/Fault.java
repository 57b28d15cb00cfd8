package org.tarnwell.lab.workload;

import java.util.List;

/**
 * One row of the fault schedule. Parameters that the action does not take are 0 or false.
 *
 * @param durationS infinite for a lasting fault
 * @param afterClaim whether CRASH_AFTER_WIN exits after the claim instead of before it
 */
public record Fault(
    double atS,
    double durationS,
    FaultAction action,
    List<Selector> targets,
    double delayMs,
    double ageS,
    double rate,
    int cpuPercent,
    boolean afterClaim) {
  public double getEndS() {
    return atS + durationS;
  }

  /** Returns when the targets are chosen: a rollback has to copy their data ageS earlier. */
  public double getResolutionS() {
    return Math.max(0, atS - ageS);
  }

  public boolean isActiveAt(double timeS) {
    return atS <= timeS && timeS < getEndS();
  }
}
