package org.tarnwell.replication.storage;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/** A store whose writes are all durable. */
public final class MemoryStore implements Store {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long readCount;

  public long getReadCount() {
    return readCount;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    readCount++;
    return rows.get(key);
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void deleteKey(byte[] key) {
    rows.remove(key);
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    readCount++;
    return rows.subMap(fromKey, toKey).entrySet().stream()
        .limit(limit)
        .map(row -> new Row(Bytes.wrapArray(row.getKey()), Bytes.wrapArray(row.getValue())))
        .toList();
  }
}
