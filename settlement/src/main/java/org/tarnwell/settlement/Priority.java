package org.tarnwell.settlement;

/** The classes of transactions, in the order in which they get block space. */
enum Priority {
  /** Precedes reports, because a conviction changes their verdict and window. */
  EVIDENCE,
  HANDOVER,
  REPORT,
  /** Certificates for an open window, presences, reveals and redemptions. */
  DEADLINE,
  /** Accusations, successions, epoch requests, top-ups and the seats of a new ledger. */
  ROTATION,
  /** An anchor that takes more from the pool than it pays in. */
  DRAW,
  ANCHOR,
  COMMITMENT,
  WITHDRAWAL,
  ORDER;

  /** Returns whether no aged transaction may precede it. Only faults create such transactions. */
  boolean isUrgent() {
    return compareTo(DEADLINE) <= 0;
  }

  /**
   * Returns whether waiting earns it a reserved slot. The pool never covers all receivables under
   * load, so an aged draw would take the funds of a ledger that is closer to refunding credits.
   */
  boolean isAging() {
    return !isUrgent() && this != DRAW;
  }

  /** Returns whether a user's command waits for it. */
  boolean isInteractive() {
    return this == WITHDRAWAL || this == ORDER;
  }
}
