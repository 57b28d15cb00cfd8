package org.tarnwell.protocol.crypto;

/**
 * A signature to verify, where {@code digest} is the {@link Hashing#hashRecord} of the signed
 * record.
 */
public record SignatureCheck(PublicKey key, Hash digest, Signature signature) implements Signed {
  @Override
  public boolean verifySignatures(Verifier verifier) {
    return verifier.verifySignature(this);
  }
}
