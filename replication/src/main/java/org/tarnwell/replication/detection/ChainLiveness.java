package org.tarnwell.replication.detection;

import org.tarnwell.replication.context.NetworkClock;

/**
 * Decides which blocks show that the chain runs. A higher height alone does not: during an outage,
 * a peer can relay a block that this node missed.
 */
public final class ChainLiveness {
  /** One block interval, and as long again for the relay. */
  private static final int MAX_AGE_BLOCKS = 2;

  /**
   * The machine's clock can be wrong by any amount. So a tip also counts once this many in a row
   * have followed an earlier one at the chain's own rate, which leaves their age constant. Nodes
   * that start in turn can imitate that rate, so some node must also reach the chain.
   */
  private static final int MIN_STEADY_TIP_COUNT = 2;

  private final long blockMillis;
  private long seenHeight;
  private long liveHeight;
  private long steadyTipCount;
  private long steadyAgeMillis;

  public ChainLiveness(long blockMillis) {
    this.blockMillis = blockMillis;
  }

  /** Records the node's newest block, and returns whether that raised {@link #getLiveHeight}. */
  public boolean recordTip(long height, long timestampMillis, NetworkClock clock) {
    if (height == seenHeight) {
      return false;
    }
    long ageMillis = clock.getEpochMillis() - timestampMillis;
    long maxAgeMillis = MAX_AGE_BLOCKS * blockMillis;
    if (seenHeight == 0 || Math.abs(ageMillis - steadyAgeMillis) > blockMillis) {
      steadyTipCount = 0;
      steadyAgeMillis = ageMillis;
    } else {
      steadyTipCount++;
    }
    seenHeight = height;
    if ((clock.isSynchronized() && ageMillis <= maxAgeMillis)
        || (steadyTipCount >= MIN_STEADY_TIP_COUNT && clock.isTipReadWithin(maxAgeMillis))) {
      liveHeight = height;
    }
    return liveHeight == height;
  }

  /** Returns the height of the newest block that showed a running chain, or 0. */
  public long getLiveHeight() {
    return liveHeight;
  }
}
