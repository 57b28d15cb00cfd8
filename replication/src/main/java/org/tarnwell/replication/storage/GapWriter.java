package org.tarnwell.replication.storage;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.replication.host.Store;

/**
 * Fills a log's gap, newest first. Rows are stored as they arrive, outside the write-ahead log.
 * Their index entries collect in memory. The log's backfillHeight follows only once the rows are
 * flushed and a run holds the entries.
 */
public final class GapWriter {
  /** 4 MB of memory. A larger run would save merges. */
  private static final int RUN_ENTRIES = 1 << 17;

  /** The state of the gap after a run. */
  private record Progress(long height, Hash hash, BooleanSupplier isFlushed) {}

  private final Store store;
  private final LedgerLog log;
  private final long gapVersion;
  private final boolean logsAllRows;
  private IndexEntries entries = new IndexEntries(1);

  /** The buffer of the previous run. Each new one would be copied into the old generation. */
  private IndexEntries previousEntries = new IndexEntries(1);

  /** That of the stored runs which the log's state does not show yet, oldest first. */
  private final ArrayDeque<Progress> pending = new ArrayDeque<>();

  private boolean hasUnindexedRows;
  private long height;
  private int blockIndex;
  private Hash hash;

  public GapWriter(Store store, LedgerLog log) {
    this(store, log, false);
  }

  /** With logsAllRows, a sync of store suffices, and {@link #commitProgress} awaits no flush. */
  public GapWriter(Store store, LedgerLog log, boolean logsAllRows) {
    this.logsAllRows = logsAllRows;
    this.store = store;
    this.log = log;
    gapVersion = log.getGapVersion();
    height = log.getState().backfillHeight();
    hash = log.getState().backfillHash();
  }

  /** Returns false once a snapshot or a rollback has replaced the gap. */
  public boolean isValid() {
    return gapVersion == log.getGapVersion();
  }

  /** Returns the height of the next part, or 0 if all are stored. */
  public long getHeight() {
    return height;
  }

  public int getBlockIndex() {
    return blockIndex;
  }

  public boolean isNext(UpdatePart part) {
    return height > 0 && part.getHash().equals(hash) && part.getFirstBlock() == blockIndex;
  }

  /** part must be the next. */
  public void storePart(UpdatePart part) {
    // The page may raise the certified height to this update, which must then survive a crash.
    part.visitRows(
        !logsAllRows && height < log.getState().certifiedHeight()
            ? store::putUnloggedValue
            : store::putValue);
    entries.copyEntries(part.entries);
    hasUnindexedRows = true;
    blockIndex = part.getNextBlock();
    if (blockIndex == 0) {
      if (height - 1 == log.getState().backfillFloor()) {
        log.verifyGapFloor(part.getHeader().parent());
      }
      height = height - 1 > log.getState().backfillFloor() ? height - 1 : 0;
      hash = part.getHeader().parent();
    }
  }

  /** Returns whether {@link #startRun} should precede the next part. */
  public boolean isRunDue() {
    return hasUnindexedRows && (height == 0 || entries.getCount() >= RUN_ENTRIES);
  }

  /**
   * Hands the collected entries to the index's maintenance, unless that is behind. listener runs
   * once they are stored, and should call {@link #commitProgress}.
   */
  public void startRun(Runnable listener) {
    LocationIndex index = log.getIndex().getLocations();
    if (!hasUnindexedRows || !index.canStoreEntries()) {
      return;
    }
    Progress progress =
        new Progress(height, hash, logsAllRows ? () -> true : store.flushUnloggedValues());
    index.storeEntries(
        entries,
        () -> {
          if (isValid()) {
            pending.add(progress);
            listener.run();
          }
        });
    IndexEntries reused = previousEntries;
    previousEntries = entries;
    entries = reused;
    entries.clearEntries();
    hasUnindexedRows = false;
  }

  /** Lowers the log's backfillHeight for the runs whose rows are flushed. The gap must be valid. */
  public void commitProgress() {
    while (!pending.isEmpty() && pending.getFirst().isFlushed().getAsBoolean()) {
      Progress progress = pending.removeFirst();
      log.setBackfillHeight(progress.height(), progress.hash());
    }
  }

  /** Returns whether {@link #commitProgress} waits for the store. */
  public boolean hasPendingProgress() {
    return !pending.isEmpty();
  }
}
