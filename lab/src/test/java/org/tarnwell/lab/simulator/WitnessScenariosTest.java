package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.replication.message.LockAcknowledgement;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.LostWitnesses;

/** How the commits of ledger 0 depend on its echoes, acknowledgements and witnesses. */
class WitnessScenariosTest {
  private static final long MAX_DELAY_MICROS = 2_000_000;

  private static Scenario createScenario(int quorumSize) {
    return new Scenario(Topology.createTopology(16, quorumSize).withEncoding(false), 1);
  }

  private static WitnessSet getWitnessSet(Scenario scenario) {
    return Objects.requireNonNull(scenario.world.getChain().getState().findWitnessSet(0));
  }

  private static List<Integer> listOutsideWitnesses(Scenario scenario) {
    return getWitnessSet(scenario).witnesses().stream()
        .filter(witness -> !scenario.getEpoch().listParticipants().contains(witness))
        .toList();
  }

  private static void assertPaymentsAreFast(Scenario scenario) {
    for (int count = 0; count < 20; count++) {
      SimulatedRequest payment = scenario.payLocally();
      assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
      assertThat(payment.getWaitMicros()).isLessThan(MAX_DELAY_MICROS);
    }
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @Test
  void healthyQuorumWritesToNoWitness() {
    Scenario scenario = createScenario(5);
    List<PeerMessage.WriteLock> writes = scenario.recordMessages(PeerMessage.WriteLock.class);
    assertPaymentsAreFast(scenario);
    assertThat(writes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5,true", "5,false", "7,true", "7,false"})
  void deadMemberDelaysNoPaymentBesideTheToleratedDeadWitnesses(
      int quorumSize, boolean closesConnections) {
    Scenario scenario = createScenario(quorumSize);
    WitnessSet set = getWitnessSet(scenario);
    int member = scenario.listMembers().getFirst();
    listOutsideWitnesses(scenario).stream()
        .limit(
            set.witnesses().size()
                - set.writeThreshold()
                - (set.witnesses().contains(member) ? 1 : 0))
        .forEach(witness -> scenario.faults.crashNode(witness, 3));
    if (closesConnections) {
      scenario.faults.killNode(member, 3);
    } else {
      scenario.faults.crashNode(member, 3);
    }
    assertPaymentsAreFast(scenario);
  }

  @Test
  void leaderWritesFortyLocksASecondAfterABurstAndStopsWhenTheMemberReturns() {
    Scenario scenario = createScenario(5);
    List<PeerMessage.WriteLock> writes = scenario.recordMessages(PeerMessage.WriteLock.class);
    scenario.faults.killNode(1, 0.1);
    for (int count = 0; count < 100; count++) {
      scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
      scenario.simulation.runBlocks(0.001);
    }
    assertThat(writes.size() / getWitnessSet(scenario).witnesses().size()).isBetween(36, 44);

    scenario.simulation.runBlocks(1);
    writes.clear();
    assertPaymentsAreFast(scenario);
    assertThat(writes).isEmpty();
  }

  @Test
  void leaderRepeatsAnOverdueLockOnceATickAfterABackoff() {
    Scenario scenario = createScenario(5);
    scenario.dropMessages(
        (_, _, message) -> message instanceof PeerMessage.Echo || Scenario.isCosignature(message));
    List<PeerMessage.RequestLocked> requests =
        scenario.recordMessages(PeerMessage.RequestLocked.class);
    scenario.payLocally();
    scenario.simulation.runBlocks(0.3);
    // A constant timeout of 150 ms would give 19.
    assertThat(requests.size() / scenario.listMembers().size()).isBetween(3, 10);
  }

  /** The leader holds every acknowledgement, and the other members lack one. */
  @Test
  void selectiveEchoesAndAcknowledgementsDelayNoPayment() {
    Scenario scenario = createScenario(5);
    List<PeerMessage.WriteLock> writes = scenario.recordMessages(PeerMessage.WriteLock.class);
    scenario.corruptNodes(List.of(1), Behavior.SELECTIVE_ACKNOWLEDGEMENT);
    assertPaymentsAreFast(scenario);
    assertThat(writes).isNotEmpty();
  }

  @Test
  void membersWriteALockThatTheLeaderDoesNot() {
    Scenario scenario = createScenario(5);
    scenario.dropMessages(
        (sender, _, message) -> sender == 0 && message instanceof PeerMessage.WriteLock);
    scenario.faults.killNode(1, 3);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Its vote starts the locked path, so no payment waits for the leader's timeout. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void restartedMemberVotesUntilItMayEchoAgain(int quorumSize) {
    Scenario scenario = createScenario(quorumSize);
    scenario.faults.killNode(1, 0.01);
    scenario.simulation.runBlocks(0.5);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    assertPaymentsAreFast(scenario);
    assertThat(events).doesNotContain("unanimity_timeout");
    assertThat(attestations)
        .filteredOn(attest -> attest.attestation().signer() == 1)
        .map(attest -> attest.attestation().attestation().kind())
        .startsWith(Attestation.Kind.VOTE)
        .endsWith(Attestation.Kind.PREVOTE);
  }

  @Test
  void smallNetworkRenewsAnEpochWhoseWitnessLostItsDisk() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 5).withEncoding(false), 1);
    int witness = listOutsideWitnesses(scenario).getFirst();
    assertThat(scenario.faults.wipeDisk(witness, 0.1)).isTrue();
    scenario.simulation.runUntil("a renewal", 8, () -> scenario.getEpoch().epoch() > 1);
    scenario.simulation.runBlocks(5);
    // A notice proves nothing, so the same witness causes no second renewal soon.
    assertThat(scenario.faults.wipeDisk(witness, 0.1)).isTrue();
    scenario.simulation.runBlocks(LostWitnesses.MIN_RENEWAL_AGE_BLOCKS - 15);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(2);
    scenario.simulation.runUntil("a renewal", 20, () -> scenario.getEpoch().epoch() > 2);
    scenario.faults.killNode(scenario.listMembers().getFirst(), 3);
    assertPaymentsAreFast(scenario);
  }

