package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A node executes a ledger more slowly than the quorum commits, and falls further behind. */
class SlowReplicaTest {
  /** Members depose an operator that has not led for 6 blocks, and the load lasts longer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowOperatorStartsEveryViewThatItRequestsAndKeepsItsLedger(boolean isHeapLow) {
    Scenario scenario =
        new Scenario(Topology.createTopology(6, 3).withEncoding(false).withSilenceBlocks(3), 1);
    scenario.world.getNode(0).setHeapLow(isHeapLow);
    scenario.world.getNode(0).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(30_000));
    scenario.faults.pauseNode(0, 0.15);
    scenario.simulation.runBlocks(0.15);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    int leadingRoundCount = 0;
    for (int round = 0; round < 750; round++) {
      submitTransfers(scenario, 0, 5);
      scenario.simulation.runBlocks(0.01);
      leadingRoundCount += scenario.simulation.findLeader(0) == 0 ? 1 : 0;
    }

    assertThat(events).contains("snapshot_installed").doesNotContain("accusation");
    assertThat(leadingRoundCount).isGreaterThanOrEqualTo(100);
    assertThat(scenario.getReplica(1).view()).isLessThanOrEqualTo(8);
  }

  /** Node 5 is far behind on three quorums of 5, and its own ledger needs it at every step. */
  @Test
  void backlogsOfSeveralLedgersShareOneBudget() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5).withEncoding(false), 1);
    scenario.world.getNode(5).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(10_000));
    for (int round = 0; round < 40; round++) {
      IntStream.range(0, 3).forEach(ledger -> submitTransfers(scenario, ledger, 5));
      scenario.simulation.runBlocks(0.01);
    }

    for (int round = 0; round < 5; round++) {
      SimulatedRequest payment =
          scenario.wallets.sendPayment(scenario.getWallet(5), scenario.wallets.getAddress(5, 1), 1);
      scenario.awaitOutcome(payment, 1);
      assertThat(payment.getWaitMicros()).isLessThan(500_000);
    }
    assertThat(scenario.getReplica(5).headHeight())
        .isLessThan(scenario.getCommittedHead().height());
  }

  /** The leader commits the request at once, and member 5 executes it over two blocks later. */
  @Test
  void memberThatIsFarBehindDoesNotSuspectTheLeaderOfOmittingAnEscalation() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 5).withEncoding(false), 1);
    scenario.world.getNode(5).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(20_000));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    for (int round = 0; round < 100; round++) {
      submitTransfers(scenario, 0, 6);
      scenario.simulation.runBlocks(0.01);
    }
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, ""),
            30);
    scenario
        .world
        .getNode(5)
        .receiveCall(new LedgerCall(0, true, new Call.Submit(request)), _ -> {});
    scenario.simulation.runBlocks(2.2);

    assertThat(scenario.getReplica(5).headHeight()).isLessThan(100);
    assertThat(events).contains("escalation_overdue").doesNotContain("suspicion", "accusation");
  }

  /** Submits transfers within ledger once, from wallets that neither retry nor escalate. */
  private static void submitTransfers(Scenario scenario, int ledger, int count) {
    for (int index = 0; index < count; index++) {
      SignedRequest request =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(ledger, index % 2),
              new Action.Transfer(scenario.wallets.getAddress(ledger, 1 - index % 2), 1, 10, ""),
              30);
      scenario
          .world
          .getNode(scenario.simulation.findLeader(ledger))
          .receiveCall(new LedgerCall(ledger, false, new Call.Submit(request)), _ -> {});
    }
  }
}
