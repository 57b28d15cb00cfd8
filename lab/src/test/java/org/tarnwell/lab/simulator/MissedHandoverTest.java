package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** A member misses the certificate of a handover that the chain cannot record. */
class MissedHandoverTest {
  @Test
  void memberEntersTheNextEpochWhileTheChainIsDown() {
    Scenario scenario = new Scenario(5, 1);
    scenario.faults.resignLedger(0);
    scenario.simulation.runUntil("a ranking", 6, () -> scenario.awaitVacancy(3).rankedAt() != 0);
    List<Integer> ranking = scenario.awaitVacancy(1).ranking();
    int lateMember = ranking.getLast();
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (sender, recipient, _) -> sender == lateMember || recipient == lateMember);
    scenario.simulation.runUntil(
        "a pending epoch", 3, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    scenario.simulation.runBlocks(0.2);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.simulation.runUntil("the handover", 4, () -> scenario.getCommittedHead().epoch() == 2);
    scenario.simulation.runBlocks(1);

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getReplica(lateMember).epoch()).isEqualTo(2);

    // The vote threshold now needs lateMember.
    scenario.faults.killNode(ranking.get(1), Scenario.UNTIL_HEALED);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
  }
}
