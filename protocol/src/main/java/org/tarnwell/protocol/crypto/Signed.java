package org.tarnwell.protocol.crypto;

/** An immutable value with a signature, so that any thread can hash and verify it. */
public interface Signed {
  /** Values that share it cost one check together. */
  Signature signature();

  /** Returns whether the signature, and any other that it depends on, is valid. */
  boolean verifySignatures(Verifier verifier);
}
