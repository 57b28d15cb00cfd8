package org.tarnwell.replication.context;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A node's pairwise MAC keys. A verifier derives each signer's key from its own signing key, so it
 * stores nothing, and hands it to that signer on request. A missing key costs a signature check.
 */
public final class MacKeys {
  private static final int MAX_REQUESTS_PER_TICK = 64;

  /** Its signature is the node's master secret, and is never sent. */
  @Domain(46)
  public record SecretInput(int version) {}

  /** Hashed into the salt of this node's proposal on top of parent. */
  @Domain(68)
  record SaltInput(Hash secret, UpdateId parent) {}

  private final Hash secret;
  private final MacKey masterKey;
  private final Map<Integer, MacKey> bySigner = new HashMap<>();
  private final Map<Integer, MacKey> byVerifier = new HashMap<>();
  private final Map<Integer, Long> requestedAtTick = new HashMap<>();
  private long tickCount;
  private int requestCount;

  public MacKeys(Signer signer) {
    secret = Hashing.hashBytes(signer.signRecord(new SecretInput(1)).getArray());
    masterKey = new MacKey(secret);
  }

  /** Returns a value for {@code UpdateBody.salt} that no other node can predict. */
  public Hash createSalt(UpdateId parent) {
    return Hashing.hashRecord(new SaltInput(secret, parent));
  }

  public void onTick() {
    tickCount++;
    requestCount = 0;
  }

  /** Returns the response to signer's request, which no other peer may see. */
  public PeerMessage createResponse(int signer) {
    return new PeerMessage.KeyGrant(-1, masterKey.deriveKey(signer));
  }

  /** Stores a requested key. A false one only invalidates the tags for its own sender. */
  public void onResponse(int verifier, Hash key) {
    if (requestedAtTick.remove(verifier) != null) {
      byVerifier.put(verifier, new MacKey(key));
    }
  }

  /** Returns the key that verifies signer's tags for this node. */
  public MacKey getVerificationKey(int signer) {
    return bySigner.computeIfAbsent(signer, _ -> new MacKey(masterKey.deriveKey(signer)));
  }

  /** Returns the key of this node's tags for verifier, or requests it at most once a block. */
  public @Nullable MacKey findTaggingKey(NodeContext context, int verifier) {
    MacKey key = byVerifier.get(verifier);
    if (key == null && requestCount < MAX_REQUESTS_PER_TICK) {
      Long requestTick = requestedAtTick.get(verifier);
      if (requestTick == null || tickCount - requestTick >= NodeContext.TICKS_PER_BLOCK) {
        requestCount++;
        requestedAtTick.put(verifier, tickCount);
        context.sendMessage(verifier, new PeerMessage.FetchKey(-1));
      }
    }
    return key;
  }
}
