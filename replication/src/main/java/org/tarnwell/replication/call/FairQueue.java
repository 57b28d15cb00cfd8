package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Self-clocked fair queueing: each key gets an equal share of the cost of the removed values, and
 * one key's values leave in their order. With equal costs the keys take turns.
 */
public final class FairQueue<K, V> {
  private record Item<V>(V value, long cost) {}

  private final class Flow {
    final K key;
    final Queue<Item<V>> items = new ArrayDeque<>(2);

    /** The virtual time at which the first item finishes, or without one the last has. */
    long finishTime;

    /** Orders equal times by arrival. */
    long sequence;

    Flow(K key) {
      this.key = key;
    }
  }

  private final Map<K, Flow> flows = new HashMap<>();

  /** The flows that have items. */
  private final NavigableSet<Flow> schedule =
      new TreeSet<>(
          Comparator.<Flow>comparingLong(flow -> flow.finishTime)
              .thenComparingLong(flow -> flow.sequence));

  private long virtualTime;
  private long nextSequence;
  private int count;

  public int getCount() {
    return count;
  }

  public int getCount(K key) {
    Flow flow = count == 0 ? null : flows.get(key);
    return flow == null ? 0 : flow.items.size();
  }

  /** Returns the oldest value of key. */
  public @Nullable V findFirst(K key) {
    Flow flow = flows.get(key);
    return flow == null || flow.items.isEmpty() ? null : flow.items.element().value();
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public List<K> listKeys() {
    return schedule.stream().map(flow -> flow.key).toList();
  }

  /** cost may be 0 only if {@link #runNext} measures it. */
  public void addValue(K key, V value, long cost) {
    Flow flow = flows.computeIfAbsent(key, Flow::new);
    flow.items.add(new Item<>(value, cost));
    count++;
    if (flow.items.size() == 1) {
      scheduleFlow(flow);
    }
  }

  private void scheduleFlow(Flow flow) {
    flow.finishTime = Math.max(flow.finishTime, virtualTime) + flow.items.element().cost();
    flow.sequence = nextSequence++;
    schedule.add(flow);
  }

  /** The queue must not be empty. */
  public V removeNext() {
    Flow flow = schedule.removeFirst();
    virtualTime = flow.finishTime;
    V value = flow.items.remove().value();
    count--;
    if (flow.items.isEmpty()) {
      flows.remove(flow.key);
    } else {
      scheduleFlow(flow);
    }
    return value;
  }

  /**
   * Passes the next value to handler, which returns its cost. A key without values keeps that
   * charge until {@link #removeIdleKeys}.
   */
  public void runNext(ToLongFunction<V> handler) {
    K key = schedule.first().key;
    long cost = handler.applyAsLong(removeNext());
    Flow flow = flows.computeIfAbsent(key, Flow::new);
    boolean isScheduled = !flow.items.isEmpty() && schedule.remove(flow);
    flow.finishTime = Math.max(flow.finishTime, virtualTime) + cost;
    if (isScheduled) {
      schedule.add(flow);
    }
  }

  public void removeIdleKeys() {
    flows.values().removeIf(flow -> flow.items.isEmpty());
  }

  /** Removes the values of key, and returns them in order. */
  public List<V> removeKey(K key) {
    Flow flow = flows.remove(key);
    if (flow == null || flow.items.isEmpty()) {
      return List.of();
    }
    schedule.remove(flow);
    count -= flow.items.size();
    return flow.items.stream().map(Item::value).toList();
  }

  /** A key keeps its turn while it has a value. */
  public List<V> removeMatching(Predicate<V> filter) {
    List<V> removed = new ArrayList<>();
    for (Flow flow : List.copyOf(schedule)) {
      flow.items.removeIf(item -> filter.test(item.value()) && removed.add(item.value()));
      if (flow.items.isEmpty()) {
        schedule.remove(flow);
        flows.remove(flow.key);
      }
    }
    count -= removed.size();
    return removed;
  }
}
