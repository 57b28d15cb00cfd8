package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork.MessageFilter;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;

/** Wallets of ledgers 4 and 5 pay one request of ledger 0, which loses the first one's credit. */
class CompetingPaymentsTest extends LostCommitFixture {
  private MessageFilter dropDeliveries(int destination) {
    MessageFilter filter =
        (_, _, message) -> Scenario.isDelivery(message) && message.ledger() == destination;
    scenario.world.getNetwork().getDropFilters().add(filter);
    return filter;
  }

  @Test
  void completedPaymentIsCreditedAgainBesideACompetingOne() {
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    long expires = scenario.world.getEpochMillis() / 1000 + 3600;
    List<DiskImage> images = captureDisks();
    MessageFilter acknowledgements = dropDeliveries(4);
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.submitRequest(
                    signRequestPayment(4, scenario.getWallet(0), 500, expires)),
                1))
        .isEqualTo(State.COMPLETED);
    MessageFilter credits = dropDeliveries(0);
    submitRequest(5, signRequestPayment(5, scenario.getWallet(0), 500, expires));
    scenario.simulation.runBlocks(0.1);
    MessageFilter cursors = withholdRepair();
    lowerBase(images);
    restoreMessages(acknowledgements);
    restoreMessages(credits);
    scenario.simulation.runBlocks(8);
    restoreMessages(cursors);
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(Topology.OPENING_BALANCE + 500);
    assertThat(scenario.simulation.getModel().getOpenBugs())
        .contains("competing-payment-refunds-completed-one");
    expectFailure(
        "competing-payment-refunds-completed-one",
        () -> assertThat(scenario.getBalance(4)).isLessThan(Topology.OPENING_BALANCE));
  }
}
