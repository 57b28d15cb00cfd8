package org.tarnwell.settlement;

/** The classes of transactions, in the order in which they get block space. */
enum Priority {
  /** Precedes reports, because a conviction changes their verdict and window. */
  EVIDENCE,
  /** A handover for which a freeze may wait. */
  HANDOVER,
  REPORT,
  /** Certificates for an open window, presences, reveals and redemptions. */
  DEADLINE,
  /** Any other handover. Its ledger already serves in the next epoch. */
  BACKGROUND_HANDOVER,
  /** Accusations, successions, epoch requests, top-ups and the seats of a new ledger. */
  ROTATION,
  /** An anchor that takes more from the pool than it pays in. */
  DRAW,
  ANCHOR,
  COMMITMENT,
  WITHDRAWAL,
  ORDER,
  /** A renewal whose signer has recently renewed the same ledger. */
  REPEATED_RENEWAL;

  /** Returns whether no aged transaction may precede it. Only faults create such transactions. */
  boolean isUrgent() {
    return compareTo(BACKGROUND_HANDOVER) <= 0;
  }

  /**
   * Returns whether its reserved slots go to its entries at once and in block order, instead of to
   * the oldest. A user's command waits for a payout or order. The pool never covers all receivables
   * under load, so an old draw would take the funds of a ledger closer to refunding credits.
   */
  boolean isReservedByRank() {
    return this == DRAW || this == WITHDRAWAL || this == ORDER;
  }
}
