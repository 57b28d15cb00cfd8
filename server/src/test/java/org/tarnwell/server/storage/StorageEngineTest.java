package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/** Reads through the log, the database and the archive while segments are flushed and recycled. */
class StorageEngineTest {
  private static final List<Table> TABLES =
      List.of(Table.LOG_STATE, Table.HEADER, Table.BODY, Table.SNAPSHOT_CHUNK, Table.INDEX_PAGE);

  @TempDir Path root;
  private final SplittableRandom random = new SplittableRandom(1);
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  private StorageEngine openEngine() throws IOException {
    return openEngine(1);
  }

  private StorageEngine openEngine(int memtableMib) throws IOException {
    ResourceLimits limits =
        Json.readValue(
            ResourceLimits.class, ("{\"memtable_mib\":" + memtableMib + "}").getBytes(UTF_8));
    return new StorageEngine(root.resolve("store"), limits, failure::complete);
  }

  private byte[] createKey() {
    return TABLES
        .get(random.nextInt(TABLES.size()))
        .createKey(random.nextInt(2), random.nextInt(40));
  }

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  @Test
  void reopensWithAWriteBufferOfFourGibibytes() throws IOException {
    byte[] key = createKey();
    byte[] value = createValue(100);
    try (StorageEngine engine = openEngine(4096)) {
      engine.writeBatch(Map.of(key, value), false).join();
    }
    try (StorageEngine engine = openEngine(4096)) {
      assertThat(engine.readValue(key)).isEqualTo(value);
    }
  }

