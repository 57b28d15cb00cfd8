package org.tarnwell.lab.host;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.lab.fault.FaultInjector;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.Tasks;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.report.HostReport;
import org.tarnwell.lab.report.LeaderChange;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.FaultAction;
import org.tarnwell.lab.workload.Workload;

/**
 * The server processes of one machine, with their part of the fault schedule and their resource
 * use.
 */
public final class Host {
  private final Workload workload;
  private final LocalCluster cluster;
  private final List<Integer> indexes;
  private final Violations violations = new Violations();
  private final List<FaultInjector> injectors = new ArrayList<>();
  private final List<UsageSampler> samplers = new ArrayList<>();

  /** indexes holds operator indexes, and {@link ResolvedFault#CHAIN} if the chain runs here. */
  public Host(Workload workload, LocalCluster cluster, List<Integer> indexes) {
    this.workload = workload;
    this.cluster = cluster;
    this.indexes = indexes;
    for (int index : indexes) {
      injectors.add(
          new FaultInjector(workload, index, SharedFiles.getProcess(cluster, index), violations));
      samplers.add(
          new UsageSampler(
              index, SharedFiles.getProcess(cluster, index), workload.phases().size()));
    }
  }

  /** Starts the processes that are down, and waits until all are ready. */
  public void startProcesses(Duration timeout) throws IOException, InterruptedException {
    // In sequence, each start would queue behind the running JVMs, and the last nodes would miss
    // their quorums' start grace.
    Tasks.runAll(injectors.stream().<Tasks.Step>map(injector -> injector::startProcess).toList());
    LocalCluster.waitUntilReady(
        indexes.stream().map(index -> SharedFiles.getProcess(cluster, index)).toList(), timeout);
  }

  /** Returns once the traffic and the fault schedule have both ended. */
  public void runSchedule(FaultPlan plan, RunClock clock) throws InterruptedException {
    List<Tasks.Step> tasks = new ArrayList<>();
    tasks.add(() -> sampleUsage(clock));
    injectors.forEach(injector -> tasks.add(() -> injector.runSchedule(plan, clock)));
    for (Fault fault : workload.faults()) {
      if (fault.action() == FaultAction.SPAM_CHAIN && indexes.contains(ResolvedFault.CHAIN)) {
        tasks.add(() -> ChainSpammer.sendOrders(workload, fault, cluster.getNetwork(), clock));
      }
    }
    Tasks.runAll(tasks);
  }

  public HostReport createReport(RunClock clock) throws IOException {
    for (FaultInjector injector : injectors) {
      injector.checkRunning();
    }
    List<LeaderChange> leaderChanges = new ArrayList<>();
    for (int index : indexes) {
      leaderChanges.addAll(
          LeaderChange.readLog(
              SharedFiles.getProcess(cluster, index).getFiles().getLogFile(),
              clock.getStartAtMs()));
    }
    return new HostReport(
        HostReport.VERSION,
        clock.getStartAtMs(),
        samplers.stream().map(UsageSampler::getUsage).toList(),
        leaderChanges,
        violations.listViolations());
  }

  /** Samples every second, so that a killed process leaves little of its CPU time uncounted. */
  private void sampleUsage(RunClock clock) throws IOException, InterruptedException {
    clock.sleepUntil(0);
    takeSamples(-1);
    for (int index = 0; index < workload.phases().size(); index++) {
      Workload.Phase phase = workload.phases().get(index);
      for (double timeS = phase.startS(); timeS < phase.getEndS(); timeS++) {
        clock.sleepUntil(Math.min(timeS + 1, phase.getEndS()));
        takeSamples(index);
      }
    }
  }

  private void takeSamples(int phase) throws IOException {
    for (UsageSampler sampler : samplers) {
      sampler.takeSample(phase);
    }
  }
}
