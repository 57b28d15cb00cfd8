package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Signature;

/** A proposal. The signature is the operator's PROPOSE attestation; all zero in epoch 0. */
public record Update(Header header, Signature signature, UpdateBody body) {
  /** The signature of a genesis update, and of a trimmed one. */
  public static final Signature NO_SIGNATURE = Signature.wrapArray(new byte[64]);

  /**
   * Returns this update without its signature and evidence, as nodes keep a committed one. An
   * update of formats 1 to 3 stays whole.
   */
  public Update trimEvidence() {
    return body.blockHash() == null ? this : new Update(header, NO_SIGNATURE, body.pruneEvidence());
  }

  /** Returns whether only a certificate can vouch for this update: see {@link #trimEvidence}. */
  public boolean isTrimmed() {
    return body.blockHash() != null && signature.equals(NO_SIGNATURE);
  }

  /** Returns whether body is the header's and has its evidence, as a vote or a verdict requires. */
  public boolean hasMatchingBody() {
    return !body.isPruned() && hasMatchingCore();
  }

  /** Returns whether body is the header's, pruned or not. That suffices for a committed update. */
  public boolean hasMatchingCore() {
    return body.computeHash().equals(header.bodyHash());
  }
}
