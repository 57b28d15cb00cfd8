package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.lab.report.HostReport;
import org.tarnwell.lab.report.IdleShard;
import org.tarnwell.lab.report.ReportFiles;
import org.tarnwell.lab.report.ReportMerger;
import org.tarnwell.lab.report.ShardReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Produces the report of a distributed run. */
@Command(
    name = "merge",
    description =
        "Merge the shard and host reports of one run, and check the sums across shards. Exits 1 on a violation.")
public final class MergeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description = "Reports, or directories that are searched for them.")
  private List<Path> paths;

  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description = "Also write the JSON report to this file.")
  private @Nullable Path reportFile;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<ShardReport> shards = new ArrayList<>();
    List<HostReport> hosts = new ArrayList<>();
    List<IdleShard> idleShards = new ArrayList<>();
    for (Path path : paths) {
      for (Path file : FileTrees.listTree(path)) {
        if (file.toString().endsWith(ReportFiles.SHARD_SUFFIX)) {
          shards.add(ReportFiles.readPartialReport(file, ShardReport.class, ShardReport.VERSION));
        } else if (file.toString().endsWith(ReportFiles.HOST_SUFFIX)) {
          hosts.add(ReportFiles.readPartialReport(file, HostReport.class, HostReport.VERSION));
        } else if (file.toString().endsWith(ReportFiles.IDLE_SUFFIX)) {
          idleShards.add(ReportFiles.readPartialReport(file, IdleShard.class, IdleShard.VERSION));
        }
      }
    }
    return output.publishReport(
        new ReportMerger(shards, hosts, idleShards).mergeReports(), reportFile);
  }
}