  @Test
  void opensLogFilesOfTwoGibibytesThatAnEarlierReleasePrepared() throws IOException {
    byte[] key = createKey();
    byte[] value = createValue(100);
    try (StorageEngine engine = openEngine()) {
      engine.writeBatch(Map.of(key, value), false).join();
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve("store"), "*.wal")) {
      for (Path path : paths) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          file.setLength(2L << 30);
        }
      }
    }
    try (StorageEngine engine = openEngine()) {
      assertThat(engine.readValue(key)).isEqualTo(value);
    }
  }

  @Test
  void readOnlyDatabaseDoesNotExcludeAProcess() throws IOException {
    openEngine().close();
    try (Database _ = Database.openReadOnly(root.resolve("store"), ResourceLimits.DEFAULTS)) {
      assertThat(DirectoryLock.isLocked(root)).isFalse();
    }
  }

  @Test
  void matchesSortedMapAcrossFlushesAndRestarts() throws IOException {
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int start = 0; start < 6; start++) {
      try (StorageEngine engine = openEngine()) {
        for (int round = 0; round < 150; round++) {
          checkRange(engine, model);
          Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
          for (int count = random.nextInt(6); count > 0; count--) {
            int length = random.nextInt(random.nextInt(6) == 0 ? 100_000 : 4);
            writes.put(
                createKey(), random.nextInt(4) == 0 ? Database.TOMBSTONE : createValue(length));
          }
          engine.writeBatch(writes, random.nextInt(20) == 0).join();
          model.putAll(writes);
          model.values().removeIf(Database::isTombstone);
        }
        model.forEach((key, value) -> assertThat(engine.readValue(key)).isEqualTo(value));
      }
    }
    assertThat(listFiles(ArchiveFiles.FILE_SUFFIX)).isNotEmpty();
    assertThat(failure).isNotDone();
  }

  /** Closing the engine loses what a killed process loses. */
  @Test
  void unloggedRowsKeepTheirOrderAmongLoggedOnesAndSurviveOnceFlushed() throws IOException {
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int start = 0; start < 4; start++) {
      try (StorageEngine engine = openEngine()) {
        model.forEach((key, value) -> assertThat(engine.readValue(key)).isEqualTo(value));
        for (int round = 0; round < 150; round++) {
          checkRange(engine, model);
          Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
          Set<byte[]> unloggedKeys = new TreeSet<>(Arrays::compareUnsigned);
          for (int count = random.nextInt(6); count > 0; count--) {
            byte[] value = createValue(random.nextInt(random.nextInt(6) == 0 ? 200_000 : 4));
            writes.put(createKey(), random.nextInt(4) == 0 ? Database.TOMBSTONE : value);
          }
          writes.keySet().stream()
              .filter(key -> !Database.isTombstone(writes.get(key)) && random.nextBoolean())
              .forEach(unloggedKeys::add);
          engine.writeBatch(writes, unloggedKeys, false).join();
          model.putAll(writes);
          model.values().removeIf(Database::isTombstone);
          if (random.nextInt(20) == 0) {
            engine.flushUnloggedRows().join();
          }
        }
        engine.flushUnloggedRows().join();
      }
    }
    assertThat(failure).isNotDone();
  }

  @Test
  void crashLosesOnlyTheUnloggedRowsThatWereNotFlushed() throws IOException {
    byte[] value = createValue(100);
    List<byte[]> keys =
        LongStream.range(0, 3).mapToObj(height -> Table.BODY.createKey(0, height)).toList();
    try (StorageEngine engine = openEngine()) {
      engine.writeBatch(Map.of(keys.get(0), value), Set.of(keys.get(0)), false).join();
      engine.flushUnloggedRows().join();
      engine
          .writeBatch(Map.of(keys.get(1), value, keys.get(2), value), Set.of(keys.get(1)), true)
          .join();
    }
    try (StorageEngine engine = openEngine()) {
      assertThat(keys).map(engine::readValue).containsExactly(value, null, value);
    }
  }

  private void checkRange(StorageEngine engine, NavigableMap<byte[], byte[]> model) {
    byte[] fromKey = createKey();
    byte[] toKey = {(byte) (fromKey[0] + random.nextInt(1, 9))};
    int limit = random.nextInt(1, 60);
    List<Store.Row> rows = new ArrayList<>();
    engine.visitRows(
        fromKey, toKey, (key, value) -> rows.add(createRow(key, value)) && rows.size() < limit);
    assertThat(rows)
        .isEqualTo(
            model.subMap(fromKey, toKey).entrySet().stream()
                .limit(limit)
                .map(row -> createRow(row.getKey(), row.getValue()))
                .toList());
    assertThat(engine.readValue(fromKey)).isEqualTo(model.get(fromKey));
  }

  private static Store.Row createRow(byte[] key, byte[] value) {
    return new Store.Row(Bytes.wrapArray(key), Bytes.wrapArray(value));
  }

  @Test
  void readsOnAnotherThreadWhileFilesAreRecycled() throws IOException {
    int rowCount = 600;
    AtomicInteger writtenCount = new AtomicInteger();
    byte[] content = createValue(40_000 + rowCount);
    try (StorageEngine engine = openEngine()) {
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                for (int count = 0; count < rowCount; count = writtenCount.get()) {
                  for (int height = Math.max(0, count - 30); height < count; height++) {
                    assertThat(engine.readValue(Table.BODY.createKey(0, height)))
                        .isEqualTo(Arrays.copyOfRange(content, height, height + 40_000));
                  }
                }
              });
      for (int height = 0; height < rowCount; height++) {
        byte[] value = Arrays.copyOfRange(content, height, height + 40_000);
        engine.writeBatch(Map.of(Table.BODY.createKey(0, height), value), false).join();
        writtenCount.incrementAndGet();
      }
      reader.join();
    }
    assertThat(listFiles(WriteAheadLog.FILE_SUFFIX)).hasSizeBetween(2, 19);
  }

  @Test
  void detectsDamagedAndMissingArchiveFiles() throws IOException {
    byte[] key = Table.BODY.createKey(0, 1);
    try (StorageEngine engine = openEngine()) {
      engine.writeBatch(Map.of(key, createValue(1000)), true).join();
      engine.createCheckpoint(root.resolve("copy")).join();
    }
    Path file = listFiles(ArchiveFiles.FILE_SUFFIX).getFirst();
    byte[] content = Files.readAllBytes(file);
    content[500] ^= 1;
    Files.write(file, content);
    try (StorageEngine engine = openEngine()) {
      assertThatThrownBy(() -> engine.readValue(key)).isInstanceOf(CorruptStoreException.class);
    }
    Files.delete(file);
    assertThatThrownBy(this::openEngine).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void failedFlushEndsAllWritesAndLosesNone() throws IOException {
    byte[] key = Table.BODY.createKey(0, 1);
    byte[] value = createValue(600_000);
    Path obstacle = root.resolve("store/000001" + ArchiveFiles.FILE_SUFFIX);
    try (StorageEngine engine = openEngine()) {
      Files.createDirectories(obstacle.resolve("content"));
      engine.writeBatch(Map.of(key, value), true).join();
      assertThat(failure.join()).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(() -> engine.writeBatch(Map.of(key, new byte[1]), true).join())
          .hasCause(failure.join());
    }
    Files.move(obstacle, root.resolve("removed"));
    try (StorageEngine engine = openEngine()) {
      engine.createCheckpoint(root.resolve("copy")).join();
      assertThat(engine.readValue(key)).isEqualTo(value);
    }
  }

  @Test
  void purgeFreesTheFilesOfOneLedgerAndKeepsWhatItSigned() throws IOException {
    byte[] value = createValue(200_000);
    try (StorageEngine engine = openEngine()) {
      for (int height = 1; height <= 5; height++) {
        for (int ledger = 0; ledger < 3; ledger++) {
          engine
              .writeBatch(
                  Map.of(
                      Table.BODY.createKey(ledger, height), value,
                      Table.INDEX_PAGE.createKey(ledger, height), new byte[1],
                      Table.EPOCH_STATE.createKey(ledger, height), new byte[1],
                      Table.LOG_STATE.createKey(ledger), new byte[1]),
                  false)
              .join();
        }
      }
      assertThat(engine.estimateLedgerBytes())
          .containsOnlyKeys(0, 1, 2)
          .allSatisfy((_, byteCount) -> assertThat(byteCount).isBetween(1_000_000L, 1_500_000L));
      engine.purgeLedger(1).join();
      assertThat(listFiles(ArchiveFiles.FILE_SUFFIX)).hasSize(2);
      assertThat(engine.estimateLedgerBytes()).containsOnlyKeys(0, 2);
      engine.writeBatch(Map.of(Table.BODY.createKey(1, 9), value), true).join();
      engine.createCheckpoint(root.resolve("copy")).join();
    }
    StoreFiles.verifyStore(root.resolve("copy"));
    try (StorageEngine engine = openEngine()) {
      for (int height = 1; height <= 5; height++) {
        assertThat(engine.readValue(Table.BODY.createKey(0, height))).isEqualTo(value);
        assertThat(engine.readValue(Table.BODY.createKey(2, height))).isEqualTo(value);
        assertThat(engine.readValue(Table.BODY.createKey(1, height))).isNull();
        assertThat(engine.readValue(Table.INDEX_PAGE.createKey(1, height))).isNull();
        assertThat(engine.readValue(Table.INDEX_PAGE.createKey(2, height))).isNotNull();
        assertThat(engine.readValue(Table.EPOCH_STATE.createKey(1, height))).isNotNull();
      }
      assertThat(engine.readValue(Table.BODY.createKey(1, 9))).isEqualTo(value);
    }
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("store"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
