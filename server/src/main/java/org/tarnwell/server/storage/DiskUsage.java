package org.tarnwell.server.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.host.DiskLevel;

/**
 * A store's use of its disk.
 *
 * @param reserveBytes the free space below which the node pauses its seats
 * @param secondsUntilFull at the store's growth of the last day; null while it does not grow
 */
public record DiskUsage(
    DiskLevel level,
    long storeBytes,
    long freeBytes,
    long reserveBytes,
    @Nullable Long secondsUntilFull,
    List<LedgerUsage> ledgers) {
  /** The estimated size of one ledger's updates, index and snapshot. */
  public record LedgerUsage(int ledger, long bytes) {}
}
