package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Timers that may fire up to a sixteenth of their delay late. Those due together share one precise
 * timer, so setting and cancelling one costs no heap operation and wakes no thread. Thread-safe.
 */
final class CoarseTimers {
  private static final long MAX_RESOLUTION_NS = 1 << 24;

  private final ObjLongConsumer<Runnable> preciseScheduler;
  private final Map<Long, List<Timer>> timersByDueNs = new ConcurrentHashMap<>();

  /** One scheduled task. */
  static final class Timer {
    private volatile @Nullable Runnable task;

    private Timer(Runnable task) {
      this.task = task;
    }

    void cancelTimer() {
      task = null;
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
    timersByDueNs.compute(
        timeNs | (resolutionNs - 1),
        (dueNs, existing) -> {
          List<Timer> timers = existing;
          if (timers == null) {
            timers = new ArrayList<>(1);
            preciseScheduler.accept(() -> fireTimers(dueNs), dueNs - nowNs);
          }
          timers.add(timer);
          return timers;
        });
    return timer;
  }

  private void fireTimers(long dueNs) {
    // Unlike remove, compute waits for the insertion that scheduled this call.
    List<Timer> due = new ArrayList<>();
    timersByDueNs.compute(
        dueNs,
        (_, timers) -> {
          due.addAll(Objects.requireNonNull(timers));
          return null;
        });
    for (Timer timer : due) {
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
