package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * One link of a feed's hash chain.
 *
 * @param previous the hash of the preceding link, or zero
 * @param sequence the entry's sequence in its wallet's history
 * @param entryHash the entry's leaf hash, which hides its balance
 */
@Domain(181)
public record FeedLink(Hash previous, PublicKey wallet, long sequence, Hash entryHash) {
  public Hash computeHash() {
    return Hashing.hashRecord(this);
  }
}
