package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.invariant.DeclaredLosses;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;

/** Shows that the invariant can fail. Only operator 0 holds a payment, and it is down. */
class DeclaredLossesTest {
  private final Simulation simulation =
      Scenario.createSimulationWithLostCommits(Topology.createTopology(8, 3), 1, 0, 7);
  private final DeclaredLosses losses = new DeclaredLosses(simulation.getWorld(), () -> {});
  private final Scenario scenario =
      new Scenario(
          simulation,
          world -> {
            simulation.getInvariants().getDurability().addListener(losses);
            world.getObservers().add(losses);
          });

  DeclaredLossesTest() {
    List<DiskImage> images =
        scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
    for (DiskImage image : images) {
      SimulatedNode node = scenario.world.getNode(image.node());
      simulation.getModel().markImpaired(image.node());
      node.killNode();
      node.replaceDisk(image.disk().createCopy(), true);
      scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
    }
    losses.recordStores();
  }

  private void voidPayment() {
    scenario.faults.terminateNode(0);
    scenario.world.getChain().declareLost(false, true, 0, 1, 2, 3);
    scenario.awaitOutcome();
  }

  @Test
  void rejectsALossThatNoCommandHasNamed() {
    assertThatThrownBy(this::voidPayment).hasMessageContaining("no command has named that loss");
  }

  @Test
  void rejectsALossWhoseHolderRanDuringTheCommand() {
    losses.recordWarning(0, true);

    assertThatThrownBy(this::voidPayment).hasMessageContaining("although holders={0}");
  }

  @Test
  void acceptsANamedLossWhoseHolderWasDown() {
    scenario.world.getNode(0).killNode();
    losses.recordWarning(0, false);
    voidPayment();

    assertThat(scenario.getBalance(0)).isEqualTo(Topology.OPENING_BALANCE);
  }
}
