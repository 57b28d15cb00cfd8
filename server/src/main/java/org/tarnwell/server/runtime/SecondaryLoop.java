package org.tarnwell.server.runtime;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A loop on a thread of its own, which starts with the core loop and whose failure stops that loop.
 * Call its methods on the core loop's thread.
 */
public final class SecondaryLoop implements AutoCloseable {
  private final ExecutorService thread;
  private final CoreLoop loop;

  public SecondaryLoop(CoreLoop core, String threadName) throws IOException {
    thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(threadName).factory());
    loop = callBeforeStart(CoreLoop::new);
    core.deferEvent(
        () ->
            thread.execute(
                () -> {
                  Throwable failure = loop.runUntilStopped();
                  if (failure != null) {
                    core.reportFailure(failure);
                  }
                }));
  }

  public CoreLoop getLoop() {
    return loop;
  }

  /** Runs task on the loop's thread, and returns its result. The core loop must not have run. */
  public <T> T callBeforeStart(Callable<T> task) throws IOException {
    try {
      return thread.submit(task).get();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while starting a loop", exception);
    }
  }

  /** Stops the loop, and waits until it has closed its sockets. */
  @Override
  public void close() {
    if (!thread.isShutdown()) {
      loop.stopLoop();
      thread.execute(loop::close);
      thread.close();
    }
  }
}
