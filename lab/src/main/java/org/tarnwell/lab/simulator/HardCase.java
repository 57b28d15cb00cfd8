package org.tarnwell.lab.simulator;

/** A rare situation that random faults must reach often. */
public enum HardCase {
  WINDOW_CLOSED_AT_ONCE,
  WINDOW_CLOSED_ON_AGREEMENT,
  WINDOW_OF_3_BLOCKS,
  WINDOW_OF_12_BLOCKS,
  VERDICT_BLAMELESS,
  VERDICT_UNRESPONSIVE,
  VERDICT_FRAUD,
  MEMBER_CONVICTED,
  /** A member without a valid tag found an invalid signature in a delivery. */
  INVALID_DELIVERY,
  /** A saved delivery has an invalid signature, which members accepted by its tag. */
  INVALID_SIGNATURE_SAVED,
  ROTATION_COMPLETED,
  /** A freeze found a registered successor, and the base was its handover. */
  HANDOVER_WON_RACE,
  /** A freeze found a registered successor, which the base cancelled. */
  FREEZE_WON_RACE,
  AMNESIA_DURING_TAKEOVER,
  RECOVERED_REPORT,
  CLAIM_BY_LATER_RANK,
  EVERY_CANDIDATE_CRASHED,
  /** A node fetched a snapshot past genesis, and so had to backfill history. */
  SNAPSHOT_AND_BACKFILL,
  NETWORK_RESTART,
  MOST_DISKS_LOST,
  FULL_BLOCK,
  REFUND,
  EXPIRED_REQUEST
}
