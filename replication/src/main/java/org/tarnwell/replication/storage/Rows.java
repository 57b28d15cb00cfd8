package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.host.Store;

/** Typed access to a {@link Store}. */
public final class Rows {
  private final Store store;

  public Rows(Store store) {
    this.store = store;
  }

  public <T> @Nullable T findRow(Class<T> type, byte[] key) {
    byte[] value = store.getValue(key);
    return value == null ? null : Encoding.decodeValue(type, value);
  }

  public boolean hasRow(byte[] key) {
    return store.getValue(key) != null;
  }

  public <T> void putRow(Class<T> type, byte[] key, T value) {
    store.putValue(key, Encoding.encodeValue(type, value));
  }

  public void deleteRow(byte[] key) {
    store.deleteKey(key);
  }

  /** Returns up to limit values with fromKey <= key < toKey. */
  public <T> List<T> scanRows(Class<T> type, byte[] fromKey, byte[] toKey, int limit) {
    List<T> values = new ArrayList<>();
    for (Store.Row row : store.scanRange(fromKey, toKey, limit)) {
      values.add(Encoding.decodeValue(type, row.value().getArray()));
    }
    return values;
  }
}
