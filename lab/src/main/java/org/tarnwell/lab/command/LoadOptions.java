package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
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
      split = ",",
      defaultValue = "500000",
      description =
          "Unanswered operations per shard, beyond which arrivals count as failed (default: ${DEFAULT-VALUE}). A list has one value per phase, and its last one repeats.")
  private List<Integer> maxInFlight;

  int getMaxInFlight(int phaseIndex) {
    return maxInFlight.get(Math.min(phaseIndex, maxInFlight.size() - 1));
  }

  Workload readWorkload() throws IOException {
    if (Collections.min(maxInFlight) < 1) {
      throw new IllegalArgumentException(
          "--max-in-flight=" + Collections.min(maxInFlight) + " must be at least 1");
    }
    Workload workload = WorkloadParser.readFile(file);
    return rate == null ? workload : workload.overrideRate(rate);
  }
}
