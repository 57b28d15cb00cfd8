package org.tarnwell.protocol.crypto;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;

/** Verifies the signatures of one network. Thread-safe. */
public final class Verifier {
  private static final int CACHE_SLOT_COUNT = 1 << 10;

  /** Recent valid checks, direct-mapped by digest, so that a batch of requests costs one. */
  private final AtomicReferenceArray<SignatureCheck> validChecks =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

  /** The hashes of valid checks that recur for minutes, in up to a sixteenth of the heap. */
  private final HashCache longLivedChecks = new HashCache(Runtime.getRuntime().maxMemory() / 16);

  private final LongAdder longLivedHitCount = new LongAdder();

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

  /** As {@link #verifySignature}, for a signature that many requests repeat, far apart. */
  public boolean verifyLongLivedSignature(SignatureCheck check) {
    Hash hash =
        Hashing.hashBytes(
            ByteBuffer.allocate(PublicKey.LENGTH + Hash.LENGTH + Signature.LENGTH)
                .put(check.key().getArray())
                .put(check.digest().getArray())
                .put(check.signature().getArray())
                .array());
    if (longLivedChecks.containsHash(hash)) {
      longLivedHitCount.increment();
      return true;
    }
    boolean isValid = verifySignature(check);
    if (isValid) {
      longLivedChecks.addHash(hash);
    }
    return isValid;
  }

  /** Returns the number of checks that the cache of long-lived signatures has saved. */
  public long getLongLivedHitCount() {
    return longLivedHitCount.sum();
  }
}
