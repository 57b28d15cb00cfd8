package org.tarnwell.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects a core loop to the process: SIGTERM stops it, and a failure halts the process. */
public final class ProcessLifecycle implements AutoCloseable {
  public static final int FAILURE_EXIT_CODE = 70;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean terminating;
  private volatile @Nullable CoreLoop loop;

  /** Sets up a server, and passes each of its loops to runLoop. */
  public interface Server {
    void serveLoops(Function<CoreLoop, @Nullable Throwable> runLoop) throws IOException;
  }

  /**
   * Runs server until SIGTERM. Throws if its configuration prevents the start. A disk failure,
   * which is an {@link UncheckedIOException}, halts the process during the start as it does later.
   */
  public static void runProcess(Server server) throws IOException {
    try (ProcessLifecycle lifecycle = new ProcessLifecycle()) {
      server.serveLoops(lifecycle::runLoop);
    } catch (UncheckedIOException exception) {
      haltProcess(exception);
    } catch (LinkageError error) {
      Throwable cause = error;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      String message =
          "cannot load a library: %s; native libraries are unpacked into directory=%s, which needs free space and must allow execution"
              .formatted(cause, System.getProperty("java.io.tmpdir"));
      haltProcess(new UncheckedIOException(message, new IOException(error)));
    }
  }

  private ProcessLifecycle() {
    Log.captureLibraryLogs();
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopAndWait, "shutdown"));
  }

  /** Runs the loop until SIGTERM or a failure, and returns the failure if there is one. */
  private @Nullable Throwable runLoop(CoreLoop next) {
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
      Log.flushLines();
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }

  private void stopAndWait() {
    terminating = true;
    CoreLoop current = loop;
    if (current != null) {
      current.requestStop();
    }
    try {
      if (!closed.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        Log.logWarning("shutdown_timeout", "timeout_seconds=" + SHUTDOWN_TIMEOUT_SECONDS);
      }
      Log.flushLines();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
