package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;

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
}
