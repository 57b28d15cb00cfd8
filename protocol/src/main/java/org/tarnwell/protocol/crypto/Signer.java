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

  public Signature signRecord(Record value) {
    return signDigest(Hashing.hashRecord(value));
  }

  /** Signs the record whose {@link Hashing#hashRecord} is {@code digest}. */
  public Signature signDigest(Hash digest) {
    return keyPair.signMessage(SignedMessage.createMessage(networkId, digest));
  }
}
