package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A monotonic clock that, unlike {@link System#nanoTime}, counts the time of a suspend. */
final class UptimeClock {
  static final Path UPTIME_FILE = Path.of("/proc/uptime");

  /** Stays open, so that a block needs no free file descriptor. */
  private final RandomAccessFile file;

  UptimeClock(Path uptimeFile) throws IOException {
    file = new RandomAccessFile(uptimeFile.toFile(), "r");
  }

  long readMillis() {
    try {
      file.seek(0);
      return Math.round(1000 * Double.parseDouble(file.readLine().split(" ", 2)[0]));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
