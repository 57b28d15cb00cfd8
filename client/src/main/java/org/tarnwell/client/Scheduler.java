package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.tarnwell.protocol.api.ProblemCode;

/**
 * A client's timers, and virtual threads for procedures off the payment path. All times are
 * monotonic.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
final class Scheduler {
  /** Timers encode and send batches, which is more than one thread sustains. */
  private final List<ScheduledThreadPoolExecutor> timers = new ArrayList<>();

  private final PendingFutures pendingFutures = new PendingFutures();
  private final CoarseTimers coarseTimers =
      new CoarseTimers((task, delayNs) -> scheduleTask(delayNs, task));
  private volatile boolean closed;

  Scheduler() {
    int timerCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    for (int index = 0; index < timerCount; index++) {
      ScheduledThreadPoolExecutor timer =
          new ScheduledThreadPoolExecutor(
              1,
              Thread.ofPlatform().daemon().name("tarnwell-client-timer-" + index).factory(),
              new ThreadPoolExecutor.DiscardPolicy());
      timer.setRemoveOnCancelPolicy(true);
      timers.add(timer);
    }
  }

  Future<?> scheduleTask(long delayNs, Runnable task) {
    return timers
        .get(ThreadLocalRandom.current().nextInt(timers.size()))
        .schedule(task, delayNs, TimeUnit.NANOSECONDS);
  }

  /** For the timers that every call sets and nearly always cancels. */
  CoarseTimers getCoarseTimers() {
    return coarseTimers;
  }

  /** Returns a future that fails when the client closes, so that no caller waits forever. */
  <T> CompletableFuture<T> createFuture() {
    CompletableFuture<T> future = pendingFutures.createFuture();
    if (closed) {
      failClosed(future);
    }
    return future;
  }

  /** Returns a future that completes as future does, or fails when the client closes. */
  <T> CompletableFuture<T> trackFuture(CompletableFuture<T> future) {
    CompletableFuture<T> tracked = createFuture();
    forwardResult(future, tracked);
    return tracked;
  }

  /** Runs blocking code on a virtual thread, which is interrupted if the future ends first. */
  <T> CompletableFuture<T> runBlocking(Callable<T> procedure) {
    CompletableFuture<T> future = createFuture();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                future.complete(procedure.call());
              } catch (Throwable failure) {
                future.completeExceptionally(failure);
              }
            });
    future.whenComplete(
        (_, _) -> {
          if (!thread.equals(Thread.currentThread())) {
            thread.interrupt();
          }
        });
    return future;
  }

  void stopThreads() {
    closed = true;
    pendingFutures.listFutures().forEach(Scheduler::failClosed);
    timers.forEach(ScheduledThreadPoolExecutor::shutdownNow);
  }

  /** Blocks for a result, and throws a failure as it was thrown. */
  static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException(exception);
    }
  }

  /** Completes target as source completes. The returned future completes after that. */
  static <T> CompletableFuture<T> forwardResult(
      CompletableFuture<T> source, CompletableFuture<T> target) {
    return source.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            target.complete(value);
          } else {
            target.completeExceptionally(failure);
          }
        });
  }

  /** Maps a {@link ClientException} with code to an empty result. */
  static <T> CompletableFuture<Optional<T>> mapFailure(
      CompletableFuture<T> future, ProblemCode code) {
    return future
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                ClientException.hasCode(failure, code)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  static <T> CompletableFuture<Optional<T>> mapNotFound(CompletableFuture<T> future) {
    return mapFailure(future, ProblemCode.NOT_FOUND);
  }

  /** Ends the work behind a future whose result is no longer needed. */
  static void abandonFuture(CompletableFuture<?> future) {
    if (!future.isDone()) {
      future.cancel(false);
    }
  }

  /** Removes the wrapper that dependent futures put around a failure. */
  static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof java.util.concurrent.CompletionException && cause != null
        ? cause
        : failure;
  }

  private static void failClosed(CompletableFuture<?> future) {
    future.completeExceptionally(new CancellationException("the client is closed"));
  }
}
