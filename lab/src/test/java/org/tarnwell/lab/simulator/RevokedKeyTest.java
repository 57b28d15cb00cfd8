package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;

/** What a member that lacks a revocation says about the revoked view key. */
class RevokedKeyTest {
  private static final int MEMBER = 1;

  private final Scenario scenario = new Scenario(5, 1);
  private final Address wallet = scenario.getWallet(0);
  private final PublicKey viewKey = scenario.wallets.getAddress(0, 1).key();

  @BeforeEach
  void addViewKey() {
    completeAction(new Action.AddViewKey(viewKey));
    assertThat(getReadAccess(MEMBER)).isEqualTo(ReadAccess.GRANTED);
  }

  private void completeAction(Action action) {
    commitAction(action);
    scenario.simulation.runBlocks(0.5);
  }

  private void commitAction(Action action) {
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.submitRequest(scenario.wallets.signRequest(wallet, action, 5)), 2))
        .isEqualTo(State.COMPLETED);
  }

  private ReadAccess getReadAccess(int node) {
    List<ReadAccess> answers = new ArrayList<>();
    scenario
        .world
        .getNode(node)
        .postInput(
            running -> answers.add(running.getQueries().getReadAccess(0, wallet.key(), viewKey)));
    scenario.simulation.runUntil("an answer of node=" + node, 1, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void isolateMember() {
    scenario.dropMessages((_, recipient, _) -> recipient == MEMBER);
  }

  @Test
  void restoredMemberGrantsNoKeyOfItsBackup() {
    DiskImage image = scenario.faults.captureDisk(MEMBER);
    completeAction(new Action.RemoveViewKey(viewKey));
    isolateMember();
    scenario.faults.restoreDisks(List.of(image), 0.1);
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getReplica(MEMBER).headHeight()).isPositive();

    for (int block = 0; block < 5; block++) {
      assertThat(getReadAccess(MEMBER)).isEqualTo(ReadAccess.UNKNOWN);
      scenario.simulation.runBlocks(1);
    }
  }

  @Test
  void partitionedMemberGrantsNoKeyAfterTheActivityTimeout() {
    isolateMember();
    completeAction(new Action.RemoveViewKey(viewKey));
    scenario.simulation.runBlocks(0.3);
    assertThat(getReadAccess(MEMBER)).isEqualTo(ReadAccess.UNKNOWN);

    scenario.faults.killNode(MEMBER, 0.1);
    scenario.simulation.runBlocks(0.3);
    assertThat(getReadAccess(MEMBER)).isEqualTo(ReadAccess.UNKNOWN);

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(1);
    assertThat(getReadAccess(MEMBER)).isEqualTo(ReadAccess.DENIED);
  }

  @Test
  void partitionedMemberGrantsNoRevokedKey() {
    isolateMember();
    commitAction(new Action.RemoveViewKey(viewKey));
    assertThat(getReadAccess(0)).isEqualTo(ReadAccess.DENIED);
    ReadAccess access = getReadAccess(MEMBER);

    expectFailure(
        "revoked-key-at-partitioned-member",
        () -> assertThat(access).isNotEqualTo(ReadAccess.GRANTED));
  }
}
