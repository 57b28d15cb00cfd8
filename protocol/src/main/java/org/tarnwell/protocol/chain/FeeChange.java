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

  /** Returns the time from chainHeight to effectiveAt. An increase's notice gives the interval. */
  Duration computeRemainingNotice(long chainHeight) {
    return NOTICE
        .multipliedBy(Math.max(0, effectiveAt - chainHeight))
        .dividedBy(effectiveAt - announcedAt);
  }

  public static long computeNoticeBlocks(int blockIntervalMs) {
    return Math.ceilDiv(NOTICE.toMillis(), blockIntervalMs);
  }
}
