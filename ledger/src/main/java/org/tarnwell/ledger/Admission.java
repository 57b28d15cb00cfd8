package org.tarnwell.ledger;

/** Whether an entry enters an update. Only APPLIED has an effect. */
public enum Admission {
  /** The entry is part of the update, even if its result is a rejection. */
  APPLIED,
  DUPLICATE,
  EXPIRED,
  EXPIRY_TOO_FAR,
  /** The destination is frozen or too far behind, the replay window is full, or a repair is due. */
  DESTINATION_UNAVAILABLE,
  /** The entry does not fit in this update, but fits in an empty one. */
  UPDATE_FULL,
  INVALID,
  /** The request's signer may not sign this action for the wallet. */
  UNAUTHORIZED,
  /** The request would move no money, and the quota of such results is used up. */
  RATIONED,
  /**
   * The delivery is later than this update or its channel is held, or the repair lacks headroom.
   */
  DEFERRED,
  /** The id of a MultiTransfer is unused, but that of one of its rows is not. */
  ROW_ID_USED,
  /** The id is dated in the future, and the wallet that would have to record that stays absent. */
  FUTURE_ID,
  /** The request is a recovery to a key that has recently been replaced as the signing key. */
  REPLACED_KEY
}
