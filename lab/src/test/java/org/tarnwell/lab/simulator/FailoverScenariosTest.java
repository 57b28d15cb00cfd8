package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The longest wait of any transfer from or to ledger 0, in virtual time, with a 40 ms round trip. A
 * transfer starts every 50 ms, so a fault meets updates in flight.
 */
class FailoverScenariosTest {
  private static final Topology TOPOLOGY = createTopology(5);
  private static final long PAYMENT_PERIOD_MICROS = 50_000;

  /** Operator 0 has no seat on this ledger, nor its operator on ledger 0. */
  private static final int OTHER_LEDGER = 6;

  private static Topology createTopology(int quorumSize) {
    return Topology.createTopology(12, quorumSize).withLinkLatency(20_000).withEncoding(false);
  }

  /** Pays to and from ledger for blocks, and returns the longest wait in milliseconds. */
  private static long measureLongestWait(
      Scenario scenario, int ledger, double blocks, Runnable fault) {
    scenario.world.removeLatencyTail();
    EventLoop loop = scenario.world.getLoop();
    List<SimulatedRequest> requests = new ArrayList<>();
    loop.scheduleAfterBlocks(scenario.world.getRandom().nextDouble(0.1, 0.2), fault);
    for (long elapsedMicros = 0;
        elapsedMicros < EventLoop.convertBlocksToMicros(blocks);
        elapsedMicros += PAYMENT_PERIOD_MICROS) {
      requests.add(
          requests.size() % 2 == 0
              ? scenario.sendPayment(ledger, OTHER_LEDGER, 3)
              : scenario.sendPayment(OTHER_LEDGER, ledger, 3));
      loop.runFor(PAYMENT_PERIOD_MICROS);
    }
    requests.forEach(
        request ->
            assertThat(scenario.awaitOutcome(request, 10))
                .isEqualTo(SimulatedRequest.State.COMPLETED));
    return requests.stream().mapToLong(SimulatedRequest::getWaitMicros).max().orElseThrow() / 1000;
  }

