package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedAccounts;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** A seat without a candidate goes to the ledger's operator, until the chain can draw for it. */
class SubstituteSeatTest {
  private static final int CHEATER = 2;
  private static final int CANDIDATE = 6;
  private static final List<Integer> LATE_REPORTERS = List.of(4, 5);

  private final Scenario scenario = new Scenario(Topology.createTopology(7, 5), 1);
  private final SimulatedChain chain = scenario.world.getChain();

  /** A frozen ledger registers no epoch, so the first that shows the seat has another operator. */
  @Test
  void seatThatWentToAResigningOperatorDuringAFreezeIsDrawnLater() {
    openSecondLedger();
    scenario.faults.crashNode(CANDIDATE, Scenario.UNTIL_HEALED);
    scenario.simulation.runUntil("an absence", 10, () -> chain.getOperator(CANDIDATE).absent());
    scenario.faults.resignLedger(0);
    scenario.awaitVacancy(2);
    convictMemberDuringFreeze();
    scenario.awaitOutcome();
    assertThat(scenario.getEpoch().operator()).isNotZero();
    assertThat(scenario.listMembers()).containsExactly(0, 1, 3, 4, 5);

    assertThat(chain.getOperator(0).isEligible()).isTrue();
    scenario.faults.healAll();
    scenario.simulation.runUntil("a draw", 8, () -> scenario.listMembers().contains(CANDIDATE));

    assertThat(scenario.listMembers()).containsExactly(1, 3, 4, 5, CANDIDATE);
  }

  /** Its stake keeps operator 0 eligible for seats after the resignation. */
  private void openSecondLedger() {
    chain.submitTransaction(
        0,
        SimulatedAccounts.signOrder(
            scenario.world,
            scenario.world.getNode(0).getSigner(),
            new UUID(0, 1),
            new AccountOrder.OpenLedger(1, 0, 5, 100)));
    scenario.simulation.runBlocks(2);
  }

  /** Two reports are a block late, which keeps the window open until the succession. */
  private void convictMemberDuringFreeze() {
    SimulatedNetwork network = scenario.world.getNetwork();
    scenario.simulation.runBlocks(0.1);
    scenario.dropMessages(
        (sender, _, message) ->
            LATE_REPORTERS.contains(sender)
                && (message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.Status));
    LATE_REPORTERS.forEach(node -> network.getLink(node, network.getChainEndpoint()).addBlock(1));
    scenario.corruptNodes(List.of(CHEATER));
    chain.submitTransaction(
        1,
        new Transaction.Equivocation(
            signVote(Hash.ZERO), signVote(Hashing.combineHashes(Hash.ZERO, Hash.ZERO))));
    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(0.7);
    LATE_REPORTERS.forEach(node -> network.getLink(node, network.getChainEndpoint()).addBlock(-1));
    scenario.awaitFreeze();
    network.getDropFilters().clear();
  }

  private SignedAttestation signVote(Hash hash) {
    Attestation vote =
        new Attestation(
            Attestation.Kind.VOTE, new UpdateId(0, scenario.getEpoch().epoch(), 1, hash));
    return new SignedAttestation(
        vote, CHEATER, scenario.world.getNode(CHEATER).getSigner().signRecord(vote));
  }
}
