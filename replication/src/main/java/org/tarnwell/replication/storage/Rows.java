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

  public <T> @Nullable T find(Class<T> type, byte[] key) {
    byte[] value = store.get(key);
    return value == null ? null : Encoding.decode(type, value);
  }

  public <T> void put(Class<T> type, byte[] key, T value) {
    store.put(key, Encoding.encode(type, value));
  }

  public void delete(byte[] key) {
    store.delete(key);
  }

  /** Returns up to limit values with fromKey <= key < toKey. */
  public <T> List<T> scan(Class<T> type, byte[] fromKey, byte[] toKey, int limit) {
    List<T> values = new ArrayList<>();
    for (Store.Row row : store.scan(fromKey, toKey, limit)) {
      values.add(Encoding.decode(type, row.value().getArray()));
    }
    return values;
  }
}
