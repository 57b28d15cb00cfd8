package org.tarnwell.client;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * A merchant's request for one payment, which its ledger enforces (docs/client-operations.md).
 *
 * @param reference the payment's memo
 * @param expiry in whole seconds; compared only with the ledger's time
 * @param nonce random; distinguishes requests with equal terms
 */
public record PaymentRequest(
    Address recipient, long amount, String reference, Instant expiry, UUID nonce) {
  private static final Duration DEFAULT_LIFETIME = Duration.ofDays(30);
  private static final int MAX_URI_LENGTH = 1024;
  private static final Pattern URI_FORM =
      Pattern.compile("tarnwell:(?://)?([^?]*)\\?(.*)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern DECIMAL = Pattern.compile("0|[1-9][0-9]{0,18}");
  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Map<String, Pattern> PARAMETERS =
      Map.of(
          "amount", DECIMAL,
          "expires", DECIMAL,
          "nonce", UUID_FORM,
          "reference", Pattern.compile("(?:[!-~&&[^#%]]|%\\p{XDigit}{2})*+"),
          "id", UUID_FORM);

  public PaymentRequest {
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
    expiry = Instant.ofEpochSecond(new RequestTerms(expiry.getEpochSecond(), nonce).expires());
  }

  /**
   * Creates a new request. Store its URI to wait for it after a restart.
   *
   * @param expiry at most 90 days from now; null for 30 days
   */
  public static PaymentRequest createRequest(
      Address recipient, long amount, String reference, @Nullable Instant expiry) {
    Instant now = Instant.now();
    if (expiry != null
        && ChronoUnit.SECONDS.between(now, expiry) > Limits.MAX_REQUEST_LIFETIME_SECONDS) {
      throw new IllegalArgumentException("expiry=" + expiry + " must be at most 90 days from now");
    }
    return new PaymentRequest(
        recipient,
        amount,
        reference,
        Objects.requireNonNullElse(expiry, now.plus(DEFAULT_LIFETIME)),
        UUID.randomUUID());
  }

  /** Inverts {@link #toUri}, or throws {@link IllegalArgumentException} with the reason. */
  public static PaymentRequest parseUri(String uri) {
    Matcher parts = URI_FORM.matcher(uri.strip());
    if (uri.length() > MAX_URI_LENGTH || !parts.matches()) {
      throw new IllegalArgumentException(
          "a payment request has the form tarnwell:ADDRESS?amount=N&...&id=UUID, with at most "
              + MAX_URI_LENGTH
              + " characters");
    }
    Map<String, String> values = parseParameters(parts.group(2));
    if (values.containsKey("id") && !values.containsKey("nonce")) {
      throw new IllegalArgumentException(
          "the payment request has no nonce, so it predates release 0.3.0 and no ledger enforces it;"
              + " look for its payment in the wallet's history, and otherwise create a new request");
    }
    Function<String, String> getValue =
        name -> {
          String value = values.get(name);
          if (value == null) {
            throw new IllegalArgumentException(
                "the payment request lacks the parameter " + name + "; copy the whole URI");
          }
          return value;
        };
    PaymentRequest request =
        new PaymentRequest(
            Address.parseAddress(parts.group(1)),
            parseNumber("amount", getValue.apply("amount")),
            URLDecoder.decode(
                values.getOrDefault("reference", "").replace("+", "%2B"), StandardCharsets.UTF_8),
            Instant.ofEpochSecond(
                Math.min(
                    parseNumber("expires", getValue.apply("expires")),
                    RequestTerms.MAX_EXPIRES + 1)),
            UUID.fromString(getValue.apply("nonce")));
    if (!request.id().equals(UUID.fromString(getValue.apply("id")))) {
      throw new IllegalArgumentException(
          "the payment request's checksum does not match: the URI was altered, for example in its"
              + " amount or in the letter case of its reference; copy the original URI");
    }
    return request;
  }

  private static long parseNumber(String name, String digits) {
    try {
      return Long.parseLong(digits);
    } catch (NumberFormatException overflow) {
      throw new IllegalArgumentException(
          "payment request parameter %s=%s exceeds %d".formatted(name, digits, Long.MAX_VALUE),
          overflow);
    }
  }

  private static Map<String, String> parseParameters(String query) {
    Map<String, String> values = new HashMap<>();
    for (String parameter : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      String name = parts[0].toLowerCase(Locale.ROOT);
      Pattern form = PARAMETERS.get(name);
      if (form == null
          || parts.length < 2
          || !form.matcher(parts[1]).matches()
          || values.put(name, parts[1]) != null) {
        throw new IllegalArgumentException(
            "payment request parameter \""
                + Texts.escapeControls(parameter)
                + "\" is truncated, unknown, invalid or repeated");
      }
    }
    return values;
  }

  /** Returns the hash of all the request's terms. */
  public UUID id() {
    return getTerms().computeRequestId(recipient, amount, reference);
  }

  /** The id comes last, so that a truncated URI lacks it. */
  public String toUri() {
    // URLEncoder follows HTML forms, which differ from RFC 3986 in three characters.
    String encoded =
        URLEncoder.encode(reference, StandardCharsets.UTF_8)
            .replace("+", "%20")
            .replace("*", "%2A")
            .replace("%7E", "~");
    return "tarnwell:"
        + recipient
        + ("?amount=" + amount)
        + ("&expires=" + expiry.getEpochSecond())
        + ("&nonce=" + nonce)
        + (reference.isEmpty() ? "" : "&reference=" + encoded)
        + ("&id=" + id());
  }

  RequestTerms getTerms() {
    return new RequestTerms(expiry.getEpochSecond(), nonce);
  }
}
