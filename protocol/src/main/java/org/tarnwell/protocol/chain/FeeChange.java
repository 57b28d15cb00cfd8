package org.tarnwell.protocol.chain;

import java.time.Duration;

/**
 * A new fee of a ledger, for the updates whose chain height is at least effectiveAt.
 *
 * @param announcedAt the height of the block that recorded it, which is below effectiveAt
 */
public record FeeChange(long announcedAt, long effectiveAt, long fee) {
  /** The delay of an increase, which outlasts every open hold. */
  private static final Duration NOTICE = Duration.ofDays(31);

  public static long computeNoticeBlocks(int blockIntervalMs) {
    return Math.ceilDiv(NOTICE.toMillis(), blockIntervalMs);
  }
}
