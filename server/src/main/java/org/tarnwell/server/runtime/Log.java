package org.tarnwell.server.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;

/** Writes one JSON object per line to standard error. Thread-safe. */
public final class Log {
  private record Line(
      String time, String level, String event, @Nullable Integer ledger, String detail) {}

  private Log() {}

  public static void logInfo(String event, String detail) {
    writeLine("info", event, null, detail);
  }

  /** Omits a negative ledger id. */
  public static void logLedgerEvent(String event, int ledger, String detail) {
    writeLine("info", event, ledger < 0 ? null : ledger, detail);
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
