package org.tarnwell.server.testing;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tarnwell.server.runtime.CoreLoop;

/** Runs a core loop, or a whole server, on a thread of its own. */
public final class LoopThread implements AutoCloseable {
  /** Sets up, passes each loop to runLoop, and cleans up. */
  public interface Body {
    void runBody(Function<CoreLoop, Throwable> runLoop) throws Exception;
  }

  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private volatile CoreLoop loop;
  private volatile boolean closing;

  public LoopThread(Body body) throws Exception {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                body.runBody(
                    next -> {
                      loop = next;
                      if (closing) {
                        next.stopLoop();
                      }
                      started.complete(null);
                      return next.runUntilStopped();
                    });
                finished.complete(null);
              } catch (Throwable error) {
                started.completeExceptionally(error);
                finished.completeExceptionally(error);
              }
            });
    started.get(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  public static void rethrowFailure(Throwable failure) {
    if (failure != null) {
      throw new AssertionError("the core loop failed", failure);
    }
  }

  /** Runs task as an event and returns its result. */
  public <T> T callOnLoop(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    loop.postEvent(future);
    try {
      return future.get(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (Exception exception) {
      throw new AssertionError(exception);
    }
  }

  public boolean isFinished() {
    return finished.isDone();
  }

  /** Does what SIGTERM does. */
  public void requestStop() {
    loop.requestStop();
  }

  public void runOnLoop(Runnable task) {
    callOnLoop(Executors.callable(task));
  }

  @Override
  public void close() throws Exception {
    closing = true;
    loop.stopLoop();
    finished.get(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
