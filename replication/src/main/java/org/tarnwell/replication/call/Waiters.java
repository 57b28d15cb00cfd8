package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;

/** Calls that wait for an event with some key, each until its deadline. */
final class Waiters<K, V> {
  /** One waiting call. */
  record Waiter<V>(V value, Consumer<Answer> reply, long deadlineMicros) {}

  private final Map<K, List<Waiter<V>>> byKey = new LinkedHashMap<>();
  private int count;

  void addWaiter(K key, Waiter<V> waiter) {
    byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(waiter);
    count++;
  }

  /** Removes and returns the calls that wait for key. */
  List<Waiter<V>> takeWaiters(@Nullable K key) {
    List<Waiter<V>> waiters = key == null || count == 0 ? null : byKey.remove(key);
    if (waiters == null) {
      return List.of();
    }
    count -= waiters.size();
    return waiters;
  }

  int getCount() {
    return count;
  }

  List<K> listKeys() {
    return List.copyOf(byKey.keySet());
  }

  /** Answers with problem the calls whose deadline is at or before timeMicros. */
  void failWaiters(long timeMicros, Answer.Problem problem) {
    List<Waiter<V>> expired = new ArrayList<>();
    for (Iterator<List<Waiter<V>>> lists = byKey.values().iterator(); lists.hasNext(); ) {
      List<Waiter<V>> waiters = lists.next();
      waiters.removeIf(waiter -> waiter.deadlineMicros() <= timeMicros && expired.add(waiter));
      if (waiters.isEmpty()) {
        lists.remove();
      }
    }
    count -= expired.size();
    expired.forEach(waiter -> waiter.reply().accept(problem));
  }
}
