package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;

/** A proposal. The signature is the operator's PROPOSE attestation; all zero in epoch 0. */
public record Update(Header header, Signature signature, UpdateBody body) {
  public boolean hasMatchingBody() {
    return Hashing.hashRecord(body).equals(header.bodyHash());
  }
}
