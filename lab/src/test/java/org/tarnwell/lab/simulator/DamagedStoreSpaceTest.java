package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.storage.Table;

/** Member 1 of ledger 0 recovers beside its damaged store. */
class DamagedStoreSpaceTest {
  private static final int MEMBER = 1;

  private final Scenario scenario = new Scenario(Topology.createTopology(4, 3), 1);
  private final SimulatedDisk damaged = scenario.world.getNode(MEMBER).getDisk();
  private final SimulatedDisk replacement = new SimulatedDisk();
  private long paymentHeight;

  private void replaceStore(DiskLevel level) {
    scenario.awaitOutcome(scenario.payLocally(), 1);
    paymentHeight = scenario.getCommittedHead().height();
    scenario.simulation.runBlocks(50);
    assertThat(scenario.faults.wipeDisk(MEMBER, 0.1)).isTrue();
    replacement.addQuarantinedStore(damaged);
    replacement.setDiskLevel(level);
    scenario.world.getNode(MEMBER).replaceDisk(replacement, false);
  }

  private boolean isStored() {
    return damaged.getValue(Table.BODY.createKey(0, paymentHeight)) != null;
  }

  @Test
  void copyStaysWhileTheDiskHasSpace() {
    replaceStore(DiskLevel.NORMAL);
    scenario.simulation.runBlocks(10);

    assertThat(isStored()).isTrue();
  }

  @Test
  void lastIntactCopyRepairsThePeersBeforeItMakesRoom() {
    replaceStore(DiskLevel.BACKFILL_PAUSED);
    List<SimulatedDisk> peers =
        Stream.of(0, 2, 3).map(node -> scenario.world.getNode(node).getDisk()).toList();
    peers.forEach(
        disk -> disk.getDamagedKeys().add(Bytes.wrapArray(Table.BODY.createKey(0, paymentHeight))));

    scenario.simulation.runUntil("the deletion", 15, () -> !isStored());

    assertThat(peers).allMatch(disk -> disk.getDamagedKeys().isEmpty());
    replacement.setDiskLevel(DiskLevel.NORMAL);
    scenario.finishScenario();
  }

  @Test
  void copyStaysIfDamageMayHideItsNewestUpdate() {
    replaceStore(DiskLevel.BACKFILL_PAUSED);
    damaged.getDamagedKeys().add(Bytes.wrapArray(Table.LOG_STATE.createKey(0)));
    scenario.simulation.runBlocks(15);

    assertThat(isStored()).isTrue();
  }
}
