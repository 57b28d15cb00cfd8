package org.tarnwell.lab.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.tarnwell.lab.age.AgeBenchmark;
import org.tarnwell.lab.age.AgeReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link AgeBenchmark}. */
@Command(
    name = "age",
    description =
        "Grow one ledger, and measure restart, a newcomer's first vote and reads at each size.")
public final class AgeCommand implements Callable<Integer> {
  @Option(names = "--wallets", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int walletCount = 500_000;

  @Option(
      names = "--transfers",
      paramLabel = "N",
      split = ",",
      defaultValue = "500000,5000000",
      description =
          "The history lengths, each at least twice the one before (default: ${DEFAULT-VALUE}). A million take about 2 GB.")
  private List<Integer> transferCounts = new ArrayList<>();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long minimumCount = 1;
    for (int count : transferCounts) {
      if (count < minimumCount || walletCount < 1) {
        throw new IllegalArgumentException(
            "--wallets=%d must be at least 1, and --transfers=%d at least %d"
                .formatted(walletCount, count, minimumCount));
      }
      minimumCount = 2L * count;
    }
    AgeReport report = AgeBenchmark.runBenchmark(walletCount, transferCounts);
    output.printResult(report, report.formatText());
    return 0;
  }
}
