package org.tarnwell.protocol.update;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;

/** A leaf of the reads tree: a random value that proves a header newer than a read. */
@Domain(9)
public record ReadNonce(UUID value) {}
