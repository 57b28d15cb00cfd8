package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.replication.message.PeerMessage;

/** A redrawn quorum continues the former members' count of the operator's silence. */
class SilenceCountTest {
  private final Scenario scenario =
      new Scenario(Topology.createTopology(12, 3).withEncoding(false), 1);
  private final List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);

  /** Freezes ledger 0 twice, which takes 21 blocks. Returns the epoch before the redraw. */
  private EpochRecord redrawQuorum() {
    for (int freezeCount = 0; freezeCount < 2; freezeCount++) {
      scenario.simulation.runBlocks(10);
      scenario.freezeLedger(0);
    }
    EpochRecord former = scenario.getEpoch();
    scenario.simulation.runUntil("a redraw", 2, () -> scenario.listOutcomes().size() == 2);
    scenario.simulation.runBlocks(0.5);
    assertThat(listNewcomers(former)).hasSizeGreaterThan(1);
    return former;
  }

  private List<Integer> listNewcomers(EpochRecord former) {
    return scenario.listMembers().stream().filter(id -> former.findSeat(id) == null).toList();
  }

  private void injectCounts(EpochRecord former, List<Integer> senders) {
    PeerMessage count = new PeerMessage.SilenceCount(0, former.epoch(), Long.MAX_VALUE);
    for (int newcomer : listNewcomers(former)) {
      senders.forEach(sender -> scenario.injectMessage(sender, newcomer, count));
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {20.4, 22, 29})
  void absenceShorterThanTheSilenceCostsNoStake(double absentBlocks) {
    scenario.faults.crashNode(0, absentBlocks);
    redrawQuorum();
    scenario.simulation.runBlocks(20);

    assertThat(seizures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 10, false", "2, 10, true", "3, 2, false"})
  void falseCountsNeedAMajorityAndAnObservedAbsence(
      int senderCount, int absentBlocks, boolean isDeposed) {
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.SilenceCount);
    scenario.faults.crashNode(0, 21 + absentBlocks);
    EpochRecord former = redrawQuorum();
    injectCounts(former, former.listMembers().subList(0, senderCount));
    injectCounts(former, listNewcomers(former));
    scenario.simulation.runBlocks(12);

    assertThat(!seizures.isEmpty()).isEqualTo(isDeposed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsFromBeforeTheOperatorsReturnAreIgnored(boolean areNewcomersRestarted) {
    scenario.faults.crashNode(0, 20.6);
    EpochRecord former = redrawQuorum();
    scenario.simulation.runBlocks(0.5);
    scenario.faults.crashNode(0, 20);
    if (areNewcomersRestarted) {
      listNewcomers(former).forEach(newcomer -> scenario.faults.killNode(newcomer, 0.1));
    }
    scenario.simulation.runBlocks(1);
    injectCounts(former, former.listMembers());
    scenario.simulation.runBlocks(22);

    assertThat(seizures).isEmpty();
  }

  @Test
  void silentOperatorLosesItsLedgerAlthoughTheCountsAreLost() {
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.SilenceCount);
    scenario.faults.crashNode(0, UNTIL_HEALED);
    redrawQuorum();
    scenario.simulation.runBlocks(22);

    expectFailure("silence-count-lost", () -> assertThat(seizures).isNotEmpty());
    scenario.awaitVacancy(12);
  }
}
