package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/** A declared base is on another branch than the certified updates of a node that returns. */
class VoidForkTest {
  private final Scenario scenario =
      Scenario.createWithLostCommits(Topology.createTopology(7, 3), 1, 0, 1, 2, 3, 4, 5, 6);

  private void stopNode(int node) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).killNode();
  }

  private Header getHeader(int node, long height) {
    return new LedgerLog(scenario.world.getNode(node).getDisk(), 0).getUpdate(height).header();
  }

  @Test
  void memberSetsItsCertifiedForkAsideAndFollowsTheBase() {
    long forkHeight = scenario.getCommittedHead().height() + 1;
    scenario.dropMessages((sender, recipient, _) -> sender == 0 || recipient == 0);
    for (int index = 0; index < 4; index++) {
      SignedRequest request =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(0, 1),
              new Action.Transfer(scenario.getWallet(0), 1, 10, ""),
              20);
      scenario
          .world
          .getNode(0)
          .postInput(
              node -> node.onCall(new LedgerCall(0, false, new Call.Submit(request)), _ -> {}));
      scenario.simulation.runBlocks(0.01);
    }
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(0.5);
    List.of(1, 2, 3).forEach(this::stopNode);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.world.getChain().declareLost(false, true, 1, 2, 3);
    UpdateId base = scenario.awaitOutcome().base();
    assertThat(base.height()).isGreaterThan(forkHeight + 1);
    assertThat(getHeader(1, forkHeight)).isNotEqualTo(getHeader(0, forkHeight));

    // A declared operator has no stake for a seat, so a new member gets its copy.
    int returned = scenario.listMembers().getLast();
    stopNode(returned);
    SimulatedDisk disk = scenario.world.getNode(returned).getDisk().createCopy();
    disk.purgeLedger(0);
    for (Table table : Table.LEDGER_TABLES) {
      scenario
          .world
          .getNode(1)
          .getDisk()
          .listRows(table.createKey(0), table.createKey(1))
          .forEach(row -> disk.putValue(row.key().getArray(), row.value().getArray()));
    }
    scenario.world.getNode(returned).replaceDisk(disk, true);
    scenario.world.getLoop().scheduleAfterBlocks(0.1, scenario.world.getNode(returned)::startNode);
    scenario.simulation.runBlocks(6);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(getHeader(returned, forkHeight)).isEqualTo(getHeader(0, forkHeight));
    assertThat(new LedgerLog(scenario.world.getNode(returned).getDisk(), 0).listVoidUpdates(1))
        .map(copy -> copy.executed().update().header().height())
        .containsExactly(forkHeight);
  }
}
