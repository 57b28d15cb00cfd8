package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.ThreadPriority;

/**
 * The durable part of a store (journal/storage.md). The writer thread appends each batch to the
 * log. The flusher thread moves each full segment of the log into the database. Unlogged rows wait
 * for the flusher in memory. Reads consult the segments, those rows, then the database.
 * Thread-safe.
 */
final class StorageEngine implements AutoCloseable {
  /** With this many segments unflushed, the writer waits for the flusher. */
  private static final int MAX_SEALED_SEGMENTS = 16;

  /** A recovery reads each segment into one buffer on the heap. */
  private static final long MAX_SEGMENT_BYTES = 64L << 20;

  /** Unlogged rows go to the flusher in buffers of this size. */
  private static final int UNLOGGED_BUFFER_BYTES = 2 << 20;

  /** For a checkpoint's small files, and for the node's own writes meanwhile. */
  private static final long CHECKPOINT_MARGIN_BYTES = 4 << 20;

  /** The records through sequence, as the length of each segment that was then unflushed. */
  private record LogPosition(long sequence, Map<LogSegment, Long> endOffsets) {}

  private interface IoTask {
    void runTask() throws IOException;
  }

  private final Database database;
  private final WriteAheadLog log;
  private final ResourceLimits limits;
  private final long segmentBytes;
  private final Consumer<Throwable> failureListener;

  /** Newest first. A segment leaves only once the database holds its writes. */
  private final List<LogSegment> segments = new CopyOnWriteArrayList<>();

  /**
   * Newest first. A row is here only if no segment held its key then, and it is flushed before any
   * segment that was open afterwards. So a segment's write of the same key is newer.
   */
  private final Deque<NavigableMap<byte[], byte[]>> unloggedBuffers = new ConcurrentLinkedDeque<>();

  private final ExecutorService writer = createExecutor("store-writer");
  private final ExecutorService flusher = createExecutor("store-flusher");

  /**
   * A retried sync can succeed although the kernel has discarded the data, so a failure is final.
   */
  private volatile @Nullable Throwable failure;

  private volatile boolean isClosed;

  // The writer thread owns these.
  private final ArrayDeque<CompletableFuture<Void>> flushes = new ArrayDeque<>();
  private @Nullable LogSegment openSegment;
  private long nextSequence;

  /** The size of the first of unloggedBuffers, or 0 if that is sealed. */
  private long openBufferBytes;

  private boolean hasUnsyncedRecords;

