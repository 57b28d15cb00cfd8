package org.tarnwell.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.storage.RocksStore;

/** Writes stores without a server. */
final class TestStores {
  private static final ResourceLimits LIMITS =
      new ResourceLimits(null, null, null, null, null, 1, 1, null, null);

  private TestStores() {}

  /** Each batch fills a log segment. With over 16, the store has archive, bulk and table files. */
  static void createStore(Path directory, int batchCount) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, LIMITS, loop)) {
      for (int index = 0; index < batchCount; index++) {
        byte[] value = new byte[270_000];
        random.nextBytes(value);
        store.putValue(Table.BODY.createKey(0, index), value);
        store.putValue(Table.INDEX_PAGE.createKey(0, index), Arrays.copyOf(value, 4000));
        store.putValue(Table.LOG_STATE.createKey(index + 1), value);
        store.syncBlocking();
      }
    }
    // The start moves RocksDB's log into table files.
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, LIMITS, loop)) {
      store.putValue(Table.LOG_STATE.createKey(0), new byte[1]);
      store.syncBlocking();
    }
  }
}
