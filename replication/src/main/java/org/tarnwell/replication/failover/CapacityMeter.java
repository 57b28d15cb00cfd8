package org.tarnwell.replication.failover;

import java.util.Arrays;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.message.Capacity;

/**
 * Measures what a ledger costs on this machine, and whether the node's inputs queue. Every replica
 * executes the same updates, so their execution times compare the machines.
 */
public final class CapacityMeter {
  private static final double TIME_CONSTANT_MICROS = 1e6;

  /** The average wait of the node's inputs from which it counts as having a queue. */
  private static final long MIN_QUEUE_DELAY_MICROS = 100_000;

  /** Below this rate, the fixed cost of an update hides the cost of a result. */
  private static final double MIN_RESULTS_PER_SECOND = 100;

  /** The costs of the last updates with results. Their minimum ignores pauses of the process. */
  private final long[] recentNanosPerResult = new long[8];

  private final Timeouts timeouts;

  /** When this process last started, or paused for long enough to lose a lead. */
  private long pausedAtMicros;

  private int sampleIndex;
  private long sampledAtMicros;
  private long executionMicros;
  private long resultCount;
  private double executionShare;
  private double resultsPerSecond;
  private double queueDelayMicros;

  public CapacityMeter(Timeouts timeouts, long startedAtMicros, long nowMicros) {
    this.timeouts = timeouts;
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
    sampledAtMicros = nowMicros;
    executionMicros = 0;
    resultCount = 0;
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
        queueDelayMicros >= MIN_QUEUE_DELAY_MICROS);
  }
}
