package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * A node's core thread, which runs events in their order of arrival. An event executes at one
 * instant of the event loop, and the thread then stays busy for the time that was charged to it.
 */
final class SimulatedThread {
  /** The time constant of the server's load average. */
  private static final double LOAD_TIME_CONSTANT_MICROS = 1e6;

  private final EventLoop loop;
  private final BooleanSupplier isRunnable;
  private final ArrayDeque<Runnable> queuedEvents = new ArrayDeque<>();
  private boolean isInEvent;
  private boolean isWakeupScheduled;
  private long busyUntilMicros;

  /** The load average at busyUntilMicros. */
  private double load;

  private long elapsedMicros;

  /** The part of elapsedMicros that went to the kernel, to other threads or to the host. */
  private long machineMicros;

  SimulatedThread(EventLoop loop, BooleanSupplier isRunnable) {
    this.loop = loop;
    this.isRunnable = isRunnable;
  }

  /** Returns the time charged to the running event so far, or 0 between events. */
  long getElapsedMicros() {
    return elapsedMicros;
  }

  /** Returns for how much longer the last event keeps the thread busy. */
  long getBusyMicros() {
    return busyUntilMicros - loop.getTimeMicros();
  }

  void chargeTime(long micros) {
    elapsedMicros += isInEvent ? micros : 0;
  }

  /** Charges {@link MachineCosts}, of which a server's load shows about half. */
  void chargeMachineTime(long micros) {
    chargeTime(micros);
    machineMicros += isInEvent ? micros : 0;
  }

  int getLoadPercent() {
    return (int) Math.round(100 * load * computeDecay(loop.getTimeMicros() - busyUntilMicros));
  }

  void submitEvent(Runnable event) {
    queuedEvents.add(event);
    runQueuedEvents();
  }

  /** Call it when the thread has become runnable again. */
  void runQueuedEvents() {
    while (!isInEvent && !queuedEvents.isEmpty() && isRunnable.getAsBoolean()) {
      if (loop.getTimeMicros() < busyUntilMicros) {
        scheduleWakeup();
        return;
      }
      runEvent(queuedEvents.removeFirst());
    }
  }

  private void runEvent(Runnable event) {
    isInEvent = true;
    event.run();
    isInEvent = false;
    if (elapsedMicros > 0) {
      double startLoad = load * computeDecay(loop.getTimeMicros() - busyUntilMicros);
      load =
          (1 - (1 - startLoad) * computeDecay(elapsedMicros - machineMicros / 2))
              * computeDecay(machineMicros / 2);
      machineMicros = 0;
      busyUntilMicros = loop.getTimeMicros() + elapsedMicros;
      elapsedMicros = 0;
    }
  }

  private void scheduleWakeup() {
    if (!isWakeupScheduled) {
      isWakeupScheduled = true;
      loop.scheduleTask(
          busyUntilMicros - loop.getTimeMicros(),
          () -> {
            isWakeupScheduled = false;
            runQueuedEvents();
          });
    }
  }

  private static double computeDecay(long micros) {
    return StrictMath.exp(-Math.max(0, micros) / LOAD_TIME_CONSTANT_MICROS);
  }
}
