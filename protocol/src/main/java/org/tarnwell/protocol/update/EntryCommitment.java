package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/**
 * Binds a redacted entry to the full one. The link hash itself must stay secret: with it, a
 * neighbor in the state tree could search for the balance that yields the wallet's leaf.
 */
@Domain(61)
public record EntryCommitment(Hash linkHash) {}