  /** Opens or creates the files; throws {@link CorruptStoreException} if synced data is damaged. */
  StorageEngine(Path directory, ResourceLimits limits, Consumer<Throwable> failureListener)
      throws IOException {
    this.limits = limits;
    this.failureListener = failureListener;
    segmentBytes = Math.min(limits.getMemtableMib() * (1L << 20) / 2, MAX_SEGMENT_BYTES);
    database = Database.openWritable(directory, limits);
    log = new WriteAheadLog(directory);
    try {
      long appliedSequence = database.readAppliedSequence();
      nextSequence = appliedSequence + 1;
      for (LogSegment segment :
          log.recoverSegments(appliedSequence, database.getMarker().getSequence())) {
        segments.addFirst(segment);
        nextSequence = segment.nextSequence;
      }
      log.prepareFiles(segmentBytes);
      // The caller may rely on what it reads, although the last process never synced it.
      database.getMarker().writeSequence(nextSequence - 1);
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
    flusher.execute(ThreadPriority::lowerPriority);
    List.copyOf(segments).reversed().forEach(segment -> scheduleFlush(() -> flushSegment(segment)));
  }

  private static ExecutorService createExecutor(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  Database getDatabase() {
    return database;
  }

  boolean isFlushBehind() {
    return segments.size() + unloggedBuffers.size() > MAX_SEALED_SEGMENTS / 4;
  }

  boolean isEmpty() {
    return segments.isEmpty() && database.isEmpty();
  }

  byte @Nullable [] readValue(byte[] key) {
    return readValue(key, database.getSharedCache());
  }

  byte @Nullable [] readValue(byte[] key, GroupCache cache) {
    try {
      for (LogSegment segment : segments) {
        LogSegment.Extent extent = segment.extents.get(key);
        if (extent != null) {
          if (extent.isTombstone()) {
            return null;
          }
          byte[] value = segment.readBytes(extent);
          if (segment.isRetired) {
            break;
          }
          return segment.requireIntact(extent, value);
        }
      }
      for (NavigableMap<byte[], byte[]> buffer : unloggedBuffers) {
        byte[] value = buffer.get(key);
        if (value != null) {
          return value;
        }
      }
      return database.readValue(key, cache);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Visits the rows with fromKey <= key < toKey in order, until visitor returns false. */
  void visitRows(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    visitRows(fromKey, toKey, database.getSharedCache(), visitor);
  }

  void visitRows(
      byte[] fromKey, byte[] toKey, GroupCache cache, BiPredicate<byte[], byte[]> visitor) {
    // The database's iterator may be older than a flush, so the segments are listed first.
    List<NavigableMap<byte[], ?>> sources = new ArrayList<>();
    segments.forEach(segment -> sources.add(segment.extents));
    sources.addAll(unloggedBuffers);
    RecentRows recent = new RecentRows(sources, fromKey, visitor);
    if (database.visitRows(fromKey, toKey, cache, recent::visitThrough)) {
      recent.visitBefore(toKey);
    }
  }

  /** Merges the unflushed rows into a scan of the database. */
  private final class RecentRows {
    private final List<NavigableMap<byte[], ?>> sources;
    private final BiPredicate<byte[], byte[]> visitor;
    private byte @Nullable [] nextKey;

    RecentRows(
        List<NavigableMap<byte[], ?>> sources,
        byte[] fromKey,
        BiPredicate<byte[], byte[]> visitor) {
      this.sources = sources;
      this.visitor = visitor;
      seekKey(fromKey);
    }

    private void seekKey(byte[] fromKey) {
      nextKey = null;
      for (NavigableMap<byte[], ?> source : sources) {
        byte[] key = source.ceilingKey(fromKey);
        if (key != null && (nextKey == null || Arrays.compareUnsigned(key, nextKey) < 0)) {
          nextKey = key;
        }
      }
    }

    /** Returns whether the scan continues, as do the other methods. */
    boolean visitBefore(byte[] toKey) {
      while (nextKey != null && Arrays.compareUnsigned(nextKey, toKey) < 0) {
        if (!visitKey(nextKey)) {
          return false;
        }
      }
      return true;
    }

    boolean visitThrough(byte[] key, byte[] storedValue) {
      return visitBefore(key)
          && (Arrays.equals(key, nextKey) ? visitKey(key) : visitor.test(key, storedValue));
    }

    private boolean visitKey(byte[] key) {
      byte[] value = readValue(key);
      seekKey(Arrays.copyOf(key, key.length + 1));
      return value == null || visitor.test(key, value);
    }
  }

  /**
   * Applies writes atomically. The result completes once reads see them; with sync, once they and
   * all earlier batches are durable.
   */
  CompletableFuture<Void> writeBatch(Map<byte[], byte[]> writes, boolean sync) {
    return writeBatch(writes, Set.of(), sync);
  }

  /** The values of unloggedKeys are exempt from the atomicity and the sync. */
  CompletableFuture<Void> writeBatch(
      Map<byte[], byte[]> writes, Set<byte[]> unloggedKeys, boolean sync) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    writer.execute(
        () -> {
          try {
            runOrFail(() -> appendBatch(bufferUnloggedRows(writes, unloggedKeys), sync));
            written.complete(null);
            if (openSegment != null && openSegment.endOffset >= segmentBytes) {
              runOrFail(this::sealSegment);
            } else if (openBufferBytes >= UNLOGGED_BUFFER_BYTES) {
              runOrFail(this::sealBuffer);
            }
          } catch (CompletionException exception) {
            written.completeExceptionally(exception);
          }
        });
    return written;
  }

  /** Returns the writes that need the log. */
  private Map<byte[], byte[]> bufferUnloggedRows(
      Map<byte[], byte[]> writes, Set<byte[]> unloggedKeys) {
    if (unloggedKeys.isEmpty()) {
      return writes;
    }
    Map<byte[], byte[]> logged = new TreeMap<>(Arrays::compareUnsigned);
    writes.forEach(
        (key, value) -> {
          // A segment's older write would later overwrite the row in the database.
          if (!unloggedKeys.contains(key)
              || segments.stream().anyMatch(segment -> segment.extents.containsKey(key))) {
            logged.put(key, value);
            return;
          }
          if (openBufferBytes == 0) {
            unloggedBuffers.addFirst(new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
          }
          unloggedBuffers.getFirst().put(key, value);
          openBufferBytes += 1 + key.length + value.length;
        });
    return logged;
  }

  /** Completes once the unlogged rows of all earlier batches are durable. */
  CompletableFuture<Void> flushUnloggedRows() {
    return CompletableFuture.runAsync(() -> runOrFail(this::sealBuffer), writer)
        .thenRunAsync(this::requireOpen, flusher);
  }

  private void requireOpen() {
    runOrFail(() -> {});
    if (isClosed) {
      throw new CompletionException(new IOException("the store is closed"));
    }
  }

  private void sealBuffer() throws IOException {
    if (openBufferBytes == 0) {
      return;
    }
    // A crash must not keep the rows without the writes that preceded them.
    if (openSegment != null) {
      syncSegment(openSegment);
    }
    NavigableMap<byte[], byte[]> buffer = unloggedBuffers.getFirst();
    openBufferBytes = 0;
    scheduleFlush(() -> flushBuffer(buffer));
    awaitFlushes();
  }

  private void flushBuffer(NavigableMap<byte[], byte[]> buffer) throws IOException {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>(buffer.entrySet());
    rows.sort(Map.Entry.comparingByKey(ArchiveFiles.ROW_ORDER));
    try (Database.Batch batch = database.createBatch()) {
      for (Map.Entry<byte[], byte[]> row : rows) {
        batch.putValue(row.getKey(), row.getValue());
      }
      batch.commitWrites(database.readAppliedSequence());
    }
    unloggedBuffers.removeLast();
  }

  private void appendBatch(Map<byte[], byte[]> writes, boolean sync) throws IOException {
    if (!writes.isEmpty()) {
      if (openSegment == null) {
        openSegment = log.createSegment(nextSequence);
        segments.addFirst(openSegment);
      }
      log.appendRecord(openSegment, writes);
      log.writeRecords(openSegment);
      nextSequence++;
      hasUnsyncedRecords = true;
    }
    if (sync && openSegment != null) {
      syncSegment(openSegment);
    }
  }

  private void syncSegment(LogSegment segment) throws IOException {
    if (hasUnsyncedRecords) {
      segment.file.syncData();
      database.getMarker().writeSequence(nextSequence - 1);
      hasUnsyncedRecords = false;
    }
  }

  private void sealSegment() throws IOException {
    sealBuffer();
    LogSegment segment = openSegment;
    if (segment != null) {
      syncSegment(segment);
      scheduleFlush(() -> flushSegment(segment));
      openSegment = null;
    }
    awaitFlushes();
  }

  private void awaitFlushes() {
    while (flushes.size() > MAX_SEALED_SEGMENTS) {
      flushes.removeFirst().join();
    }
  }

  private void scheduleFlush(IoTask flush) {
    flushes.add(
        CompletableFuture.runAsync(
            () -> {
              if (!isClosed) {
                runOrFail(flush);
              }
            },
            flusher));
  }

  private void flushSegment(LogSegment segment) throws IOException {
    List<Map.Entry<byte[], LogSegment.Extent>> writes = new ArrayList<>();
    segment.extents.forEach((key, extent) -> writes.add(Map.entry(key, extent)));
    writes.sort(Map.Entry.comparingByKey(ArchiveFiles.ROW_ORDER));
    try (Arena arena = Arena.ofConfined();
        Database.Batch batch = database.createBatch()) {
      ByteBuffer content =
          segment
              .file
              .channel()
              .map(FileChannel.MapMode.READ_ONLY, 0, segment.endOffset, arena)
              .asByteBuffer();
      for (Map.Entry<byte[], LogSegment.Extent> write : writes) {
        LogSegment.Extent extent = write.getValue();
        if (extent.isTombstone()) {
          batch.deleteKey(write.getKey());
        } else {
          byte[] value = new byte[extent.length()];
          content.get(Math.toIntExact(extent.offset()), value);
          batch.putValue(write.getKey(), segment.requireIntact(extent, value));
        }
      }
      batch.commitWrites(segment.nextSequence - 1);
    }
    segments.remove(segment);
    log.retireSegment(segment);
  }

  /**
   * Copies the store, with all earlier batches, to a new directory. A flush without space would
   * fail the store, so on a full volume the copy takes the log's segments instead.
   */
  CompletableFuture<Void> createCheckpoint(Path target) {
    return CompletableFuture.supplyAsync(this::hasSpaceForFlush, flusher)
        .thenApplyAsync(this::syncLog, writer)
        .thenAcceptAsync(position -> writeCheckpoint(target, position), flusher);
  }

  private boolean hasSpaceForFlush() {
    requireOpen();
    long workingBytes =
        DiskBudget.computeBudget(limits, 0, database.getTableBytes(), 0).workingBytes();
    try {
      Path archiveDirectory = ArchiveLink.findTarget(database.getDirectory());
      return DiskBudget.measureFreeBytes(database.getDirectory()) >= workingBytes
          && (archiveDirectory == null
              || DiskBudget.measureFreeBytes(archiveDirectory) >= workingBytes);
    } catch (IOException exception) {
      throw new CompletionException(exception);
    }
  }

  private LogPosition syncLog(boolean isFlushed) {
    runOrFail(isFlushed ? this::sealSegment : () -> appendBatch(Map.of(), true));
    Map<LogSegment, Long> endOffsets = new HashMap<>();
    segments.forEach(segment -> endOffsets.put(segment, segment.endOffset));
    return new LogPosition(nextSequence - 1, endOffsets);
  }

  /** It runs on the flusher, so no segment is retired meanwhile. */
  private void writeCheckpoint(Path target, LogPosition position) {
    requireOpen();
    Map<LogSegment, Long> unflushed = position.endOffsets();
    unflushed.keySet().removeIf(segment -> segment.isRetired);
    try {
      requireCheckpointSpace(unflushed.values().stream().mapToLong(Long::longValue).sum());
      database.createCheckpoint(target, position.sequence());
      for (Map.Entry<LogSegment, Long> segment : unflushed.entrySet()) {
        segment.getKey().copyRecords(target, segment.getValue());
      }
    } catch (IOException exception) {
      throw new CompletionException(exception);
    }
  }

  /** RocksDB first flushes its memtables, which can start a compaction. */
  private void requireCheckpointSpace(long logBytes) throws IOException {
    long memtableBytes = database.sumProperty("rocksdb.cur-size-all-mem-tables");
    long requiredBytes =
        CHECKPOINT_MARGIN_BYTES
            + logBytes
            + memtableBytes
            + DiskBudget.getCompactionBytes(limits, database.getTableBytes() + memtableBytes);
    long freeBytes = DiskBudget.measureFreeBytes(database.getDirectory());
    if (freeBytes < requiredBytes) {
      throw new IOException(
          "the volume of store=%s has free_bytes=%d, and needs %d. Free some space, or stop the process and repeat the backup"
              .formatted(database.getDirectory(), freeBytes, requiredBytes));
    }
  }

  /** Deletes ledger's rows of {@link Table#LEDGER_TABLES}, those of all earlier batches too. */
  CompletableFuture<Void> purgeLedger(int ledger) {
    return CompletableFuture.runAsync(() -> runOrFail(this::sealSegment), writer)
        .thenRunAsync(
            () -> {
              if (!isClosed) {
                runOrFail(() -> database.purgeLedger(ledger));
              }
            },
            flusher);
  }

  /** Returns the size of the stored rows, without preallocated space. */
  long getStoredBytes() {
    return database.getTableBytes()
        + database.getArchiveBytes().values().stream().mapToLong(Long::longValue).sum()
        + segments.stream().mapToLong(segment -> segment.endOffset).sum();
  }

  /** Estimates the size of each ledger that has a log, without the archive files of format 3. */
  Map<Integer, Long> estimateLedgerBytes() {
    // A flush moves rows from segments to database, so the opposite order would count them nowhere.
    List<LogSegment> unflushedSegments = List.copyOf(segments);
    Map<Integer, Long> archiveBytes = database.getArchiveBytes();
    Map<Integer, Long> sizes = new TreeMap<>();
    visitRows(
        Table.LOG_STATE.createKey(0),
        Table.LOG_STATE.createKey(Integer.MAX_VALUE),
        (key, _) -> {
          int ledger = ByteBuffer.wrap(key).getInt(1);
          sizes.put(
              ledger,
              archiveBytes.getOrDefault(ledger, 0L)
                  + database.estimateRowBytes(ledger)
                  + countUnflushedBytes(unflushedSegments, ledger));
          return true;
        });
    return sizes;
  }

  private static long countUnflushedBytes(List<LogSegment> unflushedSegments, int ledger) {
    long byteCount = 0;
    for (LogSegment segment : unflushedSegments) {
      for (Table table : Table.LEDGER_TABLES) {
        for (LogSegment.Extent extent :
            segment.extents.subMap(table.createKey(ledger), table.createKey(ledger + 1)).values()) {
          byteCount += Math.max(0, extent.length());
        }
      }
    }
    return byteCount;
  }

  /** Runs task unless one has failed. Throws the first failure in a CompletionException. */
  private void runOrFail(IoTask task) {
    if (failure == null) {
      try {
        task.runTask();
        return;
      } catch (Throwable error) {
        Throwable cause =
            error instanceof IOException exception
                ? new UncheckedIOException(
                    "store=" + database.getDirectory() + " failed: " + exception.getMessage(),
                    exception)
                : error;
        if (failure == null) {
          failure = cause;
          failureListener.accept(cause);
        }
      }
    }
    throw new CompletionException(failure);
  }

  /** Leaves the unflushed segments to the next start. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    writer.close();
    flusher.close();
    log.close();
    database.close();
  }
}
