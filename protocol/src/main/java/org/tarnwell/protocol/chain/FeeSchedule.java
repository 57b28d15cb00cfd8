package org.tarnwell.protocol.chain;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;

/**
 * A ledger's fee at each chain height. A change never affects a height up to its announcement, so
 * any later record gives the same answers for the past.
 *
 * @param changes in order of announcement; one that is in effect overrides all earlier ones
 */
public record FeeSchedule(long openingFee, List<FeeChange> changes) {
  public long getFeeAt(long chainHeight) {
    for (int index = changes.size() - 1; index >= 0; index--) {
      if (changes.get(index).effectiveAt() <= chainHeight) {
        return changes.get(index).fee();
      }
    }
    return openingFee;
  }

  /** Returns the highest fee at the chain heights fromHeight to throughHeight. */
  public long getMaxFee(long fromHeight, long throughHeight) {
    long maxFee = getFeeAt(fromHeight);
    for (FeeChange change : changes) {
      if (change.effectiveAt() > fromHeight && change.effectiveAt() <= throughHeight) {
        maxFee = Math.max(maxFee, getFeeAt(change.effectiveAt()));
      }
    }
    return maxFee;
  }

  /** Returns the highest fee from chainHeight on, as far as it was announced by then. */
  public long getMaxAnnouncedFee(long chainHeight) {
    return getMaxFee(chainHeight, change -> change.announcedAt() <= chainHeight);
  }

  /** As above, without the increases that cannot take effect within period. */
  public long getMaxAnnouncedFee(long chainHeight, Duration period) {
    // An update's chain height can lag behind the chain's.
    long maxHeight = chainHeight + Limits.MAX_EXPIRY_BLOCKS;
    return getMaxFee(
        chainHeight,
        change ->
            change.announcedAt() <= chainHeight
                && change.computeRemainingNotice(maxHeight).compareTo(period) <= 0);
  }

  private long getMaxFee(long fromHeight, Predicate<FeeChange> isIncluded) {
    return new FeeSchedule(openingFee, changes.stream().filter(isIncluded).toList())
        .getMaxFee(fromHeight, Long.MAX_VALUE);
  }

  /** Returns the newest change if it takes effect after chainHeight, or null. */
  public @Nullable FeeChange findPendingChange(long chainHeight) {
    return changes.isEmpty() || changes.getLast().effectiveAt() <= chainHeight
        ? null
        : changes.getLast();
  }
}
