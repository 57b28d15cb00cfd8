package org.tarnwell.replication.message;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;

/**
 * Describes a snapshot of the state after header.
 *
 * @param proof null if the chain records header as the end of the genesis or of an epoch
 */
public record SnapshotManifest(Header header, @Nullable HeaderProof proof, int chunkCount) {
  /** A request for this chunk index is answered with the manifest and no data. */
  public static final int NO_CHUNK = -1;
}
