package org.tarnwell.replication.context;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.AgreementKey;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;

/**
 * What a node caches about the sessions of request tags (docs/protocol-tags.md). A miss costs a
 * signature check. Thread-safe.
 */
public final class ClientSessions {
  private static final int MAX_MAC_KEYS = 1 << 16;

  /** Hashed into the node's X25519 private key. */
  @Domain(212)
  record AgreementInput(Hash secret) {}

  /** The secret leaves only online guesses against a fingerprint, each of which is fraud. */
  @Domain(213)
  record FingerprintInput(Hash secret, PublicKey signer, TagSession session, Hash binding) {}

  private final Hash secret;
  private final AgreementKey agreementKey;
  private final Map<PublicKey, MacKey> macKeys = new ConcurrentHashMap<>();
  private final FingerprintSet verifiedBindings = new FingerprintSet();
  private final FingerprintSet proposedBindings = new FingerprintSet();

  ClientSessions(Hash secret) {
    this.secret = secret;
    agreementKey = new AgreementKey(Hashing.hashRecord(new AgreementInput(secret)));
  }

  public PublicKey getPublicKey() {
    return agreementKey.getPublicKey();
  }

  /** Remembers that request, whose signature is valid, binds its signer to session, if it does. */
  public void addBinding(SignedRequest request, TagSession session) {
    Hash binding = session.computeBinding(request.getSigner());
    if (binding.equals(request.findLastSibling())) {
      verifiedBindings.addValue(computeFingerprint(request, session, binding));
    }
  }

  /** Returns whether request names a binding to session that its signer is known to have signed. */
  public boolean hasBinding(SignedRequest request, TagSession session) {
    Hash binding = request.findLastSibling();
    return binding != null
        && verifiedBindings.containsValue(computeFingerprint(request, session, binding));
  }

  private long computeFingerprint(SignedRequest request, TagSession session, Hash binding) {
    return Hashing.computeFingerprint(
            new FingerprintInput(secret, request.getSigner(), session, binding))
        .getMostSignificantBits();
  }

  /**
   * Returns the key of session's tags for this node, or null.
   *
   * @param remainingAgreements the key agreements, of four signature checks each, that the caller
   *     still allows
   */
  public @Nullable MacKey findMacKey(TagSession session, AtomicInteger remainingAgreements) {
    MacKey key = macKeys.get(session.key());
    if (key == null && remainingAgreements.getAndDecrement() > 0) {
      key = agreementKey.deriveMacKey(session.key());
      if (macKeys.size() >= MAX_MAC_KEYS) {
        macKeys.clear();
      }
      if (key != null) {
        macKeys.put(session.key(), key);
      }
    }
    return key;
  }

  /**
   * Notes that this node proposes a request with binding. Returns whether it has done so before.
   */
  public boolean recordProposal(Hash binding) {
    return !proposedBindings.addValue(ByteBuffer.wrap(binding.getArray()).getLong());
  }
}
