package org.tarnwell.protocol.crypto;

/** Signs records with one key on one network. Thread-safe. */
public final class Signer {
  private final SignatureScheme.KeyPair keyPair;
  private final Hash networkId;

  public Signer(SignatureScheme scheme, Hash networkId, byte[] seed) {
    this.keyPair = scheme.deriveKeyPair(seed);
    this.networkId = networkId;
  }

  public PublicKey getPublicKey() {
    return keyPair.getPublicKey();
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public Signature sign(Record value) {
    return signDigest(Hashing.hash(value));
  }

  /** Signs the record whose {@link Hashing#hash} is {@code digest}. */
  public Signature signDigest(Hash digest) {
    return keyPair.sign(SignedMessage.createMessage(networkId, digest));
  }
}
