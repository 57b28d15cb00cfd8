package org.tarnwell.replication.host;

/** What a node no longer writes because its disk is filling. Each level includes the earlier. */
public enum DiskLevel {
  NORMAL,
  /** It fetches no history, and accepts no further ledger unless no other operator does. */
  BACKFILL_PAUSED,
  /** It runs only the ledgers that it operates. */
  SEATS_PAUSED,
  /** It runs no ledger. */
  FULL;

  public boolean pausesSeats() {
    return this == SEATS_PAUSED || this == FULL;
  }
}
