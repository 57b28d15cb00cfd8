package org.tarnwell.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the garbage in the serial collector's old generation, which otherwise grows to the maximum
 * heap before its first full collection (journal/promise-check.md). Does nothing with other
 * collectors. A full collection is a pause, so this suits only a process that no payment waits for.
 */
public final class TenuredHeapLimiter {
  private static final long MIN_GARBAGE_BYTES = 64 << 20;

  private final @Nullable MemoryPoolMXBean pool =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(candidate -> candidate.getName().equals("Tenured Gen"))
          .findFirst()
          .orElse(null);
  private long limitBytes = MIN_GARBAGE_BYTES;

  /** Collects once the old generation holds 64 MiB more than twice what last survived. */
  public void collectIfNeeded() {
    if (pool != null && pool.getUsage().getUsed() > limitBytes) {
      System.gc();
      limitBytes = 2 * pool.getUsage().getUsed() + MIN_GARBAGE_BYTES;
    }
  }
}
