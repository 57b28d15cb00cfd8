package org.tarnwell.lab.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One process's trace: lines of a time in microseconds, an event name and its fields. The clock is
 * the monotonic one of that machine. Thread-safe.
 */
final class TraceFile {
  /** Names the directory for trace files. Without it nothing is traced. */
  private static final String DIRECTORY_PROPERTY = "tarnwell.lab.trace";

  private static final long FLUSH_INTERVAL_US = 1_000_000;

  private final Writer writer;
  private long flushedAtUs = getTimeUs();

  private TraceFile(Writer writer) {
    this.writer = writer;
  }

  static @Nullable TraceFile openIfEnabled(String name) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    try {
      return directory == null
          ? null
          : new TraceFile(
              Files.newBufferedWriter(
                  Files.createDirectories(Path.of(directory)).resolve(name + ".trace")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static long getTimeUs() {
    return System.nanoTime() / 1000;
  }

  /** Returns the shard index and row of a lab transfer's id. */
  static String formatId(UUID id) {
    return (id.getMostSignificantBits() & 0xffff) + "." + id.getLeastSignificantBits();
  }

  synchronized void writeEvent(String event) {
    long nowUs = getTimeUs();
    try {
      writer.write(nowUs + " " + event + "\n");
      if (nowUs - flushedAtUs > FLUSH_INTERVAL_US) {
        flushedAtUs = nowUs;
        writer.flush();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
