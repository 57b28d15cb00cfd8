package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedAccounts;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** Executions that the invariant checkers must reject, or must not. */
class CheckerScenariosTest {
  /** With four operators, every redraw seats member 3 again. */
  @Test
  void stalledLedgerIsExemptOnlyFromLiveness() {
    Scenario scenario = new Scenario(createTopology(4), 1);
    FaultModel model = scenario.simulation.getModel();
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_VOTES);
    scenario.payLocally();
    scenario.finishScenario();
    assertThat(model.mustProgress(0)).isFalse();
    assertThat(model.isCaptured(0)).isFalse();
    assertThat(model.mayLoseStake(0, 0)).isFalse();

    UpdateId pastEnd = new UpdateId(0, 1, scenario.getCommittedHead().height() + 1, Hash.ZERO);
    SignedAttestation cosignature =
        new Forger(scenario.world, Set.of(1)).signAttestation(1, Attestation.Kind.COSIGN, pastEnd);
    scenario
        .simulation
        .getInvariants()
        .getDurability()
        .onSend(1, 3, new PeerMessage.Attest(0, cosignature));
    assertThatThrownBy(() -> scenario.simulation.runBlocks(1.5))
        .hasMessageContaining("is outside its ended epoch");
  }

  @Test
  void deadMemberAndLostDiskExemptALedgerOnlyFromLiveness() {
    Scenario scenario = new Scenario(createTopology(6), 1);
    FaultModel model = scenario.simulation.getModel();
    assertThat(scenario.faults.terminateNode(1)).isTrue();
    assertThat(model.mustProgress(0)).isTrue();
    scenario.faults.wipeDisks(List.of(2), 0.1);
    scenario.simulation.runBlocks(70);

    assertThat(model.mustProgress(0)).isFalse();
    assertThat(model.isCaptured(0)).isFalse();
  }

  @Test
  void onlyAByzantineMajorityCapturesALedger() {
    Scenario scenario = new Scenario(createTopology(6), 1);
    FaultModel model = scenario.simulation.getModel();
    scenario.corruptNodes(List.of(1));
    scenario.faults.wipeDisks(List.of(2), 0.1);
    assertThat(model.mustProgress(0)).isTrue();

    scenario.corruptNodes(List.of(3));
    assertThat(model.isCaptured(0)).isTrue();
  }

  @Test
  void faultOfAnUninvolvedProcessDoesNotStopTheTransferDeadline() {
    Scenario scenario = new Scenario(createTopology(12), 1);
    scenario.faults.pauseNode(11, Scenario.UNTIL_HEALED);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((sender, recipient, _) -> sender < 4 && recipient >= 4 && recipient < 8);
    scenario.sendPayment(0, 4, 100);

    assertThatThrownBy(() -> scenario.simulation.runBlocks(5)).hasMessageStartingWith("Atomicity");
  }

  /** Ledger 0 certifies its updates over links that have 1 ms of extra delay. */
  @Test
  void delayInsideAQuorumDoesNotStopTheTransferDeadline() {
    Scenario scenario = new Scenario(createTopology(12), 1);
    List<Integer> participants = List.of(0, 1, 2, 3);
    scenario.faults.delayLinks(participants, participants, 1000, Scenario.UNTIL_HEALED);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((sender, recipient, _) -> sender < 4 && recipient >= 4 && recipient < 8);
    scenario.sendPayment(0, 4, 100);

    scenario.simulation.runBlocks(5);

    assertThat(scenario.simulation.getModel().getOpenBugs())
        .containsExactly("j23-deadline-across-partition");
  }

  private static SimulatedRequest sendSplit(Scenario scenario, int source, int... destinations) {
    return scenario.wallets.submitRequest(
        scenario.wallets.signMultiTransfer(
            scenario.getWallet(source),
            Arrays.stream(destinations).mapToObj(scenario::getWallet).toList(),
            100,
            true));
  }

  /** Ledger 0 commits nothing, and does not freeze. */
  @Test
  void openBugOfOneRowsLedgerExplainsTheOtherRowsOfASplit() {
    Scenario scenario = new Scenario(createTopology(12), 1);
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_VOTES);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Accuse);
    scenario.simulation.runBlocks(2);
    SimulatedRequest split = sendSplit(scenario, 4, 8, 0);

    scenario.simulation.runBlocks(4);

    assertThat(split.isFinal()).isFalse();
    assertThat(scenario.simulation.getModel().getOpenBugs()).containsExactly("j31-slow-minority");
  }

  /**
   * The members send the signatures of each certificate, and every leader's connections lose them.
   */
  @Test
  void ledgerWhoseSignaturesReachNoLeaderHasNoLiveOperator() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    // No sample of the deadline then falls between the next epoch's start and its first commit.
    scenario.simulation.runBlocks(0.09);
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    scenario.dropMessages((_, _, message) -> Scenario.isCosignature(message));
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((sender, _, message) -> sender == 1 && message instanceof PeerMessage.DirectPrevote);
    SimulatedRequest payment = scenario.sendPayment(0, 6, 100);

    scenario.simulation.runBlocks(4);

    assertThat(payment.isFinal()).isFalse();
    assertThat(scenario.simulation.getModel().getOpenBugs()).isEmpty();
  }

  @Test
  void certificateThatOnlyACrashedLeadersStoreHoldsIsACommit() {
    Scenario scenario = new Scenario(createTopology(7), 1);
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    int leader = scenario.simulation.findLeader(0);
    long height = scenario.getCommittedHead().height() + 1;
    for (int step = 0; scenario.getReplica(leader).certifiedHeight() < height; step++) {
      assertThat(step).isLessThan(10_000);
      scenario.simulation.runBlocks(0.0001);
    }
    scenario.faults.killNode(leader, Scenario.UNTIL_HEALED);
    assertThat(scenario.getCommittedHead().height()).isLessThan(height);

    scenario.simulation.getInvariants().getDurability().recordStoredCertificates();

    assertThat(scenario.getCommittedHead().height()).isEqualTo(height);
  }

  /** A paused replica resumes a block after its disk has room. */
  @Test
  void historyCheckAwaitsAPausedReplica() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 5), 1);
    scenario.faults.fillDisk(5, DiskLevel.FULL, Scenario.UNTIL_HEALED);
    scenario.simulation.runUntil("a pause", 1, () -> scenario.simulation.findReplica(5, 0) == null);

    scenario.finishScenario();

    assertThat(scenario.getReplica(5).phase()).isEqualTo(NodeStatus.Phase.SERVING);
  }

  /** The fork starts at a head that the ledger leaves behind before the operator leads again. */
  @ParameterizedTest
  @EnumSource(names = {"EQUIVOCATE", "FORGE_TRANSFER"})
  void operatorThatIsCorruptedWhileAnotherLeadsCheatsOnceItLeads(Behavior behavior) {
    Scenario scenario = new Scenario(createTopology(7), 1);
    scenario.faults.pauseNode(0, 0.3);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.simulation.runUntil(
        "the operator's return", 0.4, () -> scenario.getReplica(0).leader() > 0);
    scenario.corruptNodes(List.of(0), behavior);
    scenario.awaitOutcome(scenario.payLocally(), 1);

    scenario.simulation.runUntil("a conviction", 8, () -> scenario.isConvicted(0));
  }

  /** No member receives the first fork, and the ledger continues under another leader. */
  @ParameterizedTest
  @EnumSource(names = {"EQUIVOCATE", "FORGE_TRANSFER", "INFLATE_BALANCE"})
  void operatorWhoseForkWasNotDeliveredForksAgainOnceItLeads(Behavior behavior) {
    Scenario scenario = new Scenario(createTopology(7), 1);
    scenario.dropMessages((sender, _, _) -> sender == 0);
    scenario.corruptNodes(List.of(0), behavior);
    scenario.simulation.runUntil("another leader", 1, () -> scenario.getReplica(1).leader() > 0);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    scenario.world.getNetwork().getDropFilters().clear();
    assertThat(scenario.isConvicted(0)).isFalse();

    scenario.simulation.runUntil("a conviction", 8, () -> scenario.isConvicted(0));
  }

  @Test
  void emptyEpochsOfAnHonestQuorumViolateStallsEnd() {
    Scenario scenario = new Scenario(createTopology(4), 1);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Propose || message instanceof PeerMessage.Updates);

    assertThatThrownBy(() -> scenario.simulation.runBlocks(63)).hasMessageStartingWith("StallsEnd");
    assertThat(scenario.listOutcomes()).hasSizeGreaterThan(1);
  }

  @Test
  void moreLedgersThanNodesAreChecked() {
    Scenario scenario = new Scenario(createTopology(4), 1);
    for (int operator = 0; operator < 2; operator++) {
      scenario
          .world
          .getChain()
          .submitTransaction(
              operator,
              SimulatedAccounts.signOrder(
                  scenario.world,
                  scenario.world.getNode(operator).getSigner(),
                  new UUID(0, 1),
                  new AccountOrder.OpenLedger(1, 0, 3, 100)));
    }
    scenario.simulation.runBlocks(5);

    assertThat(scenario.simulation.getInvariants().getDurability().getCommittedHead(5).height())
        .isPositive();
  }

  @Test
  void diskImageHoldsAVoteThatLeavesAfterItsSync() {
    Scenario scenario = new Scenario(createTopology(6), 1);
    scenario.faults.slowDisk(1, 100_000, 0.1);
    SimulatedRequest held = scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(1);
    assertThat(held.isFinal()).isFalse();
    scenario.awaitOutcome(held, 0.2);
    scenario.awaitOutcome(scenario.payLocally(), 0.2);
    scenario.faults.restoreDisk(image, false, 0.1);

    FaultModel model = scenario.simulation.getModel();
    UpdateId heldId = new UpdateId(0, 1, image.headHeights().getOrDefault(0, 0L), Hash.ZERO);
    assertThat(model.hasLostUpdate(1, heldId, image.timeMicros() + 1)).isFalse();
    assertThat(model.hasLostUpdate(1, scenario.getCommittedHead(), image.timeMicros() + 1))
        .isTrue();
  }

  @Test
  void outcomeOfARequestWithoutOutflowIsRecorded() {
    Scenario scenario = new Scenario(createTopology(4), 1);
    Action action = new Action.AddViewKey(scenario.getWallet(1).key());
    SimulatedRequest request =
        scenario.wallets.submitRequest(
            scenario.wallets.signRequest(scenario.getWallet(0), action, 5));

    assertThat(scenario.awaitOutcome(request, 0.2)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThatThrownBy(
            () ->
                scenario
                    .simulation
                    .getInvariants()
                    .getNoSilentLoss()
                    .checkExpired(request.getRequest()))
        .hasMessageContaining("was proven expired, but has result");
  }

  private static Topology createTopology(int operatorCount) {
    return Topology.createTopology(operatorCount, 3).withEncoding(false);
  }
}
