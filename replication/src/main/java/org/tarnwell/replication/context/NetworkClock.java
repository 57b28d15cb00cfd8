package org.tarnwell.replication.context;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToLongFunction;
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

  /** What to add to each of the machine's two clocks. */
  private record Offsets(long monotonicMillis, long wallMillis) {}

  private final NodeHost host;
  private final Deque<Offsets> samples = new ArrayDeque<>();
  private @Nullable Offsets offsets;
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
    if (hasReadTip && newBlock != null) {
      samples.addLast(
          new Offsets(
              newBlock.timestampMs() - host.getTimeMicros() / 1000,
              newBlock.timestampMs() - host.getEpochMillis()));
      if (samples.size() > SAMPLE_COUNT) {
        samples.removeFirst();
      }
      offsets =
          new Offsets(computeMedian(Offsets::monotonicMillis), computeMedian(Offsets::wallMillis));
    }
    hasReadTip = true;
  }

  private long computeMedian(ToLongFunction<Offsets> getOffset) {
    return samples.stream().mapToLong(getOffset).sorted().toArray()[(samples.size() - 1) / 2];
  }

  /** Returns the lesser of both clocks' estimates, because a ledger's time cannot be set back. */
  public long getEpochMillis() {
    return offsets == null
        ? host.getEpochMillis()
        : Math.min(
            offsets.monotonicMillis() + host.getTimeMicros() / 1000,
            offsets.wallMillis() + host.getEpochMillis());
  }
}
