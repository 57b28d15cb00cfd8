package org.tarnwell.protocol.chain;

/**
 * What a ledger demands of each replica, or what a node can carry. An entry is a link of a wallet's
 * history, so a transfer makes one on its payer's ledger and one on its recipient's.
 *
 * @param entryRate entries per second
 * @param entryCount stored entries, with each wallet counted as one more
 */
public record Load(long entryRate, long entryCount) {
  public static final long MAX_VALUE = 1_000_000_000_000_000L;

  public static final Load ZERO = new Load(0, 0);

  public Load {
    if (entryRate < 0 || entryRate > MAX_VALUE || entryCount < 0 || entryCount > MAX_VALUE) {
      throw new IllegalArgumentException(
          "entryRate=%d and entryCount=%d must be within 0..%d"
              .formatted(entryRate, entryCount, MAX_VALUE));
    }
  }

  /** Returns the sums, each limited to MAX_VALUE. */
  public Load addLoad(Load other) {
    return new Load(
        Math.min(MAX_VALUE, entryRate + other.entryRate),
        Math.min(MAX_VALUE, entryCount + other.entryCount));
  }

  public Load computeMaximum(Load other) {
    return new Load(Math.max(entryRate, other.entryRate), Math.max(entryCount, other.entryCount));
  }

  /** Returns the larger of the two shares of capacity, which must be positive, that this takes. */
  public double computeUtilization(Load capacity) {
    return Math.max(
        (double) entryRate / capacity.entryRate, (double) entryCount / capacity.entryCount);
  }
}
