package org.tarnwell.replication.replica;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Tells a ledger's newcomers for how long this node had not heard the operator when its epoch
 * ended. Nothing is stored: a newcomer without a majority's counts starts from zero.
 */
public final class SilenceCountSender {
  /** Counts are sent and accepted for this long after their epoch's end. */
  private static final int LIFETIME_BLOCKS = 3;

  private static final int REPEAT_TICKS = 5;

  private record Count(EpochRecord epoch, long unheardBlocks) {}

  private final NodeContext context;
  private final Map<Integer, Count> countsByLedger = new TreeMap<>();
  private int tickCount;

  public SilenceCountSender(NodeContext context) {
    this.context = context;
  }

  static boolean hasJustEnded(EpochRecord epoch, long chainHeight) {
    return epoch.state() == EpochRecord.State.ENDED
        && chainHeight < epoch.endedAt() + LIFETIME_BLOCKS;
  }

  /** Call it before replica applies the change of epoch. */
  public void onEpochChanged(EpochRecord epoch, Replica replica) {
    long unheardBlocks = replica.timers.silence.getState().unheardBlocks();
    // A log that lacks the epoch's end may lack a later update of the operator.
    if (unheardBlocks > 0
        && epoch.end() != null
        && epoch.findSeat(context.self()) != null
        && replica.hasSession(epoch.epoch())
        && replica.timers.silence.getState().operator() == epoch.operator()
        && replica.log.containsUpdate(epoch.end())) {
      countsByLedger.put(epoch.ledger(), new Count(epoch, unheardBlocks));
    }
  }

  public void onTick() {
    countsByLedger
        .values()
        .removeIf(count -> !hasJustEnded(count.epoch(), context.chain().getHeight()));
    if (++tickCount % REPEAT_TICKS == 0) {
      countsByLedger.values().forEach(this::sendCount);
    }
  }

  private void sendCount(Count count) {
    EpochRecord former = count.epoch();
    EpochRecord current = Objects.requireNonNull(context.chain().findCurrentEpoch(former.ledger()));
    if (current.operator() == former.operator()) {
      context.broadcastMessage(
          current.listMembers().stream().filter(id -> former.findSeat(id) == null).toList(),
          new PeerMessage.SilenceCount(former.ledger(), former.epoch(), count.unheardBlocks()));
    }
  }
}
