package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

class WithheldReportTest {
  @Test
  void declarationEndsTheFreezeAfterOneMemberLostItsDiskAndAnotherWithholdsItsReport() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 3).withEncoding(false), 1);
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_REVEAL);
    scenario.faults.wipeDisks(List.of(1), 0.1);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(2);
    assertThat(
            Objects.requireNonNull(scenario.world.getChain().getLedger(0).takeover()).reporters())
        .containsExactly(1, 2);

    scenario.simulation.runBlocks(10);
    assertThat(scenario.listOutcomes()).isEmpty();
    long committedHeight = scenario.getCommittedHead().height();

    scenario.world.getChain().declareLost(false, false, 1);
    scenario.world.getChain().declareLost(true, true, 3);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committedHeight);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Member 3 restarts and hears only the chain, and member 1 withholds its endorsement. */
  @Test
  void memberThatHearsNoPeerReportsBeforeItsStakeIsSeized() {
    Scenario scenario = new Scenario(Topology.createTopology(10, 3).withEncoding(false), 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.corruptNodes(List.of(1), Behavior.SILENT_WITNESS);
    scenario.dropMessages(
        (sender, recipient, message) ->
            recipient == 3
                || (message instanceof PeerMessage.Endorse && (sender == 1 || recipient == 1)));
    scenario.faults.killNode(3, 0.05);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(Topology.DEFAULT_SILENCE_BLOCKS / 3.0);
    assertThat(Objects.requireNonNull(scenario.findTakeover()).reporters()).containsExactly(1, 2);

    scenario.simulation.runBlocks(Topology.DEFAULT_SILENCE_BLOCKS);

    assertThat(seizures).isEmpty();
    assertThat(scenario.listOutcomes().getFirst().baseSource())
        .isEqualTo(TakeoverOutcome.BaseSource.ALL_REPORTS);
    scenario.finishScenario();
  }

  /**
   * The chain holds the same two consistent reports as above. Here member 2 lies, and member 3 is
   * honest and cut off with the operator, so a timeout would lose a completed payment.
   */
  @Test
  void awaitedReportSavesAPaymentThatBothEarlierReportsOmit() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 3).withEncoding(false), 1);
    scenario.simulation.startCoalition(List.of(2), ledger -> ledger == 0, Strategy.NONE);
    scenario.simulation.runBlocks(0.02);
    UpdateId parent = scenario.getCommittedHead();
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    // Member 2 hides the update from its own log. Member 3 receives only heartbeats and echoes.
    scenario.dropMessages(
        (sender, recipient, message) ->
            message instanceof PeerMessage.Suspect
                || (sender == 0 && recipient == 2)
                || (recipient == 3
                    && !(message instanceof PeerMessage.Status
                        || message instanceof PeerMessage.Echo)));
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    PeerMessage.Propose proposal = proposals.getFirst();
    UpdateId update = proposal.update().header().computeId();
    scenario.injectMessage(2, 1, new PeerMessage.Echo(0, update));
    scenario.simulation.runBlocks(0.005);
    scenario.dropMessages((sender, recipient, _) -> sender == 0 || recipient == 0);
    scenario.faults.wipeDisks(List.of(1), 0.01);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.simulation.runBlocks(0.6);
    for (int member : List.of(1, 2)) {
      scenario.deliverAccusation(member, Accusation.Kind.STALL, List.of(1, 2));
    }
    scenario.simulation.runUntil(
        "the recovered report",
        0.8,
        () ->
            reports.stream()
                .flatMap(message -> message.reports().stream())
                .anyMatch(signed -> signed.report().recovered()));

    addPartitionBlocks(scenario, 1);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    scenario.injectMessage(0, 3, proposal);
    scenario.simulation.runBlocks(0.005);
    attestations.add(
        new PeerMessage.Attest(
            0,
            new Forger(scenario.world, Set.of(2))
                .signAttestation(2, Attestation.Kind.PREVOTE, update)));
    attestations.forEach(
        attest -> scenario.injectMessage(attest.attestation().signer(), 0, attest));
    assertThat(scenario.awaitOutcome(payment, 3)).isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(35);
    Takeover takeover = Objects.requireNonNull(scenario.findTakeover());
    assertThat(takeover.reporters()).containsExactly(1, 2);
    assertThat(takeover.highestHeight()).isEqualTo(parent.height());

    scenario.world.getNetwork().getDropFilters().clear();
    addPartitionBlocks(scenario, -1);
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(update.height());
    scenario.finishScenario();
  }

  /** Bypasses the fault injector, which ends a partition that puts a report window at risk. */
  private static void addPartitionBlocks(Scenario scenario, int delta) {
    SimulatedNetwork network = scenario.world.getNetwork();
    for (int isolated : List.of(0, 3)) {
      for (int other : List.of(1, 2, 4, 5, network.getChainEndpoint())) {
        network.getLink(isolated, other).addBlock(delta);
        network.getLink(other, isolated).addBlock(delta);
      }
    }
  }
}
