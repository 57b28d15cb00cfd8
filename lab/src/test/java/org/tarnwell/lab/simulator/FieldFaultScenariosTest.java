package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.offline.OfflineWalletScenario;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Faults that operators, disks and clients meet in production. */
class FieldFaultScenariosTest {
  private static final long OPENING_BALANCE = Topology.OPENING_BALANCE;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void operatorOnStaleBackupSignsNothingInItsEpoch(boolean announced) {
    Scenario scenario = new Scenario(5, 1);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(0);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 1))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(3);

    assertThat(scenario.faults.restoreDisk(image, announced, 0.1)).isTrue();
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 0.5))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(5);
    scenario.finishScenario();

    PublicKey operatorKey = scenario.world.getNode(0).getSigner().getPublicKey();
    assertThat(proposals)
        .map(PeerMessage.Propose::update)
        .filteredOn(
            update ->
                scenario
                    .world
                    .getVerifier()
                    .verifySignature(
                        operatorKey,
                        new Attestation(Attestation.Kind.PROPOSE, update.header().computeId()),
                        update.signature()))
        .isNotEmpty()
        .allMatch(update -> update.header().epoch() > 1);
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  /** To its quorum, a standby on a copied directory is an operator that signs two histories. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void duplicateInstanceCommitsOneHistory(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 2);
    scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);
    SimulatedRequest request = scenario.sendPayment(0, 1, 100);

    assertThat(scenario.awaitOutcome(request, 4)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
    assertThat(scenario.isConvicted(0)).isTrue();
  }

  @Test
  void clockJumpDeposesNobody() {
    Scenario scenario = new Scenario(5, 3);
    SimulatedRequest request =
        scenario.wallets.sendPayment(scenario.getWallet(0), scenario.getWallet(1), 100, 1);
    Stream.of(1, 2, 3, 4)
        .forEach(node -> scenario.world.getNode(node).advanceWallClock(Duration.ofHours(4)));

    assertThat(scenario.awaitOutcome(request, 1)).isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(6);
    scenario.finishScenario();
    assertThat(scenario.simulation.getOutcomes()).isEmpty();
  }

  /**
   * The nodes derive the time of day from this clock, so they refuse updates until a few blocks
   * have corrected it.
   */
  @Test
  void monotonicClockJumpCostsNoLedgerAndNoSeat() {
    Scenario scenario = new Scenario(5, 3);
    Stream.of(1, 2, 3, 4)
        .forEach(node -> scenario.world.getNode(node).advanceMonotonicClock(Duration.ofHours(4)));
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 6))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(6);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().listParticipants()).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void congestedChainFinishesEveryReassignment() {
    Scenario scenario =
        new Scenario(Topology.createTopology(5).withBlockCapacity(2).withSilenceBlocks(3), 4);
    scenario.simulation.getAccounts().congestChain(40);
    scenario.faults.losePackets(
        scenario.faults.listEndpointsExcept(List.of()),
        List.of(scenario.world.getNetwork().getChainEndpoint()),
        30,
        8);
    assertThat(scenario.faults.terminateNode(0)).isTrue();
    assertThat(scenario.faults.terminateNode(4)).isTrue();
    scenario.simulation.runUntil(
        "both successors",
        21,
        () ->
            Stream.of(0, 4)
                .map(ledger -> scenario.world.getChain().getCurrentEpoch(ledger).operator())
                .noneMatch(operator -> operator == 0 || operator == 4));
    scenario.finishScenario();
    assertThat(scenario.simulation.getReachedPoints()).contains(CoveragePoint.FULL_BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void powerLossUnderLoadLosesNothingAndDeposesNobody(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 5);
    scenario.world.getNodes().forEach(node -> scenario.faults.slowDisk(node.getId(), 30_000, 1));
    scenario.simulation.getTraffic().scheduleOperations(200, 0.1);
    scenario.simulation.runBlocks(0.05);
    scenario.faults.crashChain(1);
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.faults.crashNode(node.getId(), 5 + 0.05 * node.getId()));
    scenario.simulation.runBlocks(10);
    scenario.finishScenario();

    assertThat(scenario.simulation.getOutcomes()).isEmpty();
  }

  /** Crashes one of the two operators after the first, second, ... message of the payment. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void crashAtEveryStepOfTransferAppliesItOnce(int crashedOperator) {
    for (int step = 1; step <= 40; step++) {
      Scenario scenario = new Scenario(3, step);
      int[] remainingMessages = {step};
      scenario
          .simulation
          .getTriggers()
          .runAfterMessage(
              (_, _, message) ->
                  message.ledger() <= 1
                      && !(message instanceof PeerMessage.Status
                          || message instanceof PeerMessage.Beacon)
                      && --remainingMessages[0] == 0,
              _ -> scenario.faults.crashNode(crashedOperator, 0.3));

      assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 3))
          .isEqualTo(State.COMPLETED);
      assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 101);
      assertThat(scenario.getBalance(1)).isEqualTo(OPENING_BALANCE + 100);
    }
  }

  @Test
  void vanishedDestinationDecidesEachTransferOnce() {
    Scenario scenario = new Scenario(5, 8);
    scenario
        .simulation
        .getTriggers()
        .runAfterMessage(
            (sender, _, message) -> sender == 0 && message instanceof PeerMessage.Propose,
            scenario.faults::terminateNode);
    List<SimulatedRequest> requests =
        List.of(
            scenario.sendPayment(7, 0, 100),
            scenario.wallets.sendPayment(
                scenario.getWallet(7),
                scenario.wallets.getAddress(0, Topology.WALLETS_PER_LEDGER),
                100));

    assertThat(requests)
        .map(request -> scenario.awaitOutcome(request, 8))
        .containsExactlyInAnyOrder(State.COMPLETED, State.REFUNDED);
    scenario.simulation.runUntil(
        "the refund", 3, () -> scenario.getBalance(7) == OPENING_BALANCE - 102);
    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE + 100);
    scenario.finishScenario();
  }

  @Test
  void retryWhilePendingGetsTheFirstOutcome() {
    Scenario scenario = new Scenario(5, 9);
    scenario.faults.dropMessages(
        "votes", (_, _, message) -> message instanceof PeerMessage.Attest, 0.5);
    SimulatedRequest first = scenario.sendPayment(0, 1, 100);
    scenario.simulation.runBlocks(0.1);
    SimulatedRequest retry = scenario.wallets.submitRequest(first.getSignedRequest());
    Request changed =
        new Request(
            scenario.getWallet(0),
            first.getRequest().id(),
            first.getRequest().expiry(),
            new Action.Transfer(scenario.getWallet(1), 999, 10, ""));
    SimulatedRequest conflicting =
        scenario.wallets.submitRequest(
            new SignedRequest(
                changed, scenario.world.createWalletSigner(0, 0).signRecord(changed)));
    scenario.simulation.runBlocks(0.3);
    assertThat(List.of(first, retry, conflicting)).noneMatch(SimulatedRequest::isFinal);

    assertThat(List.of(first, retry, conflicting))
        .allMatch(request -> scenario.awaitOutcome(request, 2) == State.COMPLETED);
    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 101);
  }

  @Test
  void oneStoppedMemberCostsNothingAndStoppedMajorityGivesNoAnswer() {
    Scenario scenario = new Scenario(5, 10);
    scenario.faults.crashNode(1, UNTIL_HEALED);
    // The kernel closes a stopped process's connections.
    scenario.world.getNode(0).postInput(events -> events.onPeerReset(1));
    SimulatedRequest unaffected = scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    assertThat(unaffected.getState()).isEqualTo(State.COMPLETED);

    scenario.faults.isolateNodes(List.of(2, 3), UNTIL_HEALED);
    SimulatedRequest blocked = scenario.payLocally();
    scenario.simulation.runBlocks(5);
    assertThat(blocked.getState()).isEqualTo(State.PENDING);
    scenario.finishScenario();
    assertThat(blocked.getState()).isEqualTo(State.COMPLETED);
  }

  /** No connection closes, so only the unanimity timeout of 150 ms reveals the fault. */
  @Test
  void silentMemberDelaysOneUpdateByTheUnanimityTimeout() {
    Scenario scenario = new Scenario(5, 10);
    scenario.faults.pauseNode(1, UNTIL_HEALED);
    SimulatedRequest first = scenario.payLocally();
    scenario.simulation.runBlocks(0.018);
    assertThat(first.getState()).isEqualTo(State.COMPLETED);

    for (int round = 0; round < 20; round++) {
      SimulatedRequest later = scenario.payLocally();
      scenario.simulation.runBlocks(0.005);
      assertThat(later.getState()).isEqualTo(State.COMPLETED);
      scenario.simulation.runBlocks(0.1);
    }
  }

  /** The wallets compare every accepted page with the committed history. */
  @Test
  void readsAgreeWithTheCommittedHistoryAcrossReassignment() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withSilenceBlocks(2), 11);
    scenario.corruptNodes(List.of(0), Behavior.SERVE_STALE);
    scenario.world.getLoop().scheduleAfterBlocks(2, () -> scenario.faults.terminateNode(0));
    List<Integer> entryCounts = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      scenario.sendPayment(7, 0, 10);
      scenario.wallets.readHistory(
          scenario.getWallet(0), 3, (entries, _) -> entryCounts.add(entries.size()));
      scenario.simulation.runBlocks(0.4);
    }
    scenario.simulation.runUntil(
        "all credits", 5, () -> scenario.getBalance(0) == OPENING_BALANCE + 200);
    scenario.wallets.readHistory(
        scenario.getWallet(0), 3, (entries, _) -> entryCounts.add(entries.size()));
    scenario.simulation.runUntil("all reads", 5, () -> entryCounts.size() == 21);
    scenario.simulation.runBlocks(2);

    assertThat(entryCounts).contains(20);
    assertThat(scenario.getEpoch().operator()).isNotZero();
  }

  @Test
  void merchantResumesFromItsCursorAtTheNextOperator() {
    Scenario scenario = new Scenario(5, 13);
    List<Result.WalletEntry> entries = new ArrayList<>();
    scenario.wallets.followHistory(scenario.getWallet(0), 1, entries);
    scenario.awaitOutcome(scenario.sendPayment(7, 0, 1), 1);
    scenario.simulation.runUntil("the first entry", 1, () -> entries.size() == 1);
    IntStream.range(0, 149).forEach(_ -> scenario.sendPayment(7, 0, 1));
    scenario.simulation.runBlocks(0.001);
    scenario.faults.terminateNode(0);
    scenario.wallets.followHistory(scenario.getWallet(0), 150, entries);
    scenario.finishScenario();

    assertThat(entries)
        .isEqualTo(
            scenario
                .simulation
                .getInvariants()
                .getLinearHistory()
                .listEntries(scenario.getWallet(0))
                .subList(0, 150));
  }

  @Test
  void offlineWalletRecoversAfterTheftVanishingAndRotation() {
    OfflineWalletScenario scenario = new OfflineWalletScenario(12);
    scenario.replaceOriginalNodes();
    scenario.runAbsence(70);

    assertThat(scenario.recoverWallet().entryCount()).isEqualTo(6);
  }
}
