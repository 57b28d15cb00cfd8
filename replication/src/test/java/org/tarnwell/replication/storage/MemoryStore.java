package org.tarnwell.replication.storage;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/** A store whose writes are all durable. */
public final class MemoryStore implements Store {
  private static final class DamagedRowException extends RuntimeException {
    final byte[] key;

    DamagedRowException(byte[] key) {
      super("a read of the damaged row with key=" + Arrays.toString(key) + " stops the node");
      this.key = key;
    }
  }

  private final Set<Bytes> damagedKeys = new HashSet<>();
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long readCount;

  public long getReadCount() {
    return readCount;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    readCount++;
    if (damagedKeys.contains(Bytes.wrapArray(key))) {
      throw new DamagedRowException(key);
    }
    return rows.get(key);
  }

  /** Returns the keys for which {@link #getValue} throws. */
  public Set<Bytes> getDamagedKeys() {
    return damagedKeys;
  }

  @Override
  public <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    try {
      return reader.get();
    } catch (DamagedRowException damage) {
      return onDamage.apply(damage.key);
    }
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
