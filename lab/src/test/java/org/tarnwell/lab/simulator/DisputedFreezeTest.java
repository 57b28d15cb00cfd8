package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Every node is honest. Only member 3 gets the operator's last update, and member 5 dies. */
class DisputedFreezeTest {
  private static final int DIVERGED_MEMBER = 3;
  private static final int DEAD_MEMBER = 5;

  /** Member 3 serves that update only after the freeze, and later than the reports are due. */
  @Test
  void slowMemberWithALongerLogDelaysNoBase() {
    Scenario scenario = startSlowMemberFreeze(1_500_000);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(5);

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void memberThatServesNoUpdatesDelaysNoReport() {
    Scenario scenario = startSlowMemberFreeze(0);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Updates);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.simulation.runBlocks(0.1);

    assertThat(reports.stream().flatMap(message -> message.reports().stream()))
        .extracting(signed -> signed.report().member())
        .contains(1, 2, 3, 4);
  }

  /** Returns just before the members freeze. */
  private static Scenario startSlowMemberFreeze(long delayMicros) {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (sender, recipient, message) ->
                (sender == 0
                        && recipient != DIVERGED_MEMBER
                        && message instanceof PeerMessage.Propose)
                    || message instanceof PeerMessage.Updates);
    scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    scenario.world.getNode(0).killNode();
    scenario.world.getNode(DEAD_MEMBER).killNode();
    for (int member : List.of(1, 2, 4)) {
      scenario.world.getNetwork().getLink(DIVERGED_MEMBER, member).addDelayMicros(delayMicros);
    }
    scenario.simulation.runBlocks(0.9);
    assertThat(scenario.getReplica(DIVERGED_MEMBER).headHeight())
        .isGreaterThan(scenario.getReplica(1).headHeight());
    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.freezeLedger(0);
    return scenario;
  }

  /** The next view replaces that update. */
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

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getEpoch().epoch()).isGreaterThan(1);
  }
}
