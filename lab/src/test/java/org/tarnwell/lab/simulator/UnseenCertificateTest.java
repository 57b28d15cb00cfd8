package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** A destination credits a debit whose certificate no participant of the source has seen. */
class UnseenCertificateTest {
  private static final int DESTINATION = 6;
  private static final long AMOUNT = 100;

  enum Fault {
    CRASH_LEADER,
    CRASH_PARTICIPANTS,
    RESIGN,
    ROLL_BACK_LEADER,
    RESTORE_MEMBER,
    WIPE_MINORITY
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                Stream.of(
                    Arguments.of(fault, 3, true),
                    Arguments.of(fault, 5, true),
                    Arguments.of(fault, 5, false)));
  }

  private static SimulatedNetwork.MessageFilter dropFirstEpochAttestations(Scenario scenario) {
    return scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Attest attest
                && attest.attestation().attestation().update().epoch() == 1);
  }

  private static SimulatedRequest payWithoutCertificate(Scenario scenario, int destination) {
    long balance = scenario.getBalance(destination);
    long certifiedHeight = scenario.getReplica(0).certifiedHeight();
    SimulatedRequest payment = scenario.sendPayment(0, destination, AMOUNT);
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getBalance(destination)).isEqualTo(balance + AMOUNT);
    assertThat(scenario.getReplica(0).certifiedHeight()).isEqualTo(certifiedHeight);
    return payment;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void sourceKeepsTheDebit(Fault fault, int quorumSize, boolean isFreezing) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    DiskImage leaderImage = scenario.faults.captureDisk(0);
    DiskImage memberImage = scenario.faults.captureDisk(1);
    SimulatedNetwork.MessageFilter attestations = dropFirstEpochAttestations(scenario);
    SimulatedRequest payment = payWithoutCertificate(scenario, DESTINATION);

    switch (fault) {
      case CRASH_LEADER -> scenario.faults.crashNode(0, 3);
      case CRASH_PARTICIPANTS ->
          IntStream.rangeClosed(0, quorumSize).forEach(id -> scenario.faults.crashNode(id, 0.1));
      case RESIGN -> scenario.faults.resignLedger(0);
      case ROLL_BACK_LEADER ->
          assertThat(scenario.faults.restoreDisk(leaderImage, false, 0.01)).isTrue();
      case RESTORE_MEMBER ->
          assertThat(scenario.faults.restoreDisk(memberImage, true, 0.01)).isTrue();
      case WIPE_MINORITY ->
          IntStream.rangeClosed(1, quorumSize / 2)
              .forEach(id -> assertThat(scenario.faults.wipeDisk(id, 0.01)).isTrue());
    }
    scenario.simulation.runBlocks(0.2);
    if (isFreezing) {
      scenario.freezeLedger(0);
      scenario.awaitOutcome();
    }
    scenario.world.getNetwork().getDropFilters().remove(attestations);
    scenario.finishScenario();

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairRepeatsTheDebitAfterEveryDiskIsLost(boolean isCertificateSubmitted) {
    LostCommitFixture fixture = new LostCommitFixture() {};
    Scenario scenario = fixture.scenario;
    scenario.awaitOutcome(scenario.payLocally(), 1);
    long balance = scenario.getBalance(0);
    List<DiskImage> images = fixture.captureDisks();
    dropFirstEpochAttestations(scenario);
    payWithoutCertificate(scenario, 4);

    if (isCertificateSubmitted) {
      fixture.lowerBase(images);
    } else {
      fixture.loseOperatorWithoutCertificates(images);
    }
    fixture.awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(balance - AMOUNT - fixture.getFee(0));
    assertThat(scenario.getBalance(4)).isEqualTo(Topology.OPENING_BALANCE + AMOUNT);
    scenario.finishScenario();
  }
}
