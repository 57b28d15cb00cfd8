package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.Log;

/** Compares the free space of a store's volumes with their {@link DiskBudget}. Not thread-safe. */
final class DiskMonitor {
  private static final long CHECK_INTERVAL_NANOS = 100_000_000;

  /** The sizes take longer to measure than the free space, and change the budget only slowly. */
  private static final long BUDGET_INTERVAL_NANOS = 1_000_000_000;

  /** The part of the store on one file system. */
  private final class Volume {
    final Path directory;
    final LongSupplier getStoreBytes;
    final LongSupplier getTableBytes;
    final LongSupplier getReplacedBytes;
    final LongSupplier getFreeBytes;
    final GrowthRate growth = new GrowthRate();
    DiskBudget budget = new DiskBudget(0, 0, 0);
    DiskLevel level = DiskLevel.NORMAL;

    Volume(
        Path directory,
        LongSupplier getStoreBytes,
        LongSupplier getTableBytes,
        LongSupplier getReplacedBytes,
        LongSupplier getFreeBytes) {
      this.getReplacedBytes = getReplacedBytes;
      this.getFreeBytes = getFreeBytes;
      this.directory = directory;
      this.getStoreBytes = getStoreBytes;
      this.getTableBytes = getTableBytes;
    }

    void updateBudget(long nowNanos) {
      long storeBytes = getStoreBytes.getAsLong();
      growth.addSample(nowNanos, storeBytes);
      budget =
          DiskBudget.computeBudget(
              limits, storeBytes, getTableBytes.getAsLong(), getReplacedBytes.getAsLong());
    }

    void updateLevel() {
      long freeBytes = getFreeBytes.getAsLong();
      DiskLevel next = budget.selectLevel(freeBytes, level);
      if (next != level) {
        level = next;
        String detail =
            "level=%s free_bytes=%d directory=%s"
                .formatted(next.name().toLowerCase(Locale.ROOT), freeBytes, directory);
        if (next == DiskLevel.NORMAL) {
          Log.logInfo("disk_level", detail);
        } else {
          Log.logWarning("disk_level", detail);
        }
      }
    }

    DiskUsage measureUsage(List<DiskUsage.LedgerUsage> ledgers) {
      long freeBytes = getFreeBytes.getAsLong();
      return new DiskUsage(
          level,
          engine.getStoredBytes(),
          freeBytes,
          budget.workingBytes() + budget.reserveBytes(),
          growth.estimateSeconds(System.nanoTime(), getStoreBytes.getAsLong(), freeBytes),
          ledgers);
    }
  }

  private final ResourceLimits limits;
  private final StorageEngine engine;
  private final @Nullable BackgroundSample<VolumeSpace> archiveSpace;
  private final List<Volume> volumes;
  private DiskLevel level = DiskLevel.NORMAL;
  private long checkDueNanos = System.nanoTime();
  private long budgetDueNanos = checkDueNanos;

  DiskMonitor(
      Path directory, ResourceLimits limits, StorageEngine engine, QuarantinedStores replaced)
      throws IOException {
    this.limits = limits;
    this.engine = engine;
    Database database = engine.getDatabase();
    Path linked = ArchiveLink.findTarget(directory);
    LongSupplier getFreeBytes = () -> DiskBudget.measureFreeBytes(directory);
    if (linked == null || DiskBudget.getDevice(linked).equals(DiskBudget.getDevice(directory))) {
      archiveSpace = null;
      volumes =
          List.of(
              new Volume(
                  directory,
                  engine::getStoredBytes,
                  database::getTableBytes,
                  () -> replaced.measureLocalBytes() + replaced.measureLinkedBytes(),
                  getFreeBytes));
      return;
    }
    BackgroundSample<VolumeSpace> space =
        new BackgroundSample<>(
            () ->
                new VolumeSpace(
                    DiskBudget.measureFreeBytes(linked), linked.toFile().getTotalSpace()));
    BackgroundSample<Long> replacedBytes = new BackgroundSample<>(replaced::measureLinkedBytes);
    archiveSpace = space;
    volumes =
        List.of(
            new Volume(
                directory,
                () -> engine.getStoredBytes() - database.getLinkedArchiveBytes(),
                database::getTableBytes,
                replaced::measureLocalBytes,
                getFreeBytes),
            new Volume(
                linked,
                database::getLinkedArchiveBytes,
                () -> 0,
                replacedBytes::pollSample,
                () -> space.pollSample().freeBytes()));
  }

  @Nullable VolumeSpace findArchiveSpace() {
    return archiveSpace == null ? null : archiveSpace.pollSample();
  }

  DiskLevel getLevel() {
    long nowNanos = System.nanoTime();
    if (nowNanos - budgetDueNanos >= 0) {
      budgetDueNanos = nowNanos + BUDGET_INTERVAL_NANOS;
      volumes.forEach(volume -> volume.updateBudget(nowNanos));
    }
    if (nowNanos - checkDueNanos >= 0) {
      checkDueNanos = nowNanos + CHECK_INTERVAL_NANOS;
      volumes.forEach(Volume::updateLevel);
      level = Collections.max(volumes.stream().map(volume -> volume.level).toList());
    }
    return level;
  }

  /** Describes the volume that limits the node most, or else the one that fills first. */
  DiskUsage measureUsage() {
    var _ = getLevel();
    List<DiskUsage.LedgerUsage> ledgers =
        engine.estimateLedgerBytes().entrySet().stream()
            .map(size -> new DiskUsage.LedgerUsage(size.getKey(), size.getValue()))
            .toList();
    return Collections.min(
        volumes.stream().map(volume -> volume.measureUsage(ledgers)).toList(),
        Comparator.comparing(DiskUsage::level, Comparator.reverseOrder())
            .thenComparingLong(
                usage -> Objects.requireNonNullElse(usage.secondsUntilFull(), Long.MAX_VALUE))
            .thenComparingLong(DiskUsage::freeBytes));
  }
}
