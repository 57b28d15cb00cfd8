package org.tarnwell.replication.message;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Signature;

/**
 * A member's statement that its epoch must be frozen.
 *
 * @param expiry the last chain height at which it counts
 */
@Domain(40)
public record Accusation(int ledger, int epoch, int member, Kind kind, long expiry) {
  /** The order is part of the wire format. */
  public enum Kind {
    SILENCE,
    CENSORSHIP,
    STALL
  }

  /** An accusation and its member's signature. */
  public record Signed(Accusation accusation, Signature signature) {}
}
