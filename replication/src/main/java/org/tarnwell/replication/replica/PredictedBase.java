package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Holds a takeover's predicted base beside the log, so that a winner on the losing fork can claim
 * in one transaction. The log keeps its fork until the chain has decided, because a member that
 * signs a second report can still make that fork the base.
 */
final class PredictedBase {
  private final Replica replica;
  private final NodeContext context;
  private @Nullable UpdateId base;
  private List<Update> updates = List.of();
  private int sourcePeer;

  PredictedBase(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
  }

  boolean isHeld(UpdateId update) {
    return update.equals(base) && !updates.isEmpty();
  }

  /** Asks members once per base. If none sends it, the takeover takes two transactions. */
  void fetchBase(UpdateId update, List<Integer> members) {
    if (!update.equals(base)) {
      base = update;
      updates = List.of();
      context.broadcastMessage(
          members, new PeerMessage.FetchUpdates(replica.id, replica.head.getFinalHeight() + 1));
    }
  }

  /** Keeps the updates if they lead from the log to the base, and returns whether they do. */
  boolean onUpdates(int peer, List<Update> received) {
    if (base == null || !updates.isEmpty() || received.size() > LedgerHead.WINDOW) {
      return false;
    }
    long baseHeight = base.height();
    List<Update> prefix =
        received.stream().takeWhile(update -> update.header().height() <= baseHeight).toList();
    if (prefix.isEmpty() || !prefix.getLast().header().computeId().equals(base)) {
      return false;
    }
    UpdateId parent = replica.head.findId(prefix.getFirst().header().height() - 1);
    for (Update update : prefix) {
      if (parent == null || !update.header().parent().equals(parent.hash()) || !isIntact(update)) {
        return false;
      }
      parent = update.header().computeId();
    }
    updates = prefix;
    sourcePeer = peer;
    return true;
  }

  private boolean isIntact(Update update) {
    EpochRecord epoch = context.chain().findEpoch(replica.id, update.header().epoch());
    return epoch != null && context.isProposedBy(update, epoch.operator());
  }

  /** Replaces the log's fork with the held updates once the chain has confirmed the base. */
  void onChainAdvanced() {
    UpdateId predicted = base;
    if (predicted == null) {
      return;
    }
    EpochRecord epoch = context.chain().findEpoch(replica.id, predicted.epoch());
    UpdateId end = epoch == null ? null : replica.findFinalUpdate(epoch);
    if (end == null) {
      return;
    }
    List<Update> held = isHeld(end) ? updates : List.of();
    base = null;
    updates = List.of();
    if (!held.isEmpty() && !replica.head.containsUpdate(end)) {
      if (replica.head.getFinalHeight() < replica.head.getHeight()) {
        replica.rollBack(replica.head.getFinalHeight());
      }
      held.forEach(update -> replica.ingest.offerUpdate(sourcePeer, update, false, Bytes.EMPTY));
    }
  }
}
