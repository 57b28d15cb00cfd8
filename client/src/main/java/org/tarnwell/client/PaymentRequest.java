package org.tarnwell.client;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.wallet.Address;

/**
 * A merchant's request for one payment (docs/client.md).
 *
 * @param id a UUID whose last byte is 0; a payment's id has the number of its attempt there
 * @param reference the payment's memo
 * @param expiry in whole seconds; null if the request does not expire
 */
public record PaymentRequest(
    UUID id, Address recipient, long amount, String reference, @Nullable Instant expiry) {
  static final int MAX_ATTEMPTS = 256;

  private static final String SCHEME = "tarnwell:";
  private static final long MAX_EXPIRY_SECONDS = 253_402_300_799L;
  private static final Pattern DECIMAL = Pattern.compile("0|[1-9][0-9]{0,18}");
  private static final Map<String, Pattern> PARAMETERS =
      Map.of(
          "id",
          Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
          "amount",
          DECIMAL,
          "expires",
          DECIMAL,
          "reference",
          Pattern.compile("[!-~&&[^#]]*"));

  public PaymentRequest {
    if ((id.getLeastSignificantBits() & 0xff) != 0) {
      throw new IllegalArgumentException("id=" + id + " of a payment request must end in 00");
    }
    if (amount < 1) {
      throw new IllegalArgumentException("amount=" + amount + " must be at least 1");
    }
    byte[] encoded = reference.getBytes(StandardCharsets.UTF_8);
    if (encoded.length > Limits.MAX_MEMO_BYTES
        || !new String(encoded, StandardCharsets.UTF_8).equals(reference)
        || reference.indexOf(0xfffd) >= 0) {
      throw new IllegalArgumentException(
          "reference must be at most " + Limits.MAX_MEMO_BYTES + " bytes of valid UTF-8");
    }
    if (expiry != null) {
      if (expiry.getEpochSecond() < 0 || expiry.getEpochSecond() > MAX_EXPIRY_SECONDS) {
        throw new IllegalArgumentException(
            "expiry=" + expiry + " must be within the years 1970..9999");
      }
      expiry = expiry.truncatedTo(ChronoUnit.SECONDS);
    }
  }

  /** Creates a request with a new id. Store its URI to wait for it after a restart. */
  public static PaymentRequest createRequest(
      Address recipient, long amount, String reference, @Nullable Instant expiry) {
    return new PaymentRequest(
        setLastByte(RequestIds.createId(), 0), recipient, amount, reference, expiry);
  }

  /** Inverts {@link #toUri}, or throws {@link IllegalArgumentException} with the reason. */
  public static PaymentRequest parseUri(String uri) {
    int queryIndex = uri.indexOf('?');
    if (!uri.regionMatches(true, 0, SCHEME, 0, SCHEME.length()) || queryIndex < 0) {
      throw new IllegalArgumentException(
          "a payment request has the form tarnwell:ADDRESS?id=UUID&amount=N");
    }
    Map<String, String> values = new HashMap<>();
    for (String parameter : uri.substring(queryIndex + 1).split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      Pattern form = PARAMETERS.get(parts[0]);
      if (form == null
          || parts.length < 2
          || !form.matcher(parts[1]).matches()
          || values.put(parts[0], parts[1]) != null) {
        throw new IllegalArgumentException(
            "payment request parameter \""
                + Texts.escapeControls(parameter)
                + "\" is unknown, invalid or repeated");
      }
    }
    String id = values.get("id");
    String amount = values.get("amount");
    String expires = values.get("expires");
    if (id == null || amount == null) {
      throw new IllegalArgumentException("a payment request needs the parameters id and amount");
    }
    return new PaymentRequest(
        UUID.fromString(id),
        Address.parseAddress(uri.substring(SCHEME.length(), queryIndex)),
        Long.parseLong(amount),
        URLDecoder.decode(
            values.getOrDefault("reference", "").replace("+", "%2B"), StandardCharsets.UTF_8),
        expires == null
            ? null
            : Instant.ofEpochSecond(Math.min(Long.parseLong(expires), MAX_EXPIRY_SECONDS + 1)));
  }

  public String toUri() {
    // URLEncoder follows HTML forms, which differ from RFC 3986 in three characters.
    String encoded =
        URLEncoder.encode(reference, StandardCharsets.UTF_8)
            .replace("+", "%20")
            .replace("*", "%2A")
            .replace("%7E", "~");
    return SCHEME
        + recipient
        + "?id="
        + id
        + "&amount="
        + amount
        + (reference.isEmpty() ? "" : "&reference=" + encoded)
        + (expiry == null ? "" : "&expires=" + expiry.getEpochSecond());
  }

  /** Returns whether a credit to the recipient with this id and amount pays the request. */
  public boolean isPaidBy(UUID paymentId, long paymentAmount) {
    return paymentAmount == amount && setLastByte(paymentId, 0).equals(id);
  }

  /** A rejection uses up an id, so each attempt has its own. */
  UUID getPaymentId(int attempt) {
    return setLastByte(id, attempt);
  }

  static UUID setLastByte(UUID id, int value) {
    return new UUID(id.getMostSignificantBits(), (id.getLeastSignificantBits() & ~0xffL) | value);
  }
}
