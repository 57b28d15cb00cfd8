package org.tarnwell.replication.storage;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * One ledger's newest snapshot of a saved state. Its successor is written chunk by chunk to a
 * second slot, and replaces it only in {@link #commitSnapshot}.
 */
public final class SnapshotStore {
  /** The committed snapshot, and the slot (0 or 1) that holds its chunks. */
  public record Committed(SnapshotManifest manifest, int slot) {}

  private final Store store;
  private final Rows rows;
  private final int ledger;
  private @Nullable Committed committed;

  public SnapshotStore(Store store, int ledger) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
    committed = rows.find(Committed.class, Table.SNAPSHOT_MANIFEST.createKey(ledger));
  }

  public @Nullable SnapshotManifest findManifest() {
    return committed == null ? null : committed.manifest();
  }

  public Bytes getChunk(int chunkIndex) {
    byte[] chunk = store.get(createKey(1 - getFreeSlot(), chunkIndex));
    if (chunk == null) {
      throw new IllegalStateException("ledger=" + ledger + " lacks snapshot chunk=" + chunkIndex);
    }
    return Bytes.wrap(chunk);
  }

  public List<Bytes> listChunks(SnapshotManifest manifest) {
    return IntStream.range(0, manifest.chunkCount()).mapToObj(this::getChunk).toList();
  }

  /** Stores a chunk of the next snapshot. */
  public void putChunk(int chunkIndex, Bytes chunk) {
    store.put(createKey(getFreeSlot(), chunkIndex), chunk.getArray());
  }

  /** Makes the chunks from {@link #putChunk} the ledger's snapshot. */
  public void commitSnapshot(SnapshotManifest manifest) {
    Committed next = new Committed(manifest, getFreeSlot());
    delete();
    committed = next;
    rows.put(Committed.class, Table.SNAPSHOT_MANIFEST.createKey(ledger), next);
  }

  public void replace(SnapshotManifest manifest, List<Bytes> chunks) {
    for (int index = 0; index < chunks.size(); index++) {
      putChunk(index, chunks.get(index));
    }
    commitSnapshot(manifest);
  }

  public void delete() {
    if (committed != null) {
      for (int index = 0; index < committed.manifest().chunkCount(); index++) {
        store.delete(createKey(committed.slot(), index));
      }
      store.delete(Table.SNAPSHOT_MANIFEST.createKey(ledger));
      committed = null;
    }
  }

  private int getFreeSlot() {
    return committed == null ? 0 : 1 - committed.slot();
  }

  private byte[] createKey(int slot, int chunkIndex) {
    return Table.SNAPSHOT_CHUNK.createKey(ledger, (long) slot << Integer.SIZE | chunkIndex);
  }
}
