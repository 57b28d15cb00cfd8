package org.tarnwell.lab.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.Tasks;

/**
 * Reads many wallets in bursts per ledger, so that hundreds of reads share one update, one
 * certificate check and one HTTP request. Each range of a ledger has one burst outstanding, whose
 * size follows its latency, so a slow node gets less work. See journal/final-check.md.
 */
final class WalletSweep {
  /** Costs are in history entries. This is the cost of a read that returns none. */
  static final int READ_COST = 16;

  private static final int MAX_CONCURRENT_RANGES = 192;

  /**
   * The bounds of a burst's cost, and the latency that it aims at. One node's answers stay near or
   * below the 4 MiB of unsent data at which it refuses a slow reader.
   */
  enum Pacing {
    /** The target is a quarter of the time after which the SDK escalates a read. */
    OPERATOR(1024, 16_384, 0.05, 1),

    /**
     * A member answers when it next gets a certificate, which takes up to 0.1 blocks. Several
     * ranges keep the faster replicas busy while a burst waits for the slowest.
     */
    REPLICAS(4096, 32_768, 0.25, 3);

    private final int minCost;
    private final int maxCost;
    private final double targetBlocks;
    private final int rangesPerLedger;

    Pacing(int minCost, int maxCost, double targetBlocks, int rangesPerLedger) {
      this.minCost = minCost;
      this.maxCost = maxCost;
      this.targetBlocks = targetBlocks;
      this.rangesPerLedger = rangesPerLedger;
    }
  }

  /** The reads of one wallet, which may span several bursts. */
  interface Job {
    /** Starts at least one read, and no more after their cost has reached costBudget. */
    Step startStep(int costBudget);
  }

  /** finished completes with false if the job needs another step. */
  record Step(int cost, CompletableFuture<Boolean> finished) {}

  private record StartedJob(Job job, Step step) {}

  private final WalletLayout layout;
  private final Pacing pacing;
  private final long targetLatencyNs;

  WalletSweep(WalletLayout layout, int blockIntervalMs, Pacing pacing) {
    this.layout = layout;
    this.pacing = pacing;
    targetLatencyNs = Math.round(blockIntervalMs * 1e6 * pacing.targetBlocks);
  }

  /**
   * Runs a job for each selected wallet. A failure skips the rest of its range, whose ledger is
   * passed to onFailure. The arguments are called from several threads.
   */
  void runJobs(
      IntPredicate isSelected,
      IntFunction<Job> jobFactory,
      BiConsumer<Integer, Throwable> onFailure)
      throws InterruptedException {
    AtomicInteger nextRange = new AtomicInteger();
    int rangeCount = layout.getLedgerCount() * pacing.rangesPerLedger;
    Tasks.Step worker =
        () -> {
          for (int range = nextRange.getAndIncrement();
              range < rangeCount;
              range = nextRange.getAndIncrement()) {
            try {
              runBursts(
                  IntStream.range(getFirstWallet(range), getFirstWallet(range + 1))
                      .filter(isSelected)
                      .iterator(),
                  jobFactory);
            } catch (ExecutionException exception) {
              onFailure.accept(
                  range / pacing.rangesPerLedger,
                  Objects.requireNonNullElse(exception.getCause(), exception));
            }
          }
        };
    Tasks.runAll(Collections.nCopies(Math.min(MAX_CONCURRENT_RANGES, rangeCount), worker));
  }

  private int getFirstWallet(int range) {
    int ledger = range / pacing.rangesPerLedger;
    int part = range % pacing.rangesPerLedger;
    return layout.getFirstWallet(ledger)
        + (part == 0 ? 0 : layout.getLedgerSize(ledger) * part / pacing.rangesPerLedger);
  }

  private void runBursts(PrimitiveIterator.OfInt wallets, IntFunction<Job> jobFactory)
      throws ExecutionException, InterruptedException {
    Deque<Job> unfinished = new ArrayDeque<>();
    int costBudget = pacing.minCost;
    while (wallets.hasNext() || !unfinished.isEmpty()) {
      long startNs = System.nanoTime();
      List<StartedJob> burst = new ArrayList<>();
      int cost = 0;
      while (cost < costBudget && (wallets.hasNext() || !unfinished.isEmpty())) {
        Job job = unfinished.isEmpty() ? jobFactory.apply(wallets.nextInt()) : unfinished.remove();
        Step step = job.startStep(costBudget - cost);
        burst.add(new StartedJob(job, step));
        cost += step.cost();
      }
      CompletableFuture.allOf(
              burst.stream()
                  .map(started -> started.step().finished())
                  .toArray(CompletableFuture[]::new))
          .get();
      for (StartedJob started : burst) {
        if (!started.step().finished().get()) {
          unfinished.add(started.job());
        }
      }
      long latencyNs = Math.max(1, System.nanoTime() - startNs);
      costBudget =
          Math.clamp(
              Math.min(2L * costBudget, costBudget * targetLatencyNs / latencyNs),
              pacing.minCost,
              pacing.maxCost);
    }
  }
}
