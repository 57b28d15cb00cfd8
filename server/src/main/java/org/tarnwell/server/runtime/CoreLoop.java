package org.tarnwell.server.runtime;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The thread that owns the state machine and, on a small machine, all sockets. One turn polls the
 * sockets, which handles peer messages at once, runs deferred events, flushes, and then runs one
 * bounded slice of client work. Create it on the thread that will call {@link #runUntilStopped};
 * methods belong to that thread unless they say otherwise. A {@link SecondaryLoop} runs another.
 */
public final class CoreLoop implements AutoCloseable {
  /** How long deferred events, or posted ones, may run before the sockets are polled again. */
  private static final long DEFERRED_BUDGET_NANOS = 2_000_000;

  /** An event that takes this long delays every ledger on the node, and is logged. */
  private static final long SLOW_EVENT_MS = 100;

  /** Work that yields to peer traffic. */
  public interface BackgroundWork {
    boolean hasRunnableWork();

    /** Runs for about a millisecond at most. */
    void runSlice();
  }

  private final ManualIoEventLoop eventLoop =
      new ManualIoEventLoop(Thread.currentThread(), EpollIoHandler.newFactory());
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private final ArrayDeque<Runnable> eventEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  private final Set<Channel> unflushedChannels = new LinkedHashSet<>();
  private final List<BackgroundWork> backgroundWork = new ArrayList<>();
  private long minWakeIntervalNanos;
  private long lastWakeNanos = System.nanoTime();
  private Runnable stopHandler = this::stopLoop;
  private volatile boolean stopped;
  private volatile @Nullable Throwable failure;

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /**
   * Makes an idle loop wait at least this long between polls, so that one turn serves more events.
   */
  public void setMinWakeInterval(Duration interval) {
    minWakeIntervalNanos = interval.toNanos();
  }

  public void addBackgroundWork(BackgroundWork work) {
    backgroundWork.add(work);
  }

  /** Runs event now. An exception stops the loop, because it may leave the state inconsistent. */
  public void runEvent(Runnable event) {
    if (isRunning()) {
      long startNanos = System.nanoTime();
      try {
        event.run();
        runEventEndTasks();
      } catch (Throwable error) {
        reportFailure(error);
      }
      long elapsedMs = (System.nanoTime() - startNanos) / 1_000_000;
      if (elapsedMs >= SLOW_EVENT_MS) {
        Log.logWarning(
            "slow_event",
            "duration_ms=" + elapsedMs + " event=" + event.getClass().getSimpleName());
      }
    }
  }

  /** Runs task when the current event ends, or outside an event before the next flush. */
  public void runAfterEvent(Runnable task) {
    eventEndTasks.add(task);
  }

  private void runEventEndTasks() {
    while (!eventEndTasks.isEmpty()) {
      eventEndTasks.remove().run();
    }
  }

  /** Runs event after the deferred events that are already queued. */
  public void deferEvent(Runnable event) {
    deferred.add(event);
  }

  public Future<?> scheduleEvent(long delay, TimeUnit unit, Runnable event) {
    return eventLoop.schedule(() -> runEvent(event), delay, unit);
  }

  /** Schedules an event that is never cancelled. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void runAfter(long delay, TimeUnit unit, Runnable event) {
    if (isRunning()) {
      scheduleEvent(delay, unit, event);
    }
  }

  /** Runs event on the loop, unless it has stopped. Thread-safe. */
  public void postEvent(Runnable event) {
    try {
      eventLoop.execute(() -> runEvent(event));
    } catch (RejectedExecutionException exception) {
      if (isRunning()) {
        throw exception;
      }
    }
  }

  /** Runs task now if called on the loop, and otherwise posts it. Thread-safe. */
  public void runOnLoop(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      postEvent(task);
    }
  }

  /** Runs task once between events, before the next flush of the channels. */
  public void runBeforeFlush(Runnable task) {
    flushTasks.add(task);
  }

  /** Queues message; all writes of a turn to one channel share a flush. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  public void writeMessage(Channel channel, Object message) {
    channel.write(message, channel.voidPromise());
    unflushedChannels.add(channel);
  }

  /** Runs until {@link #stopLoop} or a failure, and returns the failure if there is one. */
  public @Nullable Throwable runUntilStopped() {
    while (isRunning()) {
      try {
        runTurn();
      } catch (Throwable error) {
        reportFailure(error);
      }
    }
    return failure;
  }

  private void runTurn() {
    long budgetNanos = DEFERRED_BUDGET_NANOS;
    if (hasPendingWork()) {
      // Under overload the sockets must not take so much of each turn that queued events starve.
      long startNanos = System.nanoTime();
      eventLoop.runNow(DEFERRED_BUDGET_NANOS);
      budgetNanos = Math.max(budgetNanos, 2 * (System.nanoTime() - startNanos));
    } else {
      long pauseNanos = lastWakeNanos + minWakeIntervalNanos - System.nanoTime();
      if (pauseNanos > 0) {
        LockSupport.parkNanos(pauseNanos);
      }
      eventLoop.run(0, DEFERRED_BUDGET_NANOS);
      lastWakeNanos = System.nanoTime();
    }
    runDeferredAndFlush(budgetNanos);
    boolean ranSlice = false;
    for (BackgroundWork work : backgroundWork) {
      if (isRunning() && work.hasRunnableWork()) {
        runEvent(work::runSlice);
        ranSlice = true;
      }
    }
    if (ranSlice) {
      runDeferredAndFlush(DEFERRED_BUDGET_NANOS);
    }
  }

  private boolean hasPendingWork() {
    for (BackgroundWork work : backgroundWork) {
      if (work.hasRunnableWork()) {
        return true;
      }
    }
    return !deferred.isEmpty()
        || !eventEndTasks.isEmpty()
        || !flushTasks.isEmpty()
        || !unflushedChannels.isEmpty();
  }

  private void runDeferredAndFlush(long budgetNanos) {
    runEventEndTasks();
    long startNanos = System.nanoTime();
    while (!deferred.isEmpty() && System.nanoTime() - startNanos < budgetNanos) {
      runEvent(deferred.remove());
    }
    while (!flushTasks.isEmpty()) {
      runEvent(flushTasks.remove());
    }
    if (isRunning() && !unflushedChannels.isEmpty()) {
      // A flush can run listeners that write again.
      List<Channel> channels = new ArrayList<>(unflushedChannels);
      unflushedChannels.clear();
      channels.forEach(Channel::flush);
    }
  }

  public boolean isRunning() {
    return !stopped;
  }

  /** Replaces what {@link #requestStop} does. handler must call {@link #stopLoop} soon. */
  public void setStopHandler(Runnable handler) {
    stopHandler = handler;
  }

  /** Begins an orderly stop. Thread-safe. */
  public void requestStop() {
    postEvent(() -> stopHandler.run());
  }

  /** Thread-safe. No event runs afterwards. */
  public void stopLoop() {
    stopped = true;
    postEvent(() -> {});
  }

  /** Stops the loop, and keeps the first error. Thread-safe. */
  public synchronized void reportFailure(Throwable error) {
    if (failure == null) {
      failure = error;
    }
    stopLoop();
  }

  /** Closes every socket. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() {
    stopped = true;
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    while (!eventLoop.isTerminated()) {
      eventLoop.runNow();
    }
  }
}
