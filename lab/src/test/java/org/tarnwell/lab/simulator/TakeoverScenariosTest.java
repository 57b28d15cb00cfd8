package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Executions that break simpler versions of the report window, base selection and rotation. */
class TakeoverScenariosTest {
  private static final List<Integer> ACCOMPLICES = List.of(4, 5);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void omittedBlameStillConvictsTheEquivocator(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.corruptNodes(ACCOMPLICES, Behavior.DOUBLE_VOTE, Behavior.FALSE_REPORT);
    scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);

    assertThat(scenario.awaitOutcome().ranking()).doesNotContain(0);
    scenario.finishScenario();
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(scenario.getEpoch().operator()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hiddenHeadSurvivesTheLongWindow(boolean memberReturns) {
    Scenario scenario = new Scenario(3, 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 2
                && (message instanceof PeerMessage.Attest
                    || message instanceof PeerMessage.Certified
                    || message instanceof PeerMessage.Updates));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.2)).isEqualTo(State.COMPLETED);
    UpdateId savedHead = scenario.getSavedHead();
    // Direct pauses, because the fault injector would end them after the window's first block.
    scenario.world.getNode(0).addPause(1);
    scenario.world.getNode(1).addPause(1);
    scenario.faults.setFalseHead(FalseHead.START);
    scenario.corruptNodes(List.of(3), Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(9);
    assertThat(scenario.listOutcomes()).isEmpty();

    scenario.world.getNode(memberReturns ? 1 : 0).addPause(-1);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(savedHead);
    scenario.world.getNode(memberReturns ? 0 : 1).addPause(-1);
    scenario.finishScenario();
  }

  /** The stale reports agree, so only the 3-block window lets the informed members report. */
  @Test
  void agreeingStaleReportsDoNotCloseTheWindowEarly() {
    Scenario scenario = startHiddenHead(Topology.createTopology(5));
    UpdateId savedHead = scenario.getSavedHead();
    scenario.awaitFreeze();

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(savedHead.height());
    scenario.finishScenario();
  }

