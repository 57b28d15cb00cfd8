package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.host.Host;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.ChainObserver;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.report.HostReport;
import org.tarnwell.lab.report.ReportFiles;
import org.tarnwell.lab.report.ReportText;
import org.tarnwell.lab.workload.Section;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;
import org.tarnwell.protocol.chain.Block;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one machine's servers in a distributed run. */
@Command(
    name = "host",
    description = {
      "Start this machine's servers unless they run, and wait until they are ready. They keep running afterwards.",
      "With --start-at, also apply their faults, measure them and write a host report."
    })
public final class HostCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  private Path file;

  @Option(
      names = "--shared",
      paramLabel = "DIR",
      required = true,
      description = "The output of prepare. It is only read.")
  private Path sharedDirectory;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "This machine's data and logs.")
  private Path directory;

  @Option(
      names = "--process",
      paramLabel = "INDEX|chain",
      required = true,
      split = ",",
      description = "The processes of this machine.")
  private List<String> processes;

  @Option(
      names = "--start-at",
      paramLabel = StartTime.LABEL,
      converter = StartTime.Converter.class,
      description = StartTime.DESCRIPTION)
  private @Nullable StartTime startTime;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      defaultValue = ".",
      description = "Where the host report goes.")
  private Path outputDirectory;

  @Option(
      names = "--timeout-s",
      paramLabel = "N",
      defaultValue = "300",
      description = "How long to wait for readiness (default: ${DEFAULT-VALUE}).")
  private int timeoutS;

  @Option(names = "--stop", description = "Stop the servers instead.")
  private boolean stop;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = WorkloadParser.readFile(file);
    List<Integer> indexes =
        processes.stream()
            .distinct()
            .map(
                text ->
                    text.equals("chain")
                        ? ResolvedFault.CHAIN
                        : Section.parseInteger(
                            "--process", text, 0, workload.network().operators() - 1))
            .toList();
    if (stop) {
      LocalCluster.openCluster(directory).stopAll();
      output.printResult(Map.of("state", "stopped"), "stopped\n");
      return 0;
    }
    LocalCluster cluster =
        SharedFiles.installProcesses(workload, sharedDirectory, indexes, directory);
    System.err.println("installed");
    Host host = new Host(workload, cluster, indexes);
    host.startProcesses(Duration.ofSeconds(timeoutS));
    if (startTime == null) {
      output.printResult(Map.of("state", "ready"), "ready\n");
      return 0;
    }
    HostReport report;
    if (workload.faults().isEmpty()) {
      // Without selectors to resolve, a small machine is spared the chain client.
      report = runSchedule(workload, host, startTime, List::of);
    } else {
      try (ChainObserver observer = ChainObserver.startObserver(cluster.getNetwork())) {
        report = runSchedule(workload, host, startTime, observer::listBlocks);
      }
    }
    Path reportFile = outputDirectory.resolve(processes.getFirst() + ReportFiles.HOST_SUFFIX);
    ReportFiles.writePartialReport(reportFile, report);
    output.printResult(
        report, ReportText.formatViolations(report.violations()) + "wrote " + reportFile + "\n");
    return report.violations().isEmpty() ? 0 : 1;
  }

  private static HostReport runSchedule(
      Workload workload, Host host, StartTime startTime, Supplier<List<Block>> blockSource)
      throws IOException, InterruptedException {
    RunClock clock = new RunClock(startTime.readEpochMs());
    // Before the first timed phase and the first fault, a host has nothing to measure or apply.
    clock.requireBefore(
        workload.phases().stream()
            .filter(phase -> !phase.warmup())
            .mapToDouble(Workload.Phase::startS)
            .reduce(FaultPlan.listEventTimes(workload).first(), Math::min));
    host.runSchedule(new FaultPlan(workload, clock.getStartAtMs(), blockSource), clock);
    return host.createReport(clock);
  }
}
