package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** The leader and three members of ledger 0 convict its honest members in every epoch. */
class DishonestMajorityTest {
  private static final int OPERATOR_COUNT = 16;
  private static final List<Integer> MAJORITY = List.of(1, 2, 3);

  private final Scenario scenario =
      new Scenario(Topology.createTopology(OPERATOR_COUNT, 5).withEncoding(false), 1);
  private final List<PeerMessage.Attest> attestations =
      scenario.recordMessages(PeerMessage.Attest.class);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void losesItsSeatsAfterConvictingTheMembersOfTwoEpochs(boolean endsWithVerdict) {
    VotingPolicy prevotesToLeader =
        new VotingPolicy(
            List.of(
                new VotingPolicy.Schedule(
                    Attestation.Kind.PREVOTE,
                    VotingPolicy.Recipients.PROPOSER,
                    Audience.EVERYONE,
                    0)),
            false);
    Rule withholdsCertificates =
        ScriptedLeader.createRule(
            Rule.Effect.DROP,
            0,
            PeerMessage.Reports.class,
            Transaction.Freeze.class,
            Transaction.Anchor.class);
    Coalition coalition =
        scenario.simulation.startCoalition(
            List.of(0, 1, 2, 3),
            ledger -> ledger == 0,
            new Strategy(true, false, 0, prevotesToLeader, null, List.of(withholdsCertificates)));
    // The coalition's nodes run production code, which would adopt the forged certificate too.
    scenario.dropMessages(
        (sender, recipient, message) ->
            sender > 3
                && recipient <= 3
                && (message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.Certified));
    for (int round = 0; round < 2; round++) {
      EpochRecord epoch = scenario.getEpoch();
      assertThat(epoch.listMembers()).containsAll(MAJORITY);
      List<Integer> victims =
          epoch.listMembers().stream().filter(member -> !MAJORITY.contains(member)).toList();
      Branch branch = Objects.requireNonNull(coalition.startBranch(0, 0));
      // A verdict also convicts the proposer, so the coalition can use it only last.
      if (endsWithVerdict && round == 1) {
        convictByVerdict(coalition, branch);
      } else {
        convictByFalseReport(coalition, branch);
      }
      scenario.simulation.runUntil(
          "the conviction of " + victims,
          6,
          () -> victims.stream().allMatch(scenario::isConvicted));
      branch.publishCertificate();
      submitTransaction(createFreeze(coalition, epoch, branch.findCertificate()));
      scenario.simulation.runUntil(
          "the next epoch", 10, () -> scenario.getEpoch().epoch() > epoch.epoch());
      scenario.simulation.runBlocks(2);
    }

    assertThat(scenario.listMembers()).filteredOn(MAJORITY::contains).hasSizeLessThan(3);
    assertThat(IntStream.range(4, OPERATOR_COUNT).filter(scenario::isConvicted)).hasSize(4);
  }

  /** Two real frauds, whose second verdict redraws a quorum with an honest majority. */
  @Test
  void redrawsTheQuorumAfterASecondFraudAcrossAChainRestart() {
    for (int round = 0; round < 2; round++) {
      int operator = scenario.getEpoch().operator();
      // The successor also cheats on its own ledger, whose verdict must not come first.
      scenario
          .world
          .getNetwork()
          .getDropFilters()
          .add(
              (sender, _, message) ->
                  sender == operator
                      && message.ledger() != 0
                      && message instanceof PeerMessage.Propose);
      scenario.corruptNodes(List.of(operator), Behavior.INFLATE_BALANCE);
      scenario.payLocally();
      scenario.simulation.runUntil(
          "a successor",
          20,
          () -> scenario.isConvicted(operator) && scenario.getEpoch().operator() != operator);
      scenario.simulation.runBlocks(4);
      assertThat(scenario.simulation.getInvariants().getSeatRetention().getRedrawCount())
          .isEqualTo(round);
      scenario.faults.crashChain(1);
      scenario.simulation.runBlocks(3);
    }

    assertThat(scenario.listMembers()).filteredOn(member -> member <= 5).hasSizeLessThan(3);
    scenario.finishScenario();
  }

  /** Requests the locked path for a valid update, and condemns the votes that it gets. */
  private void convictByVerdict(Coalition coalition, Branch branch) {
    UpdateId update = branch.proposeUpdate(List.of()).header().computeId();
    scenario.simulation.runBlocks(0.02);
    branch.requestLock();
    scenario.simulation.runBlocks(0.02);
    List<SignedAttestation> evidence = new ArrayList<>();
    attestations.stream()
        .map(PeerMessage.Attest::attestation)
        .filter(
            signed ->
                signed.attestation().equals(new Attestation(Attestation.Kind.VOTE, update))
                    && !MAJORITY.contains(signed.signer()))
        .distinct()
        .forEach(evidence::add);
    evidence.add(coalition.getForger().signAttestation(0, Attestation.Kind.PROPOSE, update));
    FraudVerdict verdict = new FraudVerdict(update);
    submitTransaction(
        new Transaction.InvalidUpdate(verdict, signByMajority(coalition, verdict), evidence));
  }

  /** Withholds a certificate, and shows the honest members a forged one below it. */
  private void convictByFalseReport(Coalition coalition, Branch branch) {
    EpochRecord epoch = scenario.getEpoch();
    branch.setCertificateListener(() -> {});
    Header forged = branch.createChild(epoch.epoch()).header();
    scenario.simulation.runBlocks(0.02);
    branch.proposeUpdate(List.of());
    branch.proposeUpdate(List.of());
    scenario.simulation.runBlocks(0.02);
    QuorumProof.Certificate forgedCertificate =
        new QuorumProof.Certificate(
            forged,
            signByMajority(
                coalition, new Attestation(Attestation.Kind.COSIGN, forged.computeId())));
    epoch.listMembers().stream()
        .filter(member -> !MAJORITY.contains(member))
        .forEach(
            member ->
                coalition.sendMessage(0, member, new PeerMessage.Certified(0, forgedCertificate)));
    scenario.simulation.runBlocks(0.02);
    submitTransaction(createFreeze(coalition, epoch, branch.findCertificate()));
  }

  private void submitTransaction(Transaction transaction) {
    scenario
        .world
        .getChain()
        .submitTransaction(scenario.world.getNetwork().getWalletEndpoint(), transaction);
  }

  private static Transaction createFreeze(
      Coalition coalition, EpochRecord epoch, @Nullable QuorumProof proof) {
    return new Transaction.Freeze(
        MAJORITY.stream()
            .map(
                member ->
                    new Report(
                        0,
                        epoch.epoch(),
                        member,
                        proof,
                        List.of(),
                        null,
                        Verdict.BLAMELESS,
                        null,
                        List.of(),
                        false,
                        null))
            .map(
                report ->
                    new SignedReport(
                        report, coalition.getForger().signRecord(report.member(), report)))
            .toList());
  }

  private static List<NodeSignature> signByMajority(Coalition coalition, Record value) {
    return MAJORITY.stream()
        .map(member -> new NodeSignature(member, coalition.getForger().signRecord(member, value)))
        .toList();
  }
}
