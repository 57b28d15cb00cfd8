package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;

/** Wallets cannot reach a leader whose members can. Operator 0 has members 1 to 5. */
class UnreachableLeaderTest {
  private static final int PAYMENTS_PER_BLOCK = 80;
  private static final Topology TOPOLOGY =
      Topology.createTopology(8, 5).withEncoding(false).withLinkLatency(20_000);

  private final Scenario scenario = new Scenario(TOPOLOGY, 1);
  private final List<String> events = scenario.recordEvents(ledger -> ledger == 0);

  private void blockWalletAccess(Integer... nodes) {
    scenario.simulation.runBlocks(1);
    scenario.faults.blockLinks(
        List.of(scenario.world.getNetwork().getWalletEndpoint()),
        List.of(nodes),
        Scenario.UNTIL_HEALED);
  }

  private static void repeatDuringBlocks(Scenario scenario, int blockCount, Runnable action) {
    for (int index = 0; index < blockCount * PAYMENTS_PER_BLOCK; index++) {
      action.run();
      scenario.simulation.runBlocks(1.0 / PAYMENTS_PER_BLOCK);
    }
  }

  private List<SimulatedRequest> sendPayments(int blockCount) {
    List<SimulatedRequest> payments = new ArrayList<>();
    repeatDuringBlocks(
        scenario,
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

  private static void escalateToFollowers(Scenario scenario) {
    escalateToFollowers(scenario, scenario.listMembers());
  }

  private static void escalateToFollowers(Scenario scenario, List<Integer> members) {
    Action transfer = new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, "");
    Call call =
        new Call.Submit(
            scenario.wallets.signRequest(scenario.wallets.getAddress(0, 2), transfer, 5));
    int leader = scenario.getReplica(0).leader();
    members.stream()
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
  void yieldSkipsUnreachableMembers() {
    blockWalletAccess(0, 1, 2);
    sendPayments(1);
    assertPaymentsNeedNoEscalation(4);
    assertThat(events).containsOnlyOnce("yield");
    scenario.finishScenario();
  }

  @Test
  void unreachableSuccessorYieldsToo() {
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    blockWalletAccess(1, 2);
    assertThat(scenario.getReplica(3).leader()).isOne();
    sendPayments(3);
    assertPaymentsNeedNoEscalation(2);
    assertThat(events).contains("yield");
    scenario.finishScenario();
  }

  @Test
  void escalatingClientCausesNoYieldBesideDirectPayments() {
    scenario.simulation.runBlocks(1);
    repeatDuringBlocks(
        scenario,
        2,
        () -> {
          escalateToFollowers(scenario);
          scenario.payLocally();
        });
    assertThat(events).doesNotContain("yield", "leader_change");
  }

  /** Each of the 6 participants yields at most once in 12 blocks. */
  @Test
  void escalatingClientCausesBoundedViewChangesAndNoDeposition() {
    int blockCount = 72;
    repeatDuringBlocks(scenario, blockCount, () -> escalateToFollowers(scenario));

    assertThat(Collections.frequency(events, "yield")).isBetween(1, 6 * blockCount / 12);
    assertThat(events).doesNotContain("accusation");
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void backoffLongerThanTheSilenceLimitCausesNoDeposition(int silenceBlocks) {
    Scenario shortSilence = new Scenario(TOPOLOGY.withSilenceBlocks(silenceBlocks), 1);
    List<String> ledgerEvents = shortSilence.recordEvents(ledger -> ledger == 0);
    repeatDuringBlocks(shortSilence, 30, () -> escalateToFollowers(shortSilence));

    assertThat(ledgerEvents).contains("yield").doesNotContain("accusation");
    assertThat(shortSilence.getEpoch().operator()).isZero();
    assertThat(shortSilence.world.getChain().getLedger(0).vacancy()).isNull();
    shortSilence.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberGainsNoLeadThroughForwardedRequests(boolean escalatesToAllMembers) {
    int member = 3;
    scenario.world.getNode(member).setCoreCount(64);
    scenario.simulation.runBlocks(2);
    assertThat(scenario.getReplica(0).leader()).isZero();

    Set<Integer> leaders = new HashSet<>();
    repeatDuringBlocks(
        scenario,
        2,
        () -> {
          escalateToFollowers(
              scenario, escalatesToAllMembers ? scenario.listMembers() : List.of(member));
          leaders.add(scenario.getReplica(0).leader());
        });

    assertThat(leaders).doesNotContain(member);
  }

  /** Member 3 sends its requests to itself and to two honest members that follow it in order. */
  @Test
  void memberThatChoosesTheForwardersLeadsOnlyInItsTurn() {
    int member = 3;
    int blockCount = 72;
    scenario.world.getNode(member).setCoreCount(64);
    scenario.simulation.runBlocks(2);
    List<Integer> leaders = new ArrayList<>();
    repeatDuringBlocks(
        scenario,
        blockCount,
        () -> {
          escalateToFollowers(scenario, List.of(member, 4, 5));
          leaders.add(scenario.getReplica(0).leader());
        });

    assertThat(Collections.frequency(leaders, member)).isLessThanOrEqualTo(leaders.size() / 3);
    expectFailure(
        "forwards-gain-lead", () -> assertThat(Set.copyOf(leaders)).doesNotContain(member));
  }
}
