package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;

class OperatorJoinTest {
  /** The system property {@code simulator.joinSeeds} sets the number of seeds. */
  @Test
  void ledgerOpenedUnderFaultsKeepsEveryPromise() {
    int takeoverCount = 0;
    for (int seed = 1; seed <= Integer.getInteger("simulator.joinSeeds", 20); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Topology topology = Topology.drawTopology(random);
      Simulation simulation = new Simulation(topology, random, true);

      assertThatCode(simulation::runRandomFaults).as("seed=%d", seed).doesNotThrowAnyException();
      if (simulation.getOutcomes().stream()
          .anyMatch(outcome -> outcome.base().ledger() == topology.operatorCount())) {
        takeoverCount++;
      }
    }
    assertThat(takeoverCount).isPositive();
  }

  @Test
  void partitionedNodeDeniesNoWalletOfANewLedger() {
    Topology topology = Topology.createTopology(5);
    Simulation simulation = new Simulation(topology, new SplittableRandom(1), true);
    World world = simulation.getWorld();
    simulation.startSimulation();
    simulation.runBlocks(1.5);
    simulation.getFaults().isolateNodes(List.of(0), Scenario.UNTIL_HEALED);
    int ledger = world.getLedgerCount();
    simulation.startJoin();
    simulation.runUntil("the new ledger's deposits", 30, () -> world.getLedgerCount() > ledger);

    Call check = new Call.CheckOpen(simulation.getWallets().getAddress(ledger, 0).key());
    List<Answer> answers = new ArrayList<>();
    world
        .getNodes()
        .getFirst()
        .postInput(node -> node.onCall(new LedgerCall(ledger, false, check), answers::add));
    simulation.runBlocks(0.1);
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code()).isEqualTo(ProblemCode.UNAVAILABLE));
  }
}
