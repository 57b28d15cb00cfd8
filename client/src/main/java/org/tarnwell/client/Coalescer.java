package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Groups concurrent items. An item that follows a quiet window is passed on at once, on its own
 * thread; the others wait for the window's end. After a window with a single item a doubling number
 * of items skips the wait, so that a sequential caller seldom waits. Thread-safe.
 */
final class Coalescer<T> {
  private static final int MAX_SKIP_COUNT = 64;

  private final Scheduler scheduler;
  private final LongSupplier windowNs;
  private final Consumer<List<T>> consumer;

  // Guarded by this.
  private List<T> waiting = List.of();
  private long windowEndNs = System.nanoTime();
  private int skipCount;
  private int remainingSkipCount;

  Coalescer(Scheduler scheduler, LongSupplier windowNs, Consumer<List<T>> consumer) {
    this.scheduler = scheduler;
    this.windowNs = windowNs;
    this.consumer = consumer;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void addItem(T item) {
    synchronized (this) {
      if (!waiting.isEmpty()) {
        waiting.add(item);
        return;
      }
      long nowNs = System.nanoTime();
      if (nowNs - windowEndNs < 0 && --remainingSkipCount < 0) {
        waiting = new ArrayList<>(List.of(item));
        scheduler.scheduleTask(windowEndNs - nowNs, this::flushItems);
        return;
      }
      windowEndNs = nowNs + windowNs.getAsLong();
    }
    consumer.accept(List.of(item));
  }

  private void flushItems() {
    List<T> items;
    synchronized (this) {
      items = waiting;
      waiting = List.of();
      windowEndNs = System.nanoTime() + windowNs.getAsLong();
      skipCount = items.size() > 1 ? 0 : Math.min(2 * skipCount + 1, MAX_SKIP_COUNT);
      remainingSkipCount = skipCount;
    }
    consumer.accept(items);
  }
}
