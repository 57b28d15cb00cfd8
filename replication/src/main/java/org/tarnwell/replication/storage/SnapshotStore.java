package org.tarnwell.replication.storage;

import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * One ledger's newest snapshot of a committed state. A successor is written chunk by chunk to
 * another slot, and replaces it only in {@link Draft#commitSnapshot}. A replaced snapshot keeps its
 * slot while a peer downloads it.
 */
public final class SnapshotStore {
  /** The committed snapshot, and the slot that holds its chunks. */
  public record Committed(SnapshotManifest manifest, int slot) {}

  /** A stored row for each slot with chunks of no committed snapshot, which a crash would leak. */
  public record SlotUsage(int slot, int chunkCount) {}

  private record Lease(Committed snapshot, long expiryMicros) {}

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
      putUsage(slot, chunkCount);
    }

    public Bytes getChunk(int chunkIndex) {
      return readChunk(slot, chunkIndex);
    }

    /** Makes the added chunks the ledger's snapshot of the state after header. */
    public void commitSnapshot(Header header, @Nullable HeaderProof proof) {
      Committed replaced = committed;
      committed = new Committed(new SnapshotManifest(header, proof, chunkCount), slot);
      store.deleteKey(createUsageKey(slot));
      if (replaced != null) {
        putUsage(replaced.slot(), replaced.manifest().chunkCount());
        releaseIfUnused(replaced);
      }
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
  private final Map<Integer, Lease> leasesByPeer = new TreeMap<>();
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
    return getChunk(Objects.requireNonNull(committed), chunkIndex);
  }

  /** snapshot must be the result of {@link #findSnapshot} in this event. */
  public Bytes getChunk(Committed snapshot, int chunkIndex) {
    return readChunk(snapshot.slot(), chunkIndex);
  }

  private Bytes readChunk(int slot, int chunkIndex) {
    byte[] chunk = store.getValue(createKey(slot, chunkIndex));
    if (chunk == null) {
      throw store.createMissingRowException(createKey(slot, chunkIndex));
    }
    return Bytes.wrapArray(chunk);
  }

  /** Returns the snapshot at height if it is the newest or leased to peer. 0 means the newest. */
  public @Nullable Committed findSnapshot(int peer, long height) {
    Lease lease = leasesByPeer.get(peer);
    if (lease != null && lease.snapshot().manifest().header().height() == height) {
      return lease.snapshot();
    }
    return committed != null && (height == 0 || committed.manifest().header().height() == height)
        ? committed
        : null;
  }

  /** Keeps snapshot until expiryMicros, instead of the one that peer has leased before. */
  public void leaseSnapshot(int peer, Committed snapshot, long expiryMicros) {
    Lease previous = leasesByPeer.put(peer, new Lease(snapshot, expiryMicros));
    if (previous != null) {
      releaseIfUnused(previous.snapshot());
    }
  }

  public void expireLeases(long timeMicros) {
    for (Map.Entry<Integer, Lease> lease : new TreeMap<>(leasesByPeer).entrySet()) {
      if (lease.getValue().expiryMicros() <= timeMicros) {
        leasesByPeer.remove(lease.getKey());
        releaseIfUnused(lease.getValue().snapshot());
      }
    }
  }

  private void releaseIfUnused(Committed snapshot) {
    if (!snapshot.equals(committed)
        && leasesByPeer.values().stream().noneMatch(lease -> lease.snapshot().equals(snapshot))) {
      releaseSlot(snapshot.slot(), snapshot.manifest().chunkCount());
    }
  }

  /** Deletes the drafts and replaced snapshots of an earlier process. It must precede any draft. */
  public void deleteAbandonedChunks() {
    rows.scanRows(
            SlotUsage.class,
            createUsageKey(0),
            createUsageKey(Integer.MAX_VALUE),
            Integer.MAX_VALUE)
        .forEach(usage -> releaseSlot(usage.slot(), usage.chunkCount()));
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
      leasesByPeer.values().removeIf(lease -> lease.snapshot().equals(committed));
      releaseSlot(committed.slot(), committed.manifest().chunkCount());
      store.deleteKey(Table.SNAPSHOT_MANIFEST.createKey(ledger));
      committed = null;
    }
  }

  private void releaseSlot(int slot, int chunkCount) {
    for (int index = 0; index < chunkCount; index++) {
      store.deleteKey(createKey(slot, index));
    }
    store.deleteKey(createUsageKey(slot));
    usedSlots.clear(slot);
  }

  private void putUsage(int slot, int chunkCount) {
    rows.putRow(SlotUsage.class, createUsageKey(slot), new SlotUsage(slot, chunkCount));
  }

  private byte[] createUsageKey(int slot) {
    return Table.SNAPSHOT_MANIFEST.createKey(ledger, slot);
  }

  private byte[] createKey(int slot, int chunkIndex) {
    return Table.SNAPSHOT_CHUNK.createKey(ledger, (long) slot << Integer.SIZE | chunkIndex);
  }
}
