package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/**
 * A decision of the chain's administrator.
 *
 * @param revision the number of changes before it, so that a replay cannot undo a later one
 */
@Domain(160)
public record CapacityChange(long revision, CapacitySettings settings) {}
