package org.tarnwell.replication.sync;

import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotReader;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.SnapshotStore;

/**
 * The chunks of one snapshot that a peer has sent. Each is stored, and unless the restore is
 * deferred also restored on arrival, so that no event takes long.
 */
final class SnapshotTransfer {
  final SnapshotManifest manifest;
  final SnapshotStore.Draft draft;
  private final NodeHost host;
  private @Nullable SnapshotReader reader;
  private int restoredCount;
  private @Nullable Ledger ledger;

  SnapshotTransfer(SnapshotManifest manifest, SnapshotStore.Draft draft, NodeHost host) {
    this.host = host;
    this.manifest = manifest;
    this.draft = draft;
    reader = new SnapshotReader(manifest.header());
  }

  /** Frees the partial state. {@link #restoreStep} then restores all stored chunks. */
  void deferRestore() {
    reader = null;
    restoredCount = 0;
  }

  boolean isRestoreDeferred() {
    return reader == null;
  }

  /** Throws MalformedException for a chunk that no valid snapshot has, or that fills the heap. */
  void addChunk(Bytes chunk) {
    if (reader == null) {
      SnapshotReader.requireValidLength(chunk);
    } else {
      restoreChunk(reader, chunk);
    }
    draft.addChunk(chunk);
  }

  boolean isComplete() {
    return draft.getChunkCount() == manifest.chunkCount();
  }

  /**
   * Restores the next stored chunk, or else verifies the state. It may throw MalformedException.
   */
  void restoreStep() {
    if (reader == null) {
      reader = new SnapshotReader(manifest.header());
    }
    if (restoredCount == manifest.chunkCount()) {
      ledger = reader.createLedger();
      return;
    }
    restoreChunk(reader, draft.getChunk(restoredCount));
  }

  /** Returns the state once {@link #restoreStep} has verified it. */
  @Nullable Ledger findLedger() {
    return ledger;
  }

  /** Forged chunks must not end the process, and neither must a state that is too large for it. */
  private void restoreChunk(SnapshotReader target, Bytes chunk) {
    if (host.isHeapExhausted()) {
      throw new MalformedException(
          "chunk_count=%d exceeds this node's heap; raise it if every peer's snapshot does"
              .formatted(manifest.chunkCount()));
    }
    target.readChunk(chunk);
    restoredCount++;
  }
}
