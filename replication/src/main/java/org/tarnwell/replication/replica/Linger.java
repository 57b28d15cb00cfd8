package org.tarnwell.replication.replica;

/**
 * Delays a small update so that further entries can join it, if a participant is busy. Most ledgers
 * have few entries, yet their updates take most of every machine's time (journal/linger.md).
 */
final class Linger {
  /** Up to this load, no entry lingers. */
  private static final int FREE_LOAD_PERCENT = 25;

  /** Each such amount of further load adds one unloaded commit latency. */
  private static final int LOAD_PERCENT_PER_LATENCY = 28;

  /** This many entries after the first halve the delay. */
  private static final int HALVING_ENTRY_COUNT = 8;

  /** Reads wait at least this many unloaded commit latencies for an entry, once entries linger. */
  private static final int READ_LATENCY_COUNT = 2;

  private static final long MAX_DELAY_MICROS = 120_000;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private int loadPercent;
  private long firstWorkAtMicros = NOT_WAITING;
  private long firstEntryAtMicros = NOT_WAITING;

  /** Sets the load of the busiest participant, which is only its claim. */
  void setLoadPercent(int percent) {
    loadPercent = Math.clamp(percent, 0, 100);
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
    long delayMicros =
        latencyMicros * Math.max(0, loadPercent - FREE_LOAD_PERCENT) / LOAD_PERCENT_PER_LATENCY;
    long readDelayMicros =
        delayMicros == 0 ? 0 : Math.max(delayMicros, READ_LATENCY_COUNT * latencyMicros);
    firstWorkAtMicros = Math.min(firstWorkAtMicros, nowMicros);
    long dueMicros = firstWorkAtMicros + Math.min(readDelayMicros, MAX_DELAY_MICROS);
    if (entryCount == 0) {
      return dueMicros;
    }
    firstEntryAtMicros = Math.min(firstEntryAtMicros, nowMicros);
    delayMicros = Math.min(delayMicros, MAX_DELAY_MICROS);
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
