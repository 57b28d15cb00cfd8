package org.tarnwell.protocol;

import java.util.function.IntConsumer;

/**
 * Runs the parts of one computation and waits for them. The parts write disjoint data, so the
 * result does not depend on their number or order (journal/parallel-hashing.md).
 */
public interface Workers {
  /** Runs everything as one part, on the calling thread. */
  Workers INLINE =
      new Workers() {
        @Override
        public int countParts(int itemCount) {
          return 1;
        }

        @Override
        public void runTasks(int taskCount, IntConsumer task) {
          for (int index = 0; index < taskCount; index++) {
            task.accept(index);
          }
        }
      };

  /** Returns into how many parts, at least 1, to split items of a few hashes each. */
  int countParts(int itemCount);

  /** Passes each index below taskCount to task, on any threads and in any order. */
  void runTasks(int taskCount, IntConsumer task);
}
