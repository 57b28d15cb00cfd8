package org.tarnwell.settlement;

import java.util.List;

/**
 * Stake that no longer backs a ledger and is not yet paid out.
 *
 * @param deadline the height at which SEIZED stake is forfeited, or UNBONDING stake returned
 * @param beneficiaries the members that share it if it is forfeited
 */
record HeldStake(
    int epoch,
    int operator,
    long amount,
    Status status,
    long deadline,
    List<Integer> beneficiaries) {
  /** The order is part of the snapshot format. */
  enum Status {
    SEIZED,
    UNBONDING
  }
}
