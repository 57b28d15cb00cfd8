package org.tarnwell.lab.simulator.runtime;

import java.util.Arrays;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;

/**
 * A forgeable stand-in for Ed25519 that costs one array copy: a signature is the signed digest
 * followed by the signer's key. Simulated Byzantine nodes sign only with their own keys.
 */
public final class FakeSignatureScheme implements SignatureScheme {
  public static final SignatureScheme SCHEME = new FakeSignatureScheme(() -> {});

  private final Runnable checkListener;

  FakeSignatureScheme(Runnable checkListener) {
    this.checkListener = checkListener;
  }

  @Override
  public KeyPair deriveKeyPair(byte[] seed) {
    PublicKey key = PublicKey.wrapArray(Hashing.hashBytes(seed).getArray());
    return new KeyPair() {
      @Override
      public PublicKey getPublicKey() {
        return key;
      }

      @Override
      public Signature signMessage(byte[] message) {
        byte[] signature = new byte[Signature.LENGTH];
        System.arraycopy(message, message.length - Hash.LENGTH, signature, 0, Hash.LENGTH);
        System.arraycopy(key.getArray(), 0, signature, Hash.LENGTH, PublicKey.LENGTH);
        return Signature.wrapArray(signature);
      }
    };
  }

  @Override
  public boolean verifySignature(PublicKey key, byte[] message, Signature signature) {
    checkListener.run();
    byte[] bytes = signature.getArray();
    return Arrays.equals(
            bytes, 0, Hash.LENGTH, message, message.length - Hash.LENGTH, message.length)
        && Arrays.equals(bytes, Hash.LENGTH, Signature.LENGTH, key.getArray(), 0, PublicKey.LENGTH);
  }
}
