package org.tarnwell.server.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.tarnwell.replication.storage.Table;

/**
 * Proves that both column families hold the same batches, without a gap. They are flushed
 * independently, and RocksDB does not notice the loss of a log file that only one of them needs.
 *
 * <p>In each family, batch n adds row n and deletes row n - 1, except that batch 1 adds row 0,
 * which stays. So an intact family has rows 0 and n, a gap leaves a third row, and a lost first
 * batch leaves no row 0. A store without any row is new, or was written by 0.3.0 or earlier.
 */
final class BatchCounter {
  /** By family. Each starts with a byte whose keys are in the other family, so no read finds it. */
  private static final List<byte[]> PREFIXES = List.of(Table.HEADER.createKey(-1), new byte[] {2});

  private final List<ColumnFamilyHandle> families;
  private long batchCount;

  /** Throws {@link CorruptStoreException} if one of the first two families lacks a batch. */
  BatchCounter(Path directory, RocksDB rocks, List<ColumnFamilyHandle> families)
      throws RocksDBException {
    this.families = families;
    List<Long> indexRows = listRows(rocks, 0);
    List<Long> pointerRows = listRows(rocks, 1);
    batchCount = indexRows.isEmpty() ? 0 : indexRows.getLast();
    if (!indexRows.equals(pointerRows)
        || !(indexRows.isEmpty() || indexRows.equals(List.of(0L, batchCount)))) {
      throw new CorruptStoreException(
          directory,
          "a *.log or MANIFEST file has lost batches: the column families have batch numbers %s and %s"
              .formatted(indexRows, pointerRows),
          null);
    }
  }

  private List<Long> listRows(RocksDB rocks, int familyIndex) throws RocksDBException {
    byte[] prefix = PREFIXES.get(familyIndex);
    List<Long> numbers = new ArrayList<>();
    try (RocksIterator iterator = rocks.newIterator(families.get(familyIndex))) {
      for (iterator.seek(prefix);
          iterator.isValid() && hasPrefix(iterator.key(), prefix);
          iterator.next()) {
        numbers.add(ByteBuffer.wrap(iterator.key()).getLong(prefix.length));
      }
      iterator.status();
    }
    return numbers;
  }

  private static boolean hasPrefix(byte[] key, byte[] prefix) {
    return Arrays.mismatch(key, prefix) == prefix.length;
  }

  /** Returns whether key, of the default column family, belongs to the counter. */
  static boolean isCounterKey(byte[] key) {
    return hasPrefix(key, PREFIXES.getFirst());
  }

  /** Adds the rows of the next batch. No later batch may be written unless this one is. */
  void countBatch(WriteBatch writes) throws RocksDBException {
    for (int familyIndex = 0; familyIndex < PREFIXES.size(); familyIndex++) {
      ColumnFamilyHandle family = families.get(familyIndex);
      if (batchCount == 0) {
        writes.put(family, createKey(familyIndex, 0), new byte[0]);
      } else {
        writes.delete(family, createKey(familyIndex, batchCount));
      }
      writes.put(family, createKey(familyIndex, batchCount + 1), new byte[0]);
    }
    batchCount++;
  }

  private static byte[] createKey(int familyIndex, long number) {
    byte[] prefix = PREFIXES.get(familyIndex);
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }
}
