package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.DescriptorBudget;

/**
 * One RocksDB instance. Update bodies and results have a column family of their own, whose large
 * values go to blob files that no compaction rewrites. Reads are thread-safe; one thread writes at
 * a time.
 */
final class Database implements AutoCloseable {
  private static final long MIB = 1024 * 1024;
  private static final byte[] ARCHIVE_FAMILY = "archive".getBytes(StandardCharsets.US_ASCII);
  private static final int MIN_BLOB_BYTES = 1024;
  private static final int MAX_LOG_FILES = 4;

  /** Marks a deletion in a map of writes, by identity. */
  static final byte[] TOMBSTONE = new byte[0];

  static {
    RocksDB.loadLibrary();
    // On a small machine a compaction must not take half the core from the commit path. Flushes
    // keep their priority, because writes stop while both spare write buffers wait for one.
    org.rocksdb.Env.getDefault().lowerThreadPoolCPUPriority(org.rocksdb.Priority.LOW);
  }

  private final Path directory;
  private final SyncMarker marker;
  private final LRUCache cache;
  private final BloomFilter filter = new BloomFilter(10);
  private final DBOptions options = new DBOptions();
  private final ColumnFamilyOptions indexOptions;
  private final ColumnFamilyOptions archiveOptions;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions syncedWrite = new WriteOptions().setSync(true);
  private final WriteOptions unsyncedWrite = new WriteOptions();
  private final RocksDB rocks;

  Database(Path directory, ResourceLimits limits) throws IOException {
    this.directory = Files.createDirectories(directory);
    DurableFiles.syncParent(directory);
    marker = new SyncMarker(directory);
    cache = new LRUCache(limits.getBlockCacheMib() * MIB, 0, false, 0.5);
    long memtableBytes = limits.getMemtableMib() * MIB;
    configureOptions(memtableBytes);
    indexOptions =
        createFamilyOptions(memtableBytes)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true);
    archiveOptions =
        createFamilyOptions(memtableBytes).setEnableBlobFiles(true).setMinBlobSize(MIN_BLOB_BYTES);
    List<String> logFiles = listLogFiles();
    if (marker.getSequence() > 0 && !Files.exists(directory.resolve("CURRENT"))) {
      throw new CorruptStoreException(directory, "file=CURRENT is missing", null);
    }
    try {
      rocks =
          RocksDB.open(
              options,
              directory.toString(),
              List.of(
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, indexOptions),
                  new ColumnFamilyDescriptor(ARCHIVE_FAMILY, archiveOptions)),
              families);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
    long recovered = rocks.getLatestSequenceNumber();
    if (recovered < marker.getSequence()) {
      close();
      throw new CorruptStoreException(
          directory,
          "log files="
              + logFiles
              + " are readable up to sequence="
              + recovered
              + ", but sequence="
              + marker.getSequence()
              + " was synced",
          null);
    }
  }

  private void configureOptions(long memtableBytes) {
    options
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        // Overwriting an old log file needs no metadata sync.
        .setRecycleLogFileNum(MAX_LOG_FILES)
        .setMaxTotalWalSize(MAX_LOG_FILES * memtableBytes)
        .setMaxOpenFiles(DescriptorBudget.STORE_FILES.limitCount(1024))
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(1)
        .setAllowConcurrentMemtableWrite(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(4)
        .setManifestPreallocationSize(64 * 1024);
  }

  private ColumnFamilyOptions createFamilyOptions(long memtableBytes) {
    return new ColumnFamilyOptions()
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(3)
        // Keys, hashes and signatures do not compress. Universal compaction rewrites history least.
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(8)
        .setLevel0SlowdownWritesTrigger(32)
        .setLevel0StopWritesTrigger(48)
        // Partitioned indexes and filters live in the cache, so memory does not grow with history.
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setPartitionFilters(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setBlockSize(8 * 1024));
  }

  private List<String> listLogFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".log"))
          .sorted()
          .toList();
    }
  }

  private ColumnFamilyHandle getFamily(byte[] key) {
    return families.get(Table.isArchiveKey(key) ? 1 : 0);
  }

  boolean isEmpty() {
    return rocks.getLatestSequenceNumber() == 0;
  }

  /**
   * A restore creates new files or overwrites old ones. No user can set an inode number or a change
   * time, and RocksDB never rewrites IDENTITY.
   */
  byte[] describeFiles() throws IOException {
    Path identity = directory.resolve("IDENTITY");
    return List.of(
            Files.getAttribute(directory.resolve(SyncMarker.FILE_NAME), "unix:ino"),
            Files.getAttribute(identity, "unix:ino"),
            Files.getAttribute(identity, "unix:ctime"))
        .toString()
        .getBytes(StandardCharsets.US_ASCII);
  }

  long sumProperty(String name) {
    try {
      return rocks.getAggregatedLongProperty(name);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  long getMemoryBytes() {
    return sumProperty("rocksdb.size-all-mem-tables") + cache.getUsage();
  }

  byte @Nullable [] readValue(byte[] key) {
    try {
      return rocks.get(getFamily(key), key);
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  /** Visits the rows with fromKey <= key < toKey in order, until visitor returns false. */
  void visitRows(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    // A key's first byte selects its column family.
    byte[] startKey = fromKey;
    int firstByte = fromKey.length == 0 ? -1 : Byte.toUnsignedInt(fromKey[0]);
    for (int next = firstByte + 1; next <= Byte.toUnsignedInt(toKey[0]); next++) {
      byte[] endKey = {(byte) next};
      if (!visitFamilyRows(startKey, endKey, visitor)) {
        return;
      }
      startKey = endKey;
    }
    visitFamilyRows(startKey, toKey, visitor);
  }

  /** Returns whether it visited the whole range. */
  private boolean visitFamilyRows(
      byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    try (Slice upperBound = new Slice(toKey);
        ReadOptions readOptions = new ReadOptions().setIterateUpperBound(upperBound);
        RocksIterator iterator = rocks.newIterator(getFamily(fromKey), readOptions)) {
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

  /** Applies writes atomically. With sync, they and all earlier writes are durable on return. */
  void writeBatch(NavigableMap<byte[], byte[]> writes, boolean sync) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
        if (isTombstone(write.getValue())) {
          batch.delete(getFamily(write.getKey()), write.getKey());
        } else {
          batch.put(getFamily(write.getKey()), write.getKey(), write.getValue());
        }
      }
      if (!writes.isEmpty()) {
        rocks.write(sync ? syncedWrite : unsyncedWrite, batch);
      } else if (sync) {
        rocks.syncWal();
      }
      if (sync) {
        marker.setSequence(rocks.getLatestSequenceNumber());
      }
    } catch (RocksDBException exception) {
      throw translateException(exception);
    }
  }

  /** Writes a consistent copy that opens as a store. Table files are hard links. */
  void createCheckpoint(Path target) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
    } catch (RocksDBException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
    SyncMarker.createFile(target.resolve(SyncMarker.FILE_NAME));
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
    return new UncheckedIOException(
        "store=" + directory + " failed: " + exception.getMessage(), new IOException(exception));
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
    syncedWrite.close();
    unsyncedWrite.close();
    options.close();
    indexOptions.close();
    archiveOptions.close();
    filter.close();
    cache.close();
  }
}