  /** Blocks hold one transaction, and another ledger's takeover is ahead of the only lock. */
  @Test
  void queuedReportKeepsTheWindowOpen() {
    Scenario scenario = startHiddenHead(Topology.createTopology(5).withBlockCapacity(1));
    UpdateId savedHead = scenario.getSavedHead();

    // Direct faults, because the fault injector would end them after the window's first block.
    SimulatedNetwork network = scenario.world.getNetwork();
    List<SimulatedNetwork.Link> links =
        Stream.of(0, 1, 2).map(node -> network.getLink(node, network.getChainEndpoint())).toList();
    links.forEach(link -> link.addBlock(1));
    scenario.dropMessages(
        (sender, _, message) -> sender <= 2 && message instanceof PeerMessage.Reports);
    scenario.dropMessages((_, recipient, _) -> recipient == 3 && scenario.findTakeover() != null);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(0.3);
    scenario.world.getNode(7).crashNode();
    scenario.simulation.runBlocks(1.8);
    scenario.world.getNode(1).crashNode();
    scenario.simulation.runBlocks(0.7);
    links.get(1).addBlock(-1);
    scenario.world.getNode(1).startNode();
    List<Long> deferredHeights = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onBlock(Block block) {
                if (block.deferredLedgers().contains(0)) {
                  deferredHeights.add(block.height());
                }
              }
            });

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(savedHead.height());
    assertThat(deferredHeights).contains(scenario.getEpoch().stoppedAt() + 3);
  }

  /** Only member 1 is honest and holds the lock; member 3 voted for the other fork. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void updateThatOnlyAccomplicesCertifySurvives(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.faults.setEvidenceHidden(true);
    scenario.faults.setFalseHead(FalseHead.START);
    scenario.corruptNodes(ACCOMPLICES, Behavior.DOUBLE_VOTE, Behavior.FALSE_REPORT);
    long branchHeight = scenario.getSavedHead().height();
    // Honest members hear no conflicting vote, and no co-signature from which to build a
    // certificate.
    Map<Integer, Hash> firstVotes = new HashMap<>();
    scenario.dropMessages(
        (sender, recipient, message) -> {
          if (sender == 0
              || recipient == 0
              || ACCOMPLICES.contains(sender)
              || ACCOMPLICES.contains(recipient)) {
            return false;
          }
          if (message instanceof PeerMessage.Attest attest && !Scenario.isCosignature(message)) {
            firstVotes.putIfAbsent(sender, attest.attestation().attestation().update().hash());
            return firstVotes.containsKey(recipient)
                && !firstVotes.get(recipient).equals(firstVotes.get(sender));
          }
          return !(message instanceof PeerMessage.Reports || message instanceof PeerMessage.Accuse);
        });
    scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);
    scenario.simulation.runBlocks(0.01);
    scenario.faults.terminateNode(0);
    UpdateId savedHead = scenario.getSavedHead();
    scenario.world.getNetwork().getDropFilters().clear();

    assertThat(scenario.awaitOutcome().base().height())
        .isGreaterThanOrEqualTo(savedHead.height())
        .isGreaterThanOrEqualTo(branchHeight);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void freezeOfTheOldEpochKeepsTransfersOfTheNewOne(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.corruptNodes(ACCOMPLICES, Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT);
    scenario
        .simulation
        .getTriggers()
        .runAfterMessage(
            (_, _, message) ->
                message.ledger() == 0
                    && message instanceof PeerMessage.Propose propose
                    && propose.update().header().handoverEpoch() != 0,
            _ -> {
              int successor = scenario.world.getChain().listOpenEpochs(0).getLast().operator();
              int slowMember = successor == 1 ? 2 : 1;
              List<Integer> others =
                  IntStream.range(0, scenario.world.getNodes().size())
                      .boxed()
                      .filter(node -> node != slowMember)
                      .toList();
              scenario.dropMessages(
                  (sender, recipient, message) ->
                      recipient == slowMember
                          && !(ACCOMPLICES.contains(sender)
                              && (message instanceof PeerMessage.Status
                                  || message instanceof PeerMessage.Accuse
                                  || message instanceof PeerMessage.Reports)));
              scenario.blockChainAccess(
                  others.stream().filter(node -> !ACCOMPLICES.contains(node)).toList());
            });
    scenario.faults.resignLedger(0);
    scenario.simulation.runUntil(
        "an update of the new epoch", 6, () -> scenario.getSavedHead().epoch() > 1);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);

    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.simulation.runUntil("the end of epoch 1", 12, () -> scenario.getEpoch().epoch() > 1);
    assertThat(reports).anyMatch(message -> message.reports().getFirst().report().epoch() == 1);
    scenario.finishScenario();
    assertThat(scenario.world.getChain().getEpoch(0, 2).state())
        .isNotEqualTo(EpochRecord.State.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void handoverThatIsOnlyVotedActivatesItsConfiguration(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario
        .simulation
        .getTriggers()
        .runAfterMessage(
            (_, _, message) ->
                message.ledger() == 0
                    && message instanceof PeerMessage.Propose propose
                    && propose.update().header().handoverEpoch() != 0,
            operator -> {
              scenario.dropMessages(
                  (_, _, message) ->
                      Scenario.isCosignature(message) && scenario.getEpoch().epoch() == 1);
              scenario.faults.crashNode(operator, UNTIL_HEALED);
            });
    scenario.faults.resignLedger(0);
    scenario.awaitOutcome();
    scenario.finishScenario();

    assertThat(scenario.simulation.getReachedCases()).contains(HardCase.HANDOVER_WON_RACE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void ledgerResumesAfterMostDisksAreLost(int quorumSize) {
    for (boolean stalePrefix : new boolean[] {false, true}) {
      Scenario scenario = new Scenario(quorumSize, 1);
      SimulatedDisk staleDisk = scenario.world.getNode(0).getDisk().createCopy();
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
      scenario.simulation.runBlocks(1);
      UpdateId savedHead = scenario.getSavedHead();
      scenario.faults.wipeDisks(scenario.listMembers().subList(0, quorumSize / 2 + 1), 0.1);
      if (stalePrefix) {
        scenario.corruptNodes(List.of(0));
        scenario.faults.crashNode(0, 0.05);
        scenario.world.getNode(0).replaceDisk(staleDisk, false);
      }

      assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
      assertThat(scenario.awaitOutcome().base().height())
          .isGreaterThanOrEqualTo(savedHead.height());
      scenario.finishScenario();
    }
  }

  /** With 3 members, no certificate covers the base until the newcomer has voted. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newcomerStartsFromASnapshotOfAnUncertifiedBase(long seed) {
    Scenario scenario = new Scenario(3, seed);
    List<PeerMessage.SnapshotChunk> chunks =
        scenario.recordMessages(PeerMessage.SnapshotChunk.class);
    scenario.faults.crashNode(1, UNTIL_HEALED);
    SimulatedRequest request = scenario.payLocally();
    UpdateId base = scenario.awaitOutcome().base();

    assertThat(scenario.awaitOutcome(request, 5)).isEqualTo(State.COMPLETED);
    assertThat(chunks.getFirst().manifest().header().computeId()).isEqualTo(base);
    assertThat(chunks.getFirst().manifest().proof()).isNull();
    scenario.listMembers().forEach(member -> scenario.faults.crashNode(member, 0.1));
    scenario.finishScenario();
  }

  /** The certificate reaches the chain, but its update reaches none of the reporters. */
  @Test
  void nobodyClaimsWithoutTheBaseData() {
    Scenario scenario = new Scenario(5, 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 3
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.SnapshotChunk));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.2)).isEqualTo(State.COMPLETED);
    // Only members 1, 2 and 3 can endorse, so a claim needs the member that lacks the data.
    scenario.corruptNodes(ACCOMPLICES);
    scenario.dropMessages(
        (sender, _, message) ->
            ACCOMPLICES.contains(sender)
                && (message instanceof PeerMessage.Endorse
                    || message instanceof PeerMessage.Accept));
    scenario.blockChainAccess(ACCOMPLICES);
    scenario.faults.crashNode(0, UNTIL_HEALED);
    scenario.awaitOutcome();
    scenario.simulation.runBlocks(8);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);

    scenario.finishScenario();
    assertThat(scenario.getEpoch().epoch()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void refundsSucceedWithNoHeadroomInAnyDeliveryOrder(long seed) {
    Scenario scenario = new Scenario(Topology.createTopology(3).withLiquidity(0), seed);
    SplittableRandom random = scenario.world.getRandom();
    scenario.faults.dropMessages(
        "half of all deliveries",
        (_, _, message) -> message instanceof PeerMessage.Deliver && random.nextBoolean(),
        3);
    List<SimulatedRequest> requests = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      int source = random.nextInt(2);
      requests.add(scenario.sendPayment(source, 1 - source, random.nextLong(1, 200)));
      scenario.simulation.runBlocks(random.nextDouble(0.1));
    }
    scenario.simulation.runUntil(
        "all refunds",
        6,
        () ->
            requests.stream().allMatch(SimulatedRequest::isFinal)
                && scenario.simulation.getInvariants().findUnsettledValue() == null);

    assertThat(requests).allMatch(request -> request.getState() == State.REFUNDED);
    assertThat(List.of(scenario.getBalance(0), scenario.getBalance(1)))
        .containsOnly(Topology.OPENING_BALANCE);
  }

  @Test
  void newEpochCannotRewindTheChainHeight() {
    Scenario scenario = new Scenario(5, 1);
    scenario.simulation.runBlocks(2);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Updates
                || (message instanceof PeerMessage.Propose propose
                    && propose.update().header().epoch() == 2));
    scenario.faults.crashNode(0, UNTIL_HEALED);
    scenario.simulation.runUntil("a proposal of epoch 2", 8, () -> !proposals.isEmpty());
    Update first = proposals.getFirst().update();
    Header header = first.header();
    Header rewound =
        new Header(
            0,
            2,
            header.height(),
            header.parent(),
            2,
            header.bodyHash(),
            header.resultsRoot(),
            header.stateRoot(),
            header.readsRoot(),
            header.totals(),
            0);
    int operator = scenario.getEpoch().operator();
    scenario.corruptNodes(List.of(operator));
    scenario.faults.crashNode(operator, UNTIL_HEALED);
    Signature signature =
        scenario
            .world
            .getNode(operator)
            .getSigner()
            .signRecord(new Attestation(Attestation.Kind.PROPOSE, rewound.computeId()));
    List<PeerMessage.Attest> votes = scenario.recordMessages(PeerMessage.Attest.class);
    scenario
        .listMembers()
        .forEach(
            member ->
                scenario
                    .world
                    .getNode(member)
                    .postInput(
                        node ->
                            node.onPeerMessage(
                                operator,
                                new PeerMessage.Propose(
                                    0, new Update(rewound, signature, first.body()), null))));
    scenario.simulation.runUntil("the conviction", 4, () -> scenario.isConvicted(operator));

    assertThat(votes)
        .noneMatch(vote -> vote.attestation().attestation().update().equals(rewound.computeId()));
  }

  /** The chain is down, so the epoch is still open when the misled members restart. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void prevoteForForgedUpdateIsNoRollback(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.faults.crashChain(3);
    scenario.corruptNodes(List.of(0), Behavior.FORGE_TRANSFER);
    for (int member = 1; member <= 5; member++) {
      scenario.simulation.runBlocks(0.3);
      scenario.faults.crashNode(member, 0.01);
    }
    scenario.finishScenario();

    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(scenario.simulation.getReachedCases()).doesNotContain(HardCase.RECOVERED_REPORT);
  }

  @Test
  void absentMemberClaimsOnceEveryCandidateIsConvicted() {
    Scenario scenario = new Scenario(3, 1);
    scenario.corruptNodes(List.of(1, 2));
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Endorse);
    Stream.of(0, 3).forEach(node -> scenario.faults.crashNode(node, UNTIL_HEALED));
    assertThat(scenario.awaitOutcome().ranking()).containsExactlyInAnyOrder(1, 2);
    for (int member : List.of(1, 2)) {
      List<SignedAttestation> votes =
          Stream.of(Hash.ZERO, scenario.getSavedHead().hash())
              .map(hash -> new Attestation(Attestation.Kind.VOTE, new UpdateId(0, 1, 1000, hash)))
              .map(
                  vote ->
                      new SignedAttestation(
                          vote,
                          member,
                          scenario.world.getNode(member).getSigner().signRecord(vote)))
              .toList();
      scenario
          .world
          .getChain()
          .submitTransaction(
              member, new Transaction.Equivocation(votes.getFirst(), votes.getLast()));
    }
    scenario.simulation.runUntil(
        "both convictions", 3, () -> scenario.isConvicted(1) && scenario.isConvicted(2));
    scenario.finishScenario();
    scenario.simulation.runUntil(
        "the claim of member 3", 60, () -> scenario.getEpoch().operator() == 3);
  }

  /** Member 3 and two liars freeze ledger 0 on a stale head, unheard by those who know better. */
  private static Scenario startHiddenHead(Topology topology) {
    Scenario scenario = new Scenario(topology, 1);
    scenario.faults.setEvidenceHidden(true);
    scenario.faults.setFalseHead(FalseHead.ECHOED);
    scenario.corruptNodes(
        ACCOMPLICES, Behavior.DOUBLE_VOTE, Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT);
    scenario.faults.partitionNetwork(List.of(3), List.of(0, 1, 2), UNTIL_HEALED);
    scenario.faults.withholdData(0, 3, UNTIL_HEALED);
    scenario.blockChainAccess(List.of(0, 1, 2));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.2)).isEqualTo(State.COMPLETED);
    return scenario;
  }
}
