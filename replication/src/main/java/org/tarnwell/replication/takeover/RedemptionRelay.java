package org.tarnwell.replication.takeover;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Passes a redemption to the chain through a ledger's members, for a node without a route to it.
 */
public final class RedemptionRelay {
  /** A node that reaches the chain sees its redemption applied by then. */
  private static final int DELAY_TICKS = 2 * NodeContext.TICKS_PER_BLOCK;

  private final NodeContext context;

  /** The peers' redemptions that were checked since the last tick. */
  private final Set<Presence> checkedPresences = new HashSet<>();

  private int outstandingTickCount;

  public RedemptionRelay(NodeContext context) {
    this.context = context;
  }

  /** Sends each of this node's overdue redemptions to the next member of its ledger. */
  public void onTick() {
    checkedPresences.clear();
    List<Transaction.Redeem> redemptions = context.submitter().listOutstandingRedemptions();
    outstandingTickCount = redemptions.isEmpty() ? 0 : outstandingTickCount + 1;
    if (outstandingTickCount <= DELAY_TICKS) {
      return;
    }
    for (Transaction.Redeem redemption : redemptions) {
      int ledger = redemption.presence().ledger();
      List<Integer> members =
          Objects.requireNonNull(context.chain().findCurrentEpoch(ledger)).listMembers();
      int member = members.get(outstandingTickCount % members.size());
      context.sendMessage(member, new PeerMessage.RelayRedemption(ledger, redemption));
      // A node without a seat gets no heartbeat that would announce the block with the effect.
      context.sendMessage(member, new PeerMessage.FetchBlocks(-1, context.chain().getHeight() + 1));
    }
  }

  /** Submits peer's valid redemption of its own seized stake, at most once per tick. */
  public void onRedemption(int peer, Transaction.Redeem redemption) {
    Presence presence = redemption.presence();
    LedgerRecord ledger = context.chain().findLedger(presence.ledger());
    if (ledger != null
        && ledger.heldStakes().stream()
            .anyMatch(
                stake ->
                    stake.operator() == peer
                        && stake.epoch() == presence.epoch()
                        && stake.status() == StakeRecord.Status.SEIZED)
        && checkedPresences.add(presence)
        && context.verifySignature(peer, presence, redemption.signature())) {
      context.host().submitTransaction(redemption);
    }
  }
}
