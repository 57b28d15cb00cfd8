package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;

/**
 * The free space that each {@link DiskLevel} needs (journal/disk-space.md). No amount depends on
 * the disk's size, so a small store works on a large disk that others have nearly filled.
 *
 * @param workingBytes what flushes, a compaction and a restart can add without any new row
 * @param reserveBytes what only the node's own ledgers may fill
 * @param backfillMarginBytes what a backfill leaves for the new updates of all ledgers
 */
public record DiskBudget(long workingBytes, long reserveBytes, long backfillMarginBytes) {
  private static final int START_MEMTABLES = 2;
  private static final int WORKING_MEMTABLES = 4;
  private static final int MIN_RESERVE_MEMTABLES = 2;

  /** A larger write buffer is flushed in log segments of the same size as this one. */
  private static final int MAX_MEMTABLE_MIB = 128;

  private static final int STORE_BYTES_PER_RESERVE_BYTE = 20;
  private static final int REPLACED_BYTES_PER_MARGIN_BYTE = 10;

  /** replacedBytes is the size of the stores that were moved aside. */
  static DiskBudget computeBudget(
      ResourceLimits limits, long storeBytes, long tableBytes, long replacedBytes) {
    long reserveBytes =
        Math.max(
            MIN_RESERVE_MEMTABLES * getMemtableBytes(limits),
            storeBytes / STORE_BYTES_PER_RESERVE_BYTE);
    return new DiskBudget(
        WORKING_MEMTABLES * getMemtableBytes(limits) + getCompactionBytes(limits, tableBytes),
        reserveBytes,
        reserveBytes + replacedBytes / REPLACED_BYTES_PER_MARGIN_BYTE);
  }

  static long getCompactionBytes(ResourceLimits limits, long tableBytes) {
    return Math.min(
        tableBytes, ((long) limits.getMemtableMib() << 20) * RocksOptions.COMPACTION_MEMTABLES);
  }

  private static long getMemtableBytes(ResourceLimits limits) {
    return (long) Math.min(limits.getMemtableMib(), MAX_MEMTABLE_MIB) << 20;
  }

  /** Returns the free space without which a node does not open its store. */
  public static long getStartBytes(ResourceLimits limits) {
    return START_MEMTABLES * getMemtableBytes(limits);
  }

  /** Returns Long.MAX_VALUE if directory is gone, which the next write reports. */
  public static long measureFreeBytes(Path directory) {
    long freeBytes = directory.toFile().getUsableSpace();
    return freeBytes > 0 || directory.toFile().getTotalSpace() > 0 ? freeBytes : Long.MAX_VALUE;
  }

  /** Returns a value that is equal for the directories of one volume. */
  public static Object getDevice(Path directory) throws IOException {
    return Files.getAttribute(directory, "unix:dev");
  }

  /** Returns the one of config's data and archive directories that has less free space. */
  public static Path findFullestDirectory(Path configFile, NodeConfig config) {
    return Stream.of(config.dataDirectory(), config.archiveDirectory())
        .filter(Objects::nonNull)
        .map(configFile::resolveSibling)
        .min(Comparator.comparingLong(DiskBudget::measureFreeBytes))
        .orElseThrow();
  }

  /** Returns whether a write failed for lack of space. The launchers set the text's locale. */
  public static boolean isOutOfSpace(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains("No space left on device")
        || (failure.getCause() != null && isOutOfSpace(failure.getCause()));
  }

  /** A level ends only with half a reserve more than it began with, so that it does not flap. */
  DiskLevel selectLevel(long freeBytes, DiskLevel previous) {
    DiskLevel level = selectLevel(freeBytes);
    DiskLevel lowerBound = selectLevel(freeBytes - reserveBytes / 2);
    return DiskLevel.values()[
        Math.clamp(previous.ordinal(), level.ordinal(), lowerBound.ordinal())];
  }

  private DiskLevel selectLevel(long freeBytes) {
    if (freeBytes < workingBytes) {
      return DiskLevel.FULL;
    }
    if (freeBytes < workingBytes + reserveBytes) {
      return DiskLevel.SEATS_PAUSED;
    }
    return freeBytes < workingBytes + reserveBytes + backfillMarginBytes
        ? DiskLevel.BACKFILL_PAUSED
        : DiskLevel.NORMAL;
  }
}
