package org.tarnwell.replication.storage;

import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * One ledger's newest snapshot of a committed state. A successor is written chunk by chunk to
 * another slot, and replaces it only in {@link Draft#commitSnapshot}.
 */
public final class SnapshotStore {
  /** The committed snapshot, and the slot that holds its chunks. */
  public record Committed(SnapshotManifest manifest, int slot) {}

  /** An incomplete snapshot. It holds its slot until it is committed or discarded. */
  public final class Draft {
    private final int slot;
    private int chunkCount;

    private Draft(int slot) {
      this.slot = slot;
    }

    public int getChunkCount() {
      return chunkCount;
    }

    public void addChunk(Bytes chunk) {
      store.putValue(createKey(slot, chunkCount++), chunk.getArray());
    }

    /** Makes the added chunks the ledger's snapshot of the state after header. */
    public void commitSnapshot(Header header, @Nullable HeaderProof proof) {
      deleteSnapshot();
      committed = new Committed(new SnapshotManifest(header, proof, chunkCount), slot);
      rows.putRow(Committed.class, Table.SNAPSHOT_MANIFEST.createKey(ledger), committed);
    }

    public void discardChunks() {
      releaseSlot(slot, chunkCount);
    }
  }

  private final Store store;
  private final Rows rows;
  private final int ledger;
  private final BitSet usedSlots = new BitSet();
  private @Nullable Committed committed;

  public SnapshotStore(Store store, int ledger) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
    committed = rows.findRow(Committed.class, Table.SNAPSHOT_MANIFEST.createKey(ledger));
    if (committed != null) {
      usedSlots.set(committed.slot());
    }
  }

  public @Nullable SnapshotManifest findManifest() {
    return committed == null ? null : committed.manifest();
  }

  public Bytes getChunk(int chunkIndex) {
    Bytes chunk = findChunk(chunkIndex);
    if (chunk == null) {
      throw store.createMissingRowException(
          createKey(Objects.requireNonNull(committed).slot(), chunkIndex));
    }
    return chunk;
  }

  public @Nullable Bytes findChunk(int chunkIndex) {
    byte[] chunk =
        committed == null ? null : store.getValue(createKey(committed.slot(), chunkIndex));
    return chunk == null ? null : Bytes.wrapArray(chunk);
  }

  public Draft createDraft() {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    return new Draft(slot);
  }

  public void deleteSnapshot() {
    if (committed != null) {
      releaseSlot(committed.slot(), committed.manifest().chunkCount());
      store.deleteKey(Table.SNAPSHOT_MANIFEST.createKey(ledger));
      committed = null;
    }
  }

  private void releaseSlot(int slot, int chunkCount) {
    for (int index = 0; index < chunkCount; index++) {
      store.deleteKey(createKey(slot, index));
    }
    usedSlots.clear(slot);
  }

  private byte[] createKey(int slot, int chunkIndex) {
    return Table.SNAPSHOT_CHUNK.createKey(ledger, (long) slot << Integer.SIZE | chunkIndex);
  }
}
