package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.fault.LabNodeMain;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.host.Host;
import org.tarnwell.lab.load.LoadShard;
import org.tarnwell.lab.network.NetworkPlan;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.ChainObserver;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.Tasks;
import org.tarnwell.lab.report.ReportMerger;
import org.tarnwell.lab.report.RunReport;
import org.tarnwell.lab.report.ShardReport;
import org.tarnwell.lab.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a whole workload on this machine: one host with every process, and one load shard. */
@Command(
    name = "run",
    description =
        "Start a workload's network here, drive it, and check every promise. Exits 1 on a violation.")
public final class RunCommand implements Callable<Integer> {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final long START_DELAY_MS = 200;

  @Mixin private LoadOptions loadOptions;

  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description = "Also write the JSON report to this file.")
  private @Nullable Path reportFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Build the network in this new directory and keep it. By default a temporary one is kept only on failure.")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--jvm-flag",
      paramLabel = "FLAG",
      description = "An extra flag for the servers' JVMs. Repeatable.")
  private List<String> jvmFlags = new ArrayList<>();

  @Mixin private MachineOptions machines;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = loadOptions.readWorkload();
    NetworkPlan plan = machines.createPlan(workload);
    Path directory =
        keptDirectory != null ? keptDirectory : Files.createTempDirectory("tarnwell-lab-");
    System.err.println("creating " + workload.network().wallets() + " wallets in " + directory);
    SharedFiles shared =
        SharedFiles.createFiles(
            workload, plan, directory, null, LabNodeMain.createLaunchOptions(jvmFlags));
    LocalCluster cluster = shared.cluster();
    // Linux shares a saturated machine equally between sessions. With a session per server, the
    // load
    // generator would get no more CPU time than one of hundreds of nodes.
    cluster.listProcesses().forEach(ManagedProcess::shareSession);
    // The servers would outlive a run that is terminated.
    Thread shutdownHook = new Thread(() -> killServers(cluster));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    RunReport report;
    try {
      report = runWorkload(workload, shared);
      if (keptDirectory != null) {
        // Profilers write their output only on an orderly exit.
        cluster.stopAll();
      }
    } finally {
      cluster.killAll();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
    if (keptDirectory == null && report.violations().isEmpty()) {
      cluster.destroyCluster();
    } else {
      System.err.println("logs and data are in " + directory);
    }
    return output.publishReport(report, reportFile);
  }

  private RunReport runWorkload(Workload workload, SharedFiles shared)
      throws IOException, InterruptedException {
    int operatorCount = workload.network().operators();
    System.err.println("starting the chain and " + operatorCount + " operators");
    Host host =
        new Host(
            workload,
            shared.cluster(),
            IntStream.range(ResolvedFault.CHAIN, operatorCount).boxed().toList());
    host.startProcesses(START_TIMEOUT);
    try (ChainObserver observer = ChainObserver.startObserver(shared.cluster().getNetwork());
        LoadShard shard =
            new LoadShard(
                workload, shared, new Shard(0, 0, 1), loadOptions::getMaxInFlight, observer)) {
      shard.readOpeningState();
      RunClock clock = new RunClock(System.currentTimeMillis() + START_DELAY_MS);
      FaultPlan plan = new FaultPlan(workload, clock.getStartAtMs(), observer::listBlocks);
      AtomicReference<ShardReport> shardReport = new AtomicReference<>();
      Tasks.runAll(
          List.of(
              () -> host.runSchedule(plan, clock),
              () -> shardReport.set(shard.runLoad(plan, clock, _ -> {}))));
      return new ReportMerger(
              List.of(shardReport.get()), List.of(host.createReport(clock)), List.of())
          .mergeReports();
    }
  }

  private static void killServers(LocalCluster cluster) {
    try {
      cluster.killAll();
    } catch (IOException | InterruptedException exception) {
      System.err.println(
          "tarnwell-lab: cannot kill the servers in " + cluster.getDirectory() + ": " + exception);
    }
  }
}
