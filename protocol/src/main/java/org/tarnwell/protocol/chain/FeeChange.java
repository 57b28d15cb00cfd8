package org.tarnwell.protocol.chain;

/**
 * A new fee of a ledger, for the updates whose chain height is at least effectiveAt.
 *
 * @param announcedAt the height of the block that recorded it, which is below effectiveAt
 */
public record FeeChange(long announcedAt, long effectiveAt, long fee) {
  /** The delay of an increase: 31 days with blocks of 10 s, so that it outlasts every open hold. */
  public static final long NOTICE_BLOCKS = 31 * 8640;
}
