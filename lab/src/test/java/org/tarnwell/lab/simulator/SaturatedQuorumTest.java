package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.ExpectedViolation.expectViolation;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.OpenLoopLoad;

/** One-core machines whose time goes to messages. Ledger 0 has members 1 to 5. */
class SaturatedQuorumTest {
  private static final int OPERATOR_COUNT = 12;
  private static final int DEAD_MEMBER = 3;
  private static final int SLOW_MEMBER = 4;
  private static final int TRANSFERS_PER_SECOND = 10;

  /** Returns the events of ledger 0 in the 2 blocks after the first block of load. */
  private static List<String> recordEventsUnderLoad(long seed, int slowdown, boolean killsMember) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(OPERATOR_COUNT, 5).withEncoding(false).withLinkLatency(20_000),
            seed);
    scenario.simulation.runBlocks(1);
    scenario
        .world
        .getNodes()
        .forEach(
            node ->
                node.setCpuCosts(
                    new CpuCosts(node.getId() == SLOW_MEMBER ? slowdown * 1000L : 1000, 200, 500)));
    List<Integer> sources = IntStream.range(0, OPERATOR_COUNT).boxed().toList();
    new OpenLoopLoad(scenario.world, scenario.wallets, sources, ledger -> ledger)
        .offerTransfers(TRANSFERS_PER_SECOND, 3);
    scenario.simulation.runBlocks(1);
    assertThat(scenario.world.getNode(SLOW_MEMBER).getLoadPercent()).isGreaterThan(95);

    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    if (killsMember) {
      scenario.faults.killNode(DEAD_MEMBER, Scenario.UNTIL_HEALED);
    }
    scenario.simulation.runBlocks(2);
    return events;
  }

  @Test
  void saturatedMemberAloneCausesNoFreeze() {
    assertThat(recordEventsUnderLoad(1, 3, false)).doesNotContain("accusation", "freeze");
  }

  @Test
  void noSeedFreezesBesideASaturatedMember() {
    List<Integer> frozenSeeds =
        IntStream.rangeClosed(1, 12)
            .filter(seed -> recordEventsUnderLoad(seed, 3, true).contains("freeze"))
            .boxed()
            .toList();

    assertThat(frozenSeeds).isEmpty();
  }

  /** Fewer updates cannot relieve this member. */
  @Test
  void memberThatIsFiveTimesAsSlowKeepsItsSeat() {
    expectViolation(
        "saturated-member-freezes-ledger",
        "HonestMembersKeepTheirSeats",
        () -> recordEventsUnderLoad(1, 5, true));
  }
}
