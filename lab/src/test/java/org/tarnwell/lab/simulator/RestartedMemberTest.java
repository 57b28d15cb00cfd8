package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.replication.message.PeerMessage;

class RestartedMemberTest {
  /**
   * The coalition ignores heartbeats, so member 1 never completes its rollback handshake. Members 4
   * and 5 are no majority without it.
   */
  @Test
  void memberWithoutHandshakeHelpsToEndAStall() {
    Scenario scenario = new Scenario(5, 1);
    scenario.faults.crashNode(0, 2);
    scenario.simulation.runBlocks(1);
    Rule ignore = ScriptedLeader.createRule(Rule.Effect.IGNORE, 1, PeerMessage.Status.class);
    scenario.simulation.startCoalition(
        List.of(0, 2, 3),
        ledger -> ledger == 0,
        new Strategy(true, false, 0, null, null, List.of(ignore)));
    scenario.simulation.runBlocks(1.5);
    scenario.faults.stopNode(1, 0.7);
    scenario.simulation.runBlocks(0.5);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10)).isEqualTo(State.COMPLETED);
  }
}
