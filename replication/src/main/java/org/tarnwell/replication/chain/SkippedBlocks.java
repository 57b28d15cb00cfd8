package org.tarnwell.replication.chain;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The heights that checkpoints have replaced, and those of them whose extracts each ledger has
 * fetched since. What a node has once held it never lacks again, so it can always replay its log.
 */
final class SkippedBlocks {
  /** The result of {@link #findFirstMissing} if nothing is missing. */
  static final long NONE = 0;

  private static final int SKIPPED_ROW = 21;
  private static final int FETCHED_ROWS = 22;

  private final Rows rows;
  private final Map<Integer, HeightRanges> fetchedByLedger = new HashMap<>();
  private HeightRanges skipped;

  SkippedBlocks(Rows rows) {
    this.rows = rows;
    this.skipped = readRanges(Table.BLOCK.createKey(SKIPPED_ROW));
  }

  void addSkipped(long fromHeight, long throughHeight) {
    skipped = skipped.withRange(fromHeight, throughHeight);
    rows.putRow(HeightRanges.class, Table.BLOCK.createKey(SKIPPED_ROW), skipped);
  }

  void addFetched(int ledger, long fromHeight, long throughHeight) {
    HeightRanges fetched = getFetched(ledger).withRange(fromHeight, throughHeight);
    fetchedByLedger.put(ledger, fetched);
    rows.putRow(HeightRanges.class, Table.BLOCK.createKey(FETCHED_ROWS, ledger), fetched);
  }

  /** Returns the lowest height within the inclusive bounds whose extract ledger lacks. */
  long findFirstMissing(int ledger, long fromHeight, long throughHeight) {
    long firstMissing = NONE;
    for (HeightRanges.Range range : skipped.ranges().reversed()) {
      if (range.throughHeight() < fromHeight) {
        break;
      }
      long height = getFetched(ledger).findFirstAbsent(Math.max(fromHeight, range.fromHeight()));
      if (height <= Math.min(throughHeight, range.throughHeight())) {
        firstMissing = height;
      }
    }
    return firstMissing;
  }

  private HeightRanges getFetched(int ledger) {
    return fetchedByLedger.computeIfAbsent(
        ledger, _ -> readRanges(Table.BLOCK.createKey(FETCHED_ROWS, ledger)));
  }

  private HeightRanges readRanges(byte[] key) {
    return Objects.requireNonNullElse(rows.findRow(HeightRanges.class, key), HeightRanges.EMPTY);
  }
}
