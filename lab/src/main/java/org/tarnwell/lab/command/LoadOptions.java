package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of the commands that generate traffic. */
final class LoadOptions {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  private Path file;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transfers per second in every phase, summed over all shards.")
  private @Nullable Double rate;

  @Option(
      names = "--max-in-flight",
      paramLabel = "N",
      defaultValue = "500000",
      description =
          "Unanswered operations per shard, beyond which arrivals count as failed (default: ${DEFAULT-VALUE}).")
  int maxInFlight;

  Workload readWorkload() throws IOException {
    if (maxInFlight < 1) {
      throw new IllegalArgumentException("--max-in-flight=" + maxInFlight + " must be at least 1");
    }
    Workload workload = WorkloadParser.readFile(file);
    return rate == null ? workload : workload.overrideRate(rate);
  }
}
