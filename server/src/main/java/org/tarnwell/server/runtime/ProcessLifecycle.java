package org.tarnwell.server.runtime;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connects a core loop to the process: SIGTERM stops it, and a failure halts the process. */
public final class ProcessLifecycle implements AutoCloseable {
  public static final int FAILURE_EXIT_CODE = 70;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean terminating;
  private volatile @Nullable CoreLoop loop;

  public ProcessLifecycle() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopAndWait, "shutdown"));
  }

  /** Runs the loop until SIGTERM or a failure, and returns the failure if there is one. */
  public @Nullable Throwable runLoop(CoreLoop next) {
    loop = next;
    if (terminating) {
      next.stopLoop();
    }
    return next.runUntilStopped();
  }

  /** Exits without shutdown hooks or further writes. */
  public static void haltProcess(Throwable failure) {
    try {
      Log.logError("process_halted", failure);
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }

  private void stopAndWait() {
    terminating = true;
    CoreLoop current = loop;
    if (current != null) {
      current.stopLoop();
    }
    try {
      if (!closed.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        Log.logWarning("shutdown_timeout", "timeout_seconds=" + SHUTDOWN_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
