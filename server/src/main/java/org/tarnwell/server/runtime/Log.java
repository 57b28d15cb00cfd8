package org.tarnwell.server.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.host.NodeHost;

/** Writes one JSON object per line to standard error. Thread-safe. */
public final class Log {
  private record Line(
      String time, String level, String event, @Nullable Integer ledger, String detail) {}

  private Log() {}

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
    String level = event.equals(NodeHost.CERTIFIED_ROLLBACK_EVENT) ? "error" : "info";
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
    System.err.println(
        Json.writeString(new Line(Instant.now().toString(), level, event, ledger, detail)));
  }
}
