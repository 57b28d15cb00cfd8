package org.tarnwell.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the time in which this process could not run, whatever its own load. An otherwise idle
 * thread wakes late after stop signals, cgroup throttling and collections. It misses the short
 * slices that a hypervisor withholds, which the kernel counts as steal.
 */
public final class StallMeter implements AutoCloseable {
  private static final long PROBE_NANOS = 20_000_000;

  /** The process's own threads delay the probe by up to a scheduler's time slice. */
  private static final long MIN_LATENESS_NANOS = 5_000_000;

  private static final long SAMPLE_NANOS = 200_000_000;
  private static final double MIN_STEAL_SHARE = 0.1;
  private static final long NANOS_PER_CLOCK_TICK = 10_000_000;
  private static final int STEAL_FIELD_INDEX = 8;

  private final BitSet cores = parseAllowedCores(readLines("/proc/self/status"));
  private final Thread thread;
  private volatile long stalledNanos;
  private long stealNanos;
  private long stealReadAtNanos;

  public StallMeter() {
    thread = Thread.ofPlatform().daemon().name("stall-meter").start(this::runProbes);
  }

  /** Returns the total since the start. Thread-safe. */
  public long getStalledMicros() {
    return stalledNanos / 1000;
  }

  private void runProbes() {
    readStealShare();
    double stealShare = 0;
    while (!Thread.currentThread().isInterrupted()) {
      long previousNanos = stalledNanos;
      long lateNanos = 0;
      long startNanos = System.nanoTime();
      long nowNanos = startNanos;
      while (nowNanos - startNanos < SAMPLE_NANOS) {
        long dueNanos = nowNanos + PROBE_NANOS;
        LockSupport.parkNanos(PROBE_NANOS);
        nowNanos = System.nanoTime();
        lateNanos += estimateStallNanos(nowNanos - dueNanos);
        stalledNanos = previousNanos + lateNanos;
      }
      // A read costs more than the sample's probes together, so a quiet machine makes none.
      if (lateNanos > 0 || stealShare >= MIN_STEAL_SHARE) {
        stealShare = readStealShare();
      }
      // A long slice of steal shows in both.
      stalledNanos =
          previousNanos + Math.max(lateNanos, (long) (stealShare * (nowNanos - startNanos)));
    }
  }

  /** Returns the share of steal since the previous call. */
  private double readStealShare() {
    long previousStealNanos = stealNanos;
    long previousReadAtNanos = stealReadAtNanos;
    stealNanos = Math.max(stealNanos, parseStealNanos(readLines("/proc/stat"), cores));
    stealReadAtNanos = System.nanoTime();
    return (double) (stealNanos - previousStealNanos) / (stealReadAtNanos - previousReadAtNanos);
  }

  /** On average, a long stall began half a period before the probe was due. */
  static long estimateStallNanos(long latenessNanos) {
    if (latenessNanos < MIN_LATENESS_NANOS) {
      return 0;
    }
    return latenessNanos < PROBE_NANOS ? latenessNanos : latenessNanos + PROBE_NANOS / 2;
  }

  private static List<String> readLines(String path) {
    try {
      return Files.readAllLines(Path.of(path), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      // The file system is not mounted, or no file descriptor is free.
      return List.of();
    }
  }

  static BitSet parseAllowedCores(List<String> statusLines) {
    BitSet cores = new BitSet();
    for (String line : statusLines) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return cores;
  }

  /** Returns the mean steal of cores, or 0 if statLines has none of them. */
  static long parseStealNanos(List<String> statLines, BitSet cores) {
    long tickCount = 0;
    int coreCount = 0;
    for (String line : statLines) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.split(" ", -1);
        if (fields.length > STEAL_FIELD_INDEX
            && cores.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
          tickCount += Long.parseLong(fields[STEAL_FIELD_INDEX]);
          coreCount++;
        }
      }
    }
    return tickCount * (NANOS_PER_CLOCK_TICK / Math.max(1, coreCount));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
