package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.message.PeerMessage;

/** Members accuse an operator that omits a delivery, so no peer may crowd out what they forward. */
final class DeliveryFloodTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void anOversizedDeliveryDoesNotDisplaceAMembersDelivery(int hostilePeer) {
    Scenario scenario = new Scenario(5, 1);
    long balance = scenario.getBalance(0);
    List<PeerMessage.Deliver> pushed = scenario.recordMessages(PeerMessage.Deliver.class);
    scenario.dropMessages((_, _, message) -> Scenario.isDelivery(message));
    scenario.sendPayment(1, 0, 100);
    scenario.simulation.runUntil("a pushed delivery", 1, () -> !pushed.isEmpty());
    Entry.Delivery genuine = pushed.getFirst().delivery();
    Entry.Delivery oversized =
        new Entry.Delivery(
            Collections.nCopies(10 * Limits.MAX_CHANNEL_BACKLOG, genuine.messages().getLast()),
            genuine.proof());

    scenario
        .world
        .getNode(0)
        .postInput(
            node -> {
              node.onPeerMessage(hostilePeer, new PeerMessage.Deliver(0, oversized));
              node.onPeerMessage(1, new PeerMessage.Deliver(0, genuine));
            });
    scenario.simulation.runBlocks(0.2);

    assertThat(scenario.getBalance(0)).isEqualTo(balance + 100);
  }
}
