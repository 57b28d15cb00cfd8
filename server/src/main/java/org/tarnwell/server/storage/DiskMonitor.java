package org.tarnwell.server.storage;

import java.nio.file.Path;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.Log;

/** Compares the free space of a store's disk with its {@link DiskBudget}. Not thread-safe. */
final class DiskMonitor {
  private static final long CHECK_INTERVAL_NANOS = 100_000_000;

  /** The sizes take longer to measure than the free space, and change the budget only slowly. */
  private static final long BUDGET_INTERVAL_NANOS = 1_000_000_000;

  private final Path directory;
  private final ResourceLimits limits;
  private final StorageEngine engine;
  private final LongSupplier getReplacedBytes;
  private final GrowthRate growth = new GrowthRate();
  private DiskBudget budget = new DiskBudget(0, 0, 0);
  private DiskLevel level = DiskLevel.NORMAL;
  private long checkDueNanos = System.nanoTime();
  private long budgetDueNanos = checkDueNanos;

  DiskMonitor(
      Path directory, ResourceLimits limits, StorageEngine engine, LongSupplier getReplacedBytes) {
    this.directory = directory;
    this.limits = limits;
    this.engine = engine;
    this.getReplacedBytes = getReplacedBytes;
  }

  DiskLevel getLevel() {
    long nowNanos = System.nanoTime();
    if (nowNanos - budgetDueNanos >= 0) {
      budgetDueNanos = nowNanos + BUDGET_INTERVAL_NANOS;
      long storeBytes = engine.getStoredBytes();
      growth.addSample(nowNanos, storeBytes);
      budget =
          DiskBudget.computeBudget(
              limits,
              storeBytes,
              engine.getDatabase().getTableBytes(),
              getReplacedBytes.getAsLong());
    }
    if (nowNanos - checkDueNanos >= 0) {
      checkDueNanos = nowNanos + CHECK_INTERVAL_NANOS;
      updateLevel(DiskBudget.measureFreeBytes(directory));
    }
    return level;
  }

  private void updateLevel(long freeBytes) {
    DiskLevel next = budget.selectLevel(freeBytes, level);
    if (next != level) {
      level = next;
      String detail =
          "level=%s free_bytes=%d".formatted(next.name().toLowerCase(Locale.ROOT), freeBytes);
      if (next == DiskLevel.NORMAL) {
        Log.logInfo("disk_level", detail);
      } else {
        Log.logWarning("disk_level", detail);
      }
    }
  }

  DiskUsage measureUsage() {
    DiskLevel current = getLevel();
    long storeBytes = engine.getStoredBytes();
    long freeBytes = DiskBudget.measureFreeBytes(directory);
    return new DiskUsage(
        current,
        storeBytes,
        freeBytes,
        budget.workingBytes() + budget.reserveBytes(),
        growth.estimateSeconds(System.nanoTime(), storeBytes, freeBytes),
        engine.estimateLedgerBytes().entrySet().stream()
            .map(size -> new DiskUsage.LedgerUsage(size.getKey(), size.getValue()))
            .toList());
  }
}
