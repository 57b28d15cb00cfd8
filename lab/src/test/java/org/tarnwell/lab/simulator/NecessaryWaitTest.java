package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.fault.SimulatedAdministrator;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.TakeoverOutcome.BaseSource;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** Freezes that need a declaration, because the answering nodes cannot rule out a commit. */
class NecessaryWaitTest {
  private static UpdateId completePayment(Scenario scenario, double timeoutBlocks) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), timeoutBlocks))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    return scenario.getCommittedHead();
  }

  /**
   * Shows a dishonest node two conflicting signatures of its key, which only a rollback explains.
   */
  private static void exposeRollback(Scenario scenario, int node) {
    scenario.faults.corruptNode(node, List.of(), ledger -> ledger == node);
    Forger forger = new Forger(scenario.world, Set.of(node));
    Hash otherHash = scenario.getCommittedHead().hash();
    Transaction.Equivocation evidence =
        new Transaction.Equivocation(
            forger.signAttestation(
                node, Attestation.Kind.PROPOSE, new UpdateId(node, 1, 1000, Hash.ZERO)),
            forger.signAttestation(
                node, Attestation.Kind.PROPOSE, new UpdateId(node, 1, 1000, otherHash)));
    int member = scenario.world.getChain().getCurrentEpoch(node).listMembers().getFirst();
    scenario.injectMessage(member, node, new PeerMessage.Conflict(node, evidence));
  }

  /** Members 3 and 5 die while 2 and 6 run and report, but serve no longer as witnesses. */
  private static Scenario killMembersBesideLostWitnesses(int operatorCount) {
    Scenario scenario =
        new Scenario(Topology.createTopology(operatorCount, 5).withEncoding(false), 1);
    completePayment(scenario, 1);
    List.of(2, 6).forEach(node -> exposeRollback(scenario, node));
    scenario.simulation.runBlocks(0.1);
    List.of(3, 5).forEach(member -> assertThat(scenario.faults.terminateNode(member)).isTrue());
    return scenario;
  }

  @Test
  void largeNetworkResumesBesideWitnessesThatLostTheirState() {
    Scenario scenario = killMembersBesideLostWitnesses(24);

    completePayment(scenario, 3);

    assertThat(scenario.awaitOutcome().baseSource()).isEqualTo(BaseSource.ENDORSEMENTS);
  }

  @Test
  void smallNetworkWaitsForWitnessesThatLostTheirStateUntilADeclaration() {
    Scenario scenario = killMembersBesideLostWitnesses(8);
    UpdateId committed = scenario.getCommittedHead();

    scenario.simulation.runBlocks(15);

    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(scenario.getReplica(1).freezeWait())
        .isEqualTo(new NodeStatus.FreezeWait(List.of(3, 5), List.of(2, 3, 5, 6)));
    scenario
        .world
        .getObservers()
        .add(
            new SimulatedAdministrator(scenario.world, scenario.simulation.getModel(), () -> true));
    TakeoverOutcome outcome = scenario.awaitOutcome();
    assertThat(outcome.baseSource()).isEqualTo(BaseSource.DECLARATION);
    assertThat(outcome.base().height()).isGreaterThanOrEqualTo(committed.height());
    completePayment(scenario, 8);
  }

  /**
   * The operator is intact in both cases. No report shows whether the members committed under
   * another leader while it was cut off.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationOfEveryMemberNeedsForceBesideAnIntactOperator(boolean hasMissedCommit) {
    Scenario scenario = new Scenario(3, 1);
    UpdateId committed = completePayment(scenario, 1);
    scenario.faults.isolateNodes(List.of(0), 2);
    if (hasMissedCommit) {
      committed = completePayment(scenario, 1.5);
    }
    scenario.faults.wipeDisks(scenario.listMembers(), 0.1);
    scenario.simulation.runBlocks(8);

    assertThat(scenario.getReplica(0).certifiedHeight() < committed.height())
        .isEqualTo(hasMissedCommit);
    assertThatThrownBy(() -> scenario.world.getChain().declareLost(false, false, 1, 2, 3))
        .hasMessageContaining("can lose completed payments: ledger=0 ");
    if (!hasMissedCommit) {
      Runbook.declareAtOnce(scenario);
      assertThat(scenario.awaitOutcome().base().height())
          .isGreaterThanOrEqualTo(committed.height());
      completePayment(scenario, 8);
    }
  }

  @Test
  void forcedDeclarationKeepsAnUpdateThatTheOperatorHoldsWithoutItsCertificate() {
    Scenario scenario = new Scenario(3, 1);
    scenario.simulation.runBlocks(2.3);
    SimulatedRequest payment = scenario.payLocally();
    // Steps of 0.1 ms, so that the crash precedes the operator's next sync.
    for (int step = 0; step < 100_000 && !payment.isFinal(); step++) {
      scenario.simulation.runBlocks(0.00001);
    }
    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    UpdateId committed = scenario.getCommittedHead();
    scenario.faults.crashNode(0, 2);
    scenario.faults.wipeDisks(scenario.listMembers(), 0.1);
    scenario.simulation.runBlocks(8);
    assertThat(scenario.getReplica(0).headHeight()).isGreaterThanOrEqualTo(committed.height());
    assertThat(scenario.getReplica(0).certifiedHeight()).isLessThan(committed.height());

    Runbook.declareAtOnce(scenario);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    completePayment(scenario, 8);
  }
}
