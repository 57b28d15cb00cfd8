package org.tarnwell.lab.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.tarnwell.lab.record.Violations;

/** One shard's view of a ledger before and after a run, and of what its own transfers changed. */
public record LedgerBooks(int ledger, Holdings start, Holdings end, Flows flows) {
  /**
   * A ledger's totals at one height.
   *
   * @param operatorBalances the wallets of its past and present operators, which receive only fees
   */
  public record Holdings(
      long height, long customerBalances, long operatorBalances, long pendingOutbound) {}

  /** netInflow is the change of the customers' balances, after the fees that they paid. */
  public record Flows(long netInflow, long paidFees) {}

  /**
   * Checks that the customers' balances changed by exactly the transfers of all shards, and that
   * the operators earned no more than the fees. The shard that drained last has the newest end
   * totals.
   */
  public static void checkConservation(List<LedgerBooks> shardViews, Violations violations) {
    LedgerBooks newest =
        Collections.max(shardViews, Comparator.comparingLong(books -> books.end().height()));
    long netInflow = shardViews.stream().mapToLong(books -> books.flows().netInflow()).sum();
    long paidFees = shardViews.stream().mapToLong(books -> books.flows().paidFees()).sum();
    Holdings start = newest.start();
    Holdings end = newest.end();
    // A fee stays in pending_outbound until the destination acknowledges the credit.
    long earnedFees = end.operatorBalances() - start.operatorBalances();
    if (end.customerBalances() != start.customerBalances() + netInflow
        || earnedFees > paidFees + start.pendingOutbound()
        || earnedFees < paidFees - end.pendingOutbound()) {
      violations.addViolation(
          "P4",
          "ledger %d went from %s to %s, but the transfers give netInflow=%d and paidFees=%d"
              .formatted(newest.ledger(), start, end, netInflow, paidFees),
          newest.ledger());
    }
  }
}
