package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The operator and members 1 and 2 are dishonest, and send in a freeze only what a test injects.
 * Until member 5's report arrives, their reports can select an update that no honest member holds.
 */
class SelectionFetchTest {

  private final ScriptedLeader leader =
      new ScriptedLeader(
          Topology.createTopology(24, 5),
          1,
          List.of(0, 1, 2),
          null,
          ScriptedLeader.createRule(
              Rule.Effect.DROP,
              0,
              PeerMessage.Attest.class,
              PeerMessage.Reports.class,
              PeerMessage.Endorse.class,
              PeerMessage.Branch.class,
              PeerMessage.Updates.class,
              Transaction.Freeze.class));
  private final Scenario scenario = leader.scenario;
  private final UpdateId parent = commitUpdate();
  private final List<PeerMessage.Endorse> endorsements =
      scenario.recordMessages(PeerMessage.Endorse.class);

  private UpdateId commitUpdate() {
    UpdateId id = leader.branch.proposeUpdate(List.of()).id();
    leader.awaitCertificate();
    return id;
  }

  private Execution proposeUpdate(Branch branch, List<Integer> recipients, String memo) {
    branch.setAudience(recipients::contains);
    Execution execution =
        branch.proposeUpdate(List.of(leader.signTransfer(scenario.getWallet(0), 1, memo)));
    scenario.simulation.runBlocks(0.005);
    return execution;
  }

  /** Freezes the ledger. Member 5's reports are lost, and no honest member reaches the chain. */
  private void freezeWithFalseReports(List<Hash> firstLie, List<Hash> secondLie) {
    scenario.dropMessages(
        (sender, _, message) -> sender == 5 && message instanceof PeerMessage.Reports);
    scenario.blockChainAccess(List.of(3, 4, 5));
    scenario.freezeLedger(0);
    sendFalseReport(1, firstLie);
    sendFalseReport(2, secondLie);
    scenario.simulation.runBlocks(0.1);
  }

  private void sendFalseReport(int member, List<Hash> hashes) {
    PeerMessage message =
        new PeerMessage.Reports(
            0, List.of(leader.signReport(member, leader.branch.findCertificate(), hashes)));
    List.of(3, 4).forEach(recipient -> scenario.injectMessage(member, recipient, message));
  }

  private void sendUpdate(Update update) {
    PeerMessage branch = new PeerMessage.Branch(0, List.of(update.header()), List.of(update));
    List.of(3, 4).forEach(recipient -> scenario.injectMessage(1, recipient, branch));
    scenario.simulation.runBlocks(0.05);
  }

  /** Returns those of member 4. */
  private List<UpdateId> listEndorsedBases() {
    return endorsements.stream()
        .filter(
            endorse ->
                scenario
                    .world
                    .getVerifier()
                    .verifySignature(
                        scenario.world.getNode(4).getSigner().getPublicKey(),
                        endorse.endorsement(),
                        endorse.signature()))
        .map(endorse -> endorse.endorsement().base())
        .distinct()
        .toList();
  }

  private void assertResumesAt(UpdateId base) {
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.faults.healAll();
    assertThat(scenario.awaitOutcome().base()).isEqualTo(base);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 12))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void invalidSelectionWithholdsTheEndorsementUntilAMajorityOmitsIt() {
    Update child = leader.branch.createChild(1);
    Header header = Records.withField(child.header(), "stateRoot", Hash.ZERO);
    List<Hash> lie = List.of(header.computeId().hash());
    freezeWithFalseReports(lie, lie);

    for (int count = 0; count < 5; count++) {
      sendUpdate(leader.coalition.getForger().signUpdate(0, header, child.body()));
    }

    assertThat(listEndorsedBases()).isEmpty();
    assertThat(leader.events).filteredOn("invalid_update"::equals).hasSizeBetween(2, 3);
    assertResumesAt(parent);
  }

  @Test
  void validSelectionIsEndorsedAlthoughItsProposerSignedAnInvalidUpdate() {
    Update child = leader.branch.createChild(1);
    Header header = Records.withField(child.header(), "stateRoot", Hash.ZERO);
    List<Hash> lie = List.of(child.header().computeId().hash());
    leader.branch.broadcastMessage(
        new PeerMessage.Propose(
            0, leader.coalition.getForger().signUpdate(0, header, child.body()), null));
    scenario.simulation.runBlocks(0.005);
    assertThat(leader.events).contains("invalid_update");
    freezeWithFalseReports(lie, lie);

    sendUpdate(child);

    assertThat(listEndorsedBases()).containsExactly(child.header().computeId());
  }

  /** Member 4 alone would wait for an update that nobody sends. */
  @Test
  void secondReportOfAMemberExcludesWhatItsFirstListed() {
    List<Hash> lie = List.of(leader.branch.createChild(1).header().computeId().hash());
    freezeWithFalseReports(lie, lie);
    assertThat(listEndorsedBases()).isEmpty();

    scenario.injectMessage(
        1,
        3,
        new PeerMessage.Reports(
            0, List.of(leader.signReport(1, leader.branch.findCertificate(), List.of(Hash.ZERO)))));
    scenario.simulation.runBlocks(0.25);

    assertThat(listEndorsedBases()).containsExactly(parent);
  }

  /** Members 3 and 4 drop the update that they voted for, and only later learn of its lock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedUpdateStaysAvailableForALateLock(boolean isRestarted) {
    Update other = leader.branch.createChild(1);
    List<PeerMessage.Attest> attests = scenario.recordMessages(PeerMessage.Attest.class);
    leader.branch.requestLock();
    scenario.dropMessages(
        (sender, recipient, message) ->
            (sender <= 2 && message instanceof PeerMessage.Certified)
                || (recipient == 5
                    && (message instanceof PeerMessage.Updates
                        || message instanceof PeerMessage.Branch)));
    UpdateId locked = proposeUpdate(leader.branch, List.of(3, 4), "locked").id();
    LockId lock = createLock(locked, attests);
    List<Hash> lie = List.of(other.header().computeId().hash());
    freezeWithFalseReports(lie, lie);
    sendUpdate(other);
    assertThat(listEndorsedBases()).containsExactly(other.header().computeId());
    if (isRestarted) {
      List.of(3, 4).forEach(member -> scenario.faults.crashNode(member, 0.01));
      scenario.simulation.runBlocks(0.1);
    }

    // Only member 3 gets the lock.
    scenario.injectMessage(1, 3, new PeerMessage.RelayLock(0, lock));
    scenario.simulation.runBlocks(0.5);

    assertResumesAt(locked);
  }

  private LockId createLock(UpdateId update, List<PeerMessage.Attest> attests) {
    Attestation vote = new Attestation(Attestation.Kind.VOTE, update);
    List<NodeSignature> signatures = new ArrayList<>();
    Stream.concat(
            Stream.of(1, 2)
                .map(
                    member ->
                        leader.coalition.getForger().signAttestation(member, vote.kind(), update)),
            Stream.of(3, 4)
                .map(
                    member ->
                        attests.stream()
                            .map(PeerMessage.Attest::attestation)
                            .filter(
                                signed ->
                                    signed.signer() == member && signed.attestation().equals(vote))
                            .findFirst()
                            .orElseThrow()))
        .forEach(signed -> signatures.add(new NodeSignature(signed.signer(), signed.signature())));
    return new LockId(update, signatures);
  }
}
