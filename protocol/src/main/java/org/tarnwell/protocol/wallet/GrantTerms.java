package org.tarnwell.protocol.wallet;

import java.time.Duration;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * What a key may spend from a wallet that it does not control (docs/grants.md).
 *
 * @param limit the sum of the amounts in one period, without fees
 * @param periodSeconds the periods follow each other from the creation; 0 for a single one
 * @param maxAmount of one payment; 0 if only limit applies
 * @param payee null for any
 * @param lifetimeSeconds from the creation; 0 for no expiry
 * @param isHold whether limit is reserved, and only key can end the grant before its expiry
 * @param hashLock the SHA-256 of the 32 bytes whose hexadecimal digits must start each memo
 */
public record GrantTerms(
    PublicKey key,
    long limit,
    long periodSeconds,
    long maxAmount,
    @Nullable Address payee,
    long lifetimeSeconds,
    boolean isHold,
    @Nullable Hash hashLock) {
  public static final long MAX_HOLD_SECONDS = Duration.ofDays(30).toSeconds();
  public static final long MAX_SECONDS = Duration.ofDays(36_500).toSeconds();

  public GrantTerms {
    requireRange("limit", limit, 1, Long.MAX_VALUE);
    requireRange("maxAmount", maxAmount, 0, limit);
    requireRange("periodSeconds", periodSeconds, 0, isHold ? 0 : MAX_SECONDS);
    requireRange(
        "lifetimeSeconds",
        lifetimeSeconds,
        isHold ? 1 : 0,
        isHold ? MAX_HOLD_SECONDS : MAX_SECONDS);
    if (isHold && payee == null) {
      throw new IllegalArgumentException("a hold must have a payee");
    }
  }

  /** Returns a grant without a period, a payee or an expiry. */
  public static GrantTerms createGrant(PublicKey key, long limit) {
    return new GrantTerms(key, limit, 0, 0, null, 0, false, null);
  }

  public static GrantTerms createHold(
      PublicKey key, Address payee, long amount, Duration lifetime) {
    return new GrantTerms(key, amount, 0, 0, payee, toSeconds("lifetime", lifetime), true, null);
  }

  public GrantTerms withPeriod(Duration period) {
    return new GrantTerms(
        key,
        limit,
        toSeconds("period", period),
        maxAmount,
        payee,
        lifetimeSeconds,
        isHold,
        hashLock);
  }

  public GrantTerms withMaxAmount(long amount) {
    requireRange("maxAmount", amount, 1, limit);
    return new GrantTerms(
        key, limit, periodSeconds, amount, payee, lifetimeSeconds, isHold, hashLock);
  }

  public GrantTerms withPayee(Address address) {
    return new GrantTerms(
        key, limit, periodSeconds, maxAmount, address, lifetimeSeconds, isHold, hashLock);
  }

  public GrantTerms withLifetime(Duration lifetime) {
    return new GrantTerms(
        key,
        limit,
        periodSeconds,
        maxAmount,
        payee,
        toSeconds("lifetime", lifetime),
        isHold,
        hashLock);
  }

  public GrantTerms withHashLock(Hash lock) {
    return new GrantTerms(
        key, limit, periodSeconds, maxAmount, payee, lifetimeSeconds, isHold, lock);
  }

  /** Returns whether there is no hash lock, or memo starts with its preimage. */
  public boolean isUnlockedBy(String memo) {
    int digitCount = 2 * Hash.LENGTH;
    return hashLock == null
        || (memo.length() >= digitCount
            && memo.chars().limit(digitCount).allMatch(HexFormat::isHexDigit)
            && hashLock.equals(Hashing.hashBytes(HexFormat.of().parseHex(memo, 0, digitCount))));
  }

  /** Refuses 0, which the fields use for no period and no expiry. */
  private static long toSeconds(String name, Duration duration) {
    if (!duration.isPositive() || !duration.equals(Duration.ofSeconds(duration.toSeconds()))) {
      throw new IllegalArgumentException(
          name + "=" + duration + " must be a positive whole number of seconds");
    }
    return duration.toSeconds();
  }

  private static void requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s=%d must be within %d..%d".formatted(name, value, min, max));
    }
  }
}
