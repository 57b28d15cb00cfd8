package org.tarnwell.replication.call;

import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/**
 * Decides whether the updates that a replica has yet to backfill may hold an id of a request. If
 * they are lost everywhere, refusing every id would lock the ledger's money for good.
 */
public final class HistoryGap {
  private HistoryGap() {}

  /**
   * Returns whether a majority of the members can be expected to rule out that request repeats an
   * id. The others wait for that majority, so an update with any other request would not commit.
   * Heartbeats do not state where a gap ends, so a node with a gap assumes that the members have
   * the same one. An update that it cannot serve ends such a gap too.
   */
  static boolean canMajorityCheckIds(
      NodeContext context, LedgerHead log, Leadership leadership, Request request) {
    if (leadership.hasMajorityWithHistory()
        || !mayHaveForgottenId(context, log, request, Long.MAX_VALUE)) {
      return true;
    }
    long unservedHeight = log.getDamagedUpdates().getUnservedHeight();
    return !mayHoldId(context, log, request)
        && (unservedHeight == 0
            ? !log.hasHistory()
            : !mayHoldId(context, log, unservedHeight, request));
  }

  /** Returns whether neither this replica's state nor its index would find a repeat. */
  public static boolean mayHoldId(NodeContext context, LedgerHead log, Request request) {
    return !log.hasHistory()
        && mayHoldId(context, log, log.getStorage().getState().backfillHeight(), request);
  }

  /** Returns whether a replica with any gap may be unable to rule out a repeat of request. */
  public static boolean mayAnyGapHoldId(NodeContext context, LedgerHead log, Request request) {
    return mayHaveForgottenId(context, log, request, Long.MAX_VALUE);
  }

  private static boolean mayHoldId(
      NodeContext context, LedgerHead log, long gapHeight, Request request) {
    return mayHaveForgottenId(context, log, request, Long.MAX_VALUE)
        && mayHaveForgottenId(
            context,
            log,
            request,
            log.getDamagedUpdates()
                .readOrDefault(() -> findEndMillis(log, gapHeight), Long.MAX_VALUE));
  }

  /**
   * A node executes no update above its own chain height, so that bounds what the next one forgets.
   */
  private static boolean mayHaveForgottenId(
      NodeContext context, LedgerHead log, Request request, long untilMillis) {
    Ledger ledger = log.findLedger();
    return ledger == null
        || request.listIds().stream()
            .anyMatch(
                id ->
                    ledger.mayHaveForgottenId(
                        request.wallet().key(),
                        id,
                        context.chain().getHeight(),
                        untilMillis,
                        context.clock().getEpochMillis()));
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
