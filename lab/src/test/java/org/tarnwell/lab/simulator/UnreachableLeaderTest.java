package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;

/** Wallets cannot reach a leader whose members can. Operator 0 has members 1 to 5. */
class UnreachableLeaderTest {
  private static final int PAYMENTS_PER_BLOCK = 80;

  private final Scenario scenario =
      new Scenario(Topology.createTopology(8, 5).withEncoding(false).withLinkLatency(20_000), 1);
  private final List<String> events = scenario.recordEvents(ledger -> ledger == 0);

  private void blockWalletAccess(Integer... nodes) {
    scenario.simulation.runBlocks(1);
    scenario.faults.blockLinks(
        List.of(scenario.world.getNetwork().getWalletEndpoint()),
        List.of(nodes),
        Scenario.UNTIL_HEALED);
  }

  private void repeatDuringBlocks(int blockCount, Runnable action) {
    for (int index = 0; index < blockCount * PAYMENTS_PER_BLOCK; index++) {
      action.run();
      scenario.simulation.runBlocks(1.0 / PAYMENTS_PER_BLOCK);
    }
  }

  private List<SimulatedRequest> sendPayments(int blockCount) {
    List<SimulatedRequest> payments = new ArrayList<>();
    repeatDuringBlocks(
        blockCount,
        () ->
            payments.add(
                scenario.wallets.sendPayment(
                    scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1)));
    return payments;
  }

  private void assertPaymentsNeedNoEscalation(int blockCount) {
    for (SimulatedRequest payment : sendPayments(blockCount)) {
      assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
      assertThat(payment.getWaitMicros()).isLessThan(1_000_000);
    }
  }

  private void escalateToFollowers() {
    Action transfer = new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, "");
    Call call =
        new Call.Submit(
            scenario.wallets.signRequest(scenario.wallets.getAddress(0, 2), transfer, 5));
    int leader = scenario.getReplica(0).leader();
    scenario.listMembers().stream()
        .filter(member -> member != leader)
        .forEach(
            member ->
                scenario.world.getNode(member).receiveCall(new LedgerCall(0, true, call), _ -> {}));
  }

  @Test
  void unreachableOperatorYieldsAndLeadsAgainAfterTheBackoff() {
    blockWalletAccess(0);
    sendPayments(1);
    assertPaymentsNeedNoEscalation(3);
    assertThat(events).containsOnlyOnce("yield").doesNotContain("accusation");

    scenario.faults.healAll();
    scenario.simulation.runUntil(
        "the operator's lead", 10, () -> scenario.getReplica(0).leader() == 0);
    scenario.finishScenario();
  }

  @Test
  void unreachableSuccessorYieldsToo() {
    blockWalletAccess(0, 1, 2);
    sendPayments(3);
    assertPaymentsNeedNoEscalation(2);
    assertThat(Collections.frequency(events, "yield")).isGreaterThan(1);
    scenario.finishScenario();
  }

  @Test
  void escalatingClientCausesNoYieldBesideDirectPayments() {
    scenario.simulation.runBlocks(1);
    repeatDuringBlocks(
        2,
        () -> {
          escalateToFollowers();
          scenario.payLocally();
        });
    assertThat(events).doesNotContain("yield", "leader_change");
  }

  /** Each of the 6 participants yields at most once in 12 blocks. */
  @Test
  void escalatingClientCausesBoundedViewChangesAndNoDeposition() {
    int blockCount = 72;
    repeatDuringBlocks(blockCount, this::escalateToFollowers);

    assertThat(Collections.frequency(events, "yield")).isBetween(1, 6 * blockCount / 12);
    assertThat(events).doesNotContain("accusation");
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    scenario.finishScenario();
  }
}
