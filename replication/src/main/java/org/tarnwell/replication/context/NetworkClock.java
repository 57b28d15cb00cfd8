package org.tarnwell.replication.context;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.replication.host.NodeHost;

/**
 * The time of day that stamps and bounds updates. It follows the timestamps of new blocks, so that
 * machines with a wrong clock still agree, and the machine's clock until there are any.
 */
public final class NetworkClock {
  /** A block may arrive late but never early, so the largest recent offset is the most exact. */
  private static final int SAMPLE_COUNT = 3;

  private final NodeHost host;
  private final Deque<Long> offsetsMillis = new ArrayDeque<>();
  private long offsetMillis;
  private boolean hasReadTip;

  public NetworkClock(NodeHost host) {
    this.host = host;
  }

  public boolean hasReadTip() {
    return hasReadTip;
  }

  /**
   * Records a page from the chain that ends at its tip. The first one's blocks may be of any age.
   */
  public void onTipRead(@Nullable Block newBlock) {
    boolean isFirst = !hasReadTip;
    hasReadTip = true;
    if (isFirst || newBlock == null) {
      return;
    }
    offsetsMillis.addLast(newBlock.timestampMs() - host.getTimeMicros() / 1000);
    if (offsetsMillis.size() > SAMPLE_COUNT) {
      offsetsMillis.removeFirst();
    }
    offsetMillis = Collections.max(offsetsMillis);
  }

  public long getEpochMillis() {
    return offsetsMillis.isEmpty()
        ? host.getEpochMillis()
        : offsetMillis + host.getTimeMicros() / 1000;
  }
}
