package org.tarnwell.lab.simulator;

import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tarnwell-lab simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description =
        "Runs the node and chain state machines in virtual time under seeded random faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int DEFAULT_COUNT = 200;

  @Option(names = "--seed", paramLabel = "N", description = "First seed. Default: 1.")
  private @Nullable Long firstSeed;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "Number of consecutive seeds. Default: 1 with --seed, else " + DEFAULT_COUNT + ".")
  private @Nullable Integer count;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failing seeds. Default: ${DEFAULT-VALUE}.")
  private int maxFailures = 20;

  @Option(
      names = "--runbook",
      description =
          "Lose most disks of a quorum instead, and follow the runbook's steps in a random order.")
  private boolean runbook;

  @Option(names = "--trace", description = "Print the faults, node logs and blocks of one seed.")
  private boolean trace;

  @Option(
      names = "--trace-ledger",
      paramLabel = "ID",
      description = "As --trace, with the peer messages of this ledger.")
  private int traceLedger = -1;

  @Option(names = "--json", description = "Print the summary as one JSON document.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    long seed = firstSeed == null ? 1 : firstSeed;
    boolean tracing = trace || traceLedger >= 0;
    int seedCount = count != null ? count : firstSeed == null && !tracing ? DEFAULT_COUNT : 1;
    if (seedCount < 1
        || threadCount < 1
        || maxFailures < 1
        || (tracing && (seedCount > 1 || json))) {
      System.err.println(
          "error: --count, --threads and --max-failures must be at least 1; a trace needs --count 1 and no --json");
      return CommandLine.ExitCode.USAGE;
    }
    if (tracing) {
      return traceSeed(seed);
    }
    SeedRunner.Summary summary =
        new SeedRunner(getKind(), maxFailures, this::printFailure)
            .runSeeds(seed, seedCount, threadCount);
    if (json) {
      System.out.println(Json.writeIndented(summary));
    } else {
      System.out.println("seeds that reached each coverage point:");
      summary
          .coveragePoints()
          .forEach(
              (name, seeds) ->
                  System.out.printf("  %-28s %d%n", name.toLowerCase(Locale.ROOT), seeds));
      System.out.printf(
          Locale.ROOT,
          "%d seeds, %d failed, %.0f ms of CPU per seed%n"
              + "%d seeds exempted %d of %d ledgers from all checks, as captured%n"
              + "%d seeds exempted a ledger from Liveness, as stalled%n"
              + "%d seeds exempted a ledger from the deadlines, as without an intact majority%n",
          summary.seedCount(),
          summary.failures().size(),
          summary.cpuMsPerSeed(),
          summary.capturedSeedCount(),
          summary.capturedLedgerCount(),
          summary.ledgerCount(),
          summary.stalledSeedCount(),
          summary.noMajoritySeedCount());
      summary
          .openBugs()
          .forEach(
              (bug, seeds) ->
                  System.out.printf("%d seeds broke a promise by the open bug %s%n", seeds, bug));
    }
    return summary.failures().isEmpty() ? 0 : 1;
  }

  private SeedKind getKind() {
    return runbook ? SeedKind.RUNBOOK : SeedKind.FAULTS;
  }

  private int traceSeed(long seed) {
    Simulation simulation = getKind().createSimulation().apply(seed);
    simulation.enableTrace(System.out, traceLedger);
    try {
      getKind().runSimulation().accept(simulation);
    } catch (RuntimeException exception) {
      exception.printStackTrace(System.err);
      return 1;
    }
    System.out.println(
        "seed "
            + seed
            + (simulation.getModel().getOpenBugs().isEmpty()
                ? " passed"
                : " broke a promise only by the open bugs " + simulation.getModel().getOpenBugs()));
    return 0;
  }

  private void printFailure(SeedRunner.Failure failure) {
    System.err.printf(
        "seed %d failed: %s%n  replay: tarnwell-lab simulate%s --seed %d --trace%n",
        failure.seed(), failure.detail(), getKind().option(), failure.seed());
  }
}
