package org.tarnwell.replication.failover;

import java.util.Arrays;
import java.util.function.LongSupplier;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.message.Capacity;

/**
 * Measures what a ledger costs on this machine, and whether the node stalls or its inputs queue.
 * Every replica executes the same updates, so their execution times compare the machines.
 */
public final class CapacityMeter {
  private static final double TIME_CONSTANT_MICROS = 1e6;

  /** The average wait of the node's inputs from which it counts as having a queue. */
  private static final long MIN_QUEUE_DELAY_MICROS = 100_000;

  /** Below this rate, the fixed cost of an update hides the cost of a result. */
  private static final double MIN_RESULTS_PER_SECOND = 100;

  private static final int MIN_STALL_CHANGE_PERCENT = 5;

  /** The costs of the last updates with results. Their minimum ignores pauses of the process. */
  private final long[] recentNanosPerResult = new long[8];

  /** The stalls of the last polls. Their minimum ignores a single pause. */
  private final int[] recentStallPercents = new int[3];

  private final Timeouts timeouts;
  private final LongSupplier getStalledMicros;

  /** When this process last started, or paused for long enough to lose a lead. */
  private long pausedAtMicros;

  private int sampleIndex;
  private long sampledAtMicros;
  private long executionMicros;
  private long resultCount;
  private double executionShare;
  private double resultsPerSecond;
  private double queueDelayMicros;
  private long sampledStalledMicros;
  private double stallShare;
  private int stallIndex;

  public CapacityMeter(
      Timeouts timeouts, long startedAtMicros, long nowMicros, LongSupplier getStalledMicros) {
    this.timeouts = timeouts;
    this.getStalledMicros = getStalledMicros;
    sampledStalledMicros = getStalledMicros.getAsLong();
    pausedAtMicros = startedAtMicros;
    sampledAtMicros = nowMicros;
  }

  public void recordExecution(long durationMicros, int executedResultCount) {
    executionMicros += durationMicros;
    resultCount += executedResultCount;
    if (executedResultCount > 0) {
      recentNanosPerResult[sampleIndex] = 1000 * durationMicros / executedResultCount;
      sampleIndex = (sampleIndex + 1) % recentNanosPerResult.length;
    }
  }

  /** Returns the least recent execution time of a result, or 0 before the first result. */
  public long getMinNanosPerResult() {
    return Arrays.stream(recentNanosPerResult).filter(nanos -> nanos > 0).min().orElse(0);
  }

  /** delayMicros is for how long the node's oldest input has waited. */
  public void onPoll(long nowMicros, long delayMicros) {
    double elapsedMicros = Math.max(1, nowMicros - sampledAtMicros);
    if (elapsedMicros > timeouts.failoverMicros() - timeouts.getPollMicros()) {
      recordPause(nowMicros);
    }
    double weight = elapsedMicros / (elapsedMicros + TIME_CONSTANT_MICROS);
    executionShare += weight * (executionMicros / elapsedMicros - executionShare);
    resultsPerSecond += weight * (resultCount * 1e6 / elapsedMicros - resultsPerSecond);
    // One long pause is no queue.
    queueDelayMicros +=
        weight * (Math.min(delayMicros, 4 * MIN_QUEUE_DELAY_MICROS) - queueDelayMicros);
    updateStallShare(elapsedMicros);
    sampledAtMicros = nowMicros;
    executionMicros = 0;
    resultCount = 0;
  }

  private void updateStallShare(double elapsedMicros) {
    long stalledMicros = getStalledMicros.getAsLong();
    double share = Math.min(1, (stalledMicros - sampledStalledMicros) / elapsedMicros);
    double weight = timeouts.getPollMicros() / TIME_CONSTANT_MICROS;
    stallShare += weight * (share - stallShare);
    recentStallPercents[stallIndex] = (int) (100 * share);
    stallIndex = (stallIndex + 1) % recentStallPercents.length;
    sampledStalledMicros = stalledMicros;
  }

  int getMinStallPercent() {
    return Arrays.stream(recentStallPercents).min().orElseThrow();
  }

  public int getStallPercent() {
    return (int) (100 * stallShare);
  }

  /**
   * Returns whether the peers should hear of a new stall before the next heartbeat. A hot ledger's
   * leader yields at once, and must know whether its members stall as it does.
   */
  public boolean hasStallChanged(int sentStallPercent) {
    return resultsPerSecond >= LoadPolicy.HOT_RESULTS_PER_SECOND
        && Math.abs(getStallPercent() - sentStallPercent) >= MIN_STALL_CHANGE_PERCENT;
  }

  void recordPause(long nowMicros) {
    pausedAtMicros = nowMicros;
  }

  double getResultsPerSecond() {
    return resultsPerSecond;
  }

  public Capacity createCapacity(
      long nowMicros, boolean isClockCurrent, int coreCount, int loadPercent) {
    return new Capacity(
        isClockCurrent && nowMicros - pausedAtMicros >= timeouts.getStartupMicros(),
        coreCount,
        Math.max(0, loadPercent - (int) (100 * executionShare)),
        resultsPerSecond < MIN_RESULTS_PER_SECOND
            ? 0
            : (int) (1e9 * executionShare / resultsPerSecond),
        queueDelayMicros >= MIN_QUEUE_DELAY_MICROS,
        getStallPercent(),
        (int) (100 * executionShare));
  }
}
