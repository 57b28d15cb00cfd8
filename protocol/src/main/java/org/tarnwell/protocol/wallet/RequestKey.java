package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/** Identifies a request within its ledger. */
@Domain(32)
public record RequestKey(PublicKey wallet, UUID id) {
  /** Returns the first 128 bits of this record's hash. */
  public UUID computeFingerprint() {
    ByteBuffer words = ByteBuffer.wrap(Hashing.hashRecord(this).getArray());
    return new UUID(words.getLong(), words.getLong());
  }
}
