package org.tarnwell.protocol.api;

/** Stable error codes. The order is part of the wire format. */
public enum ProblemCode {
  MALFORMED(400, false),
  TOO_LARGE(413, false),
  BAD_SIGNATURE(400, false),
  /** The ledger's chain height is past the expiry; the wallet's history proves the outcome. */
  EXPIRED(410, false),
  /** The expiry is too far ahead of the ledger's chain height. */
  EXPIRY_TOO_FAR(400, true),
  NOT_FOUND(404, false),
  NOT_OPERATOR(421, true),
  /** The ledger is frozen, starting or catching up. */
  UNAVAILABLE(503, true),
  /** The destination ledger is frozen or too far behind. */
  DESTINATION_UNAVAILABLE(503, true),
  OVERLOADED(429, true),
  /** The node waited its limit for a saved result. */
  TIMEOUT(503, true),
  /** The id was used for different content. */
  CONFLICT(409, false),
  UNAUTHORIZED(401, false),
  /** The chain cannot apply the transaction. */
  INVALID_TRANSACTION(422, false),
  /** The ledger has used up its ration of results that move no money. */
  RATIONED(429, true);

  private final int httpStatus;
  private final boolean retryable;

  ProblemCode(int httpStatus, boolean retryable) {
    this.httpStatus = httpStatus;
    this.retryable = retryable;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public boolean isRetryable() {
    return retryable;
  }
}
