package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;

/** What an operator or member signs about an update. */
@Domain(11)
public record Attestation(Kind kind, UpdateId update) {
  /** The order is part of the wire format. */
  public enum Kind {
    PROPOSE,
    VOTE,
    COSIGN,
    /**
     * Vouches only for the signer's share of the requests' signatures, so it counts only if
     * unanimous.
     */
    PREVOTE
  }
}
