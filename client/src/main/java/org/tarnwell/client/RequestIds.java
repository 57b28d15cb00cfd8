package org.tarnwell.client;

import java.util.UUID;

/** Creates request ids. */
public final class RequestIds {
  private RequestIds() {}

  /**
   * Returns a version 7 UUID (RFC 9562): the time in milliseconds, then 74 random bits. Nodes index
   * time-ordered ids at a cost that does not grow with a ledger's history.
   */
  public static UUID createId() {
    UUID random = UUID.randomUUID();
    return new UUID(
        System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff),
        random.getLeastSignificantBits());
  }
}
