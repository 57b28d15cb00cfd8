package org.tarnwell.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;

/**
 * Bounds the garbage in the serial collector's old generation, which otherwise grows to the maximum
 * heap before its first full collection (journal/promise-check.md). Does nothing with other
 * collectors. A full collection is a pause, so the caller chooses when and how often to check.
 */
public final class TenuredHeapLimiter {
  private final long minGarbageBytes;
  private long survivorBytes;

  public TenuredHeapLimiter(long minGarbageBytes) {
    this.minGarbageBytes = minGarbageBytes;
  }

  /** Collects once the old generation holds minGarbageBytes more than twice what last survived. */
  public void collectIfNeeded() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("Tenured Gen")
          && pool.getUsage().getUsed() > 2 * survivorBytes + minGarbageBytes) {
        System.gc();
        // The current usage would include what other threads have allocated since the collection.
        survivorBytes = pool.getCollectionUsage().getUsed();
      }
    }
  }
}
