package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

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
    List<FeeChange> announced =
        changes.stream().filter(change -> change.announcedAt() <= chainHeight).toList();
    return new FeeSchedule(openingFee, announced).getMaxFee(chainHeight, Long.MAX_VALUE);
  }

  /** Returns the newest change if it takes effect after chainHeight, or null. */
  public @Nullable FeeChange findPendingChange(long chainHeight) {
    return changes.isEmpty() || changes.getLast().effectiveAt() <= chainHeight
        ? null
        : changes.getLast();
  }
}
