package org.tarnwell.server.storage;

import com.github.luben.zstd.util.Native;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.DescriptorBudget;

/**
 * The configuration of one RocksDB instance (journal/compaction.md). No compaction grows with the
 * store, and no write waits for one.
 */
final class RocksOptions implements AutoCloseable {
  /** The most input of one compaction, in write buffers. */
  static final int COMPACTION_MEMTABLES = 32;

  private static final int MAX_LOG_FILES = 4;
  private static final int READ_ONLY_OPEN_FILES = 32;

  static {
    RocksDB.loadLibrary();
    // Here, so that a library that cannot be loaded stops the start, and not the first flush.
    Native.load();
    // On a small machine a compaction must not take half the core from the commit path. Flushes
    // keep their priority, because the lowest one can starve them, and then the log fills.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
  }

  final LRUCache cache;
  final DBOptions database = new DBOptions();
  final ColumnFamilyOptions indexFamily;
  final ColumnFamilyOptions pointerFamily;
  private final BloomFilter filter = new BloomFilter(10);

  RocksOptions(ResourceLimits limits, boolean isReadOnly) {
    cache = new LRUCache((long) limits.getBlockCacheMib() << 20, 0, false, 0.5);
    long memtableBytes = (long) limits.getMemtableMib() << 20;
    database
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        // A start then needs no space for a table file, whose rows the log soon supersedes.
        .setAvoidFlushDuringRecovery(true)
        // Overwriting an old log file needs no metadata sync.
        .setRecycleLogFileNum(MAX_LOG_FILES)
        .setMaxTotalWalSize(MAX_LOG_FILES * memtableBytes)
        .setMaxOpenFiles(
            isReadOnly ? READ_ONLY_OPEN_FILES : DescriptorBudget.STORE_FILES.limitCount(1024))
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(1)
        .setAllowConcurrentMemtableWrite(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(4)
        .setManifestPreallocationSize(64 * 1024);
    indexFamily =
        createFamilyOptions(memtableBytes)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true);
    pointerFamily = createFamilyOptions(memtableBytes / 4);
  }

  private ColumnFamilyOptions createFamilyOptions(long memtableBytes) {
    return new ColumnFamilyOptions()
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(3)
        // Flushes compete with the commit path, and a compaction soon rewrites their files. The
        // last type applies to all deeper levels.
        .setCompressionPerLevel(
            List.of(CompressionType.LZ4_COMPRESSION, CompressionType.ZSTD_COMPRESSION))
        .setCompactionStyle(CompactionStyle.LEVEL)
        .setTargetFileSizeBase(4 * memtableBytes)
        .setMaxBytesForLevelBase(8 * memtableBytes)
        .setMaxCompactionBytes(COMPACTION_MEMTABLES * memtableBytes)
        // The default rewrites every file that is 30 days old.
        .setTtl(0)
        .setLevel0FileNumCompactionTrigger(8)
        // A backlog of compactions slows reads. Stopping writes instead would stop the node's
        // votes.
        .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
        .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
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

  @Override
  public void close() {
    database.close();
    indexFamily.close();
    pointerFamily.close();
    filter.close();
    cache.close();
  }
}
