package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Timers that may fire up to a sixteenth of their delay late. Those due together share one precise
 * timer, so setting and cancelling one costs no heap operation and wakes no thread. Thread-safe.
 */
@SuppressWarnings("ReferenceEquality")
final class CoarseTimers {
  private static final long MAX_RESOLUTION_NS = 1 << 24;

  /** The content of a bucket that has fired, and accepts no timer. */
  private static final Timer FIRED = new Timer(null);

  private final ObjLongConsumer<Runnable> preciseScheduler;

  /** The newest timer of each due time, by {@link #computeKey}. It links to the earlier ones. */
  private final Map<Long, AtomicReference<@Nullable Timer>> buckets = new ConcurrentHashMap<>();

  /** One scheduled task. */
  static final class Timer {
    private volatile @Nullable Runnable task;
    private @Nullable Timer earlier;

    private Timer(@Nullable Runnable task) {
      this.task = task;
    }

    void cancelTimer() {
      task = null;
    }

    /** A caller that keeps this timer must not keep the tasks of the others. */
    private @Nullable Timer removeEarlier() {
      Timer removed = earlier;
      earlier = null;
      return removed;
    }
  }

  /** preciseScheduler runs a task on another thread after a delay in nanoseconds. */
  CoarseTimers(ObjLongConsumer<Runnable> preciseScheduler) {
    this.preciseScheduler = preciseScheduler;
  }

  /** Runs task no earlier than timeNs, a value of {@link System#nanoTime}. */
  Timer scheduleAt(long timeNs, Runnable task) {
    long nowNs = System.nanoTime();
    long resolutionNs = Long.highestOneBit(Math.clamp((timeNs - nowNs) / 16, 1, MAX_RESOLUTION_NS));
    Timer timer = new Timer(task);
    long dueNs = timeNs | (resolutionNs - 1);
    Long key = computeKey(dueNs);
    while (true) {
      AtomicReference<@Nullable Timer> bucket = buckets.get(key);
      if (bucket == null) {
        timer.earlier = null;
        AtomicReference<@Nullable Timer> created = new AtomicReference<>(timer);
        if (buckets.putIfAbsent(key, created) == null) {
          preciseScheduler.accept(() -> fireTimers(key, created), dueNs - nowNs);
          return timer;
        }
      } else {
        Timer newest = bucket.get();
        timer.earlier = newest;
        if (newest != FIRED && bucket.compareAndSet(newest, timer)) {
          return timer;
        }
      }
    }
  }

  /** Due times share their low bits, and so would share a bin of the map. It is a bijection. */
  private static long computeKey(long dueNs) {
    return dueNs * 0x9e3779b97f4a7c15L;
  }

  private void fireTimers(Long key, AtomicReference<@Nullable Timer> bucket) {
    buckets.remove(key);
    List<Timer> due = new ArrayList<>();
    for (Timer timer = bucket.getAndSet(FIRED); timer != null; timer = timer.removeEarlier()) {
      if (timer.task != null) {
        due.add(timer);
      }
    }
    for (Timer timer : due.reversed()) {
      Runnable task = timer.task;
      if (task != null) {
        try {
          task.run();
        } catch (RuntimeException failure) {
          // The remaining timers hold the deadlines of other calls.
          Thread thread = Thread.currentThread();
          thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
        }
      }
    }
  }
}
