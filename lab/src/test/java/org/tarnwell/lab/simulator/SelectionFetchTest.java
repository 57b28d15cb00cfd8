package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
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
    sendFalseReport(1, leader.branch.findCertificate(), firstLie);
    sendFalseReport(2, leader.branch.findCertificate(), secondLie);
    scenario.simulation.runBlocks(0.1);
  }

  private void sendFalseReport(int member, @Nullable QuorumProof proof, List<Hash> hashes) {
    PeerMessage message =
        new PeerMessage.Reports(0, List.of(leader.signReport(member, proof, hashes)));
    List.of(3, 4).forEach(recipient -> scenario.injectMessage(member, recipient, message));
  }

  private void sendUpdate(Update update) {
    PeerMessage branch = new PeerMessage.Branch(0, List.of(update.header()), List.of(update));
    List.of(3, 4).forEach(recipient -> scenario.injectMessage(1, recipient, branch));
    scenario.simulation.runBlocks(0.05);
  }

  private List<UpdateId> listEndorsedBases(int member) {
    return endorsements.stream()
        .filter(
            endorse ->
                scenario
                    .world
                    .getVerifier()
                    .verifySignature(
                        scenario.world.getNode(member).getSigner().getPublicKey(),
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

    assertThat(listEndorsedBases(4)).isEmpty();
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

    assertThat(listEndorsedBases(4)).containsExactly(child.header().computeId());
  }

  /** Member 4 alone would wait for an update that nobody sends. */
  @Test
  void secondReportOfAMemberExcludesWhatItsFirstListed() {
    List<Hash> lie = List.of(leader.branch.createChild(1).header().computeId().hash());
    freezeWithFalseReports(lie, lie);
    assertThat(listEndorsedBases(4)).isEmpty();

    scenario.injectMessage(
        1,
        3,
        new PeerMessage.Reports(
            0, List.of(leader.signReport(1, leader.branch.findCertificate(), List.of(Hash.ZERO)))));
    scenario.simulation.runBlocks(0.25);

    assertThat(listEndorsedBases(4)).containsExactly(parent);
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
    LockId lock = createLock(locked, List.of(3, 4), attests);
    List<Hash> lie = List.of(other.header().computeId().hash());
    freezeWithFalseReports(lie, lie);
    sendUpdate(other);
    assertThat(listEndorsedBases(4)).containsExactly(other.header().computeId());
    if (isRestarted) {
      List.of(3, 4).forEach(member -> scenario.faults.crashNode(member, 0.01));
      scenario.simulation.runBlocks(0.1);
    }

    // Only member 3 gets the lock.
    scenario.injectMessage(1, 3, new PeerMessage.RelayLock(0, lock));
    scenario.simulation.runBlocks(0.5);

    assertResumesAt(locked);
  }

  /**
   * Members 4 and 5 co-sign a lock, whose certificate the leader hides. Member 3 holds two updates
   * of a fork. The false reports list the second as the child of the lock.
   */
  @Test
  void heldForkIsNotEndorsedAsTheChildOfALock() {
    scenario.dropMessages(
        (sender, recipient, message) ->
            (sender <= 2 && message instanceof PeerMessage.Certified)
                || ((sender == 3 || recipient == 3)
                    && !(message instanceof PeerMessage.Reports
                        || message instanceof PeerMessage.Propose)));
    leader.hidesCertificates = true;
    Branch fork = leader.branch.createFork();
    QuorumProof.Lock lock = commitByLock(List.of(4, 5));
    proposeUpdate(fork, List.of(3), "fork");
    UpdateId forkHead = proposeUpdate(fork, List.of(3), "fork head").id();
    assertThat(scenario.getReplica(3).headHeight()).isEqualTo(forkHead.height());
    scenario.dropMessages(
        (sender, _, message) -> sender == 5 && message instanceof PeerMessage.Reports);
    scenario.faults.pauseNode(5, 0.3);
    scenario.blockChainAccess(List.of(3, 4, 5));
    scenario.freezeLedger(0);

    List.of(1, 2).forEach(member -> sendFalseReport(member, lock, List.of(forkHead.hash())));
    scenario.simulation.runBlocks(0.2);

    assertThat(listEndorsedBases(3)).isEmpty();
    assertResumesAt(lock.header().computeId());
  }

  /** A member that lost its state could not tell whether the first listed update is committed. */
  @Test
  void heldForkIsNotEndorsedAsTheChildOfAReportedUpdate() {
    Hash sibling = leader.branch.createChild(1).header().computeId().hash();
    scenario.dropMessages(
        (sender, _, message) -> sender == 5 && message instanceof PeerMessage.Echo);
    proposeUpdate(leader.branch, List.of(3, 4), "fork");
    UpdateId forkHead = proposeUpdate(leader.branch, List.of(3, 4), "fork head").id();
    assertThat(scenario.getReplica(4).headHeight()).isEqualTo(forkHead.height());
    List<Hash> lie = List.of(sibling, forkHead.hash());

    freezeWithFalseReports(lie, lie);

    assertThat(listEndorsedBases(4)).isEmpty();
  }

  /** Only members 1 to 3 have the forged signature in their shares, so 4 and 5 prevote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prevotedForgedDebitIsNeitherReportedNorEndorsed(boolean isRestarted) {
    List<PeerMessage.Attest> attests = scenario.recordMessages(PeerMessage.Attest.class);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    long balance = scenario.getBalance(0);
    byte[] signature = new byte[Signature.LENGTH];
    signature[0] = (byte) Math.floorMod(-(parent.height() + 1), 5);
    Request debit =
        new Request(
            scenario.getWallet(0),
            new UUID(1, 1),
            scenario.world.getChain().getHeight() + 10,
            new Action.Transfer(leader.coalition.getForger().getWallet(0, 0), 100, 10, ""));
    leader.branch.setAudience(List.of(4, 5)::contains);
    Execution forged =
        leader.branch.proposeUpdate(
            List.of(
                new Entry.Submission(new SignedRequest(debit, Signature.wrapArray(signature)))));
    scenario.simulation.runBlocks(0.005);
    assertThat(attests)
        .map(PeerMessage.Attest::attestation)
        .filteredOn(
            signed ->
                signed.attestation().equals(new Attestation(Attestation.Kind.PREVOTE, forged.id())))
        .map(SignedAttestation::signer)
        .contains(4, 5);
    scenario.faults.pauseNode(3, 0.5);
    if (isRestarted) {
      List.of(4, 5).forEach(member -> scenario.faults.crashNode(member, 0.01));
      scenario.simulation.runBlocks(0.1);
    }

    List<Hash> lie = List.of(forged.id().hash());
    freezeWithFalseReports(lie, lie);

    assertThat(reports)
        .flatMap(PeerMessage.Reports::reports)
        .filteredOn(signed -> signed.report().member() >= 3)
        .isNotEmpty()
        .allMatch(signed -> signed.report().hashes().isEmpty());
    assertResumesAt(parent);
    assertThat(listEndorsedBases(4)).containsExactly(parent);
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(scenario.getBalance(0)).isBetween(balance - 110, balance - 100);
  }

  /** Commits an update that only voters and the dishonest members hold, and returns its lock. */
  private QuorumProof.Lock commitByLock(List<Integer> voters) {
    List<PeerMessage.Attest> attests = scenario.recordMessages(PeerMessage.Attest.class);
    leader.branch.setAudience(voters::contains);
    leader.branch.requestLock();
    Execution execution = proposeUpdate(leader.branch, voters, "locked");
    LockId id = createLock(execution.id(), voters, attests);
    QuorumProof.Lock lock = new QuorumProof.Lock(execution.header(), id.signatures());
    voters.forEach(voter -> scenario.injectMessage(0, voter, new PeerMessage.Certified(0, lock)));
    Objects.requireNonNull(scenario.world.getChain().getState().findWitnessSet(0))
        .witnesses()
        .forEach(witness -> scenario.injectMessage(0, witness, new PeerMessage.WriteLock(0, id)));
    leader.awaitCertificate();
    return lock;
  }

  private LockId createLock(
      UpdateId update, List<Integer> voters, List<PeerMessage.Attest> attests) {
    Attestation vote = new Attestation(Attestation.Kind.VOTE, update);
    List<NodeSignature> signatures = new ArrayList<>();
    Stream.concat(
            Stream.of(1, 2)
                .map(
                    member ->
                        leader.coalition.getForger().signAttestation(member, vote.kind(), update)),
            voters.stream()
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
