package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.AppendOnlyFiles.FileRow;

/**
 * The flushed part of a store: one RocksDB instance, the {@link ArchiveFiles} to which its second
 * column family points, and the {@link BulkFiles} to which the first points. Reads are thread-safe;
 * one thread writes at a time.
 */
final class Database implements AutoCloseable {
  private static final long MIB = 1024 * 1024;
  private static final byte[] POINTER_FAMILY = "pointers".getBytes(StandardCharsets.US_ASCII);

  /** The bodies and results of formats 1 and 2. */
  private static final byte[] OLD_FAMILY = "archive".getBytes(StandardCharsets.US_ASCII);

  /** Keys of the pointer family whose first byte is that of no archived table. */
  private static final byte[] APPLIED_SEQUENCE_KEY = {0};

  private static final byte ARCHIVE_FILE_PREFIX = 1;
  private static final byte BULK_FILE_PREFIX = 3;

  private static final long MIGRATION_BATCH_BYTES = 16 * MIB;

  private enum Mode {
    WRITABLE,
    READ_ONLY,
    DAMAGED
  }

  /** Marks a deletion in a map of writes, by identity. */
  static final byte[] TOMBSTONE = new byte[0];

  private final Path directory;
  private final SyncMarker marker;
  private final RocksOptions options;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions syncedWrite;
  private final RocksDB rocks;
  private final ArchiveFiles archive;
  private final BulkFiles bulk;
  private final GroupCache sharedCache = new GroupCache();

  /** Null only in a store that is not writable. */
  private final @Nullable BatchCounter batchCounter;

  /** Opens or creates a store, and converts one of an earlier format. */
  static Database openWritable(Path directory, ResourceLimits limits) throws IOException {
    Files.createDirectories(directory);
    DurableFiles.syncParent(directory);
    SyncMarker.createIfNew(directory);
    return openDatabase(directory, limits, Mode.WRITABLE);
  }

  static Database openReadOnly(Path directory, ResourceLimits limits) throws IOException {
    return openDatabase(directory, limits, Mode.READ_ONLY);
  }

  /** Opens a store of any format read-only, although it lacks batches or archive files. */
  static Database openDamaged(Path directory, ResourceLimits limits) throws IOException {
    return openDatabase(directory, limits, Mode.DAMAGED);
  }

  private static Database openDatabase(Path directory, ResourceLimits limits, Mode mode)
      throws IOException {
    SyncMarker marker = new SyncMarker(directory, mode != Mode.READ_ONLY);
    try {
      if (marker.getSequence() > 0 || StoreFiles.hasDataFiles(directory)) {
        StoreFiles.requireManifest(directory);
      }
      return new Database(directory, limits, marker, mode);
    } catch (IOException | RuntimeException exception) {
      marker.close();
      throw exception;
    }
  }

