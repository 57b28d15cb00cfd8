package org.tarnwell.lab.simulator.runtime;

import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.tarnwell.protocol.Workers;

/**
 * Splits even small computations, and runs their tasks in a seeded order on the calling thread.
 * Replicas then disagree if a result depends on either.
 */
final class ShuffledWorkers implements Workers {
  private static final int MAX_PART_COUNT = 4;

  private final SplittableRandom random;

  ShuffledWorkers(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public int countParts(int itemCount) {
    return 1 + random.nextInt(Math.clamp(itemCount, 1, MAX_PART_COUNT));
  }

  @Override
  public void runTasks(int taskCount, IntConsumer task) {
    int[] indexes = new int[taskCount];
    for (int index = 0; index < taskCount; index++) {
      int position = random.nextInt(index + 1);
      indexes[index] = indexes[position];
      indexes[position] = index;
    }
    for (int index : indexes) {
      task.accept(index);
    }
  }
}
