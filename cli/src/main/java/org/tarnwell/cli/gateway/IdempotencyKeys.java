package org.tarnwell.cli.gateway;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.tarnwell.client.RequestIds;

/** Maps an Idempotency-Key to a request id, which the ledger applies once. */
final class IdempotencyKeys {
  private static final String UUID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  private IdempotencyKeys() {}

  static UUID parseKey(String header) {
    return RequestIds.deriveGatewayId(removeQuotes(header));
  }

  /** Returns the key itself if another client may have used it as the id of this request. */
  static List<UUID> listAliases(String header) {
    String key = removeQuotes(header);
    return key.matches(UUID_PATTERN) && !RequestIds.listAliases(UUID.fromString(key)).isEmpty()
        ? List.of(UUID.fromString(key))
        : List.of();
  }

  /**
   * Returns the id that names the request in every other client. A derived id has no aliases, so it
   * would miss a request under the key. A UUID in mixed case has no such id: it also misses the
   * derived one.
   */
  static Optional<String> formatClientId(String header) {
    UUID id = parseKey(header);
    List<UUID> aliases = listAliases(header);
    if (aliases.isEmpty()) {
      return Optional.of(id.toString());
    }
    return RequestIds.listAliases(aliases.getFirst()).contains(id)
        ? Optional.of(removeQuotes(header))
        : Optional.empty();
  }

  /** Returns the ids whose status shows the request's outcome. */
  static String describeClientIds(String header) {
    return formatClientId(header)
        .map(id -> "id=" + id)
        .orElseGet(() -> "both id=%s and id=%s".formatted(removeQuotes(header), parseKey(header)));
  }

  /** The header may be a quoted string, as in the IETF's draft. */
  private static String removeQuotes(String header) {
    String key = header.matches("\".*\"") ? header.substring(1, header.length() - 1) : header;
    if (!key.matches("[ -~]{1,255}") || key.isBlank()) {
      throw new IllegalArgumentException("expected 1 to 255 printable ASCII characters");
    }
    return key;
  }
}
