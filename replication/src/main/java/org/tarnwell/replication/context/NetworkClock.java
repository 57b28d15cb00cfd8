package org.tarnwell.replication.context;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.replication.host.NodeHost;

/**
 * The time of day that stamps and bounds updates. It follows the timestamps of new blocks, so that
 * machines with a wrong clock still agree, and the machine's clock until there are any.
 */
public final class NetworkClock {
  /** The median of this many blocks ignores one that arrived late or has a wrong timestamp. */
  private static final int SAMPLE_COUNT = 3;

  private final NodeHost host;
  private final long maxStepMillis;
  private final Deque<Long> offsetSamples = new ArrayDeque<>();
  private long offsetMillis;
  private long steadyMillis;
  private long lastMonotonicMillis;
  private long lastWallMillis;
  private boolean hasReadTip;

  public NetworkClock(NodeHost host, long blockIntervalMillis) {
    this.host = host;
    this.maxStepMillis = blockIntervalMillis;
  }

  public boolean hasReadTip() {
    return hasReadTip;
  }

  /**
   * Records a page from the chain that ends at its tip. The first one's blocks may be of any age.
   */
  public void onTipRead(@Nullable Block newBlock) {
    if (hasReadTip && newBlock != null) {
      offsetSamples.addLast(newBlock.timestampMs() - readSteadyMillis());
      if (offsetSamples.size() > SAMPLE_COUNT) {
        offsetSamples.removeFirst();
      }
      offsetMillis = offsetSamples.stream().sorted().toList().get((offsetSamples.size() - 1) / 2);
    }
    hasReadTip = true;
  }

  /** Follows the monotonic clock, and a long step of it only as far as the wall clock agrees. */
  private long readSteadyMillis() {
    long monotonicMillis = host.getTimeMicros() / 1000;
    long wallMillis = host.getEpochMillis();
    steadyMillis +=
        Math.min(
            monotonicMillis - lastMonotonicMillis,
            Math.max(wallMillis - lastWallMillis, maxStepMillis));
    lastMonotonicMillis = monotonicMillis;
    lastWallMillis = wallMillis;
    return steadyMillis;
  }

  /** Returns whether the time is the chain's, and no longer the machine's. */
  public boolean isSynchronized() {
    return !offsetSamples.isEmpty();
  }

  public long getEpochMillis() {
    return isSynchronized() ? offsetMillis + readSteadyMillis() : host.getEpochMillis();
  }
}
