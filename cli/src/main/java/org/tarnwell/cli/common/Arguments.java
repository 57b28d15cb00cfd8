package org.tarnwell.cli.common;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.protocol.chain.OperatorAddresses;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Strict parsers of argument values. */
public final class Arguments {
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,6})(ms|s|m|h|d)");

  private static final String RAW_KEY_PATTERN = "\\p{XDigit}{64}";

  private Arguments() {}

  /** Converts an amount of at least 1. */
  public static final class PositiveAmount implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return reportErrors(value -> parseAmount(value, 1)).convert(text);
    }
  }

  /** Converts an amount that may be 0. */
  public static final class Amount implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return reportErrors(value -> parseAmount(value, 0)).convert(text);
    }
  }

  /** Accepts a peer address that the registry can publish. */
  public static final class PeerAddress implements ITypeConverter<String> {
    @Override
    public String convert(String text) throws Exception {
      return checkText(text, OperatorAddresses::checkPeerAddress);
    }
  }

  /** TLS cannot name a host in the absolute form that DNS tools print. */
  public static String removeFinalDot(String address) {
    return address.replaceFirst("\\.(?=(:[0-9]+)?$)", "");
  }

  /** Accepts an API URL that the registry can publish. */
  public static final class ApiUrl implements ITypeConverter<String> {
    @Override
    public String convert(String text) throws Exception {
      BlockedPorts.requireReachable(text);
      return checkText(removeFinalDot(text), OperatorAddresses::checkApiUrl);
    }
  }

  /** Converts the exclusive end of a period. A date stands for its end in UTC. */
  public static final class EndTime implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) throws Exception {
      return reportErrors(Arguments::parseEndTime).convert(text);
    }
  }

  /** Registers the converters with a command and the subcommands that it has so far. */
  public static void registerConverters(CommandLine commandLine) {
    commandLine.registerConverter(Duration.class, reportErrors(Arguments::parseDuration));
    commandLine.registerConverter(UUID.class, reportErrors(Arguments::parseId));
    commandLine.registerConverter(Address.class, reportErrors(Arguments::parseAddress));
    commandLine.registerConverter(AccountAddress.class, reportErrors(Arguments::parseAccount));
    commandLine.registerConverter(PublicKey.class, reportErrors(Arguments::parseRawKey));
    commandLine.registerConverter(PaymentRequest.class, reportErrors(PaymentRequest::parseUri));
    commandLine.registerConverter(Instant.class, reportErrors(Arguments::parseTime));
  }

  /** Parses ASCII digits as minor units, or throws {@link IllegalArgumentException}. */
  public static long parseAmount(String text, long minimum) {
    if (!DIGITS.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "'%s' is not an amount. Write a whole number of minor units, in digits only."
              .formatted(text));
    }
    long amount;
    try {
      amount = Long.parseLong(text);
    } catch (NumberFormatException overflow) {
      throw new IllegalArgumentException(
          "amount=" + text + " exceeds the maximum of " + Long.MAX_VALUE, overflow);
    }
    if (amount < minimum) {
      throw new IllegalArgumentException("amount=" + amount + " must be at least " + minimum);
    }
    return amount;
  }

  static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches() || Long.parseLong(matcher.group(1)) == 0) {
      throw new IllegalArgumentException(
          "'%s' is not a duration. Write a positive whole number and a unit, such as 500ms, 10s, 5m, 1h or 7d."
              .formatted(text));
    }
    long count = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      default -> Duration.ofDays(count);
    };
  }

  /** Parses 64 hexadecimal digits that encode a valid curve point. */
  public static PublicKey parseRawKey(String text) {
    if (!text.matches(RAW_KEY_PATTERN)) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a public key of 64 hexadecimal digits");
    }
    return AccountAddress.parseRawKey(text).key();
  }

  private static Address parseAddress(String text) {
    if (text.strip().toLowerCase(Locale.ROOT).startsWith("tarnwell:")) {
      throw new IllegalArgumentException(
          "this is a payment request, not an address. Give it as --request.");
    }
    return Address.parseAddress(text);
  }

  private static AccountAddress parseAccount(String text) {
    if (text.matches(RAW_KEY_PATTERN)) {
      throw new IllegalArgumentException(
          "a raw key has no checksum. Use the twa1... address that wallet account prints, or --raw-account.");
    }
    return AccountAddress.parseAddress(text);
  }

  /** Parses an ISO 8601 time with its offset, or a date, which stands for its start in UTC. */
  public static Instant parseTime(String text) {
    try {
      return text.contains("T")
          ? OffsetDateTime.parse(text).toInstant()
          : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
    } catch (DateTimeParseException invalid) {
      throw new IllegalArgumentException(
          "'%s' is not a time. Write a date, such as 2027-01-31, or a time with its offset, such as 2027-01-31T09:00:00+01:00."
              .formatted(text),
          invalid);
    }
  }

  /** See {@link EndTime}. */
  public static Instant parseEndTime(String text) {
    Instant time = parseTime(text);
    return text.contains("T") ? time : time.plus(Duration.ofDays(1));
  }

  public static UUID parseId(String text) {
    // UUID.fromString pads short groups, which would map distinct ids to one.
    if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
      throw new IllegalArgumentException(
          "'%s' is not a UUID. Write 32 hexadecimal digits in groups of 8-4-4-4-12."
              .formatted(text));
    }
    return UUID.fromString(text);
  }

  private static String checkText(String text, Consumer<String> check) throws Exception {
    return reportErrors(
            value -> {
              check.accept(value);
              return value;
            })
        .convert(text);
  }

  private static <T> ITypeConverter<T> reportErrors(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException | MalformedException invalid) {
        throw new TypeConversionException(invalid.getMessage());
      }
    };
  }
}
