package org.tarnwell.protocol.crypto;

/** Verifies the signatures of one network. Thread-safe. */
public final class Verifier {
  private final SignatureScheme scheme;
  private final Hash networkId;

  public Verifier(SignatureScheme scheme, Hash networkId) {
    this.scheme = scheme;
    this.networkId = networkId;
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public boolean verify(PublicKey key, Record value, Signature signature) {
    return verify(new SignatureCheck(key, Hashing.hash(value), signature));
  }

  public boolean verify(SignatureCheck check) {
    return scheme.verify(
        check.key(), SignedMessage.createMessage(networkId, check.digest()), check.signature());
  }
}
