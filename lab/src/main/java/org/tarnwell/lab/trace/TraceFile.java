package org.tarnwell.lab.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One process's trace: lines of a time in microseconds, an event name and its fields. The clock is
 * the monotonic one of that machine. Thread-safe.
 */
final class TraceFile {
  /** Names the directory for trace files. Without it nothing is traced. */
  private static final String DIRECTORY_PROPERTY = "tarnwell.lab.trace";

  /** One in this many of each shard's transfers is traced. All processes need the same value. */
  private static final int SAMPLE_STRIDE =
      Math.max(1, Integer.getInteger("tarnwell.lab.traceStride", 1));

  private static final long FLUSH_INTERVAL_MS = 1000;

  private final Writer writer;

  private TraceFile(Writer writer) {
    this.writer = writer;
    // A sampled trace may have no later event that could trigger the flush.
    Thread.ofPlatform().daemon().name("trace-flusher").start(this::flushPeriodically);
  }

  static @Nullable TraceFile openIfEnabled(String name) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    try {
      return directory == null
          ? null
          : new TraceFile(
              Files.newBufferedWriter(
                  Files.createDirectories(Path.of(directory)).resolve(name + ".trace"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.APPEND));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static long getTimeUs() {
    return System.nanoTime() / 1000;
  }

  static boolean isSampled(UUID id) {
    return id.getLeastSignificantBits() % SAMPLE_STRIDE == 0;
  }

  /** Writes an event of a transfer, if that is sampled. */
  void writeTransferEvent(String name, UUID id) {
    if (isSampled(id)) {
      writeEvent(name + " " + formatId(id));
    }
  }

  /** Returns the shard index and row of a lab transfer's id. */
  static String formatId(UUID id) {
    return (id.getMostSignificantBits() & 0xffff) + "." + id.getLeastSignificantBits();
  }

  synchronized void writeEvent(String event) {
    long nowUs = getTimeUs();
    try {
      writer.write(nowUs + " " + event + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void flushPeriodically() {
    try {
      while (true) {
        Thread.sleep(FLUSH_INTERVAL_MS);
        writer.flush();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
