package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.LatencyHistogram;
import org.tarnwell.server.runtime.Log;

/**
 * The loop's {@link Store}: a write buffer over a {@link StorageEngine}. Between events the buffer
 * goes to the engine as one atomic batch; while that is in flight the next batch collects. Reads
 * consult both batches, then the engine. Any storage error stops the loop, and no callback runs
 * after it.
 */
public final class RocksStore implements Store, AutoCloseable {
  /** Writes that nobody syncs are handed over at this size or age. */
  private static final int WRITE_THRESHOLD_BYTES = 1 << 20;

  private static final long SLOW_SYNC_NANOS = 100_000_000;

  private static final int WRITE_DELAY_MS = 1000;

  /** Past this size the core thread waits for the disk, which pushes back on every socket. */
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private record Batch(
      NavigableMap<byte[], byte[]> writes,
      List<Runnable> callbacks,
      long startNanos,
      CompletableFuture<Void> written) {}

  /** Aborts the reader of {@link #readUnlessDamaged}. */
  private static final class DamagedRowException extends RuntimeException {
    private final byte[] key;

    DamagedRowException(byte[] key, RuntimeException cause) {
      super(cause);
      this.key = key;
    }
  }

  private final CoreLoop loop;
  private final StorageEngine engine;
  private final QuarantinedStores quarantined;
  private final DiskMonitor diskMonitor;
  private final Store tolerantView = new TolerantView();
  private final LatencyHistogram syncLatency = new LatencyHistogram();
  private NavigableMap<byte[], byte[]> writes = createWriteMap();
  private Set<byte[]> unloggedKeys = createKeySet();
  private List<Runnable> callbacks = new ArrayList<>();
  private @Nullable Batch inFlight;
  private long bufferedBytes;
  private boolean commitRequested;
  private boolean timerArmed;
  private boolean writesOverdue;

  private boolean unsyncedInEngine;
  private final Map<Integer, Long> damageCounts = new ConcurrentHashMap<>();
  private volatile String lastToleratedDamage = "";
  private int abortableReaderCount;

  /** Opens or creates the store; throws {@link CorruptStoreException} if synced data is damaged. */
  public RocksStore(Path directory, ResourceLimits limits, CoreLoop loop) throws IOException {
    this.loop = loop;
    quarantined = new QuarantinedStores(directory, loop);
    try {
      engine = new StorageEngine(directory, limits, loop::reportFailure);
      diskMonitor = new DiskMonitor(directory, limits, engine, quarantined);
    } catch (StoreRefusedException refusal) {
      throw refusal;
    } catch (IOException exception) {
      throw new UncheckedIOException("store=" + directory + " failed: " + exception, exception);
    }
  }

  private static NavigableMap<byte[], byte[]> createWriteMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  private static Set<byte[]> createKeySet() {
    return new TreeSet<>(Arrays::compareUnsigned);
  }

  /** Returns whether nothing has ever been written. */
  public boolean isEmpty() {
    return writes.isEmpty() && inFlight == null && engine.isEmpty();
  }

  public long getTableBytes() {
    return engine.getDatabase().getTableBytes();
  }

  /** Returns the native memory of the write buffers and the cache. */
  public long getMemoryBytes() {
    return engine.getDatabase().getMemoryBytes();
  }

  /** Returns for how long the disk has been writing the current batch, or zero. */
  public Duration getWriteDelay() {
    return Duration.ofNanos(
        inFlight == null || inFlight.written().isDone()
            ? 0
            : System.nanoTime() - inFlight.startNanos());
  }

  public LatencyHistogram getSyncLatency() {
    return syncLatency;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return readValue(key, false);
  }

  private byte @Nullable [] readValue(byte[] key, boolean isTolerant) {
    byte[] value = writes.get(key);
    if (value == null && inFlight != null) {
      value = inFlight.writes().get(key);
    }
    if (value != null) {
      return Database.isTombstone(value) ? null : value;
    }
    try {
      return engine.readValue(key);
    } catch (RuntimeException exception) {
      handleReadFailure(exception, key, isTolerant);
      return null;
    }
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    writes.put(key, value);
    unloggedKeys.remove(key);
    bufferedBytes += key.length + value.length + ENTRY_OVERHEAD_BYTES;
    if (bufferedBytes >= WRITE_THRESHOLD_BYTES) {
      requestCommit();
    }
    if (!timerArmed) {
      timerArmed = true;
      loop.runAfter(
          WRITE_DELAY_MS,
          TimeUnit.MILLISECONDS,
          () -> {
            timerArmed = false;
            writesOverdue = !writes.isEmpty();
            requestCommit();
          });
    }
  }

  @Override
  public void putUnloggedValue(byte[] key, byte[] value) {
    // A logged write that this one replaces must still reach the log.
    boolean replacesLoggedWrite = writes.containsKey(key) && !unloggedKeys.contains(key);
    putValue(key, value);
    if (!replacesLoggedWrite) {
      unloggedKeys.add(key);
    }
  }

