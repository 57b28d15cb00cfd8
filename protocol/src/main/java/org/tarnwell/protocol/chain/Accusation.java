package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/**
 * A member's statement against another participant. It takes a majority to have any effect.
 *
 * @param expiry the last chain height at which it counts
 */
@Domain(80)
public record Accusation(int ledger, int epoch, int accuser, int accused, Kind kind, long expiry) {
  /** The largest distance from the chain's height to an expiry. */
  public static final int MAX_EXPIRY_BLOCKS = 3;

  /** The order is part of the wire format. */
  public enum Kind {
    /** The operator has not led for silenceBlocks. */
    SILENCE,
    CENSORSHIP,
    /** No update commits. Members exchange it before a freeze; the chain refuses it. */
    STALL,
    /** A member of the current or pending epoch does not vote or never appeared. */
    ABSENCE,
    /**
     * Fewer than a vote threshold of the members answer. It names the operator, and starts the
     * removal of the members that have not signed it. Since format 5.
     */
    MISSING_VOTES;

    /** Accusations with one charge count together. */
    public Kind getCharge() {
      return this == CENSORSHIP ? SILENCE : this;
    }
  }
}
