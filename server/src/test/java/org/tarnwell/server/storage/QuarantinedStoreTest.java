package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;

/** A damaged store returns the last write of a key, or reports that it may have lost it. */
class QuarantinedStoreTest {
  private static final int RECORD_COUNT = 100;
  private static final int SECTOR_BYTES = 4096;
  private static final byte[] STATE_KEY = Table.LOG_STATE.createKey(7);

  @TempDir Path root;
  private Path directory;

  private static byte[] createKey(int index) {
    return Table.BODY.createKey(7, (long) index);
  }

  private static byte[] createValue(int index) {
    return "[record %03d]".formatted(index).repeat(20).getBytes(ISO_8859_1);
  }

  @BeforeEach
  void writeRecords() throws IOException {
    directory = root.resolve("store");
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      for (int index = 1; index <= RECORD_COUNT; index++) {
        byte[] value = createValue(index);
        engine
            .writeBatch(Map.of(createKey(index), value, STATE_KEY, value), index == RECORD_COUNT)
            .join();
      }
    }
  }

  private void zeroSectorOfRecord(int index) throws IOException {
    Path file = directory.resolve("000001.wal");
    byte[] content = Files.readAllBytes(file);
    int offset =
        new String(content, ISO_8859_1).indexOf(new String(createValue(index), ISO_8859_1));
    assertThat(offset).isPositive();
    int start = offset - offset % SECTOR_BYTES;
    Arrays.fill(content, start, start + SECTOR_BYTES, (byte) 0);
    Files.write(file, content);
  }

  /** Returns a copy of the store whose database holds every row. */
  private Path createCheckpoint() throws IOException {
    Path copy = root.resolve("copy");
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      engine.createCheckpoint(copy).join();
    }
    return copy;
  }

  @Test
  void listsAStoreThatWasMovedIntoAnEarlierOne() throws IOException {
    Path earlier = Files.move(createCheckpoint(), root.resolve("store-corrupt-1"));
    Files.move(directory, earlier.resolve("store"));
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores())
          .map(store -> store.getValue(STATE_KEY))
          .containsExactly(createValue(RECORD_COUNT), createValue(RECORD_COUNT));
    }
  }

  @Test
  void omitsADirectoryThatHoldsOnlyANestedStore() throws IOException {
    Files.move(directory, Files.createDirectory(root.resolve("store-corrupt-1")).resolve("store"));
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores())
          .map(store -> store.getValue(STATE_KEY))
          .containsExactly(createValue(RECORD_COUNT));
    }
  }

  @Test
  void omitsAMountPointThatHoldsOnlyANestedStore() throws IOException {
    Files.createDirectories(root.resolve("store-corrupt-1/lost+found"));
    Files.move(directory, root.resolve("store-corrupt-1/store"));
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores())
          .map(store -> store.mayHaveLostWrite(STATE_KEY))
          .containsExactly(false);
    }
  }

  /** Writes three rows as releases 0.1.0 and 0.2 did, and marks syncedCount rows as synced. */
  private Path createOldStore(int syncedCount) throws IOException, RocksDBException {
    Path old = root.resolve("old");
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB rocks = RocksDB.open(options, old.toString());
        ColumnFamilyHandle archive =
            rocks.createColumnFamily(new ColumnFamilyDescriptor("archive".getBytes(ISO_8859_1)))) {
      rocks.put(Table.HEADER.createKey(7, 1), createValue(1));
      rocks.put(archive, createKey(1), createValue(2));
      rocks.put(STATE_KEY, createValue(3));
    }
    Files.write(
        old.resolve(SyncMarker.FILE_NAME),
        ByteBuffer.allocate(16).putInt(1).putInt(~1).putLong(syncedCount).array());
    return old;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsAStoreOfAnEarlierFormat(int syncedCount) throws IOException, RocksDBException {
    try (QuarantinedStore store = new QuarantinedStore(createOldStore(syncedCount))) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isFalse();
      assertThat(store.getValue(createKey(1))).isEqualTo(createValue(2));
      assertThat(store.scanRange(STATE_KEY, createKey(2), 10))
          .map(row -> row.value().getArray())
          .containsExactly(createValue(3), createValue(1), createValue(2));
    }
  }

  /**
   * Returns an old store whose conversion has moved all rows but a later header and body, or none.
   */
  private Path createHalfConvertedStore(boolean hasMovedRows) throws IOException, RocksDBException {
    Path old = createOldStore(3);
    if (hasMovedRows) {
      Database.openWritable(old, ResourceLimits.DEFAULTS).close();
    } else {
      interruptConversion(old);
    }
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (DBOptions options = new DBOptions().setCreateMissingColumnFamilies(true);
        RocksDB rocks =
            RocksDB.open(
                options,
                old.toString(),
                Stream.of("default", "archive", "pointers")
                    .map(name -> new ColumnFamilyDescriptor(name.getBytes(ISO_8859_1)))
                    .toList(),
                families)) {
      rocks.put(Table.HEADER.createKey(7, 2), createValue(4));
      rocks.put(families.get(1), createKey(2), createValue(5));
      families.forEach(ColumnFamilyHandle::close);
    }
    return old;
  }

  /** Starts a conversion that fails at its first archive file. */
  private static void interruptConversion(Path old) throws IOException {
    Path obstacle = Files.createDirectories(old.resolve("000001.archive/obstacle"));
    assertThatThrownBy(() -> Database.openWritable(old, ResourceLimits.DEFAULTS))
        .isInstanceOf(DirectoryNotEmptyException.class);
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
  }

  @ParameterizedTest
  @CsvSource({"*.log,false", "MANIFEST-*,false", "MANIFEST-*,true"})
  void truncationDuringOrAfterAConversionHidesNoWrite(String glob, boolean isFinished)
      throws IOException, RocksDBException {
    Path old = createOldStore(3);
    if (isFinished) {
      Database.openWritable(old, ResourceLimits.DEFAULTS).close();
    } else {
      interruptConversion(old);
    }
    for (int percent = 0; percent < 100; percent += 10) {
      Path damaged = Files.createDirectory(root.resolve("damaged-" + percent));
      try (DirectoryStream<Path> files = Files.newDirectoryStream(old)) {
        for (Path file : files) {
          byte[] content = Files.readAllBytes(file);
          boolean isDamaged =
              old.getFileSystem().getPathMatcher("glob:" + glob).matches(file.getFileName());
          Files.write(
              damaged.resolve(file.getFileName()),
              isDamaged ? Arrays.copyOf(content, content.length * percent / 100) : content);
        }
      }
      try (QuarantinedStore store = new QuarantinedStore(damaged)) {
        if (!store.mayHaveLostWrite(STATE_KEY)) {
          assertThat(store.getValue(STATE_KEY)).as("percent=%d", percent).isEqualTo(createValue(3));
        }
      }
      try (Database database = Database.openWritable(damaged, ResourceLimits.DEFAULTS)) {
        assertThat(database.readValue(STATE_KEY)).isEqualTo(createValue(3));
        assertThat(database.readValue(createKey(1))).isEqualTo(createValue(2));
      } catch (CorruptStoreException _) {
        // The start has noticed the damage.
      }
    }
  }

  /** That release left the old rows in RocksDB's log, without a record of its length. */
  @Test
  void conversionThatFormatThreeStartedCountsAsIncompleteUntilItIsResumed()
      throws IOException, RocksDBException {
    Path old = createHalfConvertedStore(false);
    Files.write(
        old.resolve(SyncMarker.FILE_NAME),
        ByteBuffer.allocate(16).putInt(3).putInt(SyncMarker.computeCheckValue(3)).array());
    try (QuarantinedStore store = new QuarantinedStore(old)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isTrue();
      assertThat(store.getValue(createKey(2))).isEqualTo(createValue(5));
    }

    Database.openWritable(old, ResourceLimits.DEFAULTS).close();
    assertHoldsAllOldRows(old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheRowsOfAHalfConvertedStoreAsAfterItsConversion(boolean hasMovedRows)
      throws IOException, RocksDBException {
    Path old = createHalfConvertedStore(hasMovedRows);
    assertHoldsAllOldRows(old);

    Database.openWritable(old, ResourceLimits.DEFAULTS).close();
    assertHoldsAllOldRows(old);
  }

  private static void assertHoldsAllOldRows(Path old) throws IOException {
    try (QuarantinedStore store = new QuarantinedStore(old)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isFalse();
      assertThat(store.getValue(createKey(1))).isEqualTo(createValue(2));
      assertThat(store.getValue(createKey(2))).isEqualTo(createValue(5));
      assertThat(store.getValue(Table.HEADER.createKey(7, 2))).isEqualTo(createValue(4));
      assertThat(store.scanRange(STATE_KEY, createKey(3), 10))
          .map(row -> row.value().getArray())
          .containsExactly(
              createValue(3), createValue(1), createValue(4), createValue(2), createValue(5));
    }
  }

  @Test
  void reportsALostRecordOfAnEarlierFormat() throws IOException, RocksDBException {
    try (QuarantinedStore store = new QuarantinedStore(createOldStore(4))) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isTrue();
    }
  }

  @Test
  void omitsAnEmptyMountPoint() throws IOException {
    Files.createDirectories(root.resolve("store-corrupt-1/lost+found"));
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores()).isEmpty();
    }
  }

  @Test
  void filesInLostAndFoundCountAsAnUnreadableStore() throws IOException {
    Path mountPoint = root.resolve("store-corrupt-1");
    Files.createFile(Files.createDirectories(mountPoint.resolve("lost+found")).resolve("#12"));
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores())
          .map(store -> store.mayHaveLostWrite(STATE_KEY))
          .containsExactly(true);
    }
  }

  @Test
  void readsTheRecordsAfterZeroedSectors() throws IOException {
    zeroSectorOfRecord(20);
    zeroSectorOfRecord(60);
    try (QuarantinedStore store = new QuarantinedStore(directory)) {
      assertThat(store.getValue(STATE_KEY)).isEqualTo(createValue(RECORD_COUNT));
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isFalse();
      assertThat(store.getValue(createKey(20))).isNull();
      assertThat(store.mayHaveLostWrite(createKey(20))).isTrue();
      assertThat(store.getValue(createKey(40))).isEqualTo(createValue(40));
      assertThat(store.mayHaveLostWrite(createKey(40))).isTrue();
    }
  }

  /** The sector of the first record also holds the file's header. */
  @ParameterizedTest
  @ValueSource(ints = {1, RECORD_COUNT})
  void reportsTheLossOfTheLastSyncedRecord(int index) throws IOException {
    zeroSectorOfRecord(index);
    try (QuarantinedStore store = new QuarantinedStore(directory)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isTrue();
    }
  }

  @Test
  void ignoresTornRecordsThatWereNeverSynced() throws IOException {
    SyncMarker.createFile(directory.resolve(SyncMarker.FILE_NAME), RECORD_COUNT / 2);
    zeroSectorOfRecord(RECORD_COUNT);
    try (QuarantinedStore store = new QuarantinedStore(directory)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "SYNCED", "MANIFEST-*", "*.{sst,log}"})
  void reportsAnUnreadableDatabase(String glob) throws IOException {
    Path copy = createCheckpoint();
    try (QuarantinedStore store = new QuarantinedStore(copy)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isFalse();
      assertThat(store.mayHaveLostWrite(Table.LOG_STATE.createKey(8))).isFalse();
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(copy, glob)) {
      for (Path file : files) {
        Files.write(file, new byte[0]);
      }
    }
    try (QuarantinedStore store = new QuarantinedStore(copy)) {
      assertThat(store.mayHaveLostWrite(STATE_KEY)).isTrue();
    }
  }

  /** A cyclic link cannot be listed even with root privileges. */
  @Test
  void reportsAnUnreadableDirectoryAndIgnoresRegularFiles() throws IOException {
    Path link = root.resolve("store-corrupt-1");
    Files.createSymbolicLink(link, link);
    Files.writeString(root.resolve("store-corrupt-2.tar"), "archive");
    Files.writeString(root.resolve("before-restore-3.tar"), "archive");
    try (CoreLoop loop = new CoreLoop();
        QuarantinedStores stores = new QuarantinedStores(directory, loop)) {
      assertThat(stores.listStores())
          .hasSize(1)
          .allMatch(store -> store.mayHaveLostWrite(STATE_KEY));
    }
  }
}
