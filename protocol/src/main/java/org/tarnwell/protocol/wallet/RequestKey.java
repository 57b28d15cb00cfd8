package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/** Identifies a request within its ledger. */
@Domain(32)
public record RequestKey(PublicKey wallet, UUID id) {
  /** Returns the first 128 bits of this record's hash. */
  public UUID computeFingerprint() {
    return Hashing.computeFingerprint(this);
  }
}
