package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Freezes in which the last copy of a payment is on a node outside the frozen epoch. */
class RotationRecoveryTest {
  /** With this many operators, every other ledger keeps an intact participant. */
  private static final Topology TOPOLOGY = Topology.createTopology(12, 5);

  /** The rotation replaces member leaver by newcomer. The others take part in both epochs. */
  private record Rotation(Scenario scenario, int leaver, int newcomer, List<DiskImage> images) {
    /** Restarts the participants of both epochs on their backups, or on empty disks. */
    void loseDisks(boolean isWiped) {
      for (DiskImage image : images) {
        stopNode(scenario, image.node(), 0.1);
        scenario
            .world
            .getNode(image.node())
            .replaceDisk(isWiped ? new SimulatedDisk() : image.disk().createCopy(), !isWiped);
      }
      scenario.world.getNetwork().getDropFilters().clear();
    }
  }

  /** Bypasses the fault injector, which ends all faults while any report window is at risk. */
  private static void stopNode(Scenario scenario, int node, double blocks) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).killNode();
    scenario.world.getLoop().scheduleAfterBlocks(blocks, scenario.world.getNode(node)::startNode);
  }

  /** Returns once the chain has registered the next epoch. The leaver is still down. */
  private static Rotation startRotation() {
    return startRotation(new Scenario(TOPOLOGY, 1));
  }

  private static Rotation startRotation(Scenario scenario) {
    List<DiskImage> images =
        List.of(0, 1, 2, 3, 4).stream().map(scenario.faults::captureDisk).toList();
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    scenario.world.getNode(5).killNode();
    scenario.simulation.runUntil(
        "a pending epoch", 15, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    EpochRecord pending = scenario.world.getChain().getEpoch(0, 2);
    assertThat(pending.findSeat(5)).isNull();
    return new Rotation(scenario, 5, pending.listMembers().getLast(), images);
  }

  private static void awaitHandover(Scenario scenario) {
    scenario.simulation.runUntil(
        "an update of epoch=2", 5, () -> scenario.getCommittedHead().epoch() == 2);
    scenario.simulation.runBlocks(2);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
  }

  private static UpdateId completePayment(Scenario scenario, int holder) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 2)).isEqualTo(State.COMPLETED);
    UpdateId committed = scenario.getCommittedHead();
    scenario.simulation.runUntil(
        "a certified copy on node=" + holder,
        3,
        () -> getCertifiedHeight(scenario, holder) >= committed.height());
    return committed;
  }

  private static void assertResumesAfterDeclaration(Scenario scenario, UpdateId committed) {
    Runbook.waitForNodes(scenario);
    Runbook.declareRecoveredMembers(scenario);
    assertResumesWith(scenario, committed);
  }

  /** The invariants check that no base or cancellation drops a committed update. */
  private static void assertResumesWith(Scenario scenario, UpdateId committed) {
    scenario.simulation.runUntil(
        "a commit after " + committed,
        45,
        () -> scenario.getCommittedHead().epoch() > committed.epoch());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,20", "true,0", "true,20"})
  void newcomerSuppliesAHandoverThatTheChainMissed(boolean isWiped, double absentBlocks) {
    Rotation rotation = startRotation();
    Scenario scenario = rotation.scenario();
    scenario.world.getChain().crashChain();
    awaitHandover(scenario);
    UpdateId committed = completePayment(scenario, rotation.newcomer());
    rotation.loseDisks(isWiped);
    if (absentBlocks > 0) {
      stopNode(scenario, rotation.newcomer(), absentBlocks);
    }
    scenario.world.getNode(rotation.leaver()).startNode();
    scenario.world.getChain().startChain();
    assertResumesAfterDeclaration(scenario, committed);
  }

  @Test
  void newcomerSubmitsAHandoverThatIsNotItsNewestCertificate() {
    Rotation rotation = startRotation();
    Scenario scenario = rotation.scenario();
    scenario.world.getChain().crashChain();
    awaitHandover(scenario);
    completePayment(scenario, rotation.newcomer());
    rotation.images().forEach(image -> scenario.world.getNode(image.node()).killNode());
    scenario.world.getChain().startChain();
    scenario.simulation.runBlocks(4);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(2);
  }

  /** Only the newcomer hears the pending epoch's heartbeats, so no leader proposes a handover. */
  private static Rotation startRotationWithoutHandover() {
    Scenario scenario = new Scenario(TOPOLOGY, 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient <= 5 && message instanceof PeerMessage.Status status && status.epoch() == 2);
    return startRotation(scenario);
  }

  private static long getCertifiedHeight(Scenario scenario, int node) {
    return new LedgerLog(scenario.world.getNode(node).getDisk(), 0).getState().certifiedHeight();
  }

  /** Lets node copy every committed update while no other can commit, and then stops it. */
  private static void stopAfterCatchUp(Scenario scenario, int node) {
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient != node
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates));
    scenario.simulation.runUntil(
        "the committed head on node=" + node,
        1,
        () -> getCertifiedHeight(scenario, node) == scenario.getCommittedHead().height());
    scenario.world.getNode(node).killNode();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateNewcomerSuppliesUpdatesOfTheCurrentEpoch(boolean isWiped) {
    Rotation rotation = startRotationWithoutHandover();
    Scenario scenario = rotation.scenario();
    UpdateId committed = completePayment(scenario, rotation.newcomer());
    scenario.simulation.runUntil(
        "the newcomer's backfill",
        3,
        () -> scenario.getReplica(rotation.newcomer()).backfillHeight() == 0);
    stopAfterCatchUp(scenario, rotation.newcomer());
    assertThat(scenario.getCommittedHead().epoch()).isEqualTo(1);
    rotation.loseDisks(isWiped);
    scenario.world.getNode(rotation.leaver()).startNode();
    scenario.simulation.runBlocks(20);

    assertThat(scenario.listOutcomes()).isEmpty();
    scenario.world.getNode(rotation.newcomer()).startNode();
    assertResumesAfterDeclaration(scenario, committed);
  }

  /** The leaver copies the next epoch's updates until a block records the handover. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateFormerMemberSuppliesUpdatesOfTheNextEpoch(boolean isWiped) {
    Rotation rotation = startRotation();
    Scenario scenario = rotation.scenario();
    scenario.world.getChain().crashChain();
    scenario.world.getNode(rotation.leaver()).startNode();
    awaitHandover(scenario);
    UpdateId committed = completePayment(scenario, rotation.leaver());
    stopAfterCatchUp(scenario, rotation.leaver());
    scenario.world.getChain().startChain();
    scenario.simulation.runUntil("epoch=2 on the chain", 4, () -> scenario.getEpoch().epoch() == 2);
    rotation.loseDisks(isWiped);
    stopNode(scenario, rotation.newcomer(), 0.1);
    scenario.world.getNode(rotation.newcomer()).replaceDisk(new SimulatedDisk(), false);
    stopNode(scenario, rotation.leaver(), 20);
    assertResumesAfterDeclaration(scenario, committed);
  }

  /**
   * A certified update that postdates the handover's block rules out a newer copy on the leaver.
   */
  @Test
  void restoredMembersDoNotWaitForAMemberThatLeftBeforeTheirLastUpdate() {
    Rotation rotation = startRotation();
    Scenario scenario = rotation.scenario();
    scenario.simulation.runUntil("epoch=2 on the chain", 5, () -> scenario.getEpoch().epoch() == 2);
    scenario.simulation.runBlocks(2);
    UpdateId committed = completePayment(scenario, rotation.newcomer());
    rotation.loseDisks(false);
    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    scenario.world.getNode(rotation.leaver()).startNode();
    assertResumesWith(scenario, committed);
  }

  @Test
  void intactMajorityResumesWithoutTheNewcomer() {
    Rotation rotation = startRotationWithoutHandover();
    Scenario scenario = rotation.scenario();
    scenario.world.getNode(rotation.newcomer()).killNode();
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.faults.restoreDisks(rotation.images().subList(1, 2), 0.1);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
    assertThat(scenario.listOutcomes()).isNotEmpty();
  }

  @Test
  void restoredMembersResumeWithoutALostNewcomer() {
    Rotation rotation = startRotationWithoutHandover();
    Scenario scenario = rotation.scenario();
    scenario.world.getNode(rotation.newcomer()).killNode();
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.world.getNode(rotation.leaver()).startNode();
    scenario.faults.restoreDisks(rotation.images().subList(1, 5), 0.1);
    scenario.simulation.runBlocks(15);
    assertThat(scenario.listOutcomes()).isEmpty();

    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
  }

  /** The newcomer's snapshot postdates the handover, so no log holds the handover. */
  @Test
  void ledgerResumesFromANewcomersSnapshotAlone() {
    Rotation rotation = startRotation();
    Scenario scenario = rotation.scenario();
    scenario.world.getChain().crashChain();
    scenario.world.getNode(rotation.newcomer()).killNode();
    awaitHandover(scenario);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    scenario.world.getNode(rotation.newcomer()).startNode();
    UpdateId committed = completePayment(scenario, rotation.newcomer());
    assertThat(scenario.getReplica(rotation.newcomer()).backfillHeight()).isPositive();
    stopAfterCatchUp(scenario, rotation.newcomer());
    rotation.loseDisks(false);
    scenario.world.getNode(rotation.newcomer()).startNode();
    scenario.world.getNode(rotation.leaver()).startNode();
    scenario.world.getChain().startChain();
    Runbook.declareRecoveredMembers(scenario);

    scenario.simulation.runUntil(
        "a commit after " + committed,
        45,
        () -> scenario.getCommittedHead().epoch() > committed.epoch());
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());

    // The lost updates may hold any id that was created up to a day after them.
    scenario.world.skipTime(Duration.ofHours(25));
    scenario.simulation.runBlocks(10);
    Request payment =
        new Request(
            scenario.getWallet(0),
            new UUID(scenario.world.getEpochMillis() << 16 | 0x7000, Long.MIN_VALUE),
            scenario.world.getChain().getHeight() + 30,
            new Action.Transfer(scenario.wallets.getAddress(0, 1), 100, 10, ""));
    SignedRequest signed =
        SignedRequest.signRequest(scenario.world.createWalletSigner(0, 0), payment);
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(signed), 5))
        .isEqualTo(State.COMPLETED);
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
  }
}
