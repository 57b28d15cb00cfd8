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

  public boolean verifySignature(PublicKey key, Record value, Signature signature) {
    return verifySignature(new SignatureCheck(key, Hashing.hashRecord(value), signature));
  }

  public boolean verifySignature(SignatureCheck check) {
    return scheme.verifySignature(
        check.key(), SignedMessage.createMessage(networkId, check.digest()), check.signature());
  }
}
