package org.tarnwell.replication.replica;

/**
 * Delays a small update so that further entries can join it, if a participant is busy. Most ledgers
 * have few entries, yet their updates take most of every machine's time (journal/linger.md).
 */
final class Linger {
  /** Up to this load of a thread, only a small machine makes entries linger. */
  private static final int FREE_LOAD_PERCENT = 25;

  /** Each such amount of further load adds one unloaded commit latency. */
  private static final int LOAD_PERCENT_PER_LATENCY = 28;

  /** Up to this load per core, a machine counts as idle. */
  private static final int IDLE_MACHINE_PERCENT = 6;

  /** From this load per core on, entries linger for at least one unloaded commit latency. */
  private static final int BUSY_MACHINE_PERCENT = 14;

  /** This many entries after the first halve the delay. */
  private static final int HALVING_ENTRY_COUNT = 8;

  /** Under load, reads wait at least this many unloaded commit latencies for an entry. */
  private static final int READ_LATENCY_COUNT = 2;

  private static final long MAX_DELAY_MICROS = 120_000;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** The delays of entries and of reads, as percentages of the unloaded commit latency. */
  private int entryDelayPercent;

  private int readDelayPercent;
  private long firstWorkAtMicros = NOT_WAITING;
  private long firstEntryAtMicros = NOT_WAITING;

  void clearLoads() {
    entryDelayPercent = 0;
    readDelayPercent = 0;
  }

  /** Raises the delays to those that one participant needs. The arguments are only its claims. */
  void addLoad(int loadPercent, int coreCount) {
    int threadPercent = Math.clamp(loadPercent, 0, 100);
    int threadDelayPercent = 100 * (threadPercent - FREE_LOAD_PERCENT) / LOAD_PERCENT_PER_LATENCY;
    int machineDelayPercent =
        Math.min(
            100,
            100
                * (threadPercent / Math.max(1, coreCount) - IDLE_MACHINE_PERCENT)
                / (BUSY_MACHINE_PERCENT - IDLE_MACHINE_PERCENT));
    entryDelayPercent =
        Math.max(entryDelayPercent, Math.max(threadDelayPercent, machineDelayPercent));
    int minReadDelayPercent =
        READ_LATENCY_COUNT * (threadDelayPercent > 0 ? 100 : machineDelayPercent);
    readDelayPercent = Math.max(readDelayPercent, Math.max(entryDelayPercent, minReadDelayPercent));
  }

  boolean hasEntry() {
    return firstEntryAtMicros != NOT_WAITING;
  }

  /**
   * Notes that work waits, and returns when it is due. Work without entries consists of reads.
   *
   * @param latencyMicros the commit latency without load
   */
  long updateDueMicros(long nowMicros, int entryCount, long latencyMicros) {
    long readDelayMicros = latencyMicros * readDelayPercent / 100;
    firstWorkAtMicros = Math.min(firstWorkAtMicros, nowMicros);
    long dueMicros = firstWorkAtMicros + Math.min(readDelayMicros, MAX_DELAY_MICROS);
    if (entryCount == 0) {
      return dueMicros;
    }
    firstEntryAtMicros = Math.min(firstEntryAtMicros, nowMicros);
    long delayMicros = Math.min(latencyMicros * entryDelayPercent / 100, MAX_DELAY_MICROS);
    return Math.min(
        dueMicros,
        firstEntryAtMicros
            + delayMicros * HALVING_ENTRY_COUNT / (HALVING_ENTRY_COUNT + entryCount - 1));
  }

  void onProposed() {
    firstWorkAtMicros = NOT_WAITING;
    firstEntryAtMicros = NOT_WAITING;
  }
}
