package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** Ledger 0 has a liquidity of 1,000, and receives more than that at once. */
class HeadroomScenariosTest {
  private final List<String> complaints = new ArrayList<>();

  private Scenario createScenario(long seed) {
    Scenario scenario = new Scenario(Topology.createTopology(5).withLiquidity(1000), seed);
    scenario.simulation.runBlocks(seed * 0.13);
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onLog(int node, String event, int ledger, String detail) {
                if (List.of("accusation", "suspicion", "freeze").contains(event)) {
                  complaints.add(event + " " + detail);
                }
              }
            });
    return scenario;
  }

  private static List<SimulatedRequest> sendPayments(Scenario scenario, int paymentCount) {
    return IntStream.range(0, paymentCount)
        .mapToObj(index -> scenario.sendPayment(1 + index % 4, 0, 100))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7})
  void creditsWaitForHeadroomInsteadOfBeingRefunded(long seed) {
    Scenario scenario = createScenario(seed);
    List<SimulatedRequest> payments = sendPayments(scenario, 20);
    scenario.simulation.runBlocks(3);

    assertThat(payments)
        .extracting(SimulatedRequest::getState)
        .containsOnly(SimulatedRequest.State.COMPLETED);
    assertThat(complaints).isEmpty();
    scenario.finishScenario();
  }

  @Test
  void creditsThatNoSettlementCoversAreRefundedWithinThreeBlocks() {
    Scenario scenario = createScenario(1);
    List<SimulatedRequest> payments = sendPayments(scenario, 300);
    scenario.simulation.runBlocks(3);

    assertThat(payments)
        .extracting(SimulatedRequest::getState)
        .containsOnly(SimulatedRequest.State.COMPLETED, SimulatedRequest.State.REFUNDED);
    assertThat(complaints).isEmpty();
    scenario.finishScenario();
  }

  @Test
  void creditAboveTheLiquidityDelaysNoOther() {
    Scenario scenario = createScenario(1);
    SimulatedRequest oversized = scenario.sendPayment(1, 0, 5000);
    SimulatedRequest small = scenario.sendPayment(1, 0, 5);

    assertThat(scenario.awaitOutcome(oversized, 0.25)).isEqualTo(SimulatedRequest.State.REFUNDED);
    assertThat(scenario.awaitOutcome(small, 0.25)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void creditsStopWaitingWhileTheChainIsDown() {
    Scenario scenario = createScenario(1);
    scenario.blockChainAccess(
        IntStream.range(0, scenario.world.getNodes().size()).boxed().toList());
    List<SimulatedRequest> payments = sendPayments(scenario, 20);
    scenario.simulation.runBlocks(3);

    assertThat(payments).allMatch(SimulatedRequest::isFinal);
    assertThat(complaints).isEmpty();
  }
}
