package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Every node is honest. Member 3 holds an update that the next view replaces, and member 5 dies.
 */
class DisputedFreezeTest {
  private static final int DIVERGED_MEMBER = 3;
  private static final int DEAD_MEMBER = 5;

  @Test
  void freezeEndsInSevenBlocksDespiteADivergedMember() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    scenario.dropMessages(
        (sender, recipient, message) ->
            (sender == 0 && recipient != DIVERGED_MEMBER && message instanceof PeerMessage.Propose)
                || (sender == DEAD_MEMBER && message instanceof PeerMessage.Attest));
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    List<Integer> otherMembers = List.of(1, 2, 4, DEAD_MEMBER);
    scenario.faults.blockLinks(List.of(DIVERGED_MEMBER), otherMembers, 0.1);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(0.05);
    scenario.world.getNode(DEAD_MEMBER).crashNode();
    scenario.simulation.runBlocks(7);
    SimulatedRequest.State state = payment.getState();
    assertThat(scenario.world.getChain().getEpoch(0, 1).state())
        .isNotEqualTo(EpochRecord.State.ACTIVE);
    scenario.simulation.runUntil("a new epoch", 30, () -> scenario.getEpoch().epoch() > 1);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j27-disputed-freeze", () -> assertThat(state).isEqualTo(SimulatedRequest.State.COMPLETED));
  }
}
