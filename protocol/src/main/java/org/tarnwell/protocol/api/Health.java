package org.tarnwell.protocol.api;

/** Whether a ledger can take payments. The order is part of the wire format. */
public enum Health {
  /** Updates commit, and every member votes. */
  SERVING,
  /** Updates commit, but a member does not vote, or most members lack some history. */
  DEGRADED,
  /** No update has committed for 7 ticks, or the ledger is frozen. */
  STALLED
}
