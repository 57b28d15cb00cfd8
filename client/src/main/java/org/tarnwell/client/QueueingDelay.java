package org.tarnwell.client;

/**
 * Estimates how long submissions queue at a ledger: their mean latency above the lowest mean seen.
 * Thread-safe; a lost sample is harmless.
 */
final class QueueingDelay {
  private volatile long meanNs;
  private volatile long lowestMeanNs = Long.MAX_VALUE;

  void addLatency(long sampleNs) {
    long previousNs = meanNs;
    long nextNs = previousNs == 0 ? sampleNs : previousNs + (sampleNs - previousNs) / 64;
    meanNs = nextNs;
    if (nextNs < lowestMeanNs) {
      lowestMeanNs = nextNs;
    }
  }

  long getDelayNs() {
    return Math.max(0, meanNs - lowestMeanNs);
  }
}
