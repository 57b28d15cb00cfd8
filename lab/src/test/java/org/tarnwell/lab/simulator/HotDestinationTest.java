package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.DestinationLoad.CAPACITY;
import static org.tarnwell.lab.simulator.DestinationLoad.FIRST_SOURCE;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.DestinationLoad.Flow;
import org.tarnwell.lab.simulator.DestinationLoad.Phase;
import org.tarnwell.lab.simulator.runtime.EventLoop;

/** Flow control keeps a ledger busy and its queue short, also beside a slow member. */
class HotDestinationTest {
  private static final int MEMBER = 2;

  /** The pacer's interval and the fixed cost of the updates take the rest of the leader's time. */
  private static final double USABLE_CAPACITY = 0.72 * CAPACITY;

  private final DestinationLoad load = new DestinationLoad();

  @Test
  void overloadCompletesTheCapacityInFairSharesAndDelaysNoOtherTransfer() {
    Flow small = load.addFlow(FIRST_SOURCE + 3, 0, 0.03 * CAPACITY);
    Flow unrelated = load.addFlow(FIRST_SOURCE, FIRST_SOURCE + 3, 20);
    Flow outbound = load.addFlow(0, FIRST_SOURCE + 4, 10);
    load.runSeconds(1);
    Flow largest = load.addFlow(FIRST_SOURCE, 0, 1.1 * CAPACITY);
    Flow large = load.addFlow(FIRST_SOURCE + 1, 0, 0.5 * CAPACITY);
    load.runSeconds(2);
    Phase phase = load.runSeconds(6);
    load.runSeconds(1.5);

    assertThat(phase.computeCreditRate(small, large, largest)).isGreaterThan(0.9 * USABLE_CAPACITY);
    assertThat(phase.computeCreditRate(large) / phase.computeCreditRate(largest))
        .isBetween(0.9, 1.1);
    assertThat(phase.computeMaxTransitMillis(large, largest)).isLessThan(1000);
    assertThat(phase.computeMaxWaitMillis(small, outbound)).isLessThan(1100);
    assertThat(phase.computeMaxWaitMillis(unrelated)).isLessThan(250);
  }

  /** Node 1 leads next, and is too slow to set a rate before that of the dead leader ends. */
  @Test
  void sourcesStayWithinTheCapacityAfterTheLeaderDies() {
    Flow[] flows = load.addSkewedFlows(2 * CAPACITY);
    load.runSeconds(4);
    load.setSlowdown(1, 8);
    load.scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    double debitRate = load.runSeconds(4).computeDebitRate(flows);

    expectFailure("rate-ends-with-its-leader", () -> assertThat(debitRate).isLessThan(CAPACITY));
  }

  @Test
  void memberThatLosesHalfOfItsTimeCausesNoRefusal() {
    Flow[] flows = load.addSkewedFlows(0.35 * CAPACITY);
    load.runSeconds(1);
    SplittableRandom random = new SplittableRandom(2);
    for (long micros = 0; micros < 10_000_000; ) {
      long pauseMicros = random.nextLong(20_000, 250_000);
      double pauseBlocks = (double) pauseMicros / EventLoop.BLOCK_MICROS;
      load.scenario
          .world
          .getLoop()
          .scheduleTask(micros, () -> load.scenario.faults.pauseNode(MEMBER, pauseBlocks));
      micros += pauseMicros + random.nextLong(20_000, 250_000);
    }
    Phase phase = load.runSeconds(10);
    load.runSeconds(1);

    assertThat(flows).allMatch(flow -> flow.refusalCount == 0);
    assertThat(phase.computeMaxWaitMillis(flows)).isLessThan(1000);
  }

  @Test
  void slowSyncsOfAMemberLeaveTheRateOfDebits() {
    Flow debits = load.addFlow(0, FIRST_SOURCE, 0.3 * CAPACITY);
    load.runSeconds(1);
    load.scenario.world.getNode(MEMBER).addSyncDelayMicros(200_000);
    load.runSeconds(4);
    Phase phase = load.runSeconds(4);
    load.runSeconds(1);

    assertThat(phase.computeCreditRate(debits)).isGreaterThan(0.9 * debits.rate);
    assertThat(phase.computeMaxWaitMillis(debits)).isLessThan(1000);
  }
}
