package org.tarnwell.replication.replica;

/**
 * The least interval between small updates while a participant with few cores is under load. Such a
 * machine spends most of its CPU time on the fixed cost of updates (journal/tiny-updates.md).
 */
final class SmallMachineInterval {
  /** Up to this load per core, the interval is 0. */
  private static final int IDLE_LOAD_PERCENT = 5;

  /** From this load per core on, the interval is MAX_LATENCY_PERCENT of the commit latency. */
  private static final int FULL_LOAD_PERCENT = 20;

  private static final int MAX_LATENCY_PERCENT = 150;
  private static final long MAX_INTERVAL_MICROS = 100_000;

  /** This many entries amortize the fixed cost, so the interval falls to 0 as a queue nears it. */
  private static final int AMORTIZING_ENTRY_COUNT = 64;

  private int loadPerCorePercent;

  void clearLoads() {
    loadPerCorePercent = 0;
  }

  /** Adds the load of one participant's core thread. The arguments are only its claims. */
  void addLoad(int loadPercent, int coreCount) {
    loadPerCorePercent = Math.max(loadPerCorePercent, loadPercent / Math.max(1, coreCount));
  }

  /** latencyMicros is the commit latency without load. */
  long computeMicros(int entryCount, long latencyMicros) {
    int loadRange = FULL_LOAD_PERCENT - IDLE_LOAD_PERCENT;
    long fullMicros = Math.min(latencyMicros * MAX_LATENCY_PERCENT / 100, MAX_INTERVAL_MICROS);
    return fullMicros
        * Math.clamp(loadPerCorePercent - IDLE_LOAD_PERCENT, 0, loadRange)
        * Math.max(0, AMORTIZING_ENTRY_COUNT - entryCount)
        / ((long) loadRange * AMORTIZING_ENTRY_COUNT);
  }
}
