package org.tarnwell.protocol.wallet;

/** Why a request was rejected or a credit refused. The order is part of the wire format. */
public enum Reason {
  INSUFFICIENT_FUNDS,
  FEE_TOO_HIGH,
  UNKNOWN_WALLET,
  UNKNOWN_RECIPIENT,
  UNKNOWN_LEDGER,
  NO_HEADROOM,
  AMOUNT_OVERFLOW,
  ALREADY_OPEN,
  NOT_PERMITTED,
  LEDGER_FULL,
  /** The wallet cancelled the id with {@link Action.Cancel}. */
  EXPIRED,
  /** The payment request has expired, and can never be paid. */
  REQUEST_EXPIRED,
  /** Another payment has paid the payment request. */
  ALREADY_PAID,
  /** The payment request expires more than 90 days after the ledger's time. */
  EXPIRY_TOO_FAR,
  /** The grant or hold has ended, or has never existed. */
  NO_GRANT,
  /** The payment or its fee exceeds what the grant or hold has left, or allows per payment. */
  LIMIT_EXCEEDED,
  /** The wallet or its ledger has no room for another grant or hold. */
  TOO_MANY_GRANTS
}
