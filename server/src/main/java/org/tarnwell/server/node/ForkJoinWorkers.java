package org.tarnwell.server.node;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Workers;

/**
 * Shares a computation between the calling thread and the common pool. The caller takes the tasks
 * that no other thread has started, so busy cores delay it by one task at most.
 */
final class ForkJoinWorkers implements Workers {
  /**
   * Parts take half as much CPU again. Updates grow to this size only while their ledger's serial
   * work is the limit (journal/hashing-stage.md).
   */
  private static final int MIN_SPLIT_ITEMS = 1536;

  private static final int MAX_PART_COUNT = 8;

  /** With fewer cores, signature checks occupy the others whenever updates are large. */
  private static final int MIN_CORE_COUNT = 8;

  private final boolean hasSpareCores;

  ForkJoinWorkers(int coreCount) {
    hasSpareCores = coreCount >= MIN_CORE_COUNT;
  }

  @Override
  public int countParts(int itemCount) {
    return hasSpareCores && itemCount >= MIN_SPLIT_ITEMS ? MAX_PART_COUNT : 1;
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
