package org.tarnwell.replication.message;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Signature;

/** A member's statement that its epoch should be in targetView or a later one. It blames nobody. */
@Domain(100)
public record Suspicion(int ledger, int epoch, int targetView) {
  /** A member's signature on the suspicion with targetView. */
  public record Signed(int signer, int targetView, Signature signature) {}
}
