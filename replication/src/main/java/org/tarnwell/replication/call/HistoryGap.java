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
   * not state where a gap ends, so a node with a gap assumes that the members have the same one. An
   * update that it cannot serve ends such a gap too.
   */
  static boolean canMajorityCheckId(
      NodeContext context, LedgerHead log, Leadership leadership, UUID id) {
    if (leadership.hasMajorityWithHistory()) {
      return true;
    }
    long unservedHeight = log.getDamagedUpdates().getUnservedHeight();
    return !mayHoldId(context, log, id)
        && (unservedHeight == 0 ? !log.hasHistory() : !mayHoldId(context, log, unservedHeight, id));
  }

  /** Only a version 7 UUID states when it was created. One from the future states nothing. */
  public static boolean mayHoldId(NodeContext context, LedgerHead log, UUID id) {
    return !log.hasHistory()
        && mayHoldId(context, log, log.getStorage().getState().backfillHeight(), id);
  }

  private static boolean mayHoldId(NodeContext context, LedgerHead log, long gapHeight, UUID id) {
    long createdMillis = id.getMostSignificantBits() >>> 16;
    return id.version() != 7
        || createdMillis - MAX_CLIENT_SKEW_MILLIS > context.clock().getEpochMillis()
        || createdMillis - MAX_CLIENT_SKEW_MILLIS
            <= log.getDamagedUpdates()
                .readOrDefault(() -> findEndMillis(log, gapHeight), Long.MAX_VALUE);
  }

  /** Returns a time that no missing update exceeds. Headers of format 1 have no time. */
  private static long findEndMillis(LedgerHead log, long gapHeight) {
    for (long offset = 1; gapHeight + offset <= log.getHeight(); offset *= 2) {
      Header header = log.findHeader(gapHeight + offset);
      if (header != null && header.timeMillis() > 0) {
        return header.timeMillis();
      }
    }
    return Long.MAX_VALUE;
  }
}
