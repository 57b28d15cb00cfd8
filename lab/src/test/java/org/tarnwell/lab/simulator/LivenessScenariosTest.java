package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.replication.message.PeerMessage;

/** Byzantine nodes that leave no evidence, and only slow a ledger or its settlement down. */
class LivenessScenariosTest {
  @Test
  void membersThatReleaseOneVotePerBlockStallTheLedgerAndAreRedrawn() {
    Scenario scenario = new Scenario(Topology.createTopology(20, 5), 1);
    scenario.simulation.startCoalition(
        List.of(1, 2),
        ledger -> ledger == 0,
        new Strategy(true, false, 0, ScriptedLeader.createSlowVoting(0.8), null, List.of()));
    scenario.simulation.getTraffic().scheduleOperations(100, 10);
    scenario.simulation.runUntil("a freeze", 4, () -> !scenario.listOutcomes().isEmpty());
    scenario.simulation.runBlocks(8);

    for (int index = 0; index < 5; index++) {
      assertThat(scenario.awaitOutcome(scenario.sendPayment(6, 0, 100), 0.125))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
    }
    assertThat(scenario.getEpoch().operator()).isZero();
    scenario.finishScenario();
  }

  /** Nothing that a member holds only in memory may be needed to end a freeze or a vacancy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoCommitmentsAndARestartBlockNeitherAFreezeNorAVacancy(boolean restartsMember) {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5).withSilenceBlocks(3), 1);
    scenario.corruptNodes(List.of(0, 1, 2), Behavior.WITHHOLD_REVEAL);
    Forger forger = new Forger(scenario.world, Set.of(1));
    for (int epoch = 1; epoch <= 2; epoch++) {
      SeatAcceptance other = new SeatAcceptance(0, epoch, 1, Hashing.hashBytes(new byte[1]));
      scenario
          .world
          .getChain()
          .submitTransaction(
              1,
              new Transaction.AcceptSeats(
                  List.of(new SignedAcceptance(other, forger.signRecord(1, other)))));
    }
    scenario.simulation.runBlocks(2);
    if (restartsMember) {
      scenario.faults.crashNode(5, 0.2);
    }
    scenario.simulation.runBlocks(2);
    scenario.world.getNode(0).crashNode();
    scenario.freezeLedger(0);

    scenario.simulation.runUntil("a new operator", 16, () -> scenario.getEpoch().operator() != 0);
    assertThat(scenario.listOutcomes()).isNotEmpty();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.25))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** The operator anchors only old certificates, each a little higher than the last. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleAnchorsDoNotKeepALedgerFromPayingThePool(boolean anchorsStaleCertificates) {
    Scenario scenario = new Scenario(Topology.createTopology(5).withLiquidity(9000), 1);
    scenario.corruptNodes(List.of(0));
    List<PeerMessage.Certified> messages = scenario.recordMessages(PeerMessage.Certified.class);
    scenario.simulation.runBlocks(12);
    Iterator<QuorumProof.Certificate> stale =
        messages.stream()
            .map(PeerMessage.Certified::proof)
            .filter(QuorumProof.Certificate.class::isInstance)
            .map(QuorumProof.Certificate.class::cast)
            .distinct()
            .toList()
            .iterator();
    SimulatedNetwork network = scenario.world.getNetwork();
    network.getLink(0, network.getChainEndpoint()).addBlock(1);

    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 9000), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    for (int block = 0; block < 16; block++) {
      if (anchorsStaleCertificates) {
        scenario
            .world
            .getChain()
            .getState()
            .submitTransaction(new Transaction.Anchor(stale.next()));
      }
      scenario.simulation.runBlocks(1);
    }
    assertThat(scenario.world.getChain().getLedger(0).vault().paidToPool()).isEqualTo(9000);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(7, 6, 100), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** All other operators resign whatever they get, to lock the stakes of the one that does not. */
  @Test
  void resignationsMakeANodePostAtMostThreeStakes() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 7), 1);
    long maxLedgerCount = 0;
    for (int block = 0; block < 60; block++) {
      List<EpochRecord> epochs =
          IntStream.range(0, 8).mapToObj(scenario.world.getChain()::getCurrentEpoch).toList();
      epochs.stream()
          .filter(epoch -> epoch.operator() != 0)
          .forEach(epoch -> scenario.faults.resignLedger(epoch.ledger()));
      maxLedgerCount =
          Math.max(maxLedgerCount, epochs.stream().filter(epoch -> epoch.operator() == 0).count());
      scenario.simulation.runBlocks(1);
    }
    assertThat(maxLedgerCount).isBetween(2L, 3L);
  }
}