  /** Among 8 operators, a write tolerates one dead witness. */
  @Test
  void smallNetworkPausesWithoutAWriteQuorumAndResumesWithANewMember() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 5), 1);
    assertThat(getWitnessSet(scenario).writeThreshold()).isEqualTo(7);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.faults.killNode(1, Scenario.UNTIL_HEALED);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.6);
    assertThat(payment.isFinal()).isFalse();
    assertThat(scenario.awaitOutcome(payment, 7)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.listMembers()).doesNotContain(1);
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isFalse();
    scenario.finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "5,false", "3,true", "5,true"})
  void brokenLinksBetweenMembersDelayNoPayment(int quorumSize, boolean areAllBroken) {
    Scenario scenario = new Scenario(quorumSize, 1);
    List<Integer> separated = areAllBroken ? scenario.listMembers() : List.of(1, 2);
    scenario.faults.blockLinks(separated, separated, 3);
    assertPaymentsAreFast(scenario);
  }

  @Test
  void leaderCannotForgeAnAcknowledgement() {
    Scenario scenario = new Scenario(3, 1);
    scenario.dropMessages(
        (sender, _, message) ->
            message instanceof PeerMessage.Echo
                || (sender == 3
                    && (message instanceof PeerMessage.Locked
                        || message instanceof PeerMessage.SignedLocked)));
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.1);
    LockAcknowledgement acknowledgement =
        new LockAcknowledgement(0, 1, scenario.getReplica(3).headHeight());
    for (int keyOwner : List.of(0, 3)) {
      Signature signature =
          scenario.world.getNode(keyOwner).getSigner().signRecord(acknowledgement);
      scenario.injectMessage(0, 1, new PeerMessage.SignedLocked(0, 3, acknowledgement, signature));
      scenario.simulation.runBlocks(0.05);
      assertThat(payment.isFinal()).isEqualTo(keyOwner == 3);
    }
  }
}
