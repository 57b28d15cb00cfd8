package org.tarnwell.replication.storage;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/** One ledger's newest snapshot of a saved state. */
public final class SnapshotStore {
  private final Store store;
  private final Rows rows;
  private final int ledger;

  public SnapshotStore(Store store, int ledger) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
  }

  public @Nullable SnapshotManifest findManifest() {
    return rows.find(SnapshotManifest.class, Table.SNAPSHOT_MANIFEST.createKey(ledger));
  }

  public Bytes getChunk(int chunkIndex) {
    byte[] chunk = store.get(Table.SNAPSHOT_CHUNK.createKey(ledger, chunkIndex));
    if (chunk == null) {
      throw new IllegalStateException("ledger=" + ledger + " lacks snapshot chunk=" + chunkIndex);
    }
    return Bytes.wrap(chunk);
  }

  public List<Bytes> listChunks(SnapshotManifest manifest) {
    return IntStream.range(0, manifest.chunkCount()).mapToObj(this::getChunk).toList();
  }

  public void replace(SnapshotManifest manifest, List<Bytes> chunks) {
    deleteFrom(chunks.size());
    for (int index = 0; index < chunks.size(); index++) {
      store.put(Table.SNAPSHOT_CHUNK.createKey(ledger, index), chunks.get(index).getArray());
    }
    rows.put(SnapshotManifest.class, Table.SNAPSHOT_MANIFEST.createKey(ledger), manifest);
  }

  public void delete() {
    deleteFrom(0);
    store.delete(Table.SNAPSHOT_MANIFEST.createKey(ledger));
  }

  private void deleteFrom(int firstChunkIndex) {
    SnapshotManifest manifest = findManifest();
    for (int index = firstChunkIndex; manifest != null && index < manifest.chunkCount(); index++) {
      store.delete(Table.SNAPSHOT_CHUNK.createKey(ledger, index));
    }
  }
}
