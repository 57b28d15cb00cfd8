package org.tarnwell.lab.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.FaultAction;
import org.tarnwell.lab.workload.Workload;

/**
 * Applies the fault schedule to one local process. At every event it computes the state that the
 * active faults demand and moves the process to it, so stacked faults need no special cases.
 */
public final class FaultInjector {
  private final Workload workload;
  private final int index;
  private final ManagedProcess process;
  private final Violations violations;
  private final FaultChannel channel;
  private FaultState state;
  private boolean expectedRunning = true;
  private boolean mayExit;
  private boolean paused;

  /** index is the operator index, or {@link ResolvedFault#CHAIN}. */
  public FaultInjector(
      Workload workload, int index, ManagedProcess process, Violations violations) {
    this.workload = workload;
    this.index = index;
    this.process = process;
    this.violations = violations;
    channel = new FaultChannel(process.getFiles().directory());
    state = FaultState.computeState(workload.network(), List.of(), index, 0);
  }

  /** Clears the faults of any earlier run, and starts the process unless it runs. */
  public void startProcess() throws IOException, InterruptedException {
    if (process.isRunning()) {
      process.resumeProcess();
    }
    channel.sendState(state, process.isRunning());
    process.startProcess();
  }

  /** Returns after the last event of the schedule. */
  public void runSchedule(FaultPlan plan, RunClock clock) throws IOException, InterruptedException {
    for (double timeS : FaultPlan.listEventTimes(workload)) {
      clock.sleepUntil(timeS);
      applyFaults(plan.resolveFaults(timeS), timeS);
    }
  }

  /** Reports a process that has exited although no fault ended it. */
  public void checkRunning() throws IOException {
    if (expectedRunning && !process.isRunning()) {
      expectedRunning = false;
      if (!mayExit) {
        violations.addViolation(
            Violation.CRASH, process.getName() + " exited. " + process.describeLog());
      }
    }
  }

  private void applyFaults(List<ResolvedFault> faults, double timeS)
      throws IOException, InterruptedException {
    checkRunning();
    boolean killed = false;
    boolean pausing = false;
    boolean restartDue = false;
    mayExit = false;
    for (int position = 0; position < faults.size(); position++) {
      Fault fault = faults.get(position).fault();
      if (faults.get(position).targets().contains(index)) {
        FaultAction action = fault.action();
        applyOnce(fault, position, timeS);
        killed |= action.isKilling() && fault.isActiveAt(timeS);
        pausing |= action == FaultAction.PAUSE && fault.isActiveAt(timeS);
        mayExit |= action == FaultAction.CRASH_AFTER_WIN && fault.isActiveAt(timeS);
        restartDue |=
            fault.getEndS() == timeS
                && (action.isKilling() || action == FaultAction.CRASH_AFTER_WIN);
      }
    }
    FaultState newState = FaultState.computeState(workload.network(), faults, index, timeS);
    if (restartDue || !newState.equals(state)) {
      state = newState;
      channel.sendState(state, process.isRunning());
    }
    if (restartDue && !killed && !expectedRunning) {
      logEvent(timeS, "restart");
      process.startProcess();
      expectedRunning = true;
      paused = false;
    }
    if (pausing && !paused) {
      process.pauseProcess();
    } else if (!pausing && paused) {
      process.resumeProcess();
    }
    paused = pausing;
  }

  /** Performs the steps of a fault that happen at one instant, if timeS is that instant. */
  private void applyOnce(Fault fault, int position, double timeS)
      throws IOException, InterruptedException {
    Path dataDirectory = process.getFiles().getDataDirectory();
    Path copyDirectory = process.getFiles().directory().resolve("rollback-" + position);
    if (fault.action() == FaultAction.ROLLBACK_DISK && fault.getResolutionS() == timeS) {
      // The pause makes the copy a state that a crash could have left.
      FileTrees.deleteTree(copyDirectory);
      process.pauseProcess();
      DiskFaults.copyDirectory(dataDirectory, copyDirectory);
      if (!paused) {
        process.resumeProcess();
      }
    }
    if (fault.atS() != timeS) {
      return;
    }
    logEvent(timeS, fault.action().getKey());
    if (fault.action().isKilling()) {
      expectedRunning = false;
      if (fault.action() == FaultAction.STOP) {
        process.stopProcess();
      } else {
        process.killProcess();
      }
    }
    switch (fault.action()) {
      case WIPE_DISK -> DiskFaults.wipeDirectory(dataDirectory);
      case ROLLBACK_DISK -> DiskFaults.restoreDirectory(copyDirectory, dataDirectory);
      case CORRUPT_DISK ->
          DiskFaults.corruptDirectory(
              dataDirectory, new Seeds(workload.seed()).createRandom("corruption", index));
      default -> {}
    }
  }

  private void logEvent(double timeS, String event) {
    System.err.printf("%6.1f s  %s: %s%n", timeS, process.getName(), event);
  }
}
