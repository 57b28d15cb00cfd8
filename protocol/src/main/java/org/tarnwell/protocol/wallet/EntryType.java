package org.tarnwell.protocol.wallet;

/** The kind of a history entry. The order is part of the wire format. */
public enum EntryType {
  OPEN,
  DEBIT,
  CREDIT,
  /** Returns the amount and fee of a debit that the destination refused. */
  REFUND,
  DEPOSIT,
  WITHDRAWAL,
  /** The fees that the operator's wallet earned in one update. */
  FEE,
  LIQUIDITY_RELEASE,
  SIGNING_KEY_SET,
  RECOVERY_KEY_SET,
  VIEW_KEY_ADDED,
  VIEW_KEY_REMOVED;

  /** Returns whether the entry answers a request of its own wallet, whose id it carries. */
  public boolean isRequestOutcome() {
    return this != CREDIT && this != REFUND && this != DEPOSIT && this != FEE;
  }

  /** Returns whether the entry's amount and fee are subtracted from the balance, not added. */
  public boolean isOutflow() {
    return this == DEBIT || this == WITHDRAWAL;
  }
}
