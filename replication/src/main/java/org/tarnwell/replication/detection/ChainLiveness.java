package org.tarnwell.replication.detection;

/**
 * Decides which blocks show that the chain runs. A higher height alone does not: during an outage,
 * a peer can relay a block that this node missed.
 */
public final class ChainLiveness {
  /** One block interval, and as long again for the relay. */
  private static final int MAX_AGE_BLOCKS = 2;

  /**
   * The machine's clock can be wrong by any amount. So a tip also counts once this many in a row
   * have followed an earlier one at the chain's own rate, which leaves their age constant.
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

  /**
   * Records the node's newest block, and returns whether that raised {@link #getLiveHeight}.
   *
   * @param ageMillis the node's time of day minus the block's timestamp
   * @param isClockSynchronized whether that time of day is the chain's
   */
  public boolean recordTip(long height, long ageMillis, boolean isClockSynchronized) {
    if (height == seenHeight) {
      return false;
    }
    if (seenHeight == 0 || Math.abs(ageMillis - steadyAgeMillis) > blockMillis) {
      steadyTipCount = 0;
      steadyAgeMillis = ageMillis;
    } else {
      steadyTipCount++;
    }
    seenHeight = height;
    if ((isClockSynchronized && ageMillis <= MAX_AGE_BLOCKS * blockMillis)
        || steadyTipCount >= MIN_STEADY_TIP_COUNT) {
      liveHeight = height;
    }
    return liveHeight == height;
  }

  /** Returns the height of the newest block that showed a running chain, or 0. */
  public long getLiveHeight() {
    return liveHeight;
  }
}
