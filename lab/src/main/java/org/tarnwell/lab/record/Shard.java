package org.tarnwell.lab.record;

import java.util.UUID;

/**
 * One of count load generators in one run. A shard alone spends from the wallets that it owns.
 *
 * @param run distinguishes successive loads on one network; 0 starts from the opening balances
 */
public record Shard(int run, int index, int count) {
  public static final int MAX_COUNT = 1024;

  /** The top 16 bits of every transfer id. */
  private static final long ID_MARKER = 0x7a4bL;

  public Shard {
    if (run < 0 || count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "run=%d must not be negative, and shard=%d/%d must be I/N with 0 <= I < N <= %d"
              .formatted(run, index, count, MAX_COUNT));
    }
  }

  public boolean ownsWallet(int wallet) {
    return wallet % count == index;
  }

  /** Returns a value that differs between all shards of all runs. */
  public long getIdPrefix() {
    return ID_MARKER << 48 | (long) run << 16 | index;
  }

  public UUID createId(int row) {
    return new UUID(getIdPrefix(), row);
  }

  /** Returns whether another shard of this run, or an earlier run, may have chosen the id. */
  public boolean isForeignId(UUID id) {
    long prefix = id.getMostSignificantBits();
    int otherRun = (int) (prefix >>> 16);
    int otherIndex = (int) (prefix & 0xffff);
    return prefix >>> 48 == ID_MARKER
        && otherRun >= 0
        && (otherRun < run || (otherRun == run && otherIndex != index && otherIndex < count));
  }
}
