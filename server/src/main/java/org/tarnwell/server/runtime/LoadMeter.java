package org.tarnwell.server.runtime;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/**
 * The share of recent time in which the core loop ran or could not run. Besides its CPU time, that
 * is its time in the run queue, which includes cgroup throttling, or the lateness of its timer,
 * which shows collections, stop signals and blocking.
 */
public final class LoadMeter {
  private static final long PERIOD_NANOS = 200_000_000;
  private static final double TIME_CONSTANT_NANOS = 1e9;
  private static final String STATISTICS_FILE = "/proc/thread-self/schedstat";

  /** Totals of the thread, at timeNanos. */
  record Sample(long timeNanos, long runNanos, long waitNanos) {}

  private final CoreLoop loop;
  private Sample previous = readSample();
  private double load;
  private double cpuWait;

  /** Call it on the loop's thread. */
  public LoadMeter(CoreLoop loop) {
    this.loop = loop;
    loop.runAfter(PERIOD_NANOS, TimeUnit.NANOSECONDS, this::updateLoad);
  }

  public int getLoadPercent() {
    return (int) Math.round(100 * load);
  }

  /** Returns the share of recent time that the thread spent in the run queue. */
  public int getCpuWaitPercent() {
    return (int) Math.round(100 * cpuWait);
  }

  private void updateLoad() {
    Sample sample = readSample();
    load = computeLoad(load, previous, sample);
    cpuWait = computeCpuWait(cpuWait, previous, sample);
    previous = sample;
    loop.runAfter(PERIOD_NANOS, TimeUnit.NANOSECONDS, this::updateLoad);
  }

  static double computeLoad(double load, Sample first, Sample second) {
    double elapsedNanos = second.timeNanos() - first.timeNanos();
    double runNanos = second.runNanos() - first.runNanos();
    double waitNanos = second.waitNanos() - first.waitNanos();
    double busyNanos = runNanos + Math.max(waitNanos, elapsedNanos - PERIOD_NANOS);
    return averageShare(load, busyNanos, elapsedNanos);
  }

  static double computeCpuWait(double cpuWait, Sample first, Sample second) {
    double waitNanos = second.waitNanos() - first.waitNanos();
    double elapsedNanos = second.timeNanos() - first.timeNanos();
    return averageShare(cpuWait, waitNanos, elapsedNanos);
  }

  private static double averageShare(double share, double partNanos, double elapsedNanos) {
    double weight = 1 - Math.exp(-elapsedNanos / TIME_CONSTANT_NANOS);
    return share + weight * (Math.clamp(partNanos / Math.max(1, elapsedNanos), 0, 1) - share);
  }

  private static Sample readSample() {
    try (InputStream input = new FileInputStream(STATISTICS_FILE)) {
      String[] fields = new String(input.readNBytes(128), StandardCharsets.US_ASCII).split(" ", -1);
      return new Sample(System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      // The kernel keeps no scheduler statistics, or no file descriptor is free.
      return new Sample(
          System.nanoTime(), ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), 0);
    }
  }
}
