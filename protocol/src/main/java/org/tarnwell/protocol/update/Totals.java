package org.tarnwell.protocol.update;

/**
 * A ledger's books. Every update keeps {@code balances + pendingOutbound <= reserves} and books a
 * negative net position as payable at once, so netPosition is never negative.
 *
 * @param paidToPool cumulative payments booked; an anchor moves the part not yet moved
 * @param drawnFromPool cumulative draws booked; an anchor draws up to this plus netPosition
 * @param withdrawn cumulative withdrawals booked
 */
public record Totals(
    long balances,
    long pendingOutbound,
    long reserves,
    long netPosition,
    long paidToPool,
    long drawnFromPool,
    long withdrawn) {
  public long getHeadroom() {
    return reserves - balances - pendingOutbound;
  }
}
