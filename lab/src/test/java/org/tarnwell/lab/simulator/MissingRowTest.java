package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;

/** A member's store lacks a row of a payment's update, and no read reports damage. */
class MissingRowTest {
  private final Scenario scenario = new Scenario(3, 1);
  private final SimulatedNode member = scenario.world.getNode(1);

  /** Returns the key of the row in table. */
  private byte[] commitPayment(Table table) {
    scenario.awaitOutcome(scenario.payLocally(), 5);
    long height = scenario.getCommittedHead().height();
    while (member.getDisk().getValue(ResultStore.createBlockKey(0, height, 0)) == null) {
      height--;
    }
    scenario.simulation.runBlocks(1);
    return table == Table.RESULT_BLOCK
        ? ResultStore.createBlockKey(0, height, 0)
        : table.createKey(0, height);
  }

  @ParameterizedTest
  @EnumSource(names = {"HEADER", "BODY", "RESULT_BLOCK"})
  void nodeThatNeedsTheRowForItsStartRecoversFromItsPeers(Table table) {
    byte[] key = commitPayment(table);
    byte[] value = Objects.requireNonNull(member.getDisk().getValue(key));
    member.killNode();
    member.getDisk().loseRow(key);
    member.startNode();
    scenario.simulation.runBlocks(8);

    assertThat(member.getDisk().listQuarantinedStores()).hasSize(1);
    assertThat(member.getDisk().getValue(key)).isEqualTo(value);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @EnumSource(names = {"HEADER", "BODY", "RESULT_BLOCK"})
  void rowBelowTheSnapshotIsRepairedInPlace(Table table) {
    byte[] key = commitPayment(table);
    DamagedHeaderTest.sendPaymentsPastASnapshot(scenario);
    SimulatedDisk disk = member.getDisk();
    byte[] value = Objects.requireNonNull(disk.getValue(key));
    disk.loseRow(key);

    scenario.simulation.runUntil("the repair", 105, () -> disk.getValue(key) != null);
    assertThat(disk.getValue(key)).isEqualTo(value);
    assertThat(member.getDisk()).isSameAs(disk);
    scenario.finishScenario();
  }
}
