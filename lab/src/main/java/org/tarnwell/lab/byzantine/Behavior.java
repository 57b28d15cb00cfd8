package org.tarnwell.lab.byzantine;

/** A way in which a {@code ByzantineNode} departs from the protocol. */
public enum Behavior {
  /** As operator, sends conflicting updates to different members and spends on the fork. */
  EQUIVOCATE,
  /** As operator, proposes a debit that its wallet did not sign. */
  FORGE_TRANSFER,
  /** As operator, proposes a credit with no debit. */
  INFLATE_BALANCE,
  /** As operator, submits chain transactions that pay the ledger's reserves to itself. */
  STEAL_RESERVES,
  /** As operator, ignores a tenth of its wallets and all inbound credits. */
  CENSOR,
  /** As operator, commits debits and does not forward them. */
  WITHHOLD_OUTBOUND,
  /** As operator, answers reads from an old state, with truncated histories. */
  SERVE_STALE,
  /**
   * As operator, proposes deliveries in which its own signature is invalid and has valid tags, and
   * requests whose signatures are invalid.
   */
  FORGE_TAGS,
  /**
   * As operator, proposes deliveries in which another's signature is invalid, with the old tags.
   */
  FORGE_CERTIFICATE,
  /** As operator, sends one honest member no tags. */
  WITHHOLD_TAGS,

  /** As member, votes for and co-signs every update that it is shown. */
  DOUBLE_VOTE,
  /** As member, accuses the operator without cause. */
  FALSE_ACCUSATION,
  /**
   * As member, reports a stale or conflicting head with no verdict, and endorses a different base
   * towards each member.
   */
  FALSE_REPORT,
  /**
   * As member, never reveals its lottery secret, and sends no report or endorsement unless
   * FALSE_REPORT is on.
   */
  WITHHOLD_REVEAL,
  /** As member, sends no vote or co-signature, but reports and reveals. */
  WITHHOLD_VOTES,
  /** As member, sends some or all members false echoes and no acknowledgement of a lock. */
  SELECTIVE_ACKNOWLEDGEMENT,

  /** As witness, acknowledges every lock, stores none, and answers each read as empty. */
  LYING_WITNESS,
  /** As witness, ignores writes and reads. */
  SILENT_WITNESS,

  /** Exits when it wins a lottery, before it submits the claim. */
  CRASH_BEFORE_CLAIM,
  /** Exits when it wins a lottery, after it submits the claim. */
  CRASH_AFTER_CLAIM
}
