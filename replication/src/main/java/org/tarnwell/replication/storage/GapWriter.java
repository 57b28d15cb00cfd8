package org.tarnwell.replication.storage;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.replication.host.Store;

/**
 * Fills a log's gap, newest first. Rows are stored as they arrive. Their index entries collect in
 * memory, and the log's backfillHeight follows only with the run that holds them.
 */
public final class GapWriter {
  /** 4 MB of memory. A larger run would save merges. */
  private static final int RUN_ENTRIES = 1 << 17;

  private final Store store;
  private final LedgerLog log;
  private final long gapVersion;
  private IndexEntries entries = new IndexEntries(1);

  /** The buffer of the previous run. Each new one would be copied into the old generation. */
  private IndexEntries previousEntries = new IndexEntries(1);

  private boolean hasUnindexedRows;
  private long height;
  private int blockIndex;
  private Hash hash;

  public GapWriter(Store store, LedgerLog log) {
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
    part.storeRows(store);
    entries.copyEntries(part.entries);
    hasUnindexedRows = true;
    blockIndex = part.getNextBlock();
    if (blockIndex == 0) {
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
   * once they are stored.
   */
  public void startRun(Runnable listener) {
    LocationIndex index = log.getIndex().getLocations();
    if (!hasUnindexedRows || !index.canStoreEntries()) {
      return;
    }
    long runHeight = height;
    Hash runHash = hash;
    index.storeEntries(
        entries,
        () -> {
          if (isValid()) {
            log.setBackfillHeight(runHeight, runHash);
            listener.run();
          }
        });
    IndexEntries reused = previousEntries;
    previousEntries = entries;
    entries = reused;
    entries.clearEntries();
    hasUnindexedRows = false;
  }
}
