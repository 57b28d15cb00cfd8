package org.tarnwell.protocol.chain;

/**
 * The stake that an operator posted for a ledger.
 *
 * @param deadline the height at which SEIZED stake is forfeited, or UNBONDING and REDEEMED stake
 *     returned, if the ledger has another operator by then; 0 if POSTED
 */
public record StakeRecord(
    int ledger, int epoch, int operator, long amount, Status status, long deadline) {
  /** The order is part of the wire format. */
  public enum Status {
    /** In escrow. Unless it is convicted, the operator redeems it by starting its node. */
    SEIZED,
    UNBONDING,
    REDEEMED,
    POSTED
  }
}
