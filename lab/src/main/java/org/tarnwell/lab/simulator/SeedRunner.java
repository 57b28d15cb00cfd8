package org.tarnwell.lab.simulator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
  /** A seed that broke an invariant. An exception from production code counts as NoCrash. */
  public record Failure(long seed, String invariant, String detail) {}

  /**
   * The result of all seeds.
   *
   * @param capturedSeedCount the seeds in which any ledger lost its honest majority, and so all
   *     checks
   * @param stalledSeedCount the seeds in which any other ledger was exempt from {@code Liveness}
   * @param noMajoritySeedCount the seeds in which any other ledger lost its intact majority, and so
   *     its deadlines
   * @param openBugs by open bug, the number of seeds in which it broke a promise
   * @param coveragePoints the number of seeds that reached each case
   */
  public record Summary(
      int seedCount,
      int capturedSeedCount,
      int stalledSeedCount,
      int noMajoritySeedCount,
      int ledgerCount,
      int capturedLedgerCount,
      List<Failure> failures,
      Map<String, Integer> openBugs,
      Map<String, Integer> coveragePoints,
      double cpuMsPerSeed) {}

  private final List<Failure> failures = new ArrayList<>();
  private final Map<String, Integer> coveragePoints = new LinkedHashMap<>();
  private final Map<String, Integer> openBugs = new TreeMap<>();
  private final SeedKind kind;
  private final int maxFailures;
  private final Consumer<Failure> failureListener;
  private int seedCount;
  private int capturedSeedCount;
  private int stalledSeedCount;
  private int noMajoritySeedCount;
  private int ledgerCount;
  private int capturedLedgerCount;
  private long cpuNanos;

  /** No seed starts after maxFailures failures. */
  public SeedRunner(SeedKind kind, int maxFailures, Consumer<Failure> failureListener) {
    this.kind = kind;
    this.maxFailures = maxFailures;
    this.failureListener = failureListener;
    kind.coveragePoints().forEach(coveragePoint -> coveragePoints.put(coveragePoint.name(), 0));
  }

  public Summary runSeeds(long firstSeed, int count, int threadCount) throws InterruptedException {
    AtomicLong nextIndex = new AtomicLong();
    List<Thread> threads = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      threads.add(
          Thread.ofPlatform()
              .start(
                  () -> {
                    for (long index = nextIndex.getAndIncrement();
                        index < count && !hasReachedLimit();
                        index = nextIndex.getAndIncrement()) {
                      runSeed(firstSeed + index);
                    }
                  }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    return createSummary();
  }

  private void runSeed(long seed) {
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    long startNanos = threadBean.getCurrentThreadCpuTime();
    Simulation simulation = null;
    Failure failure = null;
    try {
      simulation = kind.createSimulation().apply(seed);
      kind.runSimulation().accept(simulation);
    } catch (InvariantViolation violation) {
      failure = new Failure(seed, violation.getInvariant(), String.valueOf(violation.getMessage()));
    } catch (RuntimeException | Error exception) {
      failure =
          new Failure(
              seed,
              "NoCrash",
              exception + " at " + Arrays.stream(exception.getStackTrace()).limit(3).toList());
    }
    recordSeed(simulation, failure, threadBean.getCurrentThreadCpuTime() - startNanos);
  }

  private synchronized void recordSeed(
      @Nullable Simulation simulation, @Nullable Failure failure, long seedCpuNanos) {
    seedCount++;
    cpuNanos += seedCpuNanos;
    if (simulation != null) {
      FaultModel model = simulation.getModel();
      capturedSeedCount += Math.min(1, model.countCapturedLedgers());
      stalledSeedCount += Math.min(1, model.countStalledLedgers());
      noMajoritySeedCount += Math.min(1, model.countLedgersWithoutMajority());
      ledgerCount += simulation.getWorld().getChainLedgerCount();
      capturedLedgerCount += model.countCapturedLedgers();
      model.getOpenBugs().forEach(bug -> openBugs.merge(bug, 1, Integer::sum));
      simulation
          .getReachedPoints()
          .forEach(
              coveragePoint ->
                  coveragePoints.computeIfPresent(coveragePoint.name(), (_, count) -> count + 1));
    }
    if (failure != null) {
      failures.add(failure);
      failureListener.accept(failure);
    }
  }

  private synchronized boolean hasReachedLimit() {
    return failures.size() >= maxFailures;
  }

  private synchronized Summary createSummary() {
    return new Summary(
        seedCount,
        capturedSeedCount,
        stalledSeedCount,
        noMajoritySeedCount,
        ledgerCount,
        capturedLedgerCount,
        List.copyOf(failures),
        openBugs,
        coveragePoints,
        cpuNanos / 1e6 / seedCount);
  }
}
