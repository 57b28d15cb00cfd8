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
  EXPIRED
}