  private Database(Path directory, ResourceLimits limits, SyncMarker marker, Mode mode)
      throws IOException {
    this.directory = directory;
    this.marker = marker;
    boolean isReadOnly = mode != Mode.WRITABLE;
    boolean hasPointerFamily = !(isReadOnly && marker.isOldVersion());
    options = new RocksOptions(limits, isReadOnly);
    syncedWrite = new WriteOptions().setSync(true);
    try {
      List<ColumnFamilyDescriptor> descriptors = listFamilies(hasPointerFamily);
      rocks =
          isReadOnly
              ? RocksDB.openReadOnly(options.database, directory.toString(), descriptors, families)
              : RocksDB.open(options.database, directory.toString(), descriptors, families);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
    try {
      if (marker.isOldVersion()) {
        requireOldLog();
      }
      if (mode != Mode.DAMAGED) {
        requireTableFiles();
      }
      boolean checksFiles = hasPointerFamily && mode != Mode.DAMAGED;
      batchCounter = checksFiles ? readBatchCounter() : null;
      archive =
          new ArchiveFiles(directory, checksFiles ? readFileRows(ARCHIVE_FILE_PREFIX) : Map.of());
      bulk = new BulkFiles(directory, checksFiles ? readFileRows(BULK_FILE_PREFIX) : Map.of());
      if (!isReadOnly) {
        if (isConverting() && !marker.hasCheckedConversion()) {
          flushOldRows();
        }
        marker.upgradeVersion();
        archive.getFiles().deleteObsoleteFiles();
        bulk.getFiles().deleteUnknownFiles();
      }
      if (isConverting() && !isReadOnly) {
        migrateOldRows(families.getLast());
      }
    } catch (RocksDBException exception) {
      closeRocks();
      throw translateException(exception);
    } catch (IOException | RuntimeException exception) {
      closeRocks();
      throw exception;
    }
  }

  private List<ColumnFamilyDescriptor> listFamilies(boolean hasPointerFamily)
      throws RocksDBException {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.indexFamily));
    if (hasPointerFamily) {
      descriptors.add(new ColumnFamilyDescriptor(POINTER_FAMILY, options.pointerFamily));
    }
    try (Options defaults = new Options()) {
      if (RocksDB.listColumnFamilies(defaults, directory.toString()).stream()
          .anyMatch(name -> Arrays.equals(name, OLD_FAMILY))) {
        descriptors.add(new ColumnFamilyDescriptor(OLD_FAMILY, options.indexFamily));
      }
    }
    return descriptors;
  }

  private void requireOldLog() {
    long recovered = rocks.getLatestSequenceNumber();
    if (recovered < marker.getSequence()) {
      throw new CorruptStoreException(
          directory,
          "the log files are readable up to sequence=%d, but sequence=%d was synced"
              .formatted(recovered, marker.getSequence()),
          null);
    }
  }

  /** Reads every table file, blob, archived value and bulk value. */
  void verifyRows() throws IOException {
    try (ReadOptions readOptions = new ReadOptions().setFillCache(false)) {
      rocks.verifyChecksum();
      for (int index = 0; index < families.size(); index++) {
        boolean isPointerFamily = index == 1 && !marker.isOldVersion();
        try (RocksIterator iterator = rocks.newIterator(families.get(index), readOptions)) {
          for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            if (isPointerFamily && Table.isArchiveKey(iterator.key())) {
              archive.readValue(iterator.key(), iterator.value(), sharedCache);
            } else if (index == 0 && BulkFiles.isPointer(iterator.key(), iterator.value())) {
              bulk.readValue(iterator.value());
            }
          }
          iterator.status();
        }
      }
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  private boolean isConverting() {
    return families.size() > 2;
  }

  /**
   * The marker's upgrade drops the sequence number that proves RocksDB's old log complete. So its
   * rows first move to table files, and a later one of the pointer family proves that the manifest
   * lists those.
   */
  private void flushOldRows() throws IOException, RocksDBException {
    flushFamilies();
    try (Batch batch = createBatch()) {
      batch.commitWrites(0);
    }
    flushFamilies();
  }

  private void flushFamilies() throws RocksDBException {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      rocks.flush(flushOptions, families);
    }
  }

  /** Moves the updates of formats 1 and 2 into the archive. It resumes after a crash. */
  private void migrateOldRows(ColumnFamilyHandle oldFamily) throws IOException {
    Log.logInfo("store_migrating", "store=" + directory + " is converted to format 3");
    try {
      for (Table table : Table.values()) {
        byte[] prefix = {(byte) table.ordinal()};
        if (Table.isArchiveKey(prefix)) {
          migrateTable(families.getFirst(), prefix[0]);
          migrateTable(oldFamily, prefix[0]);
        }
      }
      // No sequence number of the log covers these writes, so they must not rely on RocksDB's.
      flushFamilies();
      rocks.dropColumnFamily(oldFamily);
      families.removeLast().close();
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  private void migrateTable(ColumnFamilyHandle family, byte table)
      throws IOException, RocksDBException {
    try (RocksIterator iterator = rocks.newIterator(family)) {
      iterator.seek(new byte[] {table});
      BooleanSupplier hasRow =
          () ->
              iterator.isValid()
                  && iterator.key()[0] == table
                  && !BatchCounter.isCounterKey(iterator.key());
      while (hasRow.getAsBoolean()) {
        try (Batch batch = createBatch()) {
          for (long byteCount = 0;
              byteCount < MIGRATION_BATCH_BYTES && hasRow.getAsBoolean();
              iterator.next()) {
            byte[] value = iterator.value();
            batch.putValue(iterator.key(), value);
            batch.writes.delete(family, iterator.key());
            byteCount += value.length;
          }
          batch.commitWrites(0);
        }
      }
      iterator.status();
    }
  }

  Path getDirectory() {
    return directory;
  }

  SyncMarker getMarker() {
    return marker;
  }

  /** Returns the sequence number of the last log record that the database holds. */
  long readAppliedSequence() {
    if (marker.isOldVersion()) {
      // The constructor has checked RocksDB's own log, which is the only one of those formats.
      return marker.getSequence();
    }
    try {
      byte[] value = rocks.get(families.get(1), APPLIED_SEQUENCE_KEY);
      return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  /** Throws {@link CorruptStoreException} if a column family lacks a batch. */
  void requireAllBatches() {
    if (marker.isOldVersion()) {
      return;
    }
    if (isConverting() && !marker.hasCheckedConversion()) {
      throw new CorruptStoreException(
          directory,
          "an earlier release began its conversion, which may hide a loss; a start with it as data/store resumes that",
          null);
    }
    try {
      var _ = readBatchCounter();
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  private BatchCounter readBatchCounter() throws RocksDBException {
    if (isConverting()
        && marker.hasCheckedConversion()
        && rocks.getColumnFamilyMetaData(families.get(1)).fileCount() == 0) {
      throw new CorruptStoreException(
          directory, "the MANIFEST file has lost the table files of its conversion", null);
    }
    return new BatchCounter(directory, rocks, families);
  }

  /** RocksDB opens only a few table files at a start, and each other one at its first read. */
  private void requireTableFiles() throws IOException {
    for (LiveFileMetaData table : rocks.getLiveFilesMetaData()) {
      Path file = Path.of(table.path(), table.fileName());
      // A compaction may have deleted the file since it was listed.
      if (StoreFiles.isMissingOrShorter(file, table.size())
          && rocks.getLiveFilesMetaData().stream()
              .anyMatch(live -> live.fileName().equals(table.fileName()))) {
        throw new CorruptStoreException(
            file, "the file is missing or shorter than size=" + table.size(), null);
      }
    }
  }

  private Map<Integer, FileRow> readFileRows(byte prefix) {
    Map<Integer, FileRow> files = new TreeMap<>();
    visitFamilyRows(
        families.get(1),
        new byte[] {prefix},
        new byte[] {(byte) (prefix + 1)},
        (key, value) -> {
          files.put(ByteBuffer.wrap(key).getInt(1), FileRow.decodeRow(value));
          return true;
        });
    return files;
  }

  private ColumnFamilyHandle getFamily(byte[] key) {
    return marker.isOldVersion()
        ? getOldFamily(key)
        : families.get(Table.isArchiveKey(key) ? 1 : 0);
  }

  private ColumnFamilyHandle getOldFamily(byte[] key) {
    boolean isArchived =
        Table.isArchiveKey(key)
            && (key[0] == Table.BODY.ordinal() || key[0] == Table.RESULT_BLOCK.ordinal());
    return isArchived ? families.getLast() : families.getFirst();
  }

  /** Returns whether an interrupted conversion may have left key in its old column family. */
  private boolean mayBeUnconverted(byte[] key) {
    return isConverting() && Table.isArchiveKey(key);
  }

  boolean isEmpty() {
    return rocks.getLatestSequenceNumber() == 0;
  }

  long sumProperty(String name) {
    try {
      return rocks.getAggregatedLongProperty(name);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  long getMemoryBytes() {
    return sumProperty("rocksdb.size-all-mem-tables") + options.cache.getUsage();
  }

  GroupCache getSharedCache() {
    return sharedCache;
  }

  byte @Nullable [] readValue(byte[] key) {
    return readValue(key, sharedCache);
  }

  byte @Nullable [] readValue(byte[] key, GroupCache cache) {
    byte[] stored = readStoredValue(key);
    if (stored != null) {
      return resolveValue(key, stored, cache);
    }
    return mayBeUnconverted(key) ? readStoredValue(getOldFamily(key), key) : null;
  }

  private byte @Nullable [] readStoredValue(byte[] key) {
    return readStoredValue(getFamily(key), key);
  }

  private byte @Nullable [] readStoredValue(ColumnFamilyHandle family, byte[] key) {
    try {
      return rocks.get(family, key);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  /** Returns null if the row was deleted after stored was read. */
  private byte @Nullable [] resolveValue(byte[] key, byte[] stored, GroupCache cache) {
    try {
      if (BulkFiles.isPointer(key, stored)) {
        return readBulkValue(key, stored, cache);
      }
      return Table.isArchiveKey(key) && !marker.isOldVersion()
          ? archive.readValue(key, stored, cache)
          : stored;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte @Nullable [] readBulkValue(byte[] key, byte[] pointer, GroupCache cache)
      throws IOException {
    try {
      return bulk.readValue(pointer);
    } catch (CorruptStoreException exception) {
      // A batch may have replaced the row and deleted its file since pointer was read.
      byte[] current = readStoredValue(key);
      if (Arrays.equals(current, pointer)) {
        throw exception;
      }
      return current == null ? null : resolveValue(key, current, cache);
    }
  }

  /**
   * Visits the rows with fromKey <= key < toKey in order, until visitor returns false. Returns
   * whether it visited the whole range.
   */
  boolean visitRows(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    return visitRows(fromKey, toKey, sharedCache, visitor);
  }

  boolean visitRows(
      byte[] fromKey, byte[] toKey, GroupCache cache, BiPredicate<byte[], byte[]> visitor) {

    // A key's first byte selects its column family.
    byte[] startKey = fromKey;
    int firstByte = fromKey.length == 0 ? -1 : Byte.toUnsignedInt(fromKey[0]);
    for (int next = firstByte + 1; next <= Byte.toUnsignedInt(toKey[0]); next++) {
      byte[] endKey = {(byte) next};
      if (!visitTableRows(startKey, endKey, cache, visitor)) {
        return false;
      }
      startKey = endKey;
    }
    return visitTableRows(startKey, toKey, cache, visitor);
  }

  /** A conversion moves a table's rows in key order, so the unconverted ones come last. */
  private boolean visitTableRows(
      byte[] fromKey, byte[] toKey, GroupCache cache, BiPredicate<byte[], byte[]> visitor) {
    BiPredicate<byte[], byte[]> resolver =
        (key, stored) -> {
          byte[] value = resolveValue(key, stored, cache);
          return value == null || visitor.test(key, value);
        };
    return visitFamilyRows(getFamily(fromKey), fromKey, toKey, resolver)
        && (!mayBeUnconverted(fromKey)
            || visitFamilyRows(
                getOldFamily(fromKey),
                fromKey,
                toKey,
                (key, value) -> BatchCounter.isCounterKey(key) || visitor.test(key, value)));
  }

  private boolean visitFamilyRows(
      ColumnFamilyHandle family,
      byte[] fromKey,
      byte[] toKey,
      BiPredicate<byte[], byte[]> visitor) {
    try (Slice upperBound = new Slice(toKey);
        ReadOptions readOptions = new ReadOptions().setIterateUpperBound(upperBound);
        RocksIterator iterator = rocks.newIterator(family, readOptions)) {
      iterator.seek(fromKey);
      while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
        iterator.next();
      }
      iterator.status();
      return !iterator.isValid();
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  Batch createBatch() {
    return new Batch();
  }

  /** Writes that apply atomically, at most one per key. */
  final class Batch implements AutoCloseable {
    private final WriteBatch writes = new WriteBatch();

    void putValue(byte[] key, byte[] value) throws IOException {
      if (Table.isArchiveKey(key)) {
        archive.addValue(key, value, this::putPointer);
      } else if (BulkFiles.isBulkKey(key)) {
        releaseBulkValue(key);
        putRow(families.getFirst(), key, bulk.addValue(key, value));
      } else {
        putRow(families.getFirst(), key, value);
      }
    }

    /** Returns whether the row exists. */
    private boolean releaseBulkValue(byte[] key) {
      byte[] stored = readStoredValue(key);
      if (stored != null && BulkFiles.isPointer(key, stored)) {
        bulk.releaseValue(stored);
      }
      return stored != null;
    }

    private void putPointer(byte[] key, byte[] pointer) {
      putRow(families.get(1), key, pointer);
    }

    private void putRow(ColumnFamilyHandle family, byte[] key, byte[] value) {
      try {
        writes.put(family, key, value);
      } catch (RocksDBException exception) {
        throw translateException(exception);
      }
    }

    private static byte[] createFileKey(byte prefix, int number) {
      return ByteBuffer.allocate(1 + Integer.BYTES).put(prefix).putInt(number).array();
    }

    void deleteKey(byte[] key) {
      try {
        // Most deleted rows never left the log, and need no tombstone.
        if (BulkFiles.isBulkKey(key)
            ? releaseBulkValue(key)
            : rocks.keyMayExist(getFamily(key), key, null)) {
          writes.delete(getFamily(key), key);
        }
      } catch (RocksDBException exception) {
        throw translateException(exception);
      }
    }

    /** Makes the writes durable, as the effect of the log's records through appliedSequence. */
    void commitWrites(long appliedSequence) throws IOException {
      archive
          .syncValues(this::putPointer)
          .forEach(
              (number, row) ->
                  putPointer(createFileKey(ARCHIVE_FILE_PREFIX, number), row.encodeRow()));
      putPointer(
          APPLIED_SEQUENCE_KEY, ByteBuffer.allocate(Long.BYTES).putLong(appliedSequence).array());
      try {
        for (Map.Entry<Integer, FileRow> file : bulk.getFiles().syncFiles().entrySet()) {
          byte[] key = createFileKey(BULK_FILE_PREFIX, file.getKey());
          // Rows of obsolete bulk files would accumulate. A start deletes the files without a row.
          if (file.getValue().size() == 0) {
            writes.delete(families.get(1), key);
          } else {
            putPointer(key, file.getValue().encodeRow());
          }
        }
        Objects.requireNonNull(batchCounter).countBatch(writes);
        rocks.write(syncedWrite, writes);
      } catch (RocksDBException exception) {
        throw translateException(exception);
      }
      archive.getFiles().deleteObsoleteFiles();
      bulk.getFiles().deleteObsoleteFiles();
    }

    @Override
    public void close() {
      writes.close();
    }
  }

  /** Atomically deletes ledger's rows of {@link Table#LEDGER_TABLES}, between two batches. */
  void purgeLedger(int ledger) throws IOException {
    try (Batch batch = createBatch()) {
      for (Table table : Table.LEDGER_TABLES) {
        byte[] fromKey = table.createKey(ledger);
        batch.writes.deleteRange(getFamily(fromKey), fromKey, table.createKey(ledger + 1));
      }
      archive.getFiles().releaseLedger(ledger);
      bulk.getFiles().releaseLedger(ledger);
      batch.commitWrites(readAppliedSequence());
      for (Table table : Table.LEDGER_TABLES) {
        byte[] fromKey = table.createKey(ledger);
        // Compactions remove the rows of the table files that other ledgers share.
        rocks.deleteFilesInRanges(
            getFamily(fromKey), List.of(fromKey, table.createKey(ledger + 1)), false);
      }
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  /** Includes the bulk files, which like table files are merged into new ones. */
  long getTableBytes() {
    return sumProperty("rocksdb.live-sst-files-size")
        + bulk.getFiles().getBytesByLedger().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the size of the archive files by ledger, or by {@link AppendOnlyFiles#ANY_LEDGER}. */
  Map<Integer, Long> getArchiveBytes() {
    return archive.getFiles().getBytesByLedger();
  }

  long getLinkedArchiveBytes() {
    return archive.getFiles().getLinkedBytes();
  }

  /** An open descriptor would keep the blocks of a deleted archive file allocated. */
  void closeIdleReaders() throws IOException {
    archive.getFiles().closeIdleReaders();
  }

  /** Estimates the size of ledger's rows in the table files, bulk files and write buffers. */
  long estimateRowBytes(int ledger) {
    long byteCount = bulk.getFiles().getBytesByLedger().getOrDefault(ledger, 0L);
    for (Table table : Table.LEDGER_TABLES) {
      byte[] fromKey = table.createKey(ledger);
      try (Slice from = new Slice(fromKey);
          Slice to = new Slice(table.createKey(ledger + 1))) {
        byteCount +=
            rocks
                .getApproximateSizes(
                    getFamily(fromKey),
                    List.of(new Range(from, to)),
                    SizeApproximationFlag.INCLUDE_FILES,
                    SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
      }
    }
    return byteCount;
  }

  /**
   * Writes a copy that opens as a store, between two batches. Large files are hard links. The copy
   * counts as damaged until it has the log's records through syncedSequence.
   */
  void createCheckpoint(Path target, long syncedSequence) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
    } catch (RocksDBException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
    archive.getFiles().linkFiles(target);
    bulk.getFiles().linkFiles(target);
    SyncMarker.createFile(
        target.resolve(SyncMarker.FILE_NAME), Math.max(syncedSequence, readAppliedSequence()));
  }

  @SuppressWarnings({"ArrayEquals", "ReferenceEquality"})
  static boolean isTombstone(byte[] value) {
    return value == TOMBSTONE;
  }

  private RuntimeException translateException(RocksDBException exception) {
    Status status = exception.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new CorruptStoreException(
          directory, String.valueOf(exception.getMessage()), exception);
    }
    UnreadableSectors.throwIfDamaged(directory, exception);
    StoreFiles.throwIfTableFileMissing(directory, exception);
    return new UncheckedIOException(
        "store=" + directory + " failed: " + exception.getMessage(), new IOException(exception));
  }

  @Override
  public void close() throws IOException {
    closeRocks();
    archive.close();
    bulk.close();
    marker.close();
  }

  private void closeRocks() {
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
    syncedWrite.close();
    options.close();
  }
}
