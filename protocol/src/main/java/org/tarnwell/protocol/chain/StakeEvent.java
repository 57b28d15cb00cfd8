package org.tarnwell.protocol.chain;

/** A movement of the stake that an operator posted for a ledger. */
public record StakeEvent(int ledger, int epoch, int operator, Kind kind, long amount) {
  /** The order is part of the wire format. */
  public enum Kind {
    POSTED,
    SEIZED,
    /** Finally lost by operator. What is not AWARDED is burned. */
    FORFEITED,
    /** A share of forfeited stake, paid to operator. */
    AWARDED,
    RETURNED
  }
}
