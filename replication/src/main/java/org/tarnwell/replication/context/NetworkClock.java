package org.tarnwell.replication.context;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The time of day that stamps and bounds updates. It follows the timestamps of new blocks, so that
 * machines with a wrong clock still agree, and until there are any the machine's clock, plus the
 * chain's last known lead.
 */
public final class NetworkClock {
  /** The median of this many blocks ignores one that arrived late or has a wrong timestamp. */
  private static final int SAMPLE_COUNT = 3;

  /** A page that is overdue by more than this gives no sample. */
  private static final long MAX_PAGE_DELAY_MILLIS = Duration.ofSeconds(10).toMillis();

  /** The chain starts with a clock that is at most this far from most nodes' clocks. */
  private static final long MAX_STORED_LEAD_MILLIS = Duration.ofMinutes(5).toMillis();

  /** How far the chain's time was ahead of the machine's clock at the last block. */
  public record Lead(long millis) {}

  private static final byte[] LEAD_KEY = Table.CHAIN_LEAD.createKey(0);

  private final NodeHost host;
  private final Rows rows;
  private final long storedLeadMillis;
  private final long maxStepMillis;
  private final Deque<Long> offsetSamples = new ArrayDeque<>();
  private long offsetMillis;
  private long steadyMillis;
  private long lastMonotonicMillis;
  private long lastWallMillis;
  private boolean hasReadTip;
  private long tipReadAtMillis;
  private long peerTipReadAtMillis = Long.MIN_VALUE;

  public NetworkClock(NodeHost host, Store store, long blockIntervalMillis) {
    this.host = host;
    rows = new Rows(store);
    Lead stored = rows.findRow(Lead.class, LEAD_KEY);
    storedLeadMillis = stored == null ? 0 : stored.millis();
    this.maxStepMillis = blockIntervalMillis;
  }

  public boolean hasReadTip() {
    return hasReadTip;
  }

  /** Returns the time since this node read the chain's tip, or Integer.MAX_VALUE. */
  public int getTipAgeMillis() {
    return hasReadTip
        ? Math.clamp(host.getTimeMicros() / 1000 - tipReadAtMillis, 0, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  public void recordPeerTipAge(int ageMillis) {
    peerTipReadAtMillis =
        Math.max(peerTipReadAtMillis, host.getTimeMicros() / 1000 - Math.max(0, ageMillis));
  }

  /** Returns whether this node, or by its word a peer, has read the tip within maxAgeMillis. */
  public boolean isTipReadWithin(long maxAgeMillis) {
    return getTipAgeMillis() <= maxAgeMillis
        || peerTipReadAtMillis >= host.getTimeMicros() / 1000 - maxAgeMillis;
  }

  /**
   * Records a page from the chain that ends at its tip. The first one's blocks may be of any age,
   * and a later one's as old as the previous page, since this process may have been paused.
   */
  public void onTipRead(@Nullable Block newBlock) {
    long nowMillis = host.getTimeMicros() / 1000;
    boolean isTimely = nowMillis - tipReadAtMillis <= maxStepMillis + MAX_PAGE_DELAY_MILLIS;
    tipReadAtMillis = nowMillis;
    if (hasReadTip && isTimely && newBlock != null) {
      offsetSamples.addLast(newBlock.timestampMs() - readSteadyMillis());
      if (offsetSamples.size() > SAMPLE_COUNT) {
        offsetSamples.removeFirst();
      }
      offsetMillis = offsetSamples.stream().sorted().toList().get((offsetSamples.size() - 1) / 2);
      // A larger difference is the machine's error, which a restart may correct.
      long leadMillis = getEpochMillis() - host.getEpochMillis();
      rows.putRow(
          Lead.class,
          LEAD_KEY,
          new Lead(leadMillis > MAX_STORED_LEAD_MILLIS ? 0 : Math.max(0, leadMillis)));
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
    return isSynchronized()
        ? offsetMillis + readSteadyMillis()
        : host.getEpochMillis() + storedLeadMillis;
  }
}
