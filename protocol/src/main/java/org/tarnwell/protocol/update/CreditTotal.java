package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;

/**
 * A leaf under the state root in format 4: the sum of the credits from other ledgers since the
 * upgrade, modulo 2^64. Two of them give the exact credits between two headers.
 */
@Domain(96)
public record CreditTotal(long amount) {
  /** A total and its path to a header's state root. */
  public record Proof(CreditTotal total, MerklePath path) {
    public boolean isValidFor(Header header) {
      return path.computeRoot(Hashing.hashRecord(total)).equals(header.stateRoot());
    }
  }
}
