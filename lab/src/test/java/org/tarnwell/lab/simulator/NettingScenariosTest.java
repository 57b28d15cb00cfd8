package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;

final class NettingScenariosTest {
  /** Under load the pool is empty after almost every block, so a creditor cannot wait for funds. */
  @Test
  void creditorDrawsInTheBlockInWhichItsDebtorPays() {
    Scenario scenario = new Scenario(5, 1);
    List<Block> anchorBlocks = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onBlock(Block block) {
                if (block.transactions().stream().anyMatch(Transaction.Anchor.class::isInstance)) {
                  anchorBlocks.add(block);
                }
              }
            });
    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, 700), 1))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runUntil("an anchor", 15, () -> !anchorBlocks.isEmpty());

    assertThat(anchorBlocks.getFirst().vaultEvents())
        .singleElement()
        .matches(draw -> draw.ledger() == 0 && draw.amount() == 700);
    scenario.finishScenario();
  }
}
