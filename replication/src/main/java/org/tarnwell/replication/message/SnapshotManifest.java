package org.tarnwell.replication.message;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;

/**
 * Describes a snapshot of the state after header.
 *
 * @param proof null for the genesis state, which the chain records as the first epoch's start
 */
public record SnapshotManifest(Header header, @Nullable HeaderProof proof, int chunkCount) {}
