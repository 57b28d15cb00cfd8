package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Self-clocked fair queueing: each key gets an equal share of the cost of the removed values, and
 * one key's values leave in their order.
 */
final class FairQueue<K, V> {
  private record Item<K, V>(K key, V value, long finishTime) {}

  private final PriorityQueue<Item<K, V>> items =
      new PriorityQueue<>(Comparator.comparingLong(Item::finishTime));

  /** The finish time of each key's last queued value. */
  private final Map<K, Long> finishTimes = new HashMap<>();

  private long virtualTime;

  int getCount() {
    return items.size();
  }

  /** cost must be positive. */
  void addValue(K key, V value, long cost) {
    long finishTime = Math.max(virtualTime, finishTimes.getOrDefault(key, 0L)) + cost;
    finishTimes.put(key, finishTime);
    items.add(new Item<>(key, value, finishTime));
  }

  V removeNext() {
    Item<K, V> item = items.remove();
    virtualTime = item.finishTime();
    finishTimes.remove(item.key(), item.finishTime());
    return item.value();
  }

  List<V> removeMatching(Predicate<V> filter) {
    List<Item<K, V>> removed = new ArrayList<>();
    items.removeIf(item -> filter.test(item.value()) && removed.add(item));
    removed.forEach(item -> finishTimes.remove(item.key(), item.finishTime()));
    return removed.stream().map(Item::value).toList();
  }
}
