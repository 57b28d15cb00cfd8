package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Hash;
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

    assertThat(scenario.awaitVacancy(3).cause()).isEqualTo(Vacancy.Cause.FRAUD);
    scenario.simulation.runUntil("a new operator", 8, () -> scenario.getEpoch().operator() != 0);
    scenario.finishScenario();
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(scenario.getEpoch().operator()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hiddenHeadSurvivesALiarBesideALateMember(boolean isEndorsementWithheld) {
    Scenario scenario = new Scenario(3, 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 2
                && (message instanceof PeerMessage.Attest
                    || message instanceof PeerMessage.Certified
                    || message instanceof PeerMessage.ViewChange
                    || message instanceof PeerMessage.NewView
                    || message instanceof PeerMessage.Updates));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.2)).isEqualTo(State.COMPLETED);
    UpdateId committedHead = scenario.getCommittedHead();
    scenario.dropMessages(
        (sender, _, message) ->
            isEndorsementWithheld && sender == 3 && message instanceof PeerMessage.Endorse);
    scenario.blockChainAccess(isEndorsementWithheld ? List.of(3) : List.of());
    scenario.world.getNode(0).addPause(1);
    scenario.world.getNode(1).addPause(1);
    scenario.faults.setFalseHead(FalseHead.START);
    scenario.corruptNodes(List.of(3), Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(25);
    assertThat(scenario.listOutcomes().isEmpty()).isEqualTo(isEndorsementWithheld);

    scenario.world.getNode(1).addPause(-1);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(committedHead);
    scenario.world.getNode(0).addPause(-1);
    scenario.finishScenario();
  }

  /** The stale reports agree, and omit what the informed members hold. */
  @Test
  void agreeingStaleReportsDoNotCloseTheWindowEarly() {
    Scenario scenario = startHiddenHead(Topology.createTopology(5));
    UpdateId committedHead = scenario.getCommittedHead();
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(35);
    scenario.faults.healAll();

    assertThat(scenario.awaitOutcome().base().height())
        .isGreaterThanOrEqualTo(committedHead.height());
    scenario.finishScenario();
  }

  /** Blocks hold one transaction, and other ledgers' reports are ahead of the only lock. */
  @Test
  void queuedReportLosesNoCommit() {
    Scenario scenario = startHiddenHead(Topology.createTopology(5).withBlockCapacity(1));
    UpdateId committedHead = scenario.getCommittedHead();

    SimulatedNetwork network = scenario.world.getNetwork();
    List<SimulatedNetwork.Link> links =
        Stream.of(0, 1, 2).map(node -> network.getLink(node, network.getChainEndpoint())).toList();
    links.forEach(link -> link.addBlock(1));
    scenario.dropMessages(
        (sender, _, message) -> sender <= 2 && message instanceof PeerMessage.Reports);
    scenario.dropMessages((_, recipient, _) -> recipient == 3 && scenario.findTakeover() != null);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(1.2);
    Stream.of(2, 3, 4, 5).forEach(scenario::freezeLedger);
    scenario.simulation.runBlocks(0.9);
    scenario.world.getNode(1).crashNode();
    scenario.simulation.runBlocks(0.5);
    links.get(1).addBlock(-1);
    scenario.world.getNode(1).startNode();

    assertThat(scenario.awaitOutcome().base().height())
        .isGreaterThanOrEqualTo(committedHead.height());
  }

  /** Only member 1 is honest and holds the lock; member 3 voted for the other fork. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void updateThatOnlyAccomplicesCertifySurvives(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.faults.setEvidenceHidden(true);
    scenario.faults.setFalseHead(FalseHead.START);
    scenario.corruptNodes(ACCOMPLICES, Behavior.DOUBLE_VOTE, Behavior.FALSE_REPORT);
    long branchHeight = scenario.getCommittedHead().height();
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
    UpdateId committedHead = scenario.getCommittedHead();
    scenario.world.getNetwork().getDropFilters().clear();

    assertThat(scenario.awaitOutcome().base().height())
        .isGreaterThanOrEqualTo(committedHead.height())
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
        "an update of the new epoch", 6, () -> scenario.getCommittedHead().epoch() > 1);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);

    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.simulation.runBlocks(10);
    scenario.faults.healAll();
    scenario.simulation.runUntil("the end of epoch 1", 2, () -> scenario.getEpoch().epoch() > 1);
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

    assertThat(scenario.simulation.getReachedPoints()).contains(CoveragePoint.HANDOVER_WON_RACE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void ledgerResumesAfterMostDisksAreLost(int quorumSize) {
    for (boolean stalePrefix : new boolean[] {false, true}) {
      Scenario scenario = new Scenario(quorumSize, 1);
      SimulatedDisk staleDisk = scenario.world.getNode(0).getDisk().createCopy();
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
      scenario.simulation.runBlocks(1);
      UpdateId committedHead = scenario.getCommittedHead();
      List<Integer> wiped = scenario.listMembers().subList(0, quorumSize / 2 + 1);
      scenario.faults.wipeDisks(wiped, 0.1);
      if (stalePrefix) {
        scenario.corruptNodes(List.of(0));
        scenario.faults.crashNode(0, 0.05);
        scenario.world.getNode(0).replaceDisk(staleDisk, false);
      }
      scenario.simulation.runBlocks(10);
      assertThat(scenario.listOutcomes()).isEmpty();

      Stream<Integer> lost =
          Stream.concat(wiped.stream(), stalePrefix ? Stream.of(0) : Stream.of());
      scenario.world.getChain().declareLost(false, true, lost.toArray(Integer[]::new));

      assertThat(scenario.awaitOutcome(scenario.payLocally(), 15)).isEqualTo(State.COMPLETED);
      assertThat(scenario.awaitOutcome().base().height())
          .isGreaterThanOrEqualTo(committedHead.height());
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

  /** The base reaches the chain, but its update does not reach a member whose vote is needed. */
  @Test
  void nobodyVotesWithoutTheBaseData() {
    Scenario scenario = new Scenario(5, 1);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (_, recipient, message) ->
                recipient == 3
                    && (message instanceof PeerMessage.Propose
                        || message instanceof PeerMessage.Updates
                        || message instanceof PeerMessage.SnapshotChunk));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.2)).isEqualTo(State.COMPLETED);
    scenario.corruptNodes(List.of(5), Behavior.WITHHOLD_VOTES);
    UpdateId base = scenario.awaitOutcome().base();
    scenario.simulation.runBlocks(2);
    assertThat(scenario.getCommittedHead()).isEqualTo(base);

    scenario.world.getNetwork().getDropFilters().remove(filter);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 4)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void refundsSucceedWithNoHeadroomInAnyDeliveryOrder(long seed) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(3).withLiquidity(0),
            seed,
            world -> Stream.of(0, 1).forEach(node -> Scenario.preventTopUps(world, node)));
    SplittableRandom random = scenario.world.getRandom();
    scenario.faults.dropMessages(
        "half of all deliveries",
        (_, _, message) -> Scenario.isDelivery(message) && random.nextBoolean(),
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
    scenario.corruptNodes(List.of(0));
    List<PeerMessage.Attest> votes = scenario.recordMessages(PeerMessage.Attest.class);
    List<UpdateId> rewound = new ArrayList<>();
    Forger forger = new Forger(scenario.world, Set.of(0));
    scenario.dropMessages(
        (sender, recipient, message) -> {
          if (sender == 0
              && message instanceof PeerMessage.Propose(int _, Update update, var _)
              && update.header().epoch() == 2) {
            long chainHeight =
                Objects.requireNonNull(scenario.world.getNode(1).copyLedger(0)).getChainHeight()
                    - 1;
            Header header = Records.withField(update.header(), "chainHeight", chainHeight);
            if (rewound.isEmpty() || rewound.contains(header.computeId())) {
              rewound.add(header.computeId());
              scenario.injectMessage(
                  0,
                  recipient,
                  new PeerMessage.Propose(0, forger.signUpdate(0, header, update.body()), null));
            }
          }
          return sender == 0 && !rewound.isEmpty();
        });
    scenario.freezeLedger(0);

    scenario.simulation.runUntil("the conviction", 4, () -> scenario.isConvicted(0));
    assertThat(votes)
        .noneMatch(vote -> rewound.contains(vote.attestation().attestation().update()));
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
    assertThat(scenario.simulation.getReachedPoints())
        .doesNotContain(CoveragePoint.RECOVERED_REPORT);
  }

  @Test
  void absentMemberSucceedsOnceEveryCandidateIsConvicted() {
    Scenario scenario = new Scenario(Topology.createTopology(3).withSilenceBlocks(3), 1);
    Forger forger = new Forger(scenario.world, Set.of(1, 2));
    Stream.of(1, 2).forEach(member -> scenario.faults.crashOnWin(member, false, UNTIL_HEALED));
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_REVEAL);
    scenario.faults.crashNode(0, UNTIL_HEALED);
    scenario.simulation.runUntil("a ranking", 10, () -> scenario.awaitVacancy(8).rankedAt() > 0);
    assertThat(scenario.awaitVacancy(0).ranking()).containsExactlyInAnyOrder(1, 2);
    // The freeze needs the winner, whose downtime is otherwise random and up to 4 blocks.
    int winner = scenario.awaitVacancy(0).ranking().getFirst();
    scenario.world.getLoop().scheduleAfterBlocks(2.69, scenario.world.getNode(winner)::startNode);

    scenario.corruptNodes(List.of(1, 2));
    for (int member : List.of(1, 2)) {
      List<SignedAttestation> votes =
          Stream.of(Hash.ZERO, scenario.getCommittedHead().hash())
              .map(
                  hash ->
                      forger.signAttestation(
                          member, Attestation.Kind.VOTE, new UpdateId(0, 1, 1000, hash)))
              .toList();
      scenario
          .world
          .getChain()
          .submitTransaction(
              member, new Transaction.Equivocation(votes.getFirst(), votes.getLast()));
    }
    // A node that has stored the ranking would crash at every start, before it reads its
    // conviction.
    scenario.simulation.runBlocks(1.1);
    Stream.of(1, 2)
        .forEach(
            member ->
                scenario.world.getNode(member).setBehavior(Behavior.CRASH_BEFORE_CLAIM, false));
    scenario.simulation.runUntil("a successor", 6.9, () -> scenario.getEpoch().operator() != 0);
    assertThat(scenario.getEpoch().operator()).isEqualTo(3);
    assertThat(scenario.simulation.getModel().isCaptured(0)).isTrue();
    scenario.finishScenario();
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

  /** The accomplices sign both forks, are convicted, and never report. */
  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "5,1", "5,2", "5,3", "7,1", "7,2"})
  void forkWithConvictedSilentAccomplicesEndsWithinFourBlocksOnACongestedChain(
      int quorumSize, long seed) {
    List<Integer> nodes = IntStream.rangeClosed(0, quorumSize / 2).boxed().toList();
    VotingPolicy voting =
        new VotingPolicy(
            List.of(
                new VotingPolicy.Schedule(
                    Attestation.Kind.VOTE, VotingPolicy.Recipients.EVERYONE, Audience.EVERYONE, 0)),
            true);
    ScriptedLeader leader =
        new ScriptedLeader(
            Topology.createTopology(16, quorumSize).withBlockCapacity(8), seed, nodes, voting);
    Scenario scenario = leader.scenario;
    scenario.simulation.getAccounts().congestChain(20);
    scenario.simulation.runBlocks(0.1 * seed);
    long startMicros = scenario.world.getLoop().getTimeMicros();

    Branch fork = leader.branch.createFork();
    fork.setAudience(member -> member == quorumSize);
    leader.branch.setAudience(member -> member != quorumSize);
    leader.branch.proposeUpdate(List.of(leader.signTransfer(scenario.getWallet(0), 1, "")));
    fork.proposeUpdate(List.of(leader.signTransfer(scenario.getWallet(0), 2, "")));
    scenario.simulation.runBlocks(0.001);
    nodes.forEach(node -> scenario.world.getNode(node).crashNode());

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 4)).isEqualTo(State.COMPLETED);
    assertThat(scenario.world.getLoop().getTimeMicros() - startMicros)
        .isLessThanOrEqualTo(4 * EventLoop.BLOCK_MICROS);
    assertThat(nodes).allMatch(scenario::isConvicted);
    assertThat(scenario.simulation.getReachedPoints()).contains(CoveragePoint.FULL_BLOCK);
  }
}
