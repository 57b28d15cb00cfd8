package org.tarnwell.replication.sync;

/**
 * Adapts a download's timeouts to this node's link. The factor doubles when as many requests have
 * timed out as there are holders, and a response has arrived late. Silent peers do not raise it.
 */
final class TimeoutScale {
  private static final int MAX_FACTOR = 32;

  private int factor = 1;
  private int timeoutCount;
  private boolean hasLateResponse;

  int getFactor() {
    return factor;
  }

  void recordLateResponse() {
    hasLateResponse = true;
  }

  void recordTimeout(int holderCount) {
    if (++timeoutCount >= holderCount && hasLateResponse) {
      factor = Math.min(2 * factor, MAX_FACTOR);
      startRound();
    }
  }

  void startRound() {
    timeoutCount = 0;
    hasLateResponse = false;
  }

  void resetFactor() {
    factor = 1;
    startRound();
  }
}