  private static long measureLongestWait(Scenario scenario, double blocks, Runnable fault) {
    return measureLongestWait(scenario, 0, blocks, fault);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "4,true", "5,true"})
  void killedOperatorCostsOneSecond(long seed, boolean isChainDown) {
    Scenario scenario = new Scenario(TOPOLOGY, seed);
    if (isChainDown) {
      scenario.faults.crashChain(UNTIL_HEALED);
    }
    assertThat(measureLongestWait(scenario, 1, () -> scenario.faults.killNode(0, UNTIL_HEALED)))
        .isLessThanOrEqualTo(1000);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @CsvSource({
    "power,false",
    "hang,false",
    "cut,false",
    "slow_links,false",
    "slow_disk,false",
    "power,true",
    "hang,true",
    "cut,true",
    "slow_links,true",
    "slow_disk,true"
  })
  void operatorThatStopsWithoutNoticeCostsTwoSeconds(String kind, boolean isChainDown) {
    for (long seed = 1; seed <= 3; seed++) {
      Scenario scenario = new Scenario(TOPOLOGY, seed);
      FaultInjector faults = scenario.faults;
      if (isChainDown) {
        faults.crashChain(UNTIL_HEALED);
      }
      Runnable fault =
          switch (kind) {
            case "power" -> () -> faults.crashNode(0, UNTIL_HEALED);
            case "hang" -> () -> faults.pauseNode(0, UNTIL_HEALED);
            case "cut" -> () -> faults.isolateNodes(List.of(0), UNTIL_HEALED);
            case "slow_links" ->
                () ->
                    faults.delayLinks(
                        List.of(0), faults.listEndpointsExcept(List.of(0)), 3_000_000, 3);
            default -> () -> faults.slowDisk(0, 3_000_000, 3);
          };
      assertThat(measureLongestWait(scenario, 2, fault))
          .as("seed=%d", seed)
          .isLessThanOrEqualTo(2000);
      scenario.finishScenario();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rollingRestartCostsHalfASecond(long seed) {
    Scenario scenario = new Scenario(TOPOLOGY, seed);
    Runnable restart =
        () ->
            scenario
                .world
                .getNodes()
                .forEach(
                    node ->
                        scenario
                            .world
                            .getLoop()
                            .scheduleAfterBlocks(
                                0.6 * node.getId(),
                                () -> scenario.faults.stopNode(node.getId(), 0.3)));
    assertThat(measureLongestWait(scenario, 9, restart)).isLessThanOrEqualTo(500);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().epoch()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "5,false,false,9",
    "5,true,false,10",
    "5,false,true,11",
    "5,true,true,12",
    "3,false,false,9",
    "7,false,false,9"
  })
  void vanishedOperatorIsReplacedWithoutAnOutage(
      int quorumSize, boolean withholdsReveal, boolean crashesWinner, int reassignmentBlocks) {
    Scenario scenario = new Scenario(createTopology(quorumSize).withSilenceBlocks(4), 1);
    List<StakeEvent> forfeitures = scenario.recordStakeEvents(StakeEvent.Kind.FORFEITED);
    if (withholdsReveal) {
      scenario.corruptNodes(List.of(5), Behavior.WITHHOLD_REVEAL);
    }
    for (int member : crashesWinner ? scenario.listMembers() : List.<Integer>of()) {
      scenario.faults.crashOnWin(member, false, UNTIL_HEALED);
      scenario
          .world
          .getNode(member)
          .setExitListener(
              () -> {
                scenario.faults.healAll();
                scenario.faults.crashNode(member, 3);
              });
    }
    assertThat(
            measureLongestWait(
                scenario, reassignmentBlocks, () -> scenario.faults.terminateNode(0)))
        .isLessThanOrEqualTo(2000);
    assertThat(scenario.getEpoch().operator()).isNotZero();
    scenario.simulation.runUntil("the forfeiture", 30, () -> !forfeitures.isEmpty());
    assertThat(scenario.listOutcomes()).isEmpty();
    scenario.finishScenario();
  }

  /** The cheater operates ledger 5 and sits on ledgers 0 to 4. */
  @ParameterizedTest
  @CsvSource({"0,1000", "3,1000", "5,20000"})
  void exposedCheaterCostsItsOtherQuorumsOneSecond(int ledger, long maxWaitMs) {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    assertThat(
            measureLongestWait(
                scenario,
                ledger,
                5,
                () -> scenario.faults.corruptNode(5, List.of(Behavior.EQUIVOCATE), _ -> true)))
        .isLessThanOrEqualTo(maxWaitMs);
    assertThat(scenario.isConvicted(5)).isTrue();
    assertThat(scenario.world.getChain().listParticipants(ledger)).doesNotContain(5);
  }

  /** The cheater is still the next epoch's operator, and leads its first view. */
  @Test
  void deposedOperatorCannotFreezeItsLedgerAgain() {
    Scenario scenario = new Scenario(5, 1);
    scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);
    scenario.awaitFreeze();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Suspect);
    scenario.awaitOutcome();
    int epoch = scenario.getEpoch().epoch();
    scenario.simulation.runUntil(
        "the members' next epoch",
        1,
        () ->
            scenario.listMembers().stream()
                .allMatch(member -> scenario.getReplica(member).epoch() == epoch));
    assertThat(scenario.getEpoch().operator()).isZero();
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    PeerMessage conflict =
        new PeerMessage.Conflict(
            0, new Transaction.Equivocation(signFork(scenario, 1), signFork(scenario, 2)));
    scenario.listMembers().forEach(member -> scenario.injectMessage(0, member, conflict));
    scenario.simulation.runUntil("the evidence", 1, () -> events.contains("equivocation"));
    scenario.world.getNetwork().getDropFilters().clear();

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(events).doesNotContain("freeze");
    scenario.finishScenario();
  }

  private static SignedAttestation signFork(Scenario scenario, int forkIndex) {
    UpdateId id =
        new UpdateId(
            0,
            scenario.getEpoch().epoch(),
            scenario.getCommittedHead().height() + 1,
            Hashing.hashBytes(new byte[] {(byte) forkIndex}));
    return SignedAttestation.createProposal(
        id,
        0,
        scenario
            .world
            .getNode(0)
            .getSigner()
            .signRecord(new Attestation(Attestation.Kind.PROPOSE, id)));
  }

  /** Node 1 would lead the next view. */
  @ParameterizedTest
  @CsvSource({"2,3000", "3,60000"})
  void lossOfSeveralNodesCostsThreeSecondsOrSixBlocks(int nodeCount, long maxWaitMs) {
    for (long seed = 1; seed <= 3; seed++) {
      Scenario scenario = new Scenario(TOPOLOGY, seed);
      Runnable fault =
          () ->
              IntStream.range(0, nodeCount)
                  .forEach(node -> scenario.faults.crashNode(node, UNTIL_HEALED));
      assertThat(measureLongestWait(scenario, 2, fault))
          .as("seed=%d", seed)
          .isLessThanOrEqualTo(maxWaitMs);
      scenario.finishScenario();
    }
  }

  @Test
  void absenceShorterThanTheSilenceCostsNeitherLedgerNorStake() {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    for (int round = 0; round < 3; round++) {
      scenario.faults.crashNode(0, TOPOLOGY.silenceBlocks() - 1);
      scenario.simulation.runBlocks(TOPOLOGY.silenceBlocks() + 2);
      assertThat(scenario.simulation.findLeader(0)).isZero();
      assertThat(scenario.getReplica(0).leader()).isZero();
    }
    scenario.finishScenario();
    assertThat(seizures).isEmpty();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  /** No majority of the members runs for silence_blocks without a restart. */
  @Test
  void restartsOfMembersDoNotPostponeAVacancy() {
    Scenario scenario = new Scenario(TOPOLOGY.withSilenceBlocks(10), 1);
    scenario.faults.terminateNode(0);
    for (int round = 0; round < 6; round++) {
      scenario.simulation.runBlocks(1.5);
      scenario.faults.killNode(1 + round % 3, 0.1);
    }

    assertThat(scenario.awaitVacancy(5).cause()).isEqualTo(Vacancy.Cause.SILENCE);
  }

  @Test
  void slowStartOfTheWholeNetworkCostsNeitherLedgerNorStake() {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario
        .world
        .getNodes()
        .forEach(
            node ->
                scenario.faults.crashNode(
                    node.getId(), 2.0 * (TOPOLOGY.operatorCount() - node.getId())));
    scenario.simulation.runBlocks(70);
    scenario.finishScenario();

    assertThat(seizures).isEmpty();
    assertThat(IntStream.range(0, TOPOLOGY.operatorCount()))
        .allMatch(ledger -> scenario.world.getChain().getCurrentEpoch(ledger).operator() == ledger);
  }

  /** Only member 5 signs the old leader's last updates, and it misses the view change. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void divergedMemberDropsItsSuffixAndVotesAgain(long seed) {
    Scenario scenario = new Scenario(TOPOLOGY, seed);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.faults.crashChain(UNTIL_HEALED);
    scenario.faults.partitionNetwork(List.of(0, 5), List.of(1, 2, 3, 4), 0.5);
    for (int index = 0; index < 4; index++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.01);
    }
    assertThat(scenario.getReplica(5).headHeight())
        .isGreaterThan(scenario.getReplica(1).headHeight());
    scenario.faults.killNode(0, UNTIL_HEALED);
    scenario.simulation.runBlocks(3);
    assertThat(events).contains("rollback").doesNotContain("equivocation", "amnesia");

    // The vote threshold now needs member 5.
    scenario.faults.killNode(4, UNTIL_HEALED);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.25))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void loadWithoutFaultsChangesNoLeader(int quorumSize) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(quorumSize)
                .withLinkLatency(20_000)
                .withVerifyLatency(10_000)
                .withEncoding(false),
            1);
    List<String> events = scenario.recordEvents(_ -> true);
    scenario.simulation.getTraffic().scheduleOperations(3000, 5);
    scenario.simulation.runBlocks(30);
    scenario.finishScenario();
    assertThat(events).doesNotContain("leader_change");
  }

  @Test
  void minorityThatKeepsSuspectingChangesNoLeader() {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.startCoalition(
        List.of(1, 2),
        ledger -> ledger == 0,
        new Strategy(true, false, 100_000, null, null, List.of()));
    assertThat(measureLongestWait(scenario, 5, () -> {})).isLessThanOrEqualTo(500);
    assertThat(events).doesNotContain("leader_change");
  }

  /**
   * Each return of the operator is short, so the members grant it the lead more and more rarely.
   */
  @Test
  void operatorThatFailsAgainAndAgainDoesNotFlapTheLead() {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    int lossCount = 0;
    for (int step = 0; step < 200; step++) {
      if (scenario.getReplica(1).leader() == 0) {
        scenario.faults.pauseNode(0, 0.15);
        scenario.simulation.runBlocks(0.16);
        lossCount += scenario.getReplica(1).leader() == 0 ? 0 : 1;
      }
      scenario.simulation.runBlocks(0.1);
    }
    assertThat(lossCount).isBetween(2, 8);
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  /** Member 5 is the operator's successor by its cores, and the operator is next after it. */
  @Test
  void twoLeadersThatCloseTheirConnectionsDoNotAlternate() {
    Scenario scenario = new Scenario(5, 1);
    scenario.world.getNode(5).setCoreCount(64);
    scenario.simulation.runBlocks(1);
    for (int round = 0; round < 10; round++) {
      int leader = scenario.getReplica(1).leader();
      if (leader == 0 || leader == 5) {
        for (int member = 1; member <= 4; member++) {
          scenario.world.getNode(member).postInput(node -> node.onPeerReset(leader));
        }
      }
      scenario.simulation.runBlocks(0.01);
    }

    assertThat(scenario.getReplica(1).view()).isEqualTo(7);
  }

  /** Its thread stops for almost a failover timeout, as on a starved machine. */
  @Test
  void operatorThatKeepsPausingLeavesTheLeadToItsSuccessor() {
    Scenario scenario = new Scenario(5, 1);
    scenario.simulation.runBlocks(1);
    scenario.faults.pauseNode(0, 0.15);
    for (int round = 0; round < 8; round++) {
      scenario.simulation.runBlocks(0.5);
      scenario.faults.pauseNode(0, 0.07);
    }
    assertThat(scenario.getReplica(1).view()).isEqualTo(1);

    scenario.simulation.runBlocks(2.5);
    assertThat(scenario.getReplica(1).leader()).isZero();
  }
}
