package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.message.SnapshotManifest;

final class SnapshotStoreTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void unfinishedSnapshotLeavesTheCommittedOneIntact() {
    for (int height = 1; height <= 4; height++) {
      List<Bytes> chunks = Collections.nCopies(5 - height, Bytes.wrapArray(new byte[height]));
      SnapshotStore snapshots = new SnapshotStore(store, 0);
      SnapshotStore.Draft draft = snapshots.createDraft();
      chunks.forEach(draft::addChunk);
      draft.commitSnapshot(createHeader(height), null);
      snapshots.createDraft().addChunk(Bytes.EMPTY);

      assertStoredSnapshot(height, chunks);
    }
  }

  @Test
  void concurrentDraftsKeepTheirOwnChunks() {
    SnapshotStore snapshots = new SnapshotStore(store, 0);
    SnapshotStore.Draft download = snapshots.createDraft();
    Bytes downloaded = Bytes.wrapArray(new byte[9]);
    download.addChunk(downloaded);
    for (int height = 1; height <= 3; height++) {
      SnapshotStore.Draft local = snapshots.createDraft();
      local.addChunk(Bytes.wrapArray(new byte[height]));
      local.commitSnapshot(createHeader(height), null);
    }
    SnapshotStore.Draft abandoned = snapshots.createDraft();
    abandoned.addChunk(Bytes.EMPTY);
    download.commitSnapshot(createHeader(9), null);
    abandoned.discardChunks();

    assertStoredSnapshot(9, List.of(downloaded));
    assertThat(
            store.scanRange(
                Table.SNAPSHOT_CHUNK.createKey(0), Table.SNAPSHOT_CHUNK.createKey(1), 10))
        .hasSize(1);
  }

  private void assertStoredSnapshot(long height, List<Bytes> chunks) {
    SnapshotStore restarted = new SnapshotStore(store, 0);
    assertThat(restarted.findManifest())
        .isEqualTo(new SnapshotManifest(createHeader(height), null, chunks.size()));
    assertThat(IntStream.range(0, chunks.size()).mapToObj(restarted::getChunk)).isEqualTo(chunks);
  }

  private static Header createHeader(long height) {
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    return new Header(
        0, 1, height, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, totals, 0);
  }

  private static void commitSnapshot(SnapshotStore snapshots, int height) {
    SnapshotStore.Draft draft = snapshots.createDraft();
    draft.addChunk(Bytes.wrapArray(new byte[height]));
    draft.commitSnapshot(createHeader(height), null);
  }

  private int countStoredChunks() {
    return store
        .scanRange(Table.SNAPSHOT_CHUNK.createKey(0), Table.SNAPSHOT_CHUNK.createKey(1), 10)
        .size();
  }

  @Test
  void replacedSnapshotStaysUntilItsLastLeaseEnds() {
    SnapshotStore snapshots = new SnapshotStore(store, 0);
    commitSnapshot(snapshots, 1);
    SnapshotStore.Committed leased = Objects.requireNonNull(snapshots.findSnapshot(7, 0));
    snapshots.leaseSnapshot(7, leased, 100);
    snapshots.leaseSnapshot(8, leased, 50);
    commitSnapshot(snapshots, 2);
    commitSnapshot(snapshots, 3);
    snapshots.expireLeases(99);

    assertThat(snapshots.findSnapshot(8, 1)).isNull();
    assertThat(snapshots.findSnapshot(7, 1)).isEqualTo(leased);
    assertThat(snapshots.getChunk(leased, 0).getLength()).isEqualTo(1);
    assertThat(countStoredChunks()).isEqualTo(2);
    snapshots.expireLeases(100);
    assertThat(countStoredChunks()).isEqualTo(1);
    assertStoredSnapshot(3, List.of(Bytes.wrapArray(new byte[3])));
  }

  @Test
  void restartDeletesDraftsAndLeasedSnapshots() {
    SnapshotStore snapshots = new SnapshotStore(store, 0);
    commitSnapshot(snapshots, 1);
    snapshots.leaseSnapshot(7, Objects.requireNonNull(snapshots.findSnapshot(7, 0)), 100);
    commitSnapshot(snapshots, 2);
    snapshots.createDraft().addChunk(Bytes.EMPTY);
    assertThat(countStoredChunks()).isEqualTo(3);

    new SnapshotStore(store, 0).deleteAbandonedChunks();

    assertThat(countStoredChunks()).isEqualTo(1);
    assertStoredSnapshot(2, List.of(Bytes.wrapArray(new byte[2])));
  }
}
