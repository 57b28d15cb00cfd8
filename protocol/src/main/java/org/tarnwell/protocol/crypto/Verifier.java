package org.tarnwell.protocol.crypto;

import java.util.concurrent.atomic.AtomicReferenceArray;

/** Verifies the signatures of one network. Thread-safe. */
public final class Verifier {
  private static final int CACHE_SLOT_COUNT = 1 << 10;

  /** Recent valid checks, direct-mapped by digest, so that a batch of requests costs one. */
  private final AtomicReferenceArray<SignatureCheck> validChecks =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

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
    int slot = check.digest().hashCode() & (CACHE_SLOT_COUNT - 1);
    if (check.equals(validChecks.get(slot))) {
      return true;
    }
    boolean isValid =
        scheme.verifySignature(
            check.key(), SignedMessage.createMessage(networkId, check.digest()), check.signature());
    if (isValid) {
      validChecks.set(slot, check);
    }
    return isValid;
  }
}
