package org.tarnwell.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;

/** How full the heap is. */
public final class HeapUsage {
  private HeapUsage() {}

  /** The old generation's garbage counts too. */
  public static boolean isLow() {
    return isOldGenerationAbove(75);
  }

  /** Collects the garbage if the old generation is full, which would soon happen anyway. */
  public static boolean isExhausted() {
    if (!isOldGenerationAbove(95)) {
      return false;
    }
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 10 * 9;
  }

  /** Only the old generation supports a threshold. */
  private static boolean isOldGenerationAbove(int percent) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
        .map(MemoryPoolMXBean::getUsage)
        .anyMatch(usage -> usage.getUsed() > usage.getMax() / 100 * percent);
  }
}
