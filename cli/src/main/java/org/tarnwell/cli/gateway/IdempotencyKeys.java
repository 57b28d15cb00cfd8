package org.tarnwell.cli.gateway;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Hashing;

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
    return key.matches(VERSION_7_UUID) ? UUID.fromString(key) : deriveId("key:" + key);
  }

  static UUID deriveRowId(UUID splitId, int rowIndex) {
    return deriveId("row:" + splitId + ":" + rowIndex);
  }

  /** Returns a version 8 UUID that has neither a recovery key's form nor a payment request's. */
  static UUID deriveId(String label) {
    ByteBuffer words =
        ByteBuffer.wrap(Hashing.hashBytes(label.getBytes(StandardCharsets.UTF_8)).getArray());
    return new UUID(
        (words.getLong() & Long.MAX_VALUE & ~0xf000L) | 0x8000,
        (words.getLong() >>> 2) | Long.MIN_VALUE | 0x100);
  }
}
