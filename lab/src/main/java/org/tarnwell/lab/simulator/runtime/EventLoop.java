package org.tarnwell.lab.simulator.runtime;

import java.util.PriorityQueue;

/** Runs tasks in virtual time. Tasks that are due at the same time run in scheduling order. */
public final class EventLoop {
  public static final int BLOCK_INTERVAL_MS = 10_000;
  public static final long BLOCK_MICROS = BLOCK_INTERVAL_MS * 1000L;

  /** No correct run comes near this count, so exceeding it means a message or timer loop. */
  private static final long MAX_EVENTS_PER_BLOCK = 1_000_000;

  private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long maxEventsPerBlock = MAX_EVENTS_PER_BLOCK;
  private long timeMicros;
  private long scheduledCount;
  private long intervalStartMicros;
  private long intervalEventCount;

  public static long convertBlocksToMicros(double blocks) {
    return (long) (blocks * BLOCK_MICROS);
  }

  public long getTimeMicros() {
    return timeMicros;
  }

  /** Returns the number of events so far, which is equal in two runs of one seed. */
  public long getScheduledCount() {
    return scheduledCount;
  }

  void removeEventLimit() {
    maxEventsPerBlock = Long.MAX_VALUE;
  }

  public void scheduleTask(long delayMicros, Runnable task) {
    events.add(new Event(timeMicros + Math.max(0, delayMicros), scheduledCount++, task));
  }

  public void scheduleAfterBlocks(double blocks, Runnable task) {
    scheduleTask(convertBlocksToMicros(blocks), task);
  }

  /** Runs every event that is due within durationMicros. */
  public void runFor(long durationMicros) {
    long endMicros = timeMicros + durationMicros;
    while (!events.isEmpty() && events.peek().timeMicros() <= endMicros) {
      Event event = events.remove();
      timeMicros = event.timeMicros();
      if (timeMicros - intervalStartMicros >= BLOCK_MICROS) {
        intervalStartMicros = timeMicros;
        intervalEventCount = 0;
      }
      if (++intervalEventCount > maxEventsPerBlock) {
        throw new InvariantViolation(
            "BoundedWork", "more than %d events in one block interval", MAX_EVENTS_PER_BLOCK);
      }
      event.task().run();
    }
    timeMicros = endMicros;
  }
}
