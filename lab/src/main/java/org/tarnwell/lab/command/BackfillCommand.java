package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.tarnwell.lab.age.BackfillBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link BackfillBenchmark}. */
@Command(
    name = "backfill",
    description = "Wipe a member, and measure its copy of the history and the payments' latency.")
public final class BackfillCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Keeps the network, so that a later run need not fill it. Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of("backfill-network");

  @Option(names = "--transfers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int transferCount = 2_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Payments per second during the copy. Default: ${DEFAULT-VALUE}.")
  private int transfersPerSecond = 300;

  @Option(
      names = "--max-seconds",
      paramLabel = "N",
      description = "Ends an unfinished copy. Default: ${DEFAULT-VALUE}.")
  private int maxSeconds = 60;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (transferCount < 1 || transfersPerSecond < 1 || maxSeconds < 1) {
      throw new IllegalArgumentException(
          "--transfers=%d, --rate=%d and --max-seconds=%d must be at least 1"
              .formatted(transferCount, transfersPerSecond, maxSeconds));
    }
    BackfillBenchmark.Report report =
        BackfillBenchmark.runBenchmark(
            directory, transferCount, transfersPerSecond, Duration.ofSeconds(maxSeconds));
    output.printResult(report, report.formatText());
    return 0;
  }
}
