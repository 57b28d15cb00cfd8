package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.chain.StakeEvent;

/**
 * An operator restarts on a chain that takes longer than silence_blocks to read. A delay of each
 * page replaces the length of an old chain.
 */
class ChainReplayTest {
  private static final int CHAIN_BLOCKS = 640;
  private static final int PAGE_DELAY_BLOCKS = 4;

  /** Returns the seizures, each of which deposes an operator. */
  private static List<StakeEvent> restartOperator(boolean wipesDisk) {
    Scenario scenario = new Scenario(3, 1);
    scenario.simulation.runBlocks(CHAIN_BLOCKS);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.faults.delayLinks(
        List.of(scenario.world.getNetwork().getChainEndpoint()),
        List.of(0),
        PAGE_DELAY_BLOCKS * EventLoop.BLOCK_MICROS,
        Scenario.UNTIL_HEALED);
    if (wipesDisk) {
      assertThat(scenario.faults.wipeDisk(0, 0.1)).isTrue();
    } else {
      scenario.faults.killNode(0, 0.1);
    }
    scenario.simulation.runBlocks(55);
    assertThat(Objects.requireNonNull(scenario.world.getNode(0).findStatus()).chainHeight())
        .isGreaterThan(CHAIN_BLOCKS);
    return seizures;
  }

  @Test
  void operatorWithItsDiskKeepsItsLedger() {
    assertThat(restartOperator(false)).isEmpty();
  }

  @Test
  void wipedOperatorKeepsItsLedgerWhileItReadsTheChain() {
    assertThat(restartOperator(true)).isEmpty();
  }
}
