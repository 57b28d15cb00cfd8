package org.tarnwell.lab.simulator.scale;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadException;
import org.tarnwell.lab.workload.WorkloadParser;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.verification.VerificationException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tarnwell-lab scale}. */
@Command(
    name = "scale",
    description =
        "Simulates a workload's last phase at another network size, and prints its costs and liquidity use as JSON.")
public final class ScaleCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A workload without faults and with 10 s blocks.")
  private Path file = Path.of("");

  @Option(
      names = "--operators",
      required = true,
      paramLabel = "N",
      description = "The rate per operator stays that of the workload.")
  private int operatorCount;

  @Option(
      names = "--wallets-per-operator",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  private int walletsPerOperator = 10_000;

  @Option(
      names = "--initial-balance",
      paramLabel = "N",
      description = "Default: that of the workload.")
  private @Nullable Long initialBalance;

  @Option(
      names = "--merge",
      paramLabel = "N",
      description =
          "Send one transfer with the sum of N amounts in place of N. Default: ${DEFAULT-VALUE}.")
  private int mergeCount = 1;

  @Option(
      names = "--liquidity-percent",
      paramLabel = "P",
      description = "Default: that of the workload.")
  private @Nullable Double liquidityPercent;

  @Option(names = "--round-trip-ms", paramLabel = "MS", description = "Default: ${DEFAULT-VALUE}.")
  private double roundTripMs = 40;

  @Option(
      names = "--warmup-s",
      paramLabel = "S",
      description = "Virtual time before costs are counted. Default: ${DEFAULT-VALUE}.")
  private int warmupS = 1;

  @Option(
      names = "--duration-s",
      paramLabel = "S",
      description = "Virtual time in which costs are counted. Default: ${DEFAULT-VALUE}.")
  private int durationS = 10;

  @Override
  public Integer call() throws IOException {
    Workload workload = resizeWorkload(WorkloadParser.readFile(file));
    requireRange("--merge", mergeCount, 1, 10_000);
    requireRange("--warmup-s", warmupS, 0, 86_400);
    requireRange("--duration-s", durationS, 1, 86_400);
    try {
      ScaleRun.Report report =
          new ScaleRun(workload, System.err::println).measureLoad(mergeCount, warmupS, durationS);
      System.out.println(Json.writeIndented(report));
      return CommandLine.ExitCode.OK;
    } catch (InvariantViolation | VerificationException violation) {
      System.err.println("failed: " + violation.getMessage());
      return 1;
    }
  }

  private Workload resizeWorkload(Workload workload) {
    Workload.NetworkSpec network = workload.network();
    Workload.Phase phase = workload.phases().getLast();
    if (!workload.faults().isEmpty()
        || !network.seatCounts().isEmpty()
        || network.blockIntervalMs() != EventLoop.BLOCK_INTERVAL_MS
        || phase.rate() == 0
        || Stream.of(phase.mix().inflow(), phase.mix().outflow())
            .anyMatch(flow -> flow != null && flow.ledger() >= operatorCount)) {
      throw new WorkloadException(
          file.toString(),
          "expected block_interval_ms=10000, a positive rate, no faults or seat_counts, and an inflow and outflow ledger below --operators");
    }
    double percent = liquidityPercent == null ? network.liquidityPercent() : liquidityPercent;
    long balance = initialBalance == null ? network.initialBalance() : initialBalance;
    requireRange("--initial-balance", (double) balance, 1, 1_000_000_000);
    requireRange("--operators", operatorCount, network.quorumSizes().lastKey() + 1, 2000);
    requireRange("--wallets-per-operator", walletsPerOperator, 2, 25_000);
    requireRange("--liquidity-percent", percent, 0, 2000);
    requireRange("--round-trip-ms", roundTripMs, 0, 1000);
    Workload.NetworkSpec resized =
        new Workload.NetworkSpec(
            operatorCount,
            operatorCount * walletsPerOperator,
            network.quorumSizes(),
            network.ledgerSizeZipf(),
            network.seatCounts(),
            balance,
            percent,
            network.fee(),
            roundTripMs,
            network.blockIntervalMs(),
            network.blockCapacity(),
            network.silenceBlocks());
    return new Workload(
            workload.name(), workload.seed(), resized, 0, List.of(phase), List.of(), null)
        .overrideRate(phase.rate() * operatorCount / network.operators());
  }

  private static void requireRange(String option, double value, int minimum, int maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new WorkloadException(option, value + " is outside " + minimum + ".." + maximum);
    }
  }
}
