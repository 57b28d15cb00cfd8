package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.sync.LedgerSalvage;

/** A node returns with the ledger's last copy, and its only snapshot is above the declared base. */
class VoidSnapshotTest {
  private static final int VOID_PAYMENT_COUNT = 150;

  private final Scenario scenario =
      Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0, 10, 11);
  private final SimulatedNode holder = scenario.world.getNode(0);
  private final long baseBalance;
  private final UpdateId base;
  private final UpdateId voided;
  private int rebuildCount;

  VoidSnapshotTest() {
    assertThat(scenario.awaitOutcome(scenario.wallets.withdrawFunds(scenario.getWallet(0), 100), 5))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(2);
    baseBalance = scenario.getBalance(0);
    for (int index = 0; index < VOID_PAYMENT_COUNT; index++) {
      SimulatedRequest payment =
          scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
      assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(State.COMPLETED);
    }
    voided = scenario.getCommittedHead();
    stopNode(holder);
    for (int member : scenario.listMembers()) {
      SimulatedNode node = scenario.world.getNode(member);
      stopNode(node);
      node.replaceDisk(new SimulatedDisk(), false);
      scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
    }
    scenario.simulation.runBlocks(4);
    Runbook.declareRecoveredMembers(scenario);
    base = scenario.awaitOutcome().base();
    SnapshotManifest manifest = new SnapshotStore(holder.getDisk(), 0).findManifest();
    assertThat(Objects.requireNonNull(manifest).header().height()).isGreaterThan(base.height());
  }

  private void stopNode(SimulatedNode node) {
    scenario.simulation.getModel().markImpaired(node.getId());
    node.killNode();
  }

  private void crashAtFirstRebuild() {
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onLog(int node, String event, int ledger, String detail) {
                if (event.equals("state_rebuilding") && ++rebuildCount == 1) {
                  scenario.world.getLoop().scheduleTask(0, holder::killNode);
                  scenario.world.getLoop().scheduleAfterBlocks(0.1, holder::startNode);
                }
              }
            });
  }

  private void assertResumesFromBase() {
    scenario.simulation.runUntil(
        "a commit after the base", 25, () -> scenario.getCommittedHead().epoch() > 1);
    assertThat(scenario.getEpoch().start()).isNotNull();
    assertThat(scenario.world.getChain().getEpoch(0, 1).end()).isEqualTo(base);
    assertThat(scenario.getBalance(0)).isBetween(baseBalance - VOID_PAYMENT_COUNT, baseBalance);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10)).isEqualTo(State.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void participantKeepsTheUpdatesThroughTheBaseAndCopiesTheOthers(boolean isInterrupted) {

    if (isInterrupted) {
      crashAtFirstRebuild();
    }
    holder.startNode();
    assertResumesFromBase();

    assertThat(rebuildCount).isEqualTo(isInterrupted ? 2 : 0);
    LedgerLog log = new LedgerLog(holder.getDisk(), 0);
    assertThat(LongStream.rangeClosed(1, base.height()))
        .allMatch(height -> log.findUpdate(height) != null);
    assertThat(log.listVoidUpdates(1000))
        .extracting(copy -> copy.executed().update().header().height())
        .containsAll(LongStream.rangeClosed(base.height() + 1, voided.height()).boxed().toList());
  }

  @Test
  void formerParticipantSeedsMembersWithoutAState() {
    scenario.world.getChain().declareLost(false, true, 0);
    scenario.simulation.runUntil(
        "an epoch without the holder",
        80,
        () -> !scenario.world.getChain().listParticipants(0).contains(0));
    holder.startNode();
    assertResumesFromBase();
  }

  /** No peer can fill the gap, so the holder waits for the salvage of an older copy. */
  @Test
  void logWithAGapKeepsItsVoidSnapshotAndResumesAfterASalvage() {
    SimulatedDisk disk = holder.getDisk();
    SimulatedDisk copy = disk.createCopy();
    LedgerLog log = new LedgerLog(disk, 0);
    LedgerLog.State state = log.getState();
    UpdateId missing = log.getUpdate(base.height() - 1).header().computeId();
    disk.deleteKey(Table.BODY.createKey(0, missing.height()));
    new Rows(disk)
        .putRow(
            LedgerLog.State.class,
            Table.LOG_STATE.createKey(0),
            new LedgerLog.State(
                state.headHeight(),
                state.certifiedHeight(),
                missing.height(),
                missing.hash(),
                0,
                state.indexedHeight()));
    holder.startNode();
    scenario.simulation.runBlocks(4);
    stopNode(holder);

    assertThat(new LedgerLog(disk, 0).getState().headHeight()).isEqualTo(base.height());
    assertThat(disk.listRows(Table.VOID_SNAPSHOT.createKey(0), Table.VOID_SNAPSHOT.createKey(1)))
        .hasSizeGreaterThan(1);
    LedgerSalvage.Target target =
        new LedgerSalvage.Target(
            disk, () -> {}, scenario.world.getChain(), scenario.world.getVerifier(), 1);
    assertThat(LedgerSalvage.salvageLedger(target, copy, 0).backfillHeight()).isZero();
    scenario.simulation.runBlocks(0.1);
    holder.startNode();
    assertResumesFromBase();
  }
}
