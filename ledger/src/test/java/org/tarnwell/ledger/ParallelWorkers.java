package org.tarnwell.ledger;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Workers;

/** Runs tasks on real threads, in parts of at least minPartItems. */
record ParallelWorkers(int maxPartCount, int minPartItems) implements Workers {
  @Override
  public int countParts(int itemCount) {
    return Math.clamp(itemCount / minPartItems, 1, maxPartCount);
  }

  @Override
  public void runTasks(int taskCount, IntConsumer task) {
    IntStream.range(0, taskCount).parallel().forEach(task);
  }
}
