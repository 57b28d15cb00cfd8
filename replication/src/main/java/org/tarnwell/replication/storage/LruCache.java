package org.tarnwell.replication.storage;

import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A map that evicts its least recently used entry beyond a fixed capacity. */
final class LruCache<K, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(4, 0.75f, true);
  private final int capacity;

  LruCache(int capacity) {
    this.capacity = capacity;
  }

  @Nullable V findValue(K key) {
    return entries.get(key);
  }

  /** Returns the cached value, or else that of loader, which is cached unless it is null. */
  @Nullable V loadValue(K key, Supplier<@Nullable V> loader) {
    V value = entries.get(key);
    if (value == null) {
      value = loader.get();
      if (value != null) {
        putValue(key, value);
      }
    }
    return value;
  }

  void putValue(K key, V value) {
    entries.put(key, value);
    if (entries.size() > capacity) {
      entries.pollFirstEntry();
    }
  }

  void clearEntries() {
    entries.clear();
  }
}
