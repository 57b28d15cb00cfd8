package org.tarnwell.protocol.crypto;

/**
 * A deterministic signature algorithm. Production uses {@link Ed25519#SCHEME}. Implementations are
 * thread-safe.
 */
public interface SignatureScheme {
  int SEED_LENGTH = 32;

  /** Derives the key pair of a 32-byte secret seed. */
  KeyPair deriveKeyPair(byte[] seed);

  /** Returns false, and never throws, for an invalid key or signature. */
  boolean verifySignature(PublicKey key, byte[] message, Signature signature);

  /** A private key with its public key. Thread-safe. */
  interface KeyPair {
    PublicKey getPublicKey();

    Signature signMessage(byte[] message);
  }
}
