package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * A client's identity for request tags (docs/protocol-tags.md).
 *
 * @param key an X25519 public key
 * @param expiry the last chain height of an update whose requests the session's tags authenticate
 */
public record TagSession(PublicKey key, long expiry) {
  /** By signing a tree that holds its hash, signer lets the session's tags stand for signatures. */
  @Domain(211)
  public record Binding(PublicKey signer, TagSession session) {}

  /** Returns the hash that is the last sibling in the batchPath of signer's tagged requests. */
  public Hash computeBinding(PublicKey signer) {
    return Hashing.hashRecord(new Binding(signer, this));
  }
}
