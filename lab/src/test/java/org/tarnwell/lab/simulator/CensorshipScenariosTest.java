package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.coalition.LeadingPolicy;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The operator has no accomplice, commits only empty updates, and may send a heartbeat only every
 * 12.6 blocks. It asks for the lead again whenever it has lost it.
 */
class CensorshipScenariosTest {
  private static Scenario startCensor(double periodBlocks, boolean sparseHeartbeats, long seed) {
    Scenario scenario = new Scenario(5, seed);
    Rule heartbeats =
        ScriptedLeader.createRule(
            Rule.Effect.SAMPLE, sparseHeartbeats ? 12.6 : 0, PeerMessage.Status.class);
    scenario.simulation.startCoalition(
        List.of(0),
        ledger -> ledger == 0,
        ScriptedLeader.createStrategy(
            periodBlocks, 0, EnumSet.allOf(LeadingPolicy.Omission.class), null, heartbeats));
    scenario.simulation.runBlocks(0.9);
    return scenario;
  }

  @ParameterizedTest
  @CsvSource({
    "0.3,false,1",
    "0.3,true,1",
    "0.55,true,2",
    "1.8,false,1",
    "1.8,true,1",
    "1.8,true,2",
    "1.8,true,3"
  })
  void everyWithdrawalIsDecidedWithinThreeBlocks(
      double periodBlocks, boolean sparseHeartbeats, long seed) {
    Scenario scenario = startCensor(periodBlocks, sparseHeartbeats, seed);
    for (int round = 0; round < 15; round++) {
      assertThat(
              scenario.awaitOutcome(scenario.wallets.withdrawFunds(scenario.getWallet(0), 100), 3))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1.3);
    }
    scenario.finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"0.3,false,1", "0.3,true,1", "0.55,true,2", "1.8,true,1", "1.8,true,2"})
  void everyCreditIsDecidedWithinThreeBlocks(
      double periodBlocks, boolean sparseHeartbeats, long seed) {
    Scenario scenario = startCensor(periodBlocks, sparseHeartbeats, seed);
    for (int round = 0; round < 15; round++) {
      assertThat(scenario.awaitOutcome(scenario.sendPayment(6, 0, 100), 3))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1.3);
    }
    scenario.finishScenario();
  }
}
