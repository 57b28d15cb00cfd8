package org.tarnwell.lab.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * One shard's view of a ledger's totals before and after a run.
 *
 * @param netInflow the amounts that the shard's transfers moved into the ledger, less those moved
 *     out
 * @param endHeight the height of the header that gave the end totals
 * @param endBalances includes the operator's wallet, so fees do not change it
 */
public record LedgerBooks(
    int ledger,
    long startBalances,
    long netInflow,
    long endHeight,
    long endBalances,
    long endPendingOutbound) {

  /**
   * Checks that a ledger's balances changed by exactly the transfers of all shards. Value that is
   * still pending may or may not have been credited; without any, the check is an equality.
   */
  public static void checkConservation(List<LedgerBooks> shardViews, Violations violations) {
    LedgerBooks newest =
        Collections.max(shardViews, Comparator.comparingLong(LedgerBooks::endHeight));
    long expected =
        newest.startBalances() + shardViews.stream().mapToLong(LedgerBooks::netInflow).sum();
    if (expected < newest.endBalances()
        || expected > newest.endBalances() + newest.endPendingOutbound()) {
      violations.addViolation(
          "P4",
          "ledger %d has balances=%d pending_outbound=%d, but its clients' transfers give %d"
              .formatted(
                  newest.ledger(), newest.endBalances(), newest.endPendingOutbound(), expected));
    }
  }
}
