package org.tarnwell.ledger;

import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.UpdateBody;

/**
 * How far a header's time may be ahead of a clock. An update cannot precede a delivery that it
 * holds, and a source's leader may run a whole skew ahead, so deliveries get a larger allowance.
 * That cannot compound: a delivery justifies only a time that another quorum has already certified.
 */
public final class UpdateTimes {
  private static final long SKEW_MILLIS = Limits.MAX_CLOCK_SKEW_MILLIS;

  private UpdateTimes() {}

  /** Returns the latest time that a member signs for an update with body. */
  public static long getMaxSignedMillis(UpdateBody body, long parentMillis, long clockMillis) {
    long maxMillis = Math.max(parentMillis, clockMillis + SKEW_MILLIS);
    for (Entry entry : body.entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        maxMillis =
            Math.max(maxMillis, Math.min(delivery.getTimeMillis(), clockMillis + 3 * SKEW_MILLIS));
      }
    }
    return maxMillis;
  }

  /** Returns whether a leader raises its update's time to include delivery. */
  public static boolean canPropose(Entry.Delivery delivery, long clockMillis) {
    return delivery.getTimeMillis() <= clockMillis + 2 * SKEW_MILLIS;
  }

  /** Returns whether a member holds the omission of delivery against the leader. */
  public static boolean isExpected(Entry.Delivery delivery, long clockMillis) {
    return delivery.getTimeMillis() <= clockMillis + SKEW_MILLIS;
  }
}
