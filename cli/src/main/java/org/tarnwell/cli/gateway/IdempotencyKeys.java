package org.tarnwell.cli.gateway;

import java.util.UUID;
import org.tarnwell.client.RequestIds;

/**
 * Maps an Idempotency-Key to a request id, which the ledger applies once. The mapping must never
 * change, or a retry across an upgrade would pay again.
 */
final class IdempotencyKeys {
  private static final String VERSION_7_UUID =
      "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}";

  private IdempotencyKeys() {}

  /** A version 7 UUID is its own id. The header may be a quoted string, as in the IETF's draft. */
  static UUID parseKey(String header) {
    String key = header.matches("\".*\"") ? header.substring(1, header.length() - 1) : header;
    if (!key.matches("[ -~]{1,255}") || key.isBlank()) {
      throw new IllegalArgumentException("expected 1 to 255 printable ASCII characters");
    }
    return key.matches(VERSION_7_UUID)
        ? UUID.fromString(key)
        : RequestIds.deriveLabelId("key:" + key);
  }
}