  @Override
  public BooleanSupplier flushUnloggedValues() {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    syncWrites(
        () -> {
          var _ = engine.flushUnloggedRows().thenAccept(flushed::complete);
        });
    return flushed::isDone;
  }

  @Override
  public void deleteKey(byte[] key) {
    putValue(key, Database.TOMBSTONE);
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    return scanRows(fromKey, toKey, limit, false);
  }

  private List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit, boolean isTolerant) {
    List<Row> rows = new ArrayList<>();
    if (limit <= 0 || Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return rows;
    }
    NavigableMap<byte[], byte[]> overlay = createWriteMap();
    if (inFlight != null) {
      overlay.putAll(inFlight.writes().subMap(fromKey, toKey));
    }
    overlay.putAll(writes.subMap(fromKey, toKey));
    try {
      engine.visitRows(
          fromKey,
          toKey,
          (key, value) -> {
            overlay.putIfAbsent(key, value);
            moveRows(overlay.headMap(key, true), rows, limit);
            return rows.size() < limit;
          });
    } catch (RuntimeException exception) {
      handleReadFailure(exception, fromKey, isTolerant);
      return rows;
    }
    moveRows(overlay, rows, limit);
    return rows;
  }

  private static void moveRows(NavigableMap<byte[], byte[]> source, List<Row> rows, int limit) {
    while (rows.size() < limit && !source.isEmpty()) {
      Map.Entry<byte[], byte[]> entry = source.pollFirstEntry();
      if (!Database.isTombstone(entry.getValue())) {
        rows.add(new Row(Bytes.wrapArray(entry.getKey()), Bytes.wrapArray(entry.getValue())));
      }
    }
  }

  /**
   * Unless the failure is tolerated, stops the loop even if the state machine catches it.
   * Thread-safe with isTolerant.
   */
  private void handleReadFailure(RuntimeException exception, byte[] key, boolean isTolerant) {
    if ((!isTolerant && abortableReaderCount == 0)
        || !(exception instanceof CorruptStoreException)
        || !Table.isArchiveKey(key)) {
      loop.reportFailure(exception);
      throw exception;
    }
    if (key.length >= Table.PREFIX_BYTES) {
      damageCounts.merge(ByteBuffer.wrap(key).getInt(1), 1L, Long::sum);
    }
    String damage = String.valueOf(exception.getMessage());
    if (!damage.equals(lastToleratedDamage)) {
      lastToleratedDamage = damage;
      Log.logWarning(
          "store_corrupt", damage + "; the node keeps its store, and its peers serve that update");
    }
    if (!isTolerant) {
      throw new DamagedRowException(key, exception);
    }
  }

  @Override
  public <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    byte[] damagedKey;
    abortableReaderCount++;
    try {
      return reader.get();
    } catch (DamagedRowException damage) {
      damagedKey = damage.key;
    } finally {
      abortableReaderCount--;
    }
    return onDamage.apply(damagedKey);
  }

  @Override
  public RuntimeException createMissingRowException(byte[] key) {
    RuntimeException exception = createLossException(key);
    handleReadFailure(exception, key, false);
    return exception;
  }

  private CorruptStoreException createLossException(byte[] key) {
    return new CorruptStoreException(
        engine.getDatabase().getDirectory(), "key=" + Bytes.wrapArray(key) + " is missing", null);
  }

  @Override
  public Store getTolerantView() {
    return tolerantView;
  }

  @Override
  public long getDamageCount(int ledger) {
    return damageCounts.getOrDefault(ledger, 0L);
  }

  /** Returns a view for one task of {@code NodeHost.runInBackground}. Thread-safe. */
  public Store createBackgroundView() {
    return new BackgroundView();
  }

  @Override
  public List<Store> listQuarantinedStores() {
    return quarantined.listStores();
  }

  @Override
  public boolean isBacklogged() {
    return bufferedBytes >= WRITE_THRESHOLD_BYTES || engine.isFlushBehind();
  }

  @Override
  public DiskLevel getDiskLevel() {
    return diskMonitor.getLevel();
  }

  public Path getDirectory() {
    return engine.getDatabase().getDirectory();
  }

  /** Returns null unless the archive has a volume of its own. */
  public @Nullable VolumeSpace findArchiveSpace() {
    return diskMonitor.findArchiveSpace();
  }

  public DiskUsage measureUsage() {
    try {
      return diskMonitor.measureUsage();
    } catch (CorruptStoreException exception) {
      loop.reportFailure(exception);
      throw exception;
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The engine reports its failure to the loop.
  public void purgeLedger(int ledger) {
    syncWrites(() -> engine.purgeLedger(ledger));
  }

  private final class TolerantView implements ReadOnlyStore {
    @Override
    public byte @Nullable [] getValue(byte[] key) {
      return readValue(key, true);
    }

    @Override
    public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
      return scanRows(fromKey, toKey, limit, true);
    }
  }

  /** Omits the write buffer, and neither fills the shared cache nor lets it hide damage. */
  private final class BackgroundView implements ReadOnlyStore {
    private final GroupCache cache = new GroupCache();

    @Override
    public byte @Nullable [] getValue(byte[] key) {
      try {
        return engine.readValue(key, cache);
      } catch (RuntimeException exception) {
        tolerateDamage(exception, key);
        return null;
      }
    }

    @Override
    public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
      List<Row> rows = new ArrayList<>();
      try {
        if (limit > 0 && Arrays.compareUnsigned(fromKey, toKey) < 0) {
          engine.visitRows(
              fromKey,
              toKey,
              cache,
              (key, value) ->
                  rows.add(new Row(Bytes.wrapArray(key), Bytes.wrapArray(value)))
                      && rows.size() < limit);
        }
      } catch (RuntimeException exception) {
        tolerateDamage(exception, fromKey);
      }
      return rows;
    }

    @Override
    public RuntimeException createMissingRowException(byte[] key) {
      return createLossException(key);
    }

    private void tolerateDamage(RuntimeException exception, byte[] key) {
      handleReadFailure(exception, key, true);
      // A repair skips the rows that the loop can read.
      engine.getDatabase().getSharedCache().clearGroups();
    }

    @Override
    public long getDamageCount(int ledger) {
      return RocksStore.this.getDamageCount(ledger);
    }
  }

  /** Runs callback as a later event, in order, once all earlier writes are durable. */
  public void syncWrites(Runnable callback) {
    if (writes.isEmpty()
        && callbacks.isEmpty()
        && inFlight != null
        && !inFlight.callbacks().isEmpty()) {
      inFlight.callbacks().add(callback);
    } else {
      callbacks.add(callback);
      requestCommit();
    }
  }

  @Override
  public void syncBlocking() {
    finishBatch();
    callbacks.add(() -> {});
    commitWrites();
    finishBatch();
  }

  /**
   * Copies the store, with all earlier writes, to a new directory. callback gets null on success.
   */
  public void createCheckpoint(Path target, Consumer<@Nullable IOException> callback) {
    syncWrites(
        () ->
            runOnCompletion(
                engine.createCheckpoint(target),
                error ->
                    callback.accept(
                        error == null ? null : new IOException(error.getMessage(), error))));
  }

  /** Runs listener on the loop, with the failure of future or null. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void runOnCompletion(
      CompletableFuture<Void> future, Consumer<@Nullable Throwable> listener) {
    future.whenComplete(
        (_, error) ->
            loop.postEvent(() -> listener.accept(error == null ? null : error.getCause())));
  }

  private void requestCommit() {
    if (!commitRequested) {
      commitRequested = true;
      loop.runBeforeFlush(
          () -> {
            commitRequested = false;
            commitWrites();
          });
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void commitWrites() {
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      finishBatch();
    }
    boolean sync = !callbacks.isEmpty();
    if (inFlight != null || !(sync || writesOverdue || bufferedBytes >= WRITE_THRESHOLD_BYTES)) {
      return;
    }
    if (writes.isEmpty() && !unsyncedInEngine) {
      callbacks.forEach(loop::deferEvent);
      callbacks.clear();
      return;
    }
    Batch batch =
        new Batch(
            writes, callbacks, System.nanoTime(), engine.writeBatch(writes, unloggedKeys, sync));
    inFlight = batch;
    writes = createWriteMap();
    unloggedKeys = createKeySet();
    callbacks = new ArrayList<>();
    bufferedBytes = 0;
    writesOverdue = false;
    unsyncedInEngine = !sync;
    // The listener must not retain the writes: during a start, no loop runs it.
    CompletableFuture<Void> written = batch.written();
    runOnCompletion(
        written,
        _ -> {
          if (inFlight != null && inFlight.written() == written) {
            finishBatch();
          }
        });
  }

  /** Waits for the batch in flight, if any, and queues its callbacks. */
  private void finishBatch() {
    Batch batch = inFlight;
    if (batch == null) {
      return;
    }
    try {
      batch.written().join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
    inFlight = null;
    if (!batch.callbacks().isEmpty()) {
      long elapsedNanos = System.nanoTime() - batch.startNanos();
      syncLatency.recordNanos(elapsedNanos);
      if (elapsedNanos >= SLOW_SYNC_NANOS) {
        Log.logWarning("slow_sync", "duration_ms=" + elapsedNanos / 1_000_000);
      }
      batch.callbacks().forEach(loop::deferEvent);
    }
    requestCommit();
  }

  /** Discards buffered writes, which may be part of an event that failed. */
  @Override
  public void close() throws IOException {
    engine.close();
    quarantined.close();
  }
}
