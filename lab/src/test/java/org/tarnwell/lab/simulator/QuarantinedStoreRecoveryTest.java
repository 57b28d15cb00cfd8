package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;

/** Recoveries in which only stores that were moved aside hold the newest committed updates. */
class QuarantinedStoreRecoveryTest {
  /** With the runbook's steps, it stays below the deadline of the invariant FreezesEnd. */
  private static final int WAIT_BLOCKS = 30;

  private static List<DiskImage> captureBackups(Scenario scenario) {
    return scenario.world.getNodes().stream()
        .map(node -> scenario.faults.captureDisk(node.getId()))
        .toList();
  }

  private static SimulatedDisk getDisk(Scenario scenario, int node) {
    return scenario.world.getNode(node).getDisk();
  }

  private static long getCertifiedHeight(Scenario scenario, int node) {
    return new LedgerLog(getDisk(scenario, node), 0).getState().certifiedHeight();
  }

  private static long getSnapshotHeight(Scenario scenario, int node) {
    return Objects.requireNonNull(new SnapshotStore(getDisk(scenario, node), 0).findManifest())
        .header()
        .height();
  }

  /** No other ledger learns of the certificate. */
  private static SimulatedRequest sendLocalPayment(Scenario scenario) {
    return scenario.wallets.sendPayment(
        scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
  }

  private static UpdateId completePayments(Scenario scenario, int paymentCount) {
    for (int index = 0; index < paymentCount; index++) {
      assertThat(scenario.awaitOutcome(sendLocalPayment(scenario), 25)).isEqualTo(State.COMPLETED);
    }
    return scenario.getCommittedHead();
  }

  /** Bypasses the fault injector, which ends all faults while any report window is at risk. */
  private static void killNodes(Scenario scenario) {
    for (SimulatedNode node : scenario.world.getNodes()) {
      scenario.simulation.getModel().markImpaired(node.getId());
      node.killNode();
    }
    scenario.world.getNetwork().getDropFilters().clear();
  }

  private static void startNodes(Scenario scenario) {
    scenario.simulation.runBlocks(0.1);
    scenario.world.getNodes().forEach(SimulatedNode::startNode);
  }

  private static void replaceStore(Scenario scenario, int node, SimulatedDisk replacement) {
    replacement.addQuarantinedStore(getDisk(scenario, node));
    scenario.world.getNode(node).replaceDisk(replacement, true);
  }

  private static void restoreNodes(Scenario scenario, List<DiskImage> backups) {
    killNodes(scenario);
    backups.forEach(backup -> replaceStore(scenario, backup.node(), backup.disk().createCopy()));
    startNodes(scenario);
  }

  private static void damageUpdate(Scenario scenario, int node, long height) {
    getDisk(scenario, node).deleteKey(Table.BODY.createKey(0, height));
  }

  /** Makes the log of ledger 0 unreadable on every stopped node but holder. */
  private static void damageOtherLogs(Scenario scenario, int holder) {
    scenario.world.getNodes().stream()
        .filter(node -> node.getId() != holder)
        .forEach(node -> node.getDisk().deleteKey(Table.LOG_STATE.createKey(0)));
  }

  private static void assertResumes(Scenario scenario) {
    UpdateId committed = scenario.getCommittedHead();
    Runbook.recoverLedgers(scenario);
    assertResumesAfter(scenario, committed);
  }

  /** The invariants check that no base or cancellation drops a committed update. */
  private static void assertResumesAfter(Scenario scenario, UpdateId committed) {
    scenario.simulation.runUntil(
        "a commit after " + committed,
        45,
        () -> scenario.getCommittedHead().epoch() > committed.epoch());
    completePayments(scenario, 1);
    scenario.finishScenario();
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "5,1", "5,2", "7,1"})
  void everyNodeIsRestoredUnderLoad(int quorumSize, long seed) {
    Scenario scenario = new Scenario(quorumSize, seed);
    List<DiskImage> backups = captureBackups(scenario);
    completePayments(scenario, 1);
    for (int index = 0; index < 100; index++) {
      sendLocalPayment(scenario);
      scenario.sendPayment(0, 1, 1);
      scenario.simulation.runBlocks(0.002);
    }
    restoreNodes(scenario, backups);
    assertResumes(scenario);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneStoreHoldsTheLastCopy(int holder) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Certified);
    UpdateId committed = completePayments(scenario, 5);
    killNodes(scenario);
    // Only the leader has the certificate of the unanimous path.
    assertThat(getCertifiedHeight(scenario, holder) == committed.height()).isEqualTo(holder == 0);
    damageOtherLogs(scenario, holder);
    restoreNodes(scenario, backups);
    assertResumes(scenario);
  }

  /** The members need the operator's certificate, and get their updates from each other. */
  @Test
  void operatorFetchesFromItsOwnStore() {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    completePayments(scenario, 5);
    restoreNodes(scenario, backups);
    scenario.dropMessages(
        (sender, _, message) -> sender == 0 && message instanceof PeerMessage.Updates);
    assertResumes(scenario);
  }

  @Test
  void updateOfTheLockedPathSurvives() {
    Scenario scenario = new Scenario(5, 1);
    List<DiskImage> backups = captureBackups(scenario);
    scenario.dropMessages((_, recipient, _) -> recipient == 5);
    completePayments(scenario, 5);
    killNodes(scenario);
    damageOtherLogs(scenario, 1);
    restoreNodes(scenario, backups);
    assertResumes(scenario);
  }

  /** The second restore replaces the salvaged stores too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoverySurvivesAnInterruption(boolean isRestoredAgain) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    completePayments(scenario, 200);
    restoreNodes(scenario, backups);
    Runbook.salvageStores(scenario);
    restoreNodes(scenario, isRestoredAgain ? backups : List.of());
    assertResumes(scenario);
  }

  /** The operator's store is current, and the members restart while they copy its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoverySurvivesAPartlyCopiedLog(boolean isRestoredAgain) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    UpdateId committed = completePayments(scenario, 200);
    restoreNodes(scenario, backups.subList(1, backups.size()));
    copyLogPartly(scenario, committed);
    restoreNodes(scenario, isRestoredAgain ? backups : List.of());
    assertResumes(scenario);
  }

  private static void copyLogPartly(Scenario scenario, UpdateId committed) {
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.FetchUpdates fetch && fetch.fromHeight() > 50);
    scenario.simulation.runUntil(
        "a partly copied log", 10, () -> getCertifiedHeight(scenario, 1) > 50);
    assertThat(getCertifiedHeight(scenario, 1)).isLessThan(committed.height());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void replayedCertificatesDoNotHideTheStall(int runningCount) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = new ArrayList<>(captureBackups(scenario));
    UpdateId committed = completePayments(scenario, 200);
    backups.set(0, scenario.faults.captureDisk(0));
    restoreNodes(scenario, backups);
    scenario.world.getNodes().stream().skip(runningCount).forEach(SimulatedNode::killNode);
    copyLogPartly(scenario, committed);

    assertThat(scenario.getReplica(0).health()).isEqualTo(Health.STALLED);
    assertThat(scenario.getReplica(1).health()).isEqualTo(Health.STALLED);
  }

  @Test
  void backupsAreSeveralEpochsAndOver4096UpdatesOld() {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    for (int index = 0; index < 3; index++) {
      completePayments(scenario, 1400);
      int epoch = scenario.getEpoch().epoch();
      scenario.freezeLedger(0);
      scenario.simulation.runUntil(
          "a new epoch", 12, () -> scenario.getCommittedHead().epoch() > epoch);
    }
    assertThat(completePayments(scenario, 1).height()).isGreaterThan(4200);
    restoreNodes(scenario, backups);
    assertResumes(scenario);
  }

  /** The empty stores need a snapshot, which only the damaged ones have. */
  @Test
  void everyStoreIsDamagedInAnotherUpdate() {
    Scenario scenario = new Scenario(3, 1);
    UpdateId committed = completePayments(scenario, 20);
    killNodes(scenario);
    for (int node = 0; node < scenario.world.getNodes().size(); node++) {
      damageUpdate(scenario, node, committed.height() - 10 + node);
      replaceStore(scenario, node, new SimulatedDisk());
    }
    startNodes(scenario);
    assertResumes(scenario);
  }

  /** A damaged record of the write-ahead log hides the update's header too. */
  private static void deleteUpdateRows(SimulatedDisk disk, long height) {
    Stream.of(Table.HEADER, Table.BODY)
        .forEach(table -> disk.deleteKey(table.createKey(0, height)));
  }

  /** Leaves the updates after fromHeight no proof below toHeight, and no snapshot above them. */
  private static void deleteProofs(SimulatedDisk disk, long fromHeight, long toHeight) {
    disk.deleteKey(Table.SNAPSHOT_MANIFEST.createKey(0));
    for (long height = fromHeight; height < toHeight; height++) {
      disk.deleteKey(Table.CERTIFICATE.createKey(0, height));
      disk.deleteKey(Table.RECENT_CERTIFICATE.createKey(0, height));
    }
  }

  /** 600 later updates put the damage beyond the length of a branch. */
  @ParameterizedTest
  @CsvSource({"3,0,1", "3,0,-1", "5,0,2", "3,600,1", "5,600,-2"})
  void declarationJoinsStoresThatLackDifferentUpdatesBetweenTwoCertificates(
      int quorumSize, int laterCount, int heightStep) {
    Scenario scenario = new Scenario(quorumSize, 1);
    List<DiskImage> backups = captureBackups(scenario);
    long certifiedHeight = completePayments(scenario, 32).height();
    UpdateId committed = completePayments(scenario, laterCount);
    killNodes(scenario);
    for (SimulatedNode node : scenario.world.getNodes()) {
      deleteProofs(node.getDisk(), certifiedHeight - 32, certifiedHeight - 1);
      deleteUpdateRows(node.getDisk(), certifiedHeight - 16 + (long) heightStep * node.getId());
    }
    restoreNodes(scenario, backups);

    Runbook.declareRecoveredMembers(scenario);

    assertResumesAfter(scenario, committed);
  }

  /** Each update is intact in only one of two stores, which are on one node or on two. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationJoinsTwoStoresThatHoldAlternateUpdates(boolean isOnOneNode) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    UpdateId committed = completePayments(scenario, 20);
    killNodes(scenario);
    for (DiskImage backup : backups) {
      SimulatedDisk disk = getDisk(scenario, backup.node());
      deleteProofs(disk, committed.height() - 20, committed.height());
      for (int offset = 1; offset < 16; offset++) {
        if (offset % 2 != backup.node()) {
          deleteUpdateRows(disk, committed.height() - offset);
        }
      }
      replaceStore(scenario, backup.node(), backup.disk().createCopy());
    }
    if (isOnOneNode) {
      getDisk(scenario, 1).moveQuarantinedStores(getDisk(scenario, 0));
    }
    startNodes(scenario);

    Runbook.declareRecoveredMembers(scenario);

    assertResumesAfter(scenario, committed);
  }

  @Test
  void snapshotSkipsAnUpdateThatIsDamagedEverywhere() {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    long damagedHeight = completePayments(scenario, 5).height();
    UpdateId committed = completePayments(scenario, 150);
    killNodes(scenario);
    assertThat(getSnapshotHeight(scenario, 0)).isGreaterThan(damagedHeight);
    damageUpdate(scenario, 0, damagedHeight);
    damageOtherLogs(scenario, 0);
    restoreNodes(scenario, backups);
    Runbook.recoverLedgers(scenario);

    assertThat(scenario.awaitOutcome().base()).isEqualTo(committed);
  }

  /** The peers serve node 0 the updates below the gap, which nothing proves. */
  @Test
  void replicaJustBelowAPermanentGapInstallsASnapshot() {
    Scenario scenario = new Scenario(3, 1);
    long backupHeight = completePayments(scenario, 5).height();
    DiskImage backup = scenario.faults.captureDisk(0);
    long damagedHeight = completePayments(scenario, 8).height();
    UpdateId committed = completePayments(scenario, 150);
    killNodes(scenario);
    for (SimulatedNode node : scenario.world.getNodes()) {
      deleteUpdateRows(node.getDisk(), damagedHeight);
      for (long height = backupHeight; height <= damagedHeight; height++) {
        node.getDisk().deleteKey(Table.CERTIFICATE.createKey(0, height));
        node.getDisk().deleteKey(Table.RECENT_CERTIFICATE.createKey(0, height));
      }
    }
    replaceStore(scenario, 0, backup.disk().createCopy());
    startNodes(scenario);

    scenario.simulation.runBlocks(4);

    assertThat(getCertifiedHeight(scenario, 0)).isGreaterThanOrEqualTo(committed.height());
  }

  @Test
  void ledgerWaitsForADamagedUpdateUntilItsLossIsForced() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(3), 1, 0);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> backups = captureBackups(scenario);
    long damagedHeight = completePayments(scenario, 5).height();
    UpdateId committed = completePayments(scenario, 20);
    killNodes(scenario);
    backups.forEach(backup -> damageUpdate(scenario, backup.node(), damagedHeight));
    restoreNodes(scenario, backups);
    scenario.simulation.runBlocks(WAIT_BLOCKS);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(events).contains("freeze_waiting");

    Runbook.salvageStores(scenario);
    assertThatThrownBy(() -> scenario.world.getChain().declareLost(false, false, 1, 2, 3))
        .hasMessageContaining("can lose completed payments");
    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(committed);
    scenario.simulation.runBlocks(8);
    assertThat(scenario.getCommittedHead()).isEqualTo(committed);

    // Giving up every holder voids only what no node serves.
    Runbook.declareBase(scenario, 0, 0, 1, 2, 3);
    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height())
        .isEqualTo(damagedHeight - 1);
    completePayments(scenario, 1);

    // The replaced stores still hold the voided certificate, which is above the new head.
    assertThat(scenario.getCommittedHead().height()).isLessThan(committed.height());
    assertFreezeEnds(scenario);
  }

  private static void assertFreezeEnds(Scenario scenario) {
    int epoch = scenario.getEpoch().epoch();
    scenario.freezeLedger(0);
    scenario.simulation.runUntil(
        "a new epoch", 12, () -> scenario.getCommittedHead().epoch() > epoch);
    completePayments(scenario, 1);
  }

  /** The other network has the same ledger and epoch, at a greater height. */
  @Test
  void storeOfAnotherNetworkDelaysNoFreeze() {
    Scenario foreign = new Scenario(3, 2);
    UpdateId foreignHead = completePayments(foreign, 100);
    Scenario scenario = new Scenario(3, 1);
    assertThat(completePayments(scenario, 1).height()).isLessThan(foreignHead.height());
    for (SimulatedNode node : scenario.world.getNodes()) {
      node.getDisk().addQuarantinedStore(getDisk(foreign, node.getId()));
    }
    assertFreezeEnds(scenario);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void salvageAfterTheDeclarationResumesTheLedger(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    List<DiskImage> backups = captureBackups(scenario);
    UpdateId committed = completePayments(scenario, 20);
    restoreNodes(scenario, backups);
    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(committed);
    Runbook.salvageStores(scenario);
    assertResumesAfter(scenario, committed);
  }

  /** The replaced stores' last certificates are of an epoch that the chain shows as pending. */
  @Test
  void declarationWithoutASalvageKeepsAnUnrecordedHandover() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    List<DiskImage> backups = captureBackups(scenario);
    backups.forEach(backup -> scenario.simulation.getModel().markImpaired(backup.node()));
    scenario.world.getNode(5).killNode();
    scenario.simulation.runUntil(
        "a pending epoch", 15, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    scenario.world.getChain().crashChain();
    scenario.world.getNode(5).startNode();
    scenario.simulation.runUntil(
        "an update of epoch=2", 5, () -> scenario.getCommittedHead().epoch() == 2);
    UpdateId committed = completePayments(scenario, 5);
    restoreNodes(scenario, backups);
    scenario.world.getChain().startChain();
    scenario.simulation.runBlocks(4);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(6);
    Runbook.recoverLedgers(scenario);
    assertResumesAfter(scenario, committed);
  }

  /** Makes key unreadable on the disk of a stopped node, and returns the action that repairs it. */
  private static Runnable damageRow(Scenario scenario, int node, byte[] key) {
    SimulatedDisk disk = getDisk(scenario, node);
    byte[] value = Objects.requireNonNull(disk.getValue(key));
    disk.deleteKey(key);
    disk.getDamagedKeys().add(Bytes.wrapArray(key));
    return () -> disk.putValue(key, value);
  }

  private static void assertWaitsForRepair(Scenario scenario, int holder, Runnable repair) {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.runBlocks(WAIT_BLOCKS);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(events).contains("freeze_waiting");
    NodeStatus status = Objects.requireNonNull(scenario.world.getNode(holder).findStatus());
    assertThat(Stream.concat(status.replicas().stream(), status.formerReplicas().stream()))
        .anyMatch(replica -> replica.ledger() == 0 && replica.backfillHeight() > 0);
    repair.run();
  }

  @ParameterizedTest
  @CsvSource({"0,LOG_STATE", "1,LOG_STATE", "1,HEADER", "0,RECENT_CERTIFICATE", "1,EPOCH_STATE"})
  void ledgerWaitsForAStoreWithAnUnknownHead(int holder, Table table) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    // A certificate would hold a second copy of the last header.
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Certified);
    completePayments(scenario, 5);
    killNodes(scenario);
    damageOtherLogs(scenario, holder);
    LedgerLog.State state = new LedgerLog(getDisk(scenario, holder), 0).getState();
    byte[] key =
        switch (table) {
          case HEADER -> table.createKey(0, state.headHeight());
          case RECENT_CERTIFICATE -> table.createKey(0, state.certifiedHeight());
          case EPOCH_STATE -> table.createKey(0, scenario.getEpoch().epoch());
          default -> table.createKey(0);
        };
    Runnable repair = damageRow(scenario, holder, key);
    restoreNodes(scenario, backups);
    assertWaitsForRepair(scenario, holder, repair);
    assertResumes(scenario);
  }

  /** The newcomer that replaces dead member 3 moved its store aside before it was drawn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableStoreFromBeforeANewcomersEpochCausesNoWait(boolean isRestarted) {
    Scenario scenario = new Scenario(Topology.createTopology(5, 3), 1);
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    scenario.world.getNode(4).killNode();
    Set<Bytes> damagedKeys = getDisk(scenario, 4).getDamagedKeys();
    damagedKeys.add(Bytes.wrapArray(Table.LOG_STATE.createKey(0)));
    replaceStore(scenario, 4, new SimulatedDisk());
    startNodes(scenario);
    scenario.simulation.runBlocks(10);
    completePayments(scenario, 5);

    scenario.world.getNode(3).killNode();
    scenario.world.getNode(2).killNode();
    scenario.world.getNode(2).replaceDisk(new SimulatedDisk(), true);
    scenario.simulation.runBlocks(0.1);
    scenario.world.getNode(2).startNode();
    scenario.simulation.runBlocks(10);
    assertThat(scenario.listOutcomes()).isEmpty();
    scenario.world.getNode(2).killNode();
    if (isRestarted) {
      scenario.world.getNode(4).killNode();
    }
    scenario.simulation.runBlocks(0.1);
    scenario.world.getNode(2).startNode();
    scenario.world.getNode(4).startNode();
    scenario.world.getChain().declareLost(false, true, 2, 3);

    scenario.simulation.runUntil(
        "a commit of a new epoch", 60, () -> scenario.getCommittedHead().epoch() > 1);
    completePayments(scenario, 1);
  }

  /** Member 1 has recovered from its unreadable store, which holds nothing of the next epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableStoreOfAnEarlierEpochCausesNoWait(boolean isStoreKept) {
    Scenario scenario = new Scenario(3, 1);
    completePayments(scenario, 5);
    killNodes(scenario);
    var _ = damageRow(scenario, 1, Table.LOG_STATE.createKey(0));
    replaceStore(scenario, 1, new SimulatedDisk());
    startNodes(scenario);
    scenario.simulation.runUntil("a new epoch", 45, () -> scenario.getCommittedHead().epoch() > 1);
    scenario.simulation.runBlocks(5);
    int epoch = completePayments(scenario, 1).epoch();
    assertThat(scenario.listMembers()).containsExactly(1, 2, 3);
    if (!isStoreKept) {
      getDisk(scenario, 1).moveQuarantinedStores(new SimulatedDisk());
    }
    restoreNodes(scenario, captureBackups(scenario).subList(1, 4));
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(16);

    assertThat(scenario.getCommittedHead().epoch()).isGreaterThan(epoch);
  }

  /** Every vote threshold includes an intact member. An intact majority needs no administrator. */
  @ParameterizedTest
  @CsvSource({"3,0,0,true", "3,1,1,true", "3,0,2,false", "5,0,3,false"})
  void intactMembersRuleOutAnUnknownHead(
      int quorumSize, int firstNode, int lastNode, boolean hasIntactMajority) {
    Scenario scenario = new Scenario(quorumSize, 1);
    completePayments(scenario, 5);
    killNodes(scenario);
    for (int node = firstNode; node <= lastNode; node++) {
      var _ = damageRow(scenario, node, Table.LOG_STATE.createKey(0));
      replaceStore(scenario, node, new SimulatedDisk());
    }
    startNodes(scenario);
    if (hasIntactMajority) {
      assertResumesAfter(scenario, scenario.getCommittedHead());
    } else {
      assertResumes(scenario);
    }
    assertThat(scenario.getReplica(firstNode).backfillHeight()).isZero();
  }

  /** Member 5 leaves in a rotation. Only it or the newcomer keeps the next epoch's updates. */
  @ParameterizedTest
  @CsvSource({
    "true,false,false",
    "true,true,false",
    "false,false,false",
    "false,true,false",
    "true,false,true",
    "true,true,true",
    "false,false,true",
    "false,true,true"
  })
  void storeOutsideTheEpochHoldsTheLastCopy(
      boolean isNewcomer, boolean isHandoverRecorded, boolean isHeadUnknown) {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    List<DiskImage> backups = captureBackups(scenario);
    int holder = leaveLastCopyOutsideEpoch(scenario, backups, isNewcomer, isHandoverRecorded);
    Runnable repair =
        isHeadUnknown ? damageRow(scenario, holder, Table.LOG_STATE.createKey(0)) : null;
    restoreNodes(scenario, backups);
    if (!isHandoverRecorded) {
      scenario.world.getChain().startChain();
    }
    if (repair != null) {
      assertWaitsForRepair(scenario, holder, repair);
    }
    assertResumes(scenario);
  }

  /** The administrator removes the unreadable store, and adds an intact copy after gapBlocks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void replacingAnUnreadableStoreLongBeforeTheRestartVoidsNoPayment(int gapBlocks) {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    List<DiskImage> backups = captureBackups(scenario);
    int holder = leaveLastCopyOutsideEpoch(scenario, backups, true, false);
    Runnable repair = damageRow(scenario, holder, Table.LOG_STATE.createKey(0));
    restoreNodes(scenario, backups);
    scenario.world.getChain().startChain();
    scenario.simulation.runBlocks(6);

    SimulatedDisk otherDisk = new SimulatedDisk();
    getDisk(scenario, holder).moveQuarantinedStores(otherDisk);
    scenario.simulation.runBlocks(gapBlocks);
    repair.run();
    otherDisk.moveQuarantinedStores(getDisk(scenario, holder));
    scenario.simulation.runBlocks(WAIT_BLOCKS - 6 - gapBlocks);

    assertResumes(scenario);
  }

  /** Stops all nodes, and returns the only one whose log holds the last commit. */
  private static int leaveLastCopyOutsideEpoch(
      Scenario scenario, List<DiskImage> backups, boolean isNewcomer, boolean isHandoverRecorded) {
    backups.forEach(backup -> scenario.simulation.getModel().markImpaired(backup.node()));
    scenario.world.getNode(5).killNode();
    scenario.simulation.runUntil(
        "a pending epoch", 15, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    int holder = isNewcomer ? scenario.world.getChain().getEpoch(0, 2).listMembers().getLast() : 5;
    scenario.world.getChain().crashChain();
    scenario.world.getNode(5).startNode();
    scenario.simulation.runUntil(
        "an update of epoch=2", 5, () -> scenario.getCommittedHead().epoch() == 2);
    scenario.simulation.runBlocks(2);
    completePayments(scenario, 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient != holder
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates));
    scenario.simulation.runUntil(
        "the committed head on node=" + holder,
        3,
        () -> getCertifiedHeight(scenario, holder) == scenario.getCommittedHead().height());
    if (isHandoverRecorded) {
      scenario.world.getChain().startChain();
      scenario.simulation.runUntil(
          "epoch=2 on the chain", 4, () -> scenario.getEpoch().epoch() == 2);
    }
    killNodes(scenario);
    damageOtherLogs(scenario, holder);
    return holder;
  }

  /** The operator missed view 1, which the restored members have forgotten. */
  @Test
  void restartedOperatorProposesNoFork() {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    completePayments(scenario, 5);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Attest || message instanceof PeerMessage.Propose);
    long height = scenario.getReplica(0).headHeight();
    scenario.world.getNode(0).killNode();
    scenario.simulation.runUntil(
        "a proposal of view=1", 2, () -> scenario.getReplica(1).headHeight() > height);
    restoreNodes(scenario, backups.subList(1, backups.size()));
    scenario.dropMessages(
        (sender, _, message) -> sender != 0 && message instanceof PeerMessage.Updates);
    scenario.simulation.runBlocks(1);
    scenario.world.getNetwork().getDropFilters().clear();
    assertResumes(scenario);
  }

  /** The operator's store ends with proposals that nobody received. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedForkCausesNoWait(boolean isEpochEnded) {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> backups = captureBackups(scenario);
    long forkHeight = completePayments(scenario, 5).height();
    scenario.dropMessages((sender, _, _) -> sender == 0);
    while (scenario.getReplica(0).headHeight() < forkHeight + 5) {
      sendLocalPayment(scenario);
      scenario.simulation.runBlocks(0.005);
    }
    scenario.world.getNode(0).killNode();
    if (isEpochEnded) {
      scenario.freezeLedger(0);
    }
    scenario.simulation.runUntil(
        "a certificate of another fork", 12, () -> getCertifiedHeight(scenario, 1) > forkHeight);
    assertThat(scenario.getCommittedHead().height()).isLessThan(forkHeight + 5);
    restoreNodes(scenario, backups);
    assertResumes(scenario);
  }
}
