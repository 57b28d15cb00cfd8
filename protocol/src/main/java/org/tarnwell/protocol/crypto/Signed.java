package org.tarnwell.protocol.crypto;

/** An immutable value with a signature, so that any thread can hash and verify it. */
public interface Signed {
  /** Whether a value is its signer's, and what showed that. */
  enum Validity {
    INVALID,
    VALID_SIGNATURE,
    VALID_TAG
  }

  Signature signature();

  SignatureCheck createCheck();

  /** Verifies check, which {@link #createCheck} has returned. */
  default Validity verifyCheck(Verifier verifier, SignatureCheck check) {
    return verifier.verifySignature(check) ? Validity.VALID_SIGNATURE : Validity.INVALID;
  }
}
