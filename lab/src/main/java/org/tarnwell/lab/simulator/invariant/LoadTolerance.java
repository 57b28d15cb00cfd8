package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.Map;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Load alone causes no accusation, no freeze and few leader changes. Attach it only to a run that
 * has no fault, in which {@link HonestNodeSafety} also forbids every loss of stake.
 */
public final class LoadTolerance implements SimulationObserver {
  private static final String NAME = "LoadIsNoFault";

  /** The lead may move to a faster machine and return, twice. */
  private static final int MAX_LEADER_CHANGES = 4;

  private record Replica(int node, int ledger) {}

  private final Map<Replica, Integer> leaderChangeCounts = new HashMap<>();

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Accuse accuse) {
      throw new InvariantViolation(
          NAME, "node=%d sent %s", sender, accuse.accusations().getFirst().accusation());
    }
  }

  @Override
  public void onBlock(Block block) {
    for (EpochRecord epoch : block.epochs()) {
      if (epoch.state() == EpochRecord.State.FROZEN) {
        throw new InvariantViolation(NAME, "ledger=%d is frozen", epoch.ledger());
      }
    }
    if (!block.outcomes().isEmpty()) {
      throw new InvariantViolation(NAME, "a freeze ended with %s", block.outcomes().getFirst());
    }
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    if (event.equals("leader_change")
        && leaderChangeCounts.merge(new Replica(node, ledger), 1, Integer::sum)
            > MAX_LEADER_CHANGES) {
      throw new InvariantViolation(
          NAME,
          "ledger=%d changed its leader more than %d times, last to %s",
          ledger,
          MAX_LEADER_CHANGES,
          detail);
    }
  }
}
