package org.tarnwell.replication.call;

import java.time.Duration;
import java.util.UUID;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/**
 * Decides whether the updates that a replica has yet to backfill may hold a request id. If they are
 * lost everywhere, refusing every id would lock the ledger's money for good.
 */
public final class HistoryGap {
  /** How far ahead a client's clock may be. It exceeds every time zone's offset. */
  private static final long MAX_CLIENT_SKEW_MILLIS = Duration.ofDays(1).toMillis();

  private HistoryGap() {}

  /**
   * Returns whether a majority of the members can be expected to rule out that id is a repeat. The
   * others wait for that majority, so an update with any other id would not commit. Heartbeats do
   * not state where a gap ends, so a node with a gap assumes that the members have the same one.
   */
  static boolean canMajorityCheckId(
      NodeContext context, LedgerHead log, Leadership leadership, UUID id) {
    return leadership.hasMajorityWithHistory()
        || !(log.hasHistory() || mayHoldId(context, log, id));
  }

  /** Only a version 7 UUID states when it was created. One from the future states nothing. */
  public static boolean mayHoldId(NodeContext context, LedgerHead log, UUID id) {
    if (log.hasHistory()) {
      return false;
    }
    long createdMillis = id.getMostSignificantBits() >>> 16;
    return id.version() != 7
        || createdMillis - MAX_CLIENT_SKEW_MILLIS > context.clock().getEpochMillis()
        || createdMillis - MAX_CLIENT_SKEW_MILLIS
            <= log.getDamagedUpdates().readOrDefault(() -> findEndMillis(log), Long.MAX_VALUE);
  }

  /** Returns a time that no missing update exceeds. Headers of format 1 have no time. */
  private static long findEndMillis(LedgerHead log) {
    long gapHeight = log.getStorage().getState().backfillHeight();
    for (long offset = 1; gapHeight + offset <= log.getHeight(); offset *= 2) {
      Header header = log.findHeader(gapHeight + offset);
      if (header != null && header.timeMillis() > 0) {
        return header.timeMillis();
      }
    }
    return Long.MAX_VALUE;
  }
}
