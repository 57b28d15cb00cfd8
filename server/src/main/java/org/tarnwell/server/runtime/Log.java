package org.tarnwell.server.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.host.NodeHost;

/**
 * Writes one JSON object per line to standard error, on a thread of its own: a pipe that nobody
 * reads must not stop the server. Lines beyond the queue are dropped and counted. Thread-safe.
 */
public final class Log {
  private record Line(
      String time, String level, String event, @Nullable Integer ledger, String detail) {}

  private static final int MAX_QUEUED_LINES = 4096;
  private static final int FLUSH_TIMEOUT_SECONDS = 2;

  private static final AtomicLong DROPPED_COUNT = new AtomicLong();
  private static final ThreadPoolExecutor WRITER =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_LINES),
          Thread.ofPlatform().daemon().name("log").factory(),
          (_, _) -> DROPPED_COUNT.incrementAndGet());

  static {
    WRITER.prestartCoreThread();
  }

  private Log() {}

  /** Waits, for a bounded time, until the earlier lines are written. */
  static void flushLines() {
    CountDownLatch written = new CountDownLatch(1);
    WRITER.execute(written::countDown);
    try {
      boolean _ = written.await(FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Replaces the handler of java.util.logging, which Netty uses. The default one opens the time
   * zone database on first use, and so throws an error while no file descriptor is free.
   */
  static void captureLibraryLogs() {
    LogManager.getLogManager().reset();
    Logger.getLogger("")
        .addHandler(
            new StreamHandler() {
              @Override
              public void publish(LogRecord entry) {
                Throwable cause = entry.getThrown();
                logWarning(
                    "library_message", entry.getMessage() + (cause == null ? "" : ": " + cause));
              }
            });
  }

  public static void logInfo(String event, String detail) {
    writeLine("info", event, null, detail);
  }

  /** Omits a negative ledger id. */
  public static void logLedgerEvent(String event, int ledger, String detail) {
    String level =
        event.equals(NodeHost.CERTIFIED_ROLLBACK_EVENT) || event.equals(NodeHost.UNDO_FAILED_EVENT)
            ? "error"
            : "info";
    writeLine(level, event, ledger < 0 ? null : ledger, detail);
  }

  public static void logWarning(String event, String detail) {
    writeLine("warning", event, null, detail);
  }

  /** Omits the stack trace of an I/O failure, which is no bug. */
  public static void logError(String event, Throwable error) {
    if (error instanceof UncheckedIOException failure) {
      writeLine("error", event, null, String.valueOf(failure.getMessage()));
      return;
    }
    StringWriter trace = new StringWriter();
    error.printStackTrace(new PrintWriter(trace));
    writeLine("error", event, null, trace.toString());
  }

  private static void writeLine(
      String level, String event, @Nullable Integer ledger, String detail) {
    Line line = new Line(Instant.now().toString(), level, event, ledger, detail);
    WRITER.execute(() -> printLine(line));
  }

  private static void printLine(Line line) {
    long droppedCount = DROPPED_COUNT.getAndSet(0);
    if (droppedCount > 0) {
      System.err.println(
          Json.writeString(
              new Line(
                  line.time(), "warning", "log_overflow", null, "dropped_lines=" + droppedCount)));
    }
    System.err.println(Json.writeString(line));
  }
}
