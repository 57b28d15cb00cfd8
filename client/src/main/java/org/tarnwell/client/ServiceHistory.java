package org.tarnwell.client;

/**
 * When the calls of one window, or the lookups of one ledger, were served: answered, or refused by
 * a ledger that commits at its capacity. A long interval without either is an outage, and not an
 * overload. Thread-safe.
 */
final class ServiceHistory {
  private final long minOutageNs;

  // Guarded by this.
  private long lastServiceNs;
  private long lastRefusalNs;
  private long lastOutageEndNs;

  ServiceHistory(long minOutageNs, long nowNs) {
    this.minOutageNs = minOutageNs;
    lastServiceNs = nowNs;
    lastRefusalNs = nowNs - Long.MAX_VALUE / 4;
    lastOutageEndNs = lastRefusalNs;
  }

  synchronized ServiceHistory createCopy() {
    ServiceHistory copy = new ServiceHistory(minOutageNs, lastServiceNs);
    copy.lastRefusalNs = lastRefusalNs;
    copy.lastOutageEndNs = lastOutageEndNs;
    return copy;
  }

  synchronized void recordAnswer(long nowNs) {
    lastOutageEndNs = getLastOutageEndNs(nowNs);
    lastServiceNs = nowNs;
  }

  synchronized void recordRefusal(long nowNs) {
    recordAnswer(nowNs);
    lastRefusalNs = nowNs;
  }

  /** Returns nowNs during an outage. An idle interval counts as one too. */
  synchronized long getLastOutageEndNs(long nowNs) {
    return nowNs - lastServiceNs >= minOutageNs ? nowNs : lastOutageEndNs;
  }

  synchronized boolean hasRefusalSince(long timeNs) {
    return lastRefusalNs - timeNs >= 0;
  }
}
