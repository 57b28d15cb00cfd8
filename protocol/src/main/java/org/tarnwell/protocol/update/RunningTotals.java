package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;

/**
 * A leaf under the state root in format 4, with a ledger's sums since the upgrade.
 *
 * @param creditedAmount the credits from other ledgers, modulo 2^64. Two values give the exact
 *     credits between two headers.
 * @param earnings one for each operator that has earned a fee, in the order of their first fees
 */
@Domain(96)
public record RunningTotals(long creditedAmount, List<Earnings> earnings) {
  /**
   * The sum of the FEE entries in one operator's epochs.
   *
   * @param amount saturates at Long.MAX_VALUE
   */
  public record Earnings(int operator, long amount) {}

  /** The totals and their path to a header's state root. */
  public record Proof(RunningTotals totals, MerklePath path) {
    public boolean isValidFor(Header header) {
      return path.computeRoot(Hashing.hashRecord(totals)).equals(header.stateRoot());
    }
  }

  public long getEarnedAmount(int operator) {
    return earnings.stream()
        .filter(row -> row.operator() == operator)
        .mapToLong(Earnings::amount)
        .sum();
  }
}
