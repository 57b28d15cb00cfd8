package org.tarnwell.server.node;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Starts waiting calls in short slices. Queues get equal time, round-robin, and so do the clients
 * within a queue; one client's calls start oldest first. Confined to the core loop.
 */
final class CallScheduler implements CoreLoop.BackgroundWork {
  private static final long SLICE_NANOS = 2_000_000;
  private static final long QUANTUM_NANOS = 500_000;

  /** A submission's main cost, its signature check, comes after the slice. */
  private static final int QUANTUM_CALLS = 128;

  /** A call that waits. Exactly one of the methods runs. */
  interface Task {
    void startCall();

    void expireCall();
  }

  private record QueuedTask(Task task, long arrivalNanos) {}

  private final LongSupplier nanoClock;
  private final ArrayDeque<Queue> activeQueues = new ArrayDeque<>();

  CallScheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The calls of one class for one ledger. */
  final class Queue {
    private final long maxWaitNanos;
    private final BooleanSupplier paused;
    private final SequencedMap<Object, ArrayDeque<QueuedTask>> tasksByClient =
        new LinkedHashMap<>();
    private boolean isActive;

    /** A task expires after maxWaitNanos. Otherwise none starts while paused holds. */
    Queue(long maxWaitNanos, BooleanSupplier paused) {
      this.maxWaitNanos = maxWaitNanos;
      this.paused = paused;
    }

    /** Returns false, without effect, if client's oldest task has used half of its time. */
    boolean offerTask(Object client, Task task, long nowNanos) {
      ArrayDeque<QueuedTask> tasks = tasksByClient.computeIfAbsent(client, _ -> new ArrayDeque<>());
      if (!tasks.isEmpty() && nowNanos - tasks.element().arrivalNanos() > maxWaitNanos / 2) {
        return false;
      }
      tasks.add(new QueuedTask(task, nowNanos));
      if (!isActive) {
        isActive = true;
        activeQueues.add(this);
      }
      return true;
    }

    private boolean isRunnable(long nowNanos) {
      return !paused.getAsBoolean()
          || isExpired(tasksByClient.firstEntry().getValue().element(), nowNanos);
    }

    private boolean isExpired(QueuedTask queued, long nowNanos) {
      return nowNanos - queued.arrivalNanos() > maxWaitNanos;
    }

    private void runQuantum(long startNanos) {
      Map.Entry<Object, ArrayDeque<QueuedTask>> client = tasksByClient.firstEntry();
      ArrayDeque<QueuedTask> tasks = client.getValue();
      boolean isPaused = paused.getAsBoolean();
      int startedCount = 0;
      do {
        if (isExpired(tasks.element(), startNanos)) {
          tasks.remove().task().expireCall();
        } else if (isPaused) {
          break;
        } else {
          startedCount++;
          tasks.remove().task().startCall();
        }
      } while (!tasks.isEmpty()
          && startedCount < QUANTUM_CALLS
          && nanoClock.getAsLong() - startNanos < QUANTUM_NANOS);
      if (tasks.isEmpty()) {
        tasksByClient.remove(client.getKey());
      } else {
        tasksByClient.putLast(client.getKey(), tasks);
      }
    }
  }

  /** Returns the longest wait of a call that is next in its queue. */
  long getDelayNanos() {
    long nowNanos = nanoClock.getAsLong();
    long oldestNanos = nowNanos;
    for (Queue queue : activeQueues) {
      oldestNanos =
          Math.min(
              oldestNanos, queue.tasksByClient.firstEntry().getValue().element().arrivalNanos());
    }
    return nowNanos - oldestNanos;
  }

  @Override
  public boolean hasRunnableWork() {
    for (Queue queue : activeQueues) {
      if (queue.isRunnable(nanoClock.getAsLong())) {
        return true;
      }
    }
    return false;
  }

  /** Serves each client of each queue for at most one quantum. */
  @Override
  public void runSlice() {
    long startNanos = nanoClock.getAsLong();
    int quantumCount = 0;
    for (Queue queue : activeQueues) {
      quantumCount = Math.max(quantumCount, queue.tasksByClient.size());
    }
    quantumCount *= activeQueues.size();
    for (long nowNanos = startNanos;
        quantumCount-- > 0 && !activeQueues.isEmpty() && nowNanos - startNanos < SLICE_NANOS;
        nowNanos = nanoClock.getAsLong()) {
      Queue queue = activeQueues.remove();
      queue.runQuantum(nowNanos);
      queue.isActive = !queue.tasksByClient.isEmpty();
      if (queue.isActive) {
        activeQueues.add(queue);
      }
    }
  }
}
