package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/**
 * A sorted map of byte strings. Most of a node's writes append to the rows of one table and ledger,
 * and those take constant time and 8 bytes, which makes runs of millions of updates feasible.
 */
final class SortedRows {
  private static final int PREFIX_BYTES = 5;

  /** The rows whose keys share a prefix. */
  private static final class Partition {
    /** The keys that were the highest when first written. A deleted one has a null value. */
    final List<byte[]> keys = new ArrayList<>(1);

    final List<byte @Nullable []> values = new ArrayList<>(1);
    final TreeMap<byte[], byte[]> insertedRows = new TreeMap<>(Arrays::compareUnsigned);

    /** Returns what {@link Collections#binarySearch} does, and tries the last key first. */
    int findIndex(byte[] key) {
      int order = keys.isEmpty() ? 1 : Arrays.compareUnsigned(key, keys.getLast());
      if (order >= 0) {
        return order == 0 ? keys.size() - 1 : -keys.size() - 1;
      }
      return Collections.binarySearch(keys, key, Arrays::compareUnsigned);
    }
  }

  private final Map<Long, Partition> partitions = new HashMap<>();
  private final NavigableMap<Long, Partition> sortedPartitions = new TreeMap<>();

  byte @Nullable [] findValue(byte[] key) {
    Partition partition = partitions.get(getPrefix(key));
    if (partition == null) {
      return null;
    }
    int index = partition.findIndex(key);
    return index >= 0 ? partition.values.get(index) : partition.insertedRows.get(key);
  }

  /** Returns the previous value. A null value deletes the row. */
  byte @Nullable [] replaceValue(byte[] key, byte @Nullable [] value) {
    Partition partition = partitions.computeIfAbsent(getPrefix(key), this::createPartition);
    int index = partition.findIndex(key);
    if (index >= 0) {
      return partition.values.set(index, value);
    }
    if (value == null) {
      return partition.insertedRows.remove(key);
    }
    if (-index - 1 < partition.keys.size()) {
      return partition.insertedRows.put(key, value);
    }
    partition.keys.add(key);
    partition.values.add(value);
    return null;
  }

  /** Returns up to limit rows with fromKey <= key < toKey. */
  List<Store.Row> listRows(byte[] fromKey, byte[] toKey, int limit) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return List.of();
    }
    List<Store.Row> rows = new ArrayList<>();
    for (Partition partition :
        sortedPartitions.subMap(getPrefix(fromKey), true, getPrefix(toKey), true).values()) {
      TreeMap<byte[], byte[]> merged = new TreeMap<>(Arrays::compareUnsigned);
      int found = partition.findIndex(fromKey);
      for (int index = found >= 0 ? found : -found - 1;
          index < partition.keys.size()
              && merged.size() < limit
              && Arrays.compareUnsigned(partition.keys.get(index), toKey) < 0;
          index++) {
        byte[] value = partition.values.get(index);
        if (value != null) {
          merged.put(partition.keys.get(index), value);
        }
      }
      partition.insertedRows.subMap(fromKey, toKey).entrySet().stream()
          .limit(limit)
          .forEach(row -> merged.put(row.getKey(), row.getValue()));
      merged.entrySet().stream()
          .limit((long) limit - rows.size())
          .forEach(
              row ->
                  rows.add(
                      new Store.Row(
                          Bytes.wrapArray(row.getKey()), Bytes.wrapArray(row.getValue()))));
      if (rows.size() == limit) {
        break;
      }
    }
    return rows;
  }

  void addRows(SortedRows source) {
    for (Partition partition : source.sortedPartitions.values()) {
      for (int index = 0; index < partition.keys.size(); index++) {
        replaceValue(partition.keys.get(index), partition.values.get(index));
      }
      partition.insertedRows.forEach(this::replaceValue);
    }
  }

  private Partition createPartition(long prefix) {
    Partition partition = new Partition();
    sortedPartitions.put(prefix, partition);
    return partition;
  }

  private static long getPrefix(byte[] key) {
    long prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = prefix << 8 | (index < key.length ? Byte.toUnsignedInt(key[index]) : 0);
    }
    // The gap keeps Long.hashCode from folding the table byte onto the id.
    return (prefix >>> 32) << 52 | (prefix & 0xFFFF_FFFFL);
  }
}
