package org.tarnwell.lab.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.lab.report.HostReport.ProcessUsage;

/** Accumulates a server's CPU time per phase, and its peak memory, from /proc, across restarts. */
final class UsageSampler {
  /** USER_HZ, which is 100 on every Linux architecture that the product supports. */
  private static final double TICKS_PER_SECOND = 100;

  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int STAT_USER_TICKS = 11;
  private static final int STAT_SYSTEM_TICKS = 12;

  private final int index;
  private final ManagedProcess process;
  private final double[] phaseCpuS;
  private long lastPid;
  private long lastTicks;
  private long maxRssKib;

  UsageSampler(int index, ManagedProcess process, int phaseCount) {
    this.index = index;
    this.process = process;
    this.phaseCpuS = new double[phaseCount];
  }

  /** Adds the CPU time since the previous sample to a phase, or to none if phase is -1. */
  void takeSample(int phase) throws IOException {
    OptionalLong pid = process.findPid();
    if (pid.isEmpty()) {
      return;
    }
    String stat;
    List<String> status;
    try {
      stat = Files.readString(Path.of("/proc/" + pid.getAsLong() + "/stat"));
      status = Files.readAllLines(Path.of("/proc/" + pid.getAsLong() + "/status"));
    } catch (IOException exited) {
      return;
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long ticks =
        Long.parseLong(fields[STAT_USER_TICKS]) + Long.parseLong(fields[STAT_SYSTEM_TICKS]);
    if (phase >= 0) {
      phaseCpuS[phase] += (ticks - (pid.getAsLong() == lastPid ? lastTicks : 0)) / TICKS_PER_SECOND;
    }
    lastPid = pid.getAsLong();
    lastTicks = ticks;
    for (String line : status) {
      if (line.startsWith("VmHWM:")) {
        maxRssKib = Math.max(maxRssKib, Long.parseLong(line.replaceAll("[^0-9]", "")));
      }
    }
  }

  ProcessUsage getUsage() {
    return new ProcessUsage(index, Arrays.stream(phaseCpuS).boxed().toList(), maxRssKib / 1024.0);
  }
}
