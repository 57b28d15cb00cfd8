package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Hash;

/** A position and the hash of the header there. */
public record UpdateId(int ledger, int epoch, long height, Hash hash) {
  /** Returns the parent of a ledger's first update. */
  public static UpdateId createOrigin(int ledger) {
    return new UpdateId(ledger, 0, 0, Hash.ZERO);
  }

  public boolean conflictsWith(UpdateId other) {
    return ledger == other.ledger
        && epoch == other.epoch
        && height == other.height
        && !hash.equals(other.hash);
  }
}
