package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.load.LoadShard;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.ChainObserver;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.report.IdleShard;
import org.tarnwell.lab.report.ReportFiles;
import org.tarnwell.lab.report.ReportText;
import org.tarnwell.lab.report.ShardReport;
import org.tarnwell.lab.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one shard of the traffic against a running network. */
@Command(
    name = "load",
    description =
        "Send one shard of the traffic to a running network, check its record and write a shard report.")
public final class LoadCommand implements Callable<Integer> {
  @Mixin private LoadOptions loadOptions;

  @Option(
      names = "--shared",
      paramLabel = "DIR",
      required = true,
      description = "The output of prepare. It is only read.")
  private Path sharedDirectory;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description = "This shard's index, from 0, and the shard count.")
  private String shardText;

  @Option(
      names = "--start-at",
      paramLabel = StartTime.LABEL,
      converter = StartTime.Converter.class,
      required = true,
      description = StartTime.DESCRIPTION)
  private StartTime startTime;

  @Option(
      names = "--run",
      paramLabel = "N",
      defaultValue = "0",
      description =
          "0 for the first load on a network, and higher for each later one, which first reads its senders' balances.")
  private int run;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      defaultValue = ".",
      description = "Where the shard report goes.")
  private Path outputDirectory;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = loadOptions.readWorkload();
    if (!shardText.matches("[0-9]{1,4}/[0-9]{1,4}")) {
      throw new IllegalArgumentException("--shard=" + shardText + " must have the form I/N");
    }
    String[] parts = shardText.split("/", -1);
    Shard shard = new Shard(run, Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    Path idleFile = outputDirectory.resolve(shard.index() + ReportFiles.IDLE_SUFFIX);
    ReportFiles.writePartialReport(idleFile, new IdleShard(IdleShard.VERSION, shard));
    SharedFiles shared = SharedFiles.openFiles(workload, sharedDirectory);
    Path reportFile = outputDirectory.resolve(shard.index() + ReportFiles.SHARD_SUFFIX);
    ShardReport report;
    try (ChainObserver observer = ChainObserver.startObserver(shared.cluster().getNetwork());
        LoadShard load =
            new LoadShard(workload, shared, shard, loadOptions::getMaxInFlight, observer)) {
      load.readOpeningState();
      long startAtMs = startTime.readEpochMs();
      RunClock clock = new RunClock(startAtMs);
      clock.requireBefore(0);
      Files.delete(idleFile);
      System.err.printf("%6.1f s  ready%n", clock.getTimeS());
      report =
          load.runLoad(
              new FaultPlan(workload, startAtMs, observer::listBlocks),
              clock,
              unchecked -> publishUncheckedReport(reportFile, unchecked));
    }
    ReportFiles.writePartialReport(reportFile, report);
    output.printResult(
        report,
        ReportText.formatViolations(report.violations())
            + report.statusCounts()
            + "\nwrote "
            + reportFile
            + "\n");
    return report.violations().isEmpty() ? 0 : 1;
  }

  /** Keeps the measurements of a run whose check is interrupted. */
  private static void publishUncheckedReport(Path reportFile, ShardReport report) {
    System.err.print(ReportText.formatShardPhases(report));
    try {
      ReportFiles.writePartialReport(reportFile, report);
    } catch (IOException exception) {
      System.err.println("cannot write the unchecked report " + reportFile + ": " + exception);
    }
  }
}
