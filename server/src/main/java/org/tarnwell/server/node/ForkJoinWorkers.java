package org.tarnwell.server.node;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Workers;

/**
 * Shares a computation between the calling thread and the common pool. The caller takes the tasks
 * that no other thread has started, so busy cores delay it by one task at most.
 */
final class ForkJoinWorkers implements Workers {
  /** A smaller part takes less time than waking a thread. */
  private static final int MIN_PART_ITEMS = 128;

  private static final int MAX_PART_COUNT = 8;

  /** With fewer cores, signature checks occupy the others whenever updates are large. */
  private static final int MIN_CORE_COUNT = 4;

  private final int maxPartCount;

  ForkJoinWorkers(int coreCount) {
    maxPartCount = coreCount < MIN_CORE_COUNT ? 1 : Math.min(coreCount, MAX_PART_COUNT);
  }

  @Override
  public int countParts(int itemCount) {
    return Math.clamp(itemCount / MIN_PART_ITEMS, 1, maxPartCount);
  }

  @Override
  public void runTasks(int taskCount, IntConsumer task) {
    if (taskCount == 1) {
      task.accept(0);
    } else {
      IntStream.range(0, taskCount).parallel().forEach(task);
    }
  }
}
