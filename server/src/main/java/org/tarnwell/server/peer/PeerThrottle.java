package org.tarnwell.server.peer;

import java.util.concurrent.TimeUnit;
import org.tarnwell.replication.call.FairQueue;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Shares a tenth of the core loop's time, round-robin, among the connections of all peers that take
 * part in no ledger. Such keys cost nothing, so a budget per key would bound nothing. A connection
 * stops reading while its frames wait here. Confined to the core loop.
 */
final class PeerThrottle {
  /** Each nanosecond of work delays the next throttled frame by this many. */
  static final int DELAY_FACTOR = 10;

  /** Charged at least, for signature checks and writes that a frame causes in later events. */
  static final long MIN_COST_NANOS = 200_000;

  /** How much idle time may be spent at once. */
  static final long MAX_CREDIT_NANOS = 20_000_000;

  /** Bounds the delay after the process was paused during an event. */
  private static final long MAX_DELAY_NANOS = 10_000_000_000L;

  private final CoreLoop loop;
  private final PeerScheduler scheduler;
  private final FairQueue<PeerConnection, Runnable> queues = new FairQueue<>();
  private long nextEventNanos = System.nanoTime();
  private boolean timerArmed;

  PeerThrottle(CoreLoop loop, PeerScheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /** Returns whether connection is throttled, or its earlier events still wait. */
  boolean isThrottling(PeerConnection connection) {
    return connection.isThrottled() || queues.getCount(connection) > 0;
  }

  void addEvent(PeerConnection connection, Runnable event) {
    if (connection.isOpen()) {
      // Frames from before the peer was throttled come first.
      queues.addValue(connection, () -> scheduler.runAfterEvents(connection, event), 1);
      armTimer();
    }
  }

  /** Runs the waiting events of every connection that is no longer throttled. */
  void releaseEvents() {
    for (PeerConnection connection : queues.listKeys()) {
      if (!connection.isThrottled()) {
        queues.removeKey(connection).forEach(Runnable::run);
      }
    }
  }

  void discardEvents(PeerConnection connection) {
    queues.removeKey(connection);
  }

  private void armTimer() {
    if (!timerArmed && !queues.isEmpty()) {
      timerArmed = true;
      long delayNanos = Math.max(0, nextEventNanos - System.nanoTime());
      loop.runAfter(delayNanos, TimeUnit.NANOSECONDS, this::runDueEvents);
    }
  }

  private void runDueEvents() {
    long nowNanos = System.nanoTime();
    nextEventNanos = nowNanos + Math.max(nextEventNanos - nowNanos, -MAX_CREDIT_NANOS);
    while (!queues.isEmpty() && nextEventNanos - nowNanos <= 0) {
      Runnable event = queues.removeNext();
      long startNanos = System.nanoTime();
      event.run();
      long costNanos = Math.max(MIN_COST_NANOS, System.nanoTime() - startNanos);
      nextEventNanos += Math.min(DELAY_FACTOR * costNanos, MAX_DELAY_NANOS);
    }
    timerArmed = false;
    armTimer();
  }
}
