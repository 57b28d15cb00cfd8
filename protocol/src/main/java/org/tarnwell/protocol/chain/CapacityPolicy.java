package org.tarnwell.protocol.chain;

import java.util.List;

/**
 * A network's capacity classes. An operator or a ledger without a record has class 0.
 *
 * @param classes what a node of each class carries on all its ledgers together, in ascending order
 * @param minPoolSize the least number of candidates among which the chain draws a seat
 * @param windowBlocks the period over which members average a ledger's rate
 */
public record CapacityPolicy(List<Load> classes, int minPoolSize, int windowBlocks) {
  public static final int MAX_CLASS_COUNT = 4;
  public static final int DEFAULT_MIN_POOL_SIZE = 32;
  public static final int DEFAULT_WINDOW_BLOCKS = 30;
  public static final int MAX_WINDOW_BLOCKS = 8640;

  /** A ledger fits a class if this many such ledgers do, because every node holds several. */
  public static final int LEDGERS_PER_NODE = 4;

  /** A load below this share of class 0 is not worth a transaction. */
  private static final double MIN_REPORTED_UTILIZATION = 1.0 / 32;

  /** Within one class, a load is reported again once it has grown by this factor. */
  private static final double MIN_REPORTED_GROWTH = 1.25;

  /** Throws IllegalArgumentException unless the chain may adopt this policy. */
  public void checkValues() {
    if (classes.isEmpty() || classes.size() > MAX_CLASS_COUNT) {
      throw new IllegalArgumentException(
          "classCount=" + classes.size() + " must be within 1.." + MAX_CLASS_COUNT);
    }
    Load previous = new Load(1, 1);
    for (Load capacity : classes) {
      if (!capacity.computeMaximum(previous).equals(capacity)) {
        throw new IllegalArgumentException(
            "each class must carry at least 1, and as much as the class before it: classes="
                + classes);
      }
      previous = capacity;
    }
    if (minPoolSize < 2 || windowBlocks < 1 || windowBlocks > MAX_WINDOW_BLOCKS) {
      throw new IllegalArgumentException(
          "expected minPoolSize=%d >= 2 and windowBlocks=%d within 1..%d"
              .formatted(minPoolSize, windowBlocks, MAX_WINDOW_BLOCKS));
    }
  }

  public int getHighestClass() {
    return classes.size() - 1;
  }

  /** Returns the lowest class that a ledger with load fits, or else the highest. */
  public int computeRequiredClass(Load load) {
    for (int index = 0; index < getHighestClass(); index++) {
      if (load.computeUtilization(classes.get(index)) * LEDGERS_PER_NODE <= 1) {
        return index;
      }
    }
    return getHighestClass();
  }

  /** Returns whether the chain should raise a ledger's recorded load to measured. */
  public boolean isSignificantGrowth(Load recorded, Load measured) {
    Load smallest = classes.getFirst();
    return computeRequiredClass(measured) > computeRequiredClass(recorded)
        || hasGrown(recorded.entryRate(), measured.entryRate(), smallest.entryRate())
        || hasGrown(recorded.entryCount(), measured.entryCount(), smallest.entryCount());
  }

  private static boolean hasGrown(long recorded, long measured, long capacity) {
    return measured > recorded * MIN_REPORTED_GROWTH
        && measured >= capacity * MIN_REPORTED_UTILIZATION;
  }
}
