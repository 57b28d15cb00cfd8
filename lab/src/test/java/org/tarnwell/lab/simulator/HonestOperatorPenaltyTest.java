package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.replication.message.PeerMessage;

/** What an operator that follows the protocol can lose: its ledger, seat or free balance. */
class HonestOperatorPenaltyTest {
  private static final List<Integer> BYZANTINE_MEMBERS = List.of(1, 2);

  @Test
  void minorityThatIgnoresTheOperatorDeposesNobody() {
    assertThat(runMinorityThatIgnoresOperator(List.of())).isEmpty();
  }

  @Test
  void minorityAndOnePartitionedMemberDeposeNobody() {
    List<StakeEvent> seizures = runMinorityThatIgnoresOperator(List.of(3));

    expectFailure("j17-minority-and-partitioned-member", () -> assertThat(seizures).isEmpty());
  }

  /** Returns the seizures of ledger 0's stake. */
  private static List<StakeEvent> runMinorityThatIgnoresOperator(List<Integer> partitionedMembers) {
    Scenario scenario = new Scenario(Topology.createTopology(7, 5).withEncoding(false), 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.corruptNodes(BYZANTINE_MEMBERS, Behavior.FALSE_ACCUSATION);
    scenario.dropMessages(
        (sender, recipient, _) -> sender == 0 && BYZANTINE_MEMBERS.contains(recipient));
    // They also delay the handover to the epoch that the operator asks for, until it has lost that
    // lead.
    scenario.dropMessages(
        (_, recipient, message) ->
            BYZANTINE_MEMBERS.contains(recipient)
                && message instanceof PeerMessage.Status status
                && status.epoch() > scenario.getEpoch().epoch());
    scenario.faults.partitionNetwork(List.of(0), partitionedMembers, UNTIL_HEALED);
    scenario.simulation.runBlocks(Topology.DEFAULT_SILENCE_BLOCKS + 3);
    return seizures.stream().filter(event -> event.ledger() == 0).toList();
  }

  /** Operator 4 is the only candidate for the seat of member 1. */
  @Test
  void operatorRedeemsItsStakeAfterARedrawMakesFalseAccusersAMajority() {
    Scenario scenario = new Scenario(Topology.createTopology(5, 3), 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    List<StakeEvent> returnedStakes = scenario.recordStakeEvents(StakeEvent.Kind.RETURNED);
    scenario.corruptNodes(List.of(3, 4), Behavior.FALSE_ACCUSATION);
    scenario.simulation.runBlocks(3);
    assertThat(seizures).isEmpty();
    scenario.faults.resignLedger(1);
    scenario.simulation.runUntil("a redraw", 10, () -> scenario.listMembers().contains(4));
    scenario.simulation.runBlocks(3);

    assertThat(seizures).extracting(StakeEvent::operator).contains(0);
    scenario.simulation.runUntil(
        "the return of the stake of operator 0",
        40,
        () -> returnedStakes.stream().anyMatch(event -> event.operator() == 0));
    assertThat(scenario.isConvicted(0)).isFalse();
  }

  @Test
  void slowStartCostsOnlyTheLateMembersSeats() {
    assertThat(runSlowStart(0.5)).hasSize(5).contains(1, 2, 3);
  }

  @Test
  void slowStartBeforeTheChainsCostsNoSeat() {
    assertThat(runSlowStart(9)).containsExactly(1, 2, 3, 4, 5);
  }

  /** Returns ledger 0's members after a restart in which nodes 4 and 5 are 8 blocks late. */
  private static List<Integer> runSlowStart(double chainDownBlocks) {
    Scenario scenario = new Scenario(5, 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.faults.crashChain(chainDownBlocks);
    for (int node = 0; node < scenario.world.getNodes().size(); node++) {
      scenario.faults.killNode(node, node == 4 || node == 5 ? 8.5 : 0.5);
    }
    scenario.simulation.runBlocks(14);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(seizures).isEmpty();
    return scenario.listMembers();
  }

  @Test
  void refundedPaymentLocksNoFundsOfTheDestinationsOperator() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withLiquidity(3000), 1);
    scenario.simulation.runBlocks(2);
    long operatorBalance = getOperatorBalance(scenario);
    long senderBalance = scenario.getBalance(1);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, 9000), 1))
        .isEqualTo(SimulatedRequest.State.REFUNDED);
    scenario.simulation.runBlocks(3);
    assertThat(scenario.getBalance(1)).isEqualTo(senderBalance);

    expectFailure(
        "j21-payments-lock-operator-funds",
        () -> assertThat(getOperatorBalance(scenario)).isEqualTo(operatorBalance));
  }

  private static long getOperatorBalance(Scenario scenario) {
    return scenario
        .world
        .getChain()
        .getState()
        .getAccount(scenario.world.getChain().getOperator(0).getAccountKey())
        .balance();
  }
}
