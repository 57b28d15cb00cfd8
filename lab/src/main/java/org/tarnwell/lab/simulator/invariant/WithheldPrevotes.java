package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Detects a stalled ledger whose updates {@link Durability} counts as committed, because all their
 * prevotes exist. See journal/bug-prevotes-bypass-leader.md.
 */
final class WithheldPrevotes {
  private final World world;
  private final FaultModel model;
  private final Map<Integer, Integer> proposersByLedger = new HashMap<>();

  /**
   * By ledger and Byzantine member that prevoted under an honest proposer in this block interval,
   * whether it sent the proposer any prevote.
   */
  private final Map<Integer, Map<Integer, Boolean>> sentToProposer = new HashMap<>();

  WithheldPrevotes(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  void recordMessage(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Propose) {
      proposersByLedger.put(message.ledger(), sender);
    } else if (message instanceof PeerMessage.Attest attest
        && attest.attestation().attestation().kind() == Attestation.Kind.PREVOTE
        && model.isByzantine(sender)) {
      Integer proposer = proposersByLedger.get(message.ledger());
      if (proposer != null && !model.isByzantine(proposer)) {
        sentToProposer
            .computeIfAbsent(message.ledger(), _ -> new HashMap<>())
            .merge(sender, recipient == proposer, Boolean::logicalOr);
      }
    }
  }

  /**
   * Returns whether a member kept all its prevotes of this interval from an honest proposer, and no
   * running node has a certificate of ledger at or above height.
   */
  boolean isStalledBelow(int ledger, long height) {
    return sentToProposer.getOrDefault(ledger, Map.of()).containsValue(false)
        && world.getNodes().stream()
            .map(SimulatedNode::findStatus)
            .filter(Objects::nonNull)
            .flatMap(status -> status.replicas().stream())
            .noneMatch(
                replica -> replica.ledger() == ledger && replica.certifiedHeight() >= height);
  }

  void startInterval() {
    sentToProposer.clear();
  }
}
