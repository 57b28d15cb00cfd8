package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes files on a few threads, and on the caller's once their bounded queue is full. */
final class BackgroundWriter implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_QUEUED_WRITES = 1024;

  interface Write {
    void runWrite() throws IOException;
  }

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITES),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private final AtomicReference<@Nullable IOException> firstFailure = new AtomicReference<>();

  void submitWrite(Write write) {
    threads.execute(
        () -> {
          try {
            write.runWrite();
          } catch (IOException failure) {
            firstFailure.compareAndSet(null, failure);
          } catch (RuntimeException failure) {
            firstFailure.compareAndSet(null, new IOException(failure));
          }
        });
  }

  /** Waits for the submitted writes. */
  @Override
  public void close() {
    threads.close();
  }

  /** Throws the first failure of a finished write, if there is one. */
  void throwFailure() throws IOException {
    IOException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }
}
