package org.tarnwell.settlement;

import java.util.Arrays;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;

/** A fast, forgeable signature scheme for tests, which counts its verifications. */
final class HashSignatureScheme implements SignatureScheme {
  private int verificationCount;

  @Override
  public KeyPair deriveKeyPair(byte[] seed) {
    PublicKey key = PublicKey.wrapArray(seed.clone());
    return new KeyPair() {
      @Override
      public PublicKey getPublicKey() {
        return key;
      }

      @Override
      public Signature signMessage(byte[] message) {
        return computeSignature(key, message);
      }
    };
  }

  @Override
  public boolean verifySignature(PublicKey key, byte[] message, Signature signature) {
    verificationCount++;
    return computeSignature(key, message).equals(signature);
  }

  int getVerificationCount() {
    return verificationCount;
  }

  private static Signature computeSignature(PublicKey key, byte[] message) {
    Hash digest = Hashing.combineHashes(Hash.wrapArray(key.getArray()), Hashing.hashBytes(message));
    return Signature.wrapArray(Arrays.copyOf(digest.getArray(), Signature.LENGTH));
  }
}
