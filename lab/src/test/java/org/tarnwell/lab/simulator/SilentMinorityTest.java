package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.TakeoverOutcome.BaseSource;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** Freezes of ledger 0 in which a minority of its members is dead, silent or lies. */
class SilentMinorityTest {
  private static Scenario startScenario(int quorumSize) {
    return new Scenario(Topology.createTopology(24, quorumSize).withEncoding(false), 1);
  }

  private static void crashNodes(Scenario scenario, List<Integer> nodes) {
    nodes.forEach(node -> scenario.faults.crashNode(node, Scenario.UNTIL_HEALED));
  }

  private static void assertResumesWithin(Scenario scenario, double blocks) {
    scenario.simulation.runUntil(
        "a commit of a later epoch", blocks, () -> scenario.getCommittedHead().epoch() > 1);
    assertThat(scenario.awaitOutcome().baseSource()).isEqualTo(BaseSource.ENDORSEMENTS);
  }

  /** The members crash at several offsets within a block interval. */
  @ParameterizedTest
  @CsvSource({
    "3,1,0",
    "3,1,0.6",
    "5,2,0",
    "5,2,0.3",
    "5,2,0.6",
    "5,2,0.7",
    "5,2,0.75",
    "5,2,0.8",
    "7,2,0.2",
    "7,3,0.7"
  })
  void crashedMinorityPausesALedgerForUnderThreeBlocks(
      int quorumSize, int crashedCount, double offsetBlocks) {
    Scenario scenario = startScenario(quorumSize);
    scenario.simulation.runBlocks(offsetBlocks);
    crashNodes(scenario, scenario.listMembers().subList(0, crashedCount));
    SimulatedRequest payment = scenario.payLocally();

    assertResumesWithin(scenario, 2.8);

    assertThat(scenario.awaitOutcome(payment, 0.5)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,1", "5,2", "7,3"})
  void withheldReportsAfterAnEquivocationCostUnderTwoAndAHalfBlocks(
      int quorumSize, int withholderCount) {
    Scenario scenario = startScenario(quorumSize);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.corruptNodes(
        scenario.listMembers().subList(0, withholderCount), Behavior.WITHHOLD_REVEAL);
    scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);
    scenario.payLocally();
    scenario.simulation.runUntil("a freeze", 3, () -> events.contains("freeze"));

    assertResumesWithin(scenario, 2.25);

    assertThat(scenario.isConvicted(0)).isTrue();
    scenario.finishScenario();
  }

  /** The liars also show each member another endorsement, and relay nothing. */
  @ParameterizedTest
  @EnumSource(FalseHead.class)
  void falseReportsAndEndorsementsDelayNoFreeze(FalseHead head) {
    Scenario scenario = startScenario(5);
    scenario.faults.setFalseHead(head);
    scenario.corruptNodes(List.of(1, 2), Behavior.FALSE_REPORT);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.freezeLedger(0);

    assertResumesWithin(scenario, 2);

    scenario.finishScenario();
  }

  /**
   * Member 3 misses a payment, and then hears only two liars that repeat its own report and endorse
   * its selection. Without the witnesses, that looks like the crash of members 4 and 5.
   */
  @Test
  void witnessesRevealALockThatEveryReportOmits() {
    Scenario scenario = startScenario(5);
    scenario.faults.setFalseHead(FalseHead.ECHOED);
    scenario.corruptNodes(List.of(1, 2), Behavior.FALSE_REPORT);
    scenario.dropMessages(
        (sender, recipient, message) ->
            recipient == 3
                && sender <= 5
                && !(message instanceof PeerMessage.Status
                    || message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.Endorse));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    UpdateId committed = scenario.getCommittedHead();
    assertThat(scenario.getReplica(3).headHeight()).isLessThan(committed.height());
    List<PeerMessage.RelayLock> relays = scenario.recordMessages(PeerMessage.RelayLock.class);
    List.of(0, 4, 5).forEach(node -> scenario.faults.pauseNode(node, 12));
    scenario.freezeLedger(0);

    scenario.simulation.runBlocks(11);

    assertThat(Objects.requireNonNull(scenario.findTakeover()).reporters()).contains(1, 2, 3);
    assertThat(relays).isNotEmpty();
    scenario.world.getNetwork().getDropFilters().clear();
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    scenario.finishScenario();
  }

  @Test
  void freezeWaitsForUnreadableWitnessesAndNamesThem() {
    Scenario scenario = startScenario(5);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    WitnessSet witnessSet =
        Objects.requireNonNull(scenario.world.getChain().getState().findWitnessSet(0));
    List<Integer> silentWitnesses =
        witnessSet.witnesses().stream()
            .filter(witness -> witness > 5)
            .limit(witnessSet.witnesses().size() - witnessSet.readThreshold() + 1)
            .toList();
    scenario.dropMessages((sender, _, _) -> silentWitnesses.contains(sender));
    crashNodes(scenario, List.of(4, 5));

    scenario.simulation.runBlocks(20);

    assertThat(scenario.listOutcomes()).isEmpty();
    NodeStatus.FreezeWait wait = Objects.requireNonNull(scenario.getReplica(1).freezeWait());
    assertThat(wait.members()).containsExactly(4, 5);
    assertThat(wait.witnesses()).containsAll(silentWitnesses);
    assertThat(events).contains("freeze_waiting");
    scenario.world.getNetwork().getDropFilters().clear();
    assertResumesWithin(scenario, 1.5);
  }

  /** A restarted member hears no majority, which it otherwise needs before it reports. */
  @Test
  void survivorsReportAfterADeclaration() {
    Scenario scenario = startScenario(5);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    UpdateId committed = scenario.getCommittedHead();
    crashNodes(scenario, List.of(0, 1, 2, 3));
    List.of(4, 5).forEach(member -> scenario.faults.killNode(member, 0.1));
    scenario.simulation.runBlocks(10);
    assertThat(scenario.findTakeover()).isNull();

    scenario.world.getChain().declareLost(false, true, 0, 1, 2, 3);

    TakeoverOutcome outcome = scenario.awaitOutcome();
    assertThat(outcome.baseSource()).isEqualTo(BaseSource.DECLARATION);
    assertThat(outcome.base().height()).isGreaterThanOrEqualTo(committed.height());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 8))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }
}
