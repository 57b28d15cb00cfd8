package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/** One member of a quorum. The commitment is to its lottery secret; zero until it accepts. */
public record Seat(int operator, PublicKey key, Hash commitment) {

  public boolean hasCommitment() {
    return !commitment.equals(Hash.ZERO);
  }
}
