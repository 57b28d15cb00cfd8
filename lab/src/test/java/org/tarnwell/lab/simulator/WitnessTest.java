package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.witness.Witness;

/** One witness of ledger 0, whose requests the script signs with the members' keys. */
class WitnessTest {
  private static final int MEMBER = 1;

  private final Scenario scenario = new Scenario(Topology.createTopology(10, 5), 1);
  private final WitnessSet set =
      Objects.requireNonNull(scenario.world.getChain().getState().findWitnessSet(0));
  private final int witness = set.witnesses().getLast();
  private final Forger forger = new Forger(scenario.world, Set.of(1, 2, 3, 4, 5));
  private final List<PeerMessage.LockWritten> acknowledgements =
      scenario.recordMessages(PeerMessage.LockWritten.class);
  private final List<PeerMessage.LockRead> answers =
      scenario.recordMessages(PeerMessage.LockRead.class);

  WitnessTest() {
    assertThat(scenario.getEpoch().listParticipants()).doesNotContain(witness);
    // Only the script writes and reads.
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.WriteLock || message instanceof PeerMessage.ReadLock);
  }

  private LockId createLock(long height, int voteCount, Attestation.Kind kind) {
    UpdateId id = new UpdateId(0, 1, height, Hash.ZERO);
    return new LockId(
        id,
        IntStream.rangeClosed(1, voteCount)
            .mapToObj(
                member ->
                    new NodeSignature(member, forger.signAttestation(member, kind, id).signature()))
            .toList());
  }

  private LockId createLock(long height) {
    return createLock(height, 4, Attestation.Kind.VOTE);
  }

  private SignedReport signReport(int member, int epoch) {
    Report report =
        new Report(
            0,
            epoch,
            member,
            null,
            List.of(),
            null,
            Verdict.BLAMELESS,
            null,
            List.of(),
            false,
            null);
    return new SignedReport(report, forger.signRecord(member, report));
  }

  private List<SignedReport> signReports(int memberCount) {
    return IntStream.rangeClosed(1, memberCount).mapToObj(member -> signReport(member, 1)).toList();
  }

  /** Returns the heights that the witness acknowledges, one per recipient. */
  private List<Long> writeLock(int sender, LockId lock) {
    acknowledgements.clear();
    scenario.injectMessage(sender, witness, new PeerMessage.WriteLock(0, lock));
    scenario.simulation.runBlocks(0.02);
    return acknowledgements.stream().map(PeerMessage.LockWritten::height).toList();
  }

  private List<PeerMessage.LockRead> readLock(int sender, List<SignedReport> reports) {
    answers.clear();
    scenario.injectMessage(sender, witness, new PeerMessage.ReadLock(0, 1, reports));
    scenario.simulation.runBlocks(0.02);
    return answers;
  }

  private void restartWitness() {
    scenario.faults.crashNode(witness, 0.01);
    scenario.simulation.runBlocks(0.3);
  }

  private void assertSilent() {
    assertThat(writeLock(MEMBER, createLock(9))).isEmpty();
    assertThat(readLock(MEMBER, signReports(3))).isEmpty();
  }

  @Test
  void keepsItsHighestLockAndItsFenceAcrossCrashes() {
    assertThat(writeLock(0, createLock(7))).hasSize(4).containsOnly(7L);
    restartWitness();
    assertThat(writeLock(MEMBER, createLock(6))).hasSize(2).containsOnly(7L);
    PeerMessage.LockRead expected = new PeerMessage.LockRead(0, 1, createLock(7));
    assertThat(readLock(MEMBER, signReports(3))).containsExactly(expected);
    restartWitness();
    assertThat(writeLock(0, createLock(8))).isEmpty();
    assertThat(readLock(MEMBER, signReports(3))).containsExactly(expected);
  }

  @Test
  void acknowledgesToTheSignersAndARepeatToItsWriterAndTheRemainingMember() {
    List<Integer> recipients = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (message instanceof PeerMessage.LockWritten written && written.ledger() == 0) {
                  recipients.add(recipient);
                }
              }
            });
    writeLock(MEMBER, createLock(7));
    assertThat(recipients).containsExactly(1, 2, 3, 4);
    recipients.clear();
    writeLock(2, createLock(7));
    assertThat(recipients).containsExactly(2, 5);
    recipients.clear();
    writeLock(0, createLock(7));
    assertThat(recipients).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void answersNothingBeforeItsSync() {
    scenario.faults.slowDisk(witness, EventLoop.BLOCK_MICROS / 2, 1);
    assertSilent();
    scenario.simulation.runBlocks(0.6);
    assertThat(acknowledgements).hasSize(4);
    assertThat(answers).hasSize(1);
  }

  @Test
  void storesNoInvalidLock() {
    LockId forged = new LockId(createLock(8).update(), createLock(7).signatures());
    for (LockId lock :
        List.of(
            forged,
            createLock(7, 3, Attestation.Kind.VOTE),
            createLock(7, 4, Attestation.Kind.PREVOTE))) {
      assertThat(writeLock(MEMBER, lock)).isEmpty();
    }
    assertThat(readLock(MEMBER, signReports(3)))
        .containsExactly(new PeerMessage.LockRead(0, 1, null));
  }

  @Test
  void storesNoFenceForAMinority() {
    SignedReport forged =
        Records.withField(signReport(3, 1), "signature", signReport(2, 1).signature());
    for (SignedReport third : List.of(signReport(2, 1), signReport(3, 2), forged)) {
      assertThat(readLock(MEMBER, List.of(signReport(1, 1), signReport(2, 1), third))).isEmpty();
    }
    assertThat(writeLock(MEMBER, createLock(7))).containsOnly(7L);
  }

  @Test
  void servesOnlyParticipants() {
    int outsider = 6;
    assertThat(writeLock(outsider, createLock(7))).isEmpty();
    assertThat(readLock(outsider, signReports(3))).isEmpty();
  }

  @Test
  void limitsTheRequestsOfEachParticipant() {
    for (int count = 0; count < 100; count++) {
      scenario.injectMessage(MEMBER, witness, new PeerMessage.WriteLock(0, createLock(7)));
    }
    assertThat(writeLock(0, createLock(8)))
        .hasSize(4 + 2 * (Witness.MAX_REQUESTS_PER_SECOND - 1) + 4)
        .endsWith(8L);
    scenario.simulation.runBlocks(0.1);
    assertThat(writeLock(MEMBER, createLock(9))).containsOnly(9L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wipe", "restore", "rollback"})
  void isSilentAboutAnEpochThatIsOlderThanItsDisk(String fault) {
    FaultInjector.DiskImage image = scenario.faults.captureDisk(witness);
    assertThat(writeLock(0, createLock(7))).containsOnly(7L);
    // The witness signs updates of other ledgers, whose members then detect a rollback.
    scenario.simulation.runBlocks(1);
    assertThat(
            fault.equals("wipe")
                ? scenario.faults.wipeDisk(witness, 0.01)
                : scenario.faults.restoreDisk(image, fault.equals("restore"), 0.01))
        .isTrue();
    scenario.simulation.runBlocks(1);
    assertSilent();
    restartWitness();
    assertSilent();
  }

  @Test
  void forgetsAnEndedEpochAndIsSilentAboutIt() {
    byte[] key = Table.WITNESS_STATE.createKey(0, 1);
    writeLock(0, createLock(7));
    assertThat(scenario.world.getNode(witness).getDisk().getValue(key)).isNotNull();
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    scenario.simulation.runBlocks(0.5);
    assertSilent();
    assertThat(scenario.world.getNode(witness).getDisk().getValue(key)).isNull();
  }
}
