package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.LeadingPolicy;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.PeerMessage;

/** Silence and dishonesty that should cost the ledger or the stake. */
class UnpenalizedFaultTest {
  @Test
  void silentOperatorLosesItsLedgerAlthoughItsQuorumIsRedrawn() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 3).withEncoding(false), 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    List<Integer> members = scenario.listMembers();
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    for (int freezeCount = 0; freezeCount < 2; freezeCount++) {
      scenario.simulation.runBlocks(10);
      scenario.freezeLedger(0);
    }
    scenario.simulation.runBlocks(23);
    assertThat(scenario.listOutcomes()).hasSize(2);
    assertThat(scenario.listMembers()).filteredOn(members::contains).hasSizeLessThan(2);

    assertThat(seizures).extracting(StakeEvent::ledger).contains(0);
  }

  @Test
  void censorThatAcknowledgesHeartbeatsLosesItsStake() {
    assertThat(runCensor()).extracting(StakeEvent::operator).containsExactly(0);
  }

  @Test
  void censorThatAcknowledgesNoHeartbeatDelaysNoPaymentBeyondThreeBlocks() {
    List<StakeEvent> seizures =
        runCensor(ScriptedLeader.createRule(Rule.Effect.IGNORE, 0, PeerMessage.Status.class));

    // An honest operator whose inbound links lose messages looks the same.
    assertThat(seizures).isEmpty();
  }

  /** Returns the seizures while an operator omits all work whenever it leads. */
  private static List<StakeEvent> runCensor(Rule... rules) {
    Scenario scenario = new Scenario(5, 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.startCoalition(
        List.of(0),
        ledger -> ledger == 0,
        ScriptedLeader.createStrategy(
            0.1, 0, EnumSet.allOf(LeadingPolicy.Omission.class), null, rules));
    scenario.simulation.runBlocks(0.9);
    for (int round = 0; round < 5; round++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 3))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1.3);
    }
    assertThat(events).contains("escalation_overdue");
    return seizures;
  }

  @Test
  void votersForAForgedDeliveryAreConvicted() {
    Scenario scenario = new Scenario(5, 1);
    List<Integer> accomplices = List.of(4, 5);
    scenario.awaitOutcome(scenario.sendPayment(1, 0, 1), 2);
    scenario.corruptNodes(List.of(0), Behavior.FORGE_CERTIFICATE);
    scenario.corruptNodes(accomplices, Behavior.DOUBLE_VOTE);
    List<PeerMessage.Attest> votes = scenario.recordMessages(PeerMessage.Attest.class);
    List<PeerMessage.Invalid> verdicts = scenario.recordMessages(PeerMessage.Invalid.class);
    scenario.sendPayment(1, 0, 100);
    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.FRAUD);
    scenario.simulation.runBlocks(3);
    UpdateId forged = verdicts.getFirst().update().header().computeId();
    assertThat(votes)
        .map(PeerMessage.Attest::attestation)
        .filteredOn(
            signed -> signed.attestation().equals(new Attestation(Attestation.Kind.VOTE, forged)))
        .map(signed -> signed.signer())
        .containsAll(accomplices);
    assertThat(scenario.isConvicted(0)).isTrue();

    expectFailure(
        "j43-voters-for-forged-delivery",
        () -> assertThat(accomplices).allMatch(scenario::isConvicted));
  }

  /**
   * The honest operator's last proposal reaches members 2 and 3 only. Member 1 leads next, and
   * proposes another update of that height to members 4 and 5. No key has signed both.
   */
  @Test
  void leaderThatSplitsTheMembersCausesNoFreezeOrIsConvicted() {
    Scenario scenario = new Scenario(5, 1);
    List<Integer> laggingMembers = List.of(4, 5);
    Rule silence = ScriptedLeader.createRule(Rule.Effect.DROP, 0, PeerMessage.Attest.class);
    Coalition coalition =
        scenario.simulation.startCoalition(
            List.of(1),
            ledger -> ledger == 0,
            new Strategy(true, false, 0, null, null, List.of(silence)));
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.simulation.runBlocks(0.15);
    Branch branch = Objects.requireNonNull(coalition.startBranch(1, 0));
    branch.setAudience(laggingMembers::contains);
    scenario.dropMessages(
        (sender, recipient, message) ->
            (sender == 0 && recipient != 2 && recipient != 3)
                || (sender == 1 && message instanceof PeerMessage.NewView)
                || (recipient == 1 && message instanceof PeerMessage.ViewChange));
    List<PeerMessage.ViewChange> changes = scenario.recordMessages(PeerMessage.ViewChange.class);
    scenario.payLocally();
    scenario.simulation.runBlocks(0.002);
    scenario.faults.killNode(0, 1);
    scenario.simulation.runBlocks(0.002);
    assertThat(changes.getFirst().justification().view()).isEqualTo(1);
    PeerMessage newView =
        new PeerMessage.NewView(
            0,
            changes.getFirst().justification(),
            new LogSuffix(null, branch.getHeadHeight() + 1, List.of()));
    laggingMembers.forEach(member -> scenario.injectMessage(1, member, newView));
    branch.proposeUpdate(List.of());
    scenario.simulation.runBlocks(0.01);
    scenario.world.getNetwork().getDropFilters().clear();
    assertThat(scenario.listMembers().subList(1, 5))
        .allMatch(member -> scenario.getReplica(member).headHeight() == branch.getHeadHeight());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 40))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j32-leader-splits-heads",
        () ->
            assertThat(scenario.listOutcomes().isEmpty() || scenario.isConvicted(1))
                .as("no freeze, or a conviction of its cause: %s", scenario.listOutcomes())
                .isTrue());
  }
}
