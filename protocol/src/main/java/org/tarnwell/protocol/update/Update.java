package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Signature;

/** A proposal. The signature is the operator's PROPOSE attestation; all zero in epoch 0. */
public record Update(Header header, Signature signature, UpdateBody body) {
  /** Returns whether body is the header's and has its evidence, as a vote or a verdict requires. */
  public boolean hasMatchingBody() {
    return !body.isPruned() && hasMatchingCore();
  }

  /** Returns whether body is the header's, pruned or not. That suffices for a committed update. */
  public boolean hasMatchingCore() {
    return body.computeHash().equals(header.bodyHash());
  }
}
