package org.tarnwell.replication.context;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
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

  public NetworkClock(NodeHost host) {
    this.host = host;
  }

  /** Records a block that the chain made after this node had last read its tip. */
  public void onNewBlock(long timestampMillis) {
    offsetsMillis.addLast(timestampMillis - host.getTimeMicros() / 1000);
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
