package org.tarnwell.replication.message;

import org.tarnwell.protocol.update.Header;

/** Describes a stored snapshot of the state after header. */
public record SnapshotManifest(Header header, int chunkCount) {}
