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
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.submitRequest(scenario.wallets.signRequest(wallet, action, 5)), 2))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(0.5);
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
  void membersThatHearOnlyTheLeaderGrantAValidKey() {
    scenario.dropMessages((sender, recipient, _) -> sender != 0 && recipient != 0);
    scenario.simulation.runBlocks(1);
    completeAction(new Action.AddViewKey(scenario.wallets.getAddress(0, 2).key()));

    for (int member = 1; member <= 5; member++) {
      assertThat(getReadAccess(member)).isEqualTo(ReadAccess.GRANTED);
    }
  }

  @Test
  void stalledLedgerGrantsAValidKey() {
    for (int member = 3; member <= 5; member++) {
      scenario.faults.killNode(member, 20);
    }
    scenario.simulation.runBlocks(1.5);

    for (int node = 0; node <= 2; node++) {
      assertThat(getReadAccess(node)).isEqualTo(ReadAccess.GRANTED);
    }
  }

  @Test
  void partitionedMemberGrantsNoRevokedKey() {
    isolateMember();
    completeAction(new Action.RemoveViewKey(viewKey));
    assertThat(getReadAccess(0)).isEqualTo(ReadAccess.DENIED);
    ReadAccess access = getReadAccess(MEMBER);

    expectFailure(
        "revoked-key-at-partitioned-member",
        () -> assertThat(access).isNotEqualTo(ReadAccess.GRANTED));
  }
}
