package org.tarnwell.cli.audit;

import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;

/**
 * Conservation between ledgers, from their totals alone. Credits that were received but not yet
 * acknowledged lie between 0 and the sum of the pending debits. The heads are read at different
 * moments, so the bounds are widened by what moved between two readings, which is 0 when idle.
 */
final class TransferBounds {
  private TransferBounds() {}

  /** Returns the value certainly created (positive) or destroyed (negative), or else 0. */
  static long computeExcess(Map<Integer, Header> earlierHeads, Map<Integer, Header> heads) {
    long unacknowledged = 0;
    long pending = 0;
    long movement = 0;
    for (Header head : heads.values()) {
      Totals totals = head.totals();
      Totals earlier = Objects.requireNonNull(earlierHeads.get(head.ledger())).totals();
      unacknowledged += getNetCredits(totals);
      pending += totals.pendingOutbound();
      movement +=
          Math.abs(getNetCredits(totals) - getNetCredits(earlier))
              + Math.abs(totals.pendingOutbound() - earlier.pendingOutbound());
    }
    return unacknowledged > pending + movement
        ? unacknowledged - pending - movement
        : Math.min(0, unacknowledged + movement);
  }

  /** Returns the credits that a ledger received, less those that it sent and saw acknowledged. */
  private static long getNetCredits(Totals totals) {
    return totals.netPosition() + totals.drawnFromPool() - totals.paidToPool();
  }
}
