package org.tarnwell.lab.simulator;

/** A rare situation that random faults must reach often. */
public enum CoveragePoint {
  WINDOW_CLOSED_AT_ONCE,
  /** A freeze waited for 12 blocks or more. */
  LONG_WINDOW,
  WITNESSES_READ,
  /** An honest member relayed two different intact reports of one member. */
  DOUBLE_REPORT,
  /** An honest member received updates of a selection or base by their hashes. */
  BRANCH_FETCHED,
  BASE_DECLARED,
  VERDICT_BLAMELESS,
  VERDICT_FRAUD,
  VACANCY_FOR_RESIGNATION,
  VACANCY_FOR_SILENCE,
  VACANCY_FOR_CENSORSHIP,
  VACANCY_FOR_FRAUD,
  VIEW_CHANGE,
  /** An honest witness acknowledged a lock. */
  LOCK_WRITTEN,
  /** A node dropped updates that a later view or a base had replaced. */
  LOG_TRUNCATED,
  /** A coalition node led a view of an epoch that it did not operate. */
  BYZANTINE_MEMBER_LED,
  MEMBER_CONVICTED,
  /** A committed delivery has an invalid signature, which members accepted by its tag. */
  INVALID_SIGNATURE_COMMITTED,
  /** A member's presence on the chain cancelled its removal. */
  REMOVAL_CANCELLED,
  MEMBER_REMOVED,
  ROTATION_COMPLETED,
  /** The chain began to replace members that are too small for their ledger. */
  RELOCATION_STARTED,
  /** A freeze found a registered successor, and the base was its handover. */
  HANDOVER_WON_RACE,
  /** A freeze found a registered successor, which the base cancelled. */
  FREEZE_WON_RACE,
  LOST_STATE_DURING_FREEZE,
  RECOVERED_REPORT,
  SUCCESSOR_OF_LATER_RANK,
  EVERY_CANDIDATE_CRASHED,
  /** A node fetched a snapshot past genesis, and so had to backfill history. */
  SNAPSHOT_AND_BACKFILL,
  CHECKPOINT_APPLIED,
  /** A replica needed blocks that its node had skipped. */
  EXTRACTS_FETCHED,
  NETWORK_RESTART,
  MOST_DISKS_LOST,
  FULL_BLOCK,
  REFUND,
  EXPIRED_REQUEST,
  /** This point and the later ones are those of `simulate --runbook`. */
  STORE_SALVAGED,
  DECLARED_WITHOUT_FORCE,
  LOSS_DECLARED,
  BASE_LOWERED,
  BRANCH_CHOSEN,
  PAYMENT_VOIDED,
  /** A node had a snapshot above a declared base. */
  STATE_REBUILT
}
