package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;

class RocksStoreTest {
  @TempDir Path directory;
  private volatile RocksStore store;

  private LoopThread openStore(Path path) throws Exception {
    return new LoopThread(
        runLoop -> {
          try (CoreLoop loop = new CoreLoop();
              RocksStore opened =
                  new RocksStore(
                      path,
                      new ResourceLimits(null, null, null, null, null, 1, 1, null, null),
                      loop)) {
            store = opened;
            LoopThread.rethrowFailure(runLoop.apply(loop));
          }
        });
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(4).putInt(index).array();
  }

  private void writeSyncedRows(int rowCount, int valueBytes) throws Exception {
    try (LoopThread thread = openStore(directory)) {
      for (int index = 0; index < rowCount; index++) {
        byte[] key = createKey(index);
        thread.runOnLoop(
            () -> {
              store.putValue(key, new byte[valueBytes]);
              store.syncBlocking();
            });
      }
    }
  }

  private int countRows(Path path) throws Exception {
    try (LoopThread thread = openStore(path)) {
      return thread.callOnLoop(
          () -> store.scanRange(createKey(0), createKey(-1), Integer.MAX_VALUE).size());
    }
  }

  private Path findFirstLog() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(WriteAheadLog.FILE_SUFFIX))
          .min(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  /** The import of a genesis is one event. */
  @Test
  void blockingSyncFreesItsWritesWithinTheEvent() throws Exception {
    try (LoopThread thread = openStore(directory)) {
      long retainedCount =
          thread.callOnLoop(
              () -> {
                List<WeakReference<byte[]>> values = new ArrayList<>();
                for (int index = 0; index < 20; index++) {
                  byte[] value = new byte[1000];
                  values.add(new WeakReference<>(value));
                  store.putValue(createKey(index), value);
                  store.syncBlocking();
                }
                System.gc();
                return values.stream().filter(value -> value.get() != null).count();
              });
      // The engine's thread may still refer to the last batch.
      assertThat(retainedCount).isLessThan(5);
    }
  }

  @Test
  void readsMatchSortedMapWhileBatchesAreInFlight() throws Exception {
    Random random = new Random(1);
    TreeMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Integer> callbacks = new CopyOnWriteArrayList<>();
    try (LoopThread thread = openStore(directory)) {
      for (int round = 0; round < 600; round++) {
        int index = round;
        thread.runOnLoop(
            () -> {
              for (int count = random.nextInt(6); count > 0; count--) {
                byte[] key = {(byte) random.nextInt(256)};
                if (random.nextInt(3) == 0) {
                  store.deleteKey(key);
                  model.remove(key);
                } else {
                  byte[] value = new byte[random.nextInt(3)];
                  random.nextBytes(value);
                  store.putValue(key, value);
                  model.put(key, value);
                }
              }
              byte[] from = {(byte) random.nextInt(128)};
              byte[] to = {(byte) (128 + random.nextInt(128))};
              int limit = random.nextInt(60);
              assertThat(store.getValue(from)).isEqualTo(model.get(from));
              assertThat(store.scanRange(from, to, limit))
                  .isEqualTo(
                      model.subMap(from, to).entrySet().stream()
                          .limit(limit)
                          .map(
                              entry ->
                                  new Store.Row(
                                      Bytes.wrapArray(entry.getKey()),
                                      Bytes.wrapArray(entry.getValue())))
                          .toList());
              store.syncWrites(() -> callbacks.add(index));
            });
      }
      Polling.waitUntil("every sync completes", () -> callbacks.size() == 600);
    }
    assertThat(callbacks).isSorted();
    try (LoopThread thread = openStore(directory)) {
      thread.runOnLoop(
          () ->
              IntStream.range(0, 256)
                  .forEach(
                      key ->
                          assertThat(store.getValue(new byte[] {(byte) key}))
                              .isEqualTo(model.get(new byte[] {(byte) key}))));
    }
  }

  @Test
  void keepsEveryRowWhenLogFilesAreRecycled() throws Exception {
    writeSyncedRows(330, 20_000);
    assertThat(countRows(directory)).isEqualTo(330);
  }

  @Test
  void ignoresTornFinalRecord() throws Exception {
    writeSyncedRows(20, 500);
    Path log = findFirstLog();
    byte[] content = Files.readAllBytes(log);
    int recordBytes = 4 * Integer.BYTES + createKey(0).length + 500;
    int start = WriteAheadLog.HEADER_BYTES;
    assertThat(ByteBuffer.wrap(content).getInt(start + 19 * recordBytes))
        .as("payload length of the last record, which the torn one must follow")
        .isEqualTo(recordBytes - 2 * Integer.BYTES);
    System.arraycopy(content, start, content, start + 20 * recordBytes, 200);
    Files.write(log, content);
    assertThat(countRows(directory)).isEqualTo(20);
  }

  @Test
  void detectsDamagedEarlierRecordAtEveryStart() throws Exception {
    writeSyncedRows(20, 500);
    Path log = findFirstLog();
    byte[] content = Files.readAllBytes(log);
    content[3000] ^= 1;
    Files.write(log, content);
    assertThatThrownBy(() -> openStore(directory))
        .hasCauseInstanceOf(CorruptStoreException.class)
        .hasMessageContaining(log.getFileName().toString());
    assertThatThrownBy(() -> openStore(directory)).hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  void detectsDeletedLog() throws Exception {
    writeSyncedRows(3, 10);
    Files.delete(findFirstLog());
    assertThatThrownBy(() -> openStore(directory)).hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  void detectsDamagedFormatVersion() throws Exception {
    writeSyncedRows(1, 10);
    Path marker = directory.resolve(SyncMarker.FILE_NAME);
    byte[] content = Files.readAllBytes(marker);
    content[3] ^= 2;
    Files.write(marker, content);
    assertThatThrownBy(() -> openStore(directory)).hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  void detectsVersionThatIsInvertedWithItsCheckValue() throws Exception {
    writeSyncedRows(1, 10);
    Files.write(
        directory.resolve(SyncMarker.FILE_NAME),
        ByteBuffer.allocate(16).putInt(254).putInt(~254).array());
    assertThatThrownBy(() -> openStore(directory)).hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  void refusesUnknownFormatVersion() throws Exception {
    writeSyncedRows(1, 10);
    Files.write(
        directory.resolve(SyncMarker.FILE_NAME),
        ByteBuffer.allocate(16).putInt(2).putInt(SyncMarker.computeCheckValue(2)).array());
    assertThatThrownBy(() -> openStore(directory))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("version=2");
  }

  @Test
  void checkpointOpensAsStore(@TempDir Path other) throws Exception {
    try (LoopThread thread = openStore(directory)) {
      CompletableFuture<IOException> failure = new CompletableFuture<>();
      thread.runOnLoop(
          () -> {
            store.putValue(createKey(1), new byte[1]);
            store.createCheckpoint(other.resolve("copy"), failure::complete);
          });
      assertThat((Throwable) failure.get()).isNull();
    }
    assertThat(countRows(other.resolve("copy"))).isEqualTo(1);
  }

  @Test
  void checkpointDuringWritesHoldsAPrefixOfBothFamilies(@TempDir Path other) throws Exception {
    byte archiveTable = 1;
    while (!Table.isArchiveKey(new byte[] {archiveTable})) {
      archiveTable++;
    }
    int archiveBase = archiveTable << 24;
    int[] pairCounts = new int[12];
    int overlappedSyncCount = 0;
    try (LoopThread thread = openStore(directory)) {
      int pairCount = 0;
      for (int round = 0; round < pairCounts.length; round++) {
        Path target = other.resolve("copy" + round);
        CompletableFuture<IOException> failure = new CompletableFuture<>();
        pairCounts[round] = pairCount;
        thread.runOnLoop(() -> store.createCheckpoint(target, failure::complete));
        for (int count = 0; count < 10 || !failure.isDone(); count++) {
          int index = pairCount++;
          thread.runOnLoop(
              () -> {
                store.putValue(createKey(index), new byte[30_000]);
                store.putValue(createKey(archiveBase + index), new byte[30_000]);
                store.syncBlocking();
              });
          overlappedSyncCount += count > 1 && !failure.isDone() ? 1 : 0;
        }
        assertThat((Throwable) failure.get()).isNull();
      }
    }
    assertThat(overlappedSyncCount).isPositive();
    for (int round = 0; round < pairCounts.length; round++) {
      try (LoopThread thread = openStore(other.resolve("copy" + round))) {
        List<Integer> keys =
            thread.callOnLoop(
                () ->
                    store.scanRange(createKey(0), createKey(-1), Integer.MAX_VALUE).stream()
                        .map(row -> ByteBuffer.wrap(row.key().getArray()).getInt())
                        .toList());
        int pairCount = keys.size() / 2;
        assertThat(pairCount).isGreaterThanOrEqualTo(pairCounts[round]);
        assertThat(keys)
            .isEqualTo(
                IntStream.concat(
                        IntStream.range(0, pairCount),
                        IntStream.range(archiveBase, archiveBase + pairCount))
                    .boxed()
                    .toList());
      }
    }
  }
}
