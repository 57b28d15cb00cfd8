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

  /** Up to this many clients, with up to this many calls each, are no backlog worth refusing. */
  private static final int MAX_SMALL_BACKLOG = 16;

  /** A call that waits. Exactly one of the methods runs. */
  interface Task {
    void startCall();

    void expireCall();
  }

  /** A task that joined a small backlog waits for other work, which a refusal would not shorten. */
  private record QueuedTask(Task task, long arrivalNanos, boolean isInSmallBacklog) {}

  /** A client's tasks, and the time since which it has waited for its turn. */
  private record ClientTasks(ArrayDeque<QueuedTask> tasks, long sinceNanos) {}

  private final LongSupplier nanoClock;
  private final ArrayDeque<Queue> activeQueues = new ArrayDeque<>();

  CallScheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The calls of one class for one ledger. */
  final class Queue {
    private final long maxWaitNanos;
    private final BooleanSupplier paused;
    private final SequencedMap<Object, ClientTasks> tasksByClient = new LinkedHashMap<>();
    private boolean isActive;

    /**
     * No task starts while paused holds. One expires after maxWaitNanos, unless its backlog was
     * small and may start.
     */
    Queue(long maxWaitNanos, BooleanSupplier paused) {
      this.maxWaitNanos = maxWaitNanos;
      this.paused = paused;
    }

    /** Returns false, without effect, if client's backlog is large and half expired. */
    boolean offerTask(Object client, Task task, long nowNanos) {
      ArrayDeque<QueuedTask> tasks =
          tasksByClient
              .computeIfAbsent(client, _ -> new ClientTasks(new ArrayDeque<>(), nowNanos))
              .tasks();
      boolean isSmall =
          tasks.size() < MAX_SMALL_BACKLOG && tasksByClient.size() <= MAX_SMALL_BACKLOG;
      if (!isSmall
          && !tasks.isEmpty()
          && nowNanos - tasks.element().arrivalNanos() > maxWaitNanos / 2) {
        return false;
      }
      tasks.add(new QueuedTask(task, nowNanos, isSmall));
      if (!isActive) {
        isActive = true;
        activeQueues.add(this);
      }
      return true;
    }

    /** Returns whether the next client has waited for its turn for half of a task's time. */
    boolean isTurnOverdue(long nowNanos) {
      return !tasksByClient.isEmpty()
          && nowNanos - tasksByClient.firstEntry().getValue().sinceNanos() > maxWaitNanos / 2;
    }

    private boolean isRunnable(long nowNanos) {
      return !paused.getAsBoolean()
          || isExpired(tasksByClient.firstEntry().getValue().tasks().element(), nowNanos);
    }

    private boolean isExpired(QueuedTask queued, long nowNanos) {
      return nowNanos - queued.arrivalNanos() > maxWaitNanos;
    }

    /** A client that runs out of tasks leaves the rest of the quantum to the next one. */
    private void runQuantum(long startNanos) {
      boolean isPaused = paused.getAsBoolean();
      int startedCount = 0;
      boolean isQuantumOver = false;
      while (!isQuantumOver && !tasksByClient.isEmpty()) {
        Map.Entry<Object, ClientTasks> client = tasksByClient.firstEntry();
        ArrayDeque<QueuedTask> tasks = client.getValue().tasks();
        if (isExpired(tasks.element(), startNanos)
            && (isPaused || !tasks.element().isInSmallBacklog())) {
          tasks.remove().task().expireCall();
        } else if (isPaused) {
          return;
        } else {
          startedCount++;
          tasks.remove().task().startCall();
        }
        isQuantumOver =
            startedCount >= QUANTUM_CALLS || nanoClock.getAsLong() - startNanos >= QUANTUM_NANOS;
        if (tasks.isEmpty()) {
          tasksByClient.remove(client.getKey());
        } else if (isQuantumOver && !isPaused) {
          tasksByClient.putLast(client.getKey(), new ClientTasks(tasks, startNanos));
        }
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
              oldestNanos,
              queue.tasksByClient.firstEntry().getValue().tasks().element().arrivalNanos());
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

  /** Gives each queue at most as many quanta as the fullest one has clients. */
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
