package org.tarnwell.server.runtime;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A queue for each key. The keys take turns. */
public final class RoundRobinQueue<K, V> {
  private final SequencedMap<K, ArrayDeque<V>> queues = new LinkedHashMap<>();

  public boolean isEmpty() {
    return queues.isEmpty();
  }

  public boolean containsKey(K key) {
    return !queues.isEmpty() && queues.containsKey(key);
  }

  public List<K> listKeys() {
    return List.copyOf(queues.keySet());
  }

  public void addValue(K key, V value) {
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(value);
  }

  /** Removes the oldest value of the key whose turn it is. The queue must not be empty. */
  public V removeNext() {
    Map.Entry<K, ArrayDeque<V>> first = queues.pollFirstEntry();
    V value = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queues.putLast(first.getKey(), first.getValue());
    }
    return value;
  }

  /** Removes the values of key, and returns them in order. */
  public Collection<V> removeKey(K key) {
    ArrayDeque<V> values = queues.remove(key);
    return values == null ? List.of() : values;
  }
}
