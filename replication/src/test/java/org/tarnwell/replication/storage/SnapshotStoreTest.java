package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.message.SnapshotManifest;

final class SnapshotStoreTest {
  @Test
  void unfinishedSnapshotLeavesTheCommittedOneIntact() {
    MemoryStore store = new MemoryStore();
    for (int height = 1; height <= 4; height++) {
      Header header =
          new Header(
              0,
              1,
              height,
              Hash.ZERO,
              0,
              Hash.ZERO,
              Hash.ZERO,
              Hash.ZERO,
              Hash.ZERO,
              new Totals(0, 0, 0, 0, 0, 0, 0),
              0);
      List<Bytes> chunks = Collections.nCopies(5 - height, Bytes.wrap(new byte[height]));
      SnapshotManifest manifest = new SnapshotManifest(header, null, chunks.size());
      SnapshotStore snapshots = new SnapshotStore(store, 0);
      snapshots.replace(manifest, chunks);
      snapshots.putChunk(0, Bytes.EMPTY);

      SnapshotStore restarted = new SnapshotStore(store, 0);
      assertThat(restarted.findManifest()).isEqualTo(manifest);
      assertThat(restarted.listChunks(manifest)).isEqualTo(chunks);
    }
  }
}
