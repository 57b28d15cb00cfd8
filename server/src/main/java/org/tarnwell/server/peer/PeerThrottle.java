package org.tarnwell.server.peer;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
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
  private final SequencedMap<PeerConnection, Queue<Runnable>> queues = new LinkedHashMap<>();
  private long nextEventNanos = System.nanoTime();
  private boolean timerArmed;

  PeerThrottle(CoreLoop loop) {
    this.loop = loop;
  }

  /** Runs event now, unless connection is throttled or its earlier events still wait. */
  void submitEvent(PeerConnection connection, Runnable event) {
    if (!connection.isThrottled() && (queues.isEmpty() || !queues.containsKey(connection))) {
      event.run();
    } else if (connection.isOpen()) {
      queues.computeIfAbsent(connection, _ -> new ArrayDeque<>()).add(event);
      armTimer();
    }
  }

  /** Runs the waiting events of every connection that is no longer throttled. */
  void releaseEvents() {
    for (PeerConnection connection : List.copyOf(queues.keySet())) {
      if (!connection.isThrottled()) {
        Objects.requireNonNull(queues.remove(connection)).forEach(Runnable::run);
      }
    }
  }

  void discardEvents(PeerConnection connection) {
    queues.remove(connection);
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
      Map.Entry<PeerConnection, Queue<Runnable>> first = queues.pollFirstEntry();
      Runnable event = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        queues.putLast(first.getKey(), first.getValue());
      }
      long startNanos = System.nanoTime();
      event.run();
      long costNanos = Math.max(MIN_COST_NANOS, System.nanoTime() - startNanos);
      nextEventNanos += Math.min(DELAY_FACTOR * costNanos, MAX_DELAY_NANOS);
    }
    timerArmed = false;
    armTimer();
  }
}
