package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.replication.message.PeerMessage;

/** What a ledger serves while members cannot check ids, because they lack the history. */
class BackfillingMembersTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void minorityDelaysNoPaymentWithOrWithoutTheOperator(int memberCount) {
    Scenario scenario = createScenario(memberCount, memberCount / 2);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    int freezeCount = scenario.listOutcomes().size();

    completePayments(scenario);
    assertThat(events).doesNotContain("unanimity_timeout");
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    completePayments(scenario);

    assertThat(scenario.listOutcomes()).hasSize(freezeCount);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void majorityDefersPaymentsWithoutAFreezeOrAccusation(int memberCount) {
    Scenario scenario = createScenario(memberCount, memberCount / 2 + 1);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    SimulatedRequest payment =
        scenario.wallets.submitRequest(ForgottenIdTest.signPayment(scenario));

    // A dishonest member forwards what an honest one refuses.
    scenario.injectMessage(
        1,
        0,
        new PeerMessage.Forward(0, List.of(ForgottenIdTest.signPayment(scenario)), List.of()));
    scenario.simulation.runBlocks(5);

    assertThat(payment.isFinal()).isFalse();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, 100), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(accusations).isEmpty();
    scenario.world.getNetwork().getDropFilters().clear();
    assertThat(scenario.awaitOutcome(payment, 5)).isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void paymentWithANewDatedIdCompletesWhileAMajorityBackfills(int memberCount) {
    Scenario scenario = createScenario(memberCount, memberCount / 2 + 1);
    Action payment = ForgottenIdTest.signPayment(scenario).request().action();

    for (int index = 0; index < 2; index++) {
      SimulatedRequest request =
          scenario.wallets.submitRequest(
              scenario.wallets.signRequest(
                  scenario.getWallet(0), scenario.wallets.createDatedId(), payment, 30));
      assertThat(scenario.awaitOutcome(request, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    }
  }

  @Test
  void paymentWithAnUndatedIdIsDecidedWhileAMajorityBackfills() {
    Scenario scenario = createScenario(3, 2);
    scenario.wallets.submitRequest(ForgottenIdTest.signPayment(scenario));

    ExpectedViolation.expectViolation(
        "payments-wait-for-backfilling-majority",
        "EscalatedCallsAreDecided",
        () -> scenario.simulation.runBlocks(10));
  }

  /** Members 1 and 2 need one honest member's accusation to depose the operator. */
  @Test
  void falseHeartbeatsToTheLeaderCauseNoAccusationOfCensorship() {
    Scenario scenario = createScenario(5, 1);
    scenario.dropMessages(BackfillingMembersTest::isFalsifiedHeartbeat);
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (isFalsifiedHeartbeat(sender, recipient, message)) {
                  scenario.injectMessage(
                      sender, recipient, removeHistory((PeerMessage.Status) message));
                }
              }
            });
    scenario.simulation.runBlocks(1);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);

    Call call = new Call.Submit(ForgottenIdTest.signPayment(scenario));
    scenario.world.getNode(3).receiveCall(new LedgerCall(0, true, call), _ -> {});
    scenario.simulation.runBlocks(5);

    assertThat(events).contains("escalation_overdue");
    assertThat(accusations)
        .flatMap(PeerMessage.Accuse::accusations)
        .noneMatch(signed -> signed.accusation().kind() == Accusation.Kind.CENSORSHIP);
  }

  @Test
  void handoverWaitsForAMajorityWithTheHistory() {
    Scenario scenario = createScenario(5, 2);
    int epoch = scenario.getEpoch().epoch();

    scenario.faults.wipeDisks(List.of(3), 0.1);
    scenario.simulation.runUntil(
        "a pending epoch", 8, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    scenario.simulation.runBlocks(4);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(epoch);

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runUntil("the handover", 4, () -> scenario.getEpoch().epoch() > epoch);
    scenario.finishScenario();
  }

  /** The backfill stays blocked. Member 2 votes on the update, and so does not report it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void ledgerResumesAfterAFailureLeavesAMinorityWithTheHistory(int memberCount) {
    Scenario scenario = createScenario(memberCount, 1);
    int freezeCount = scenario.listOutcomes().size();

    // They have echoed the update, so that the others could prevote it.
    List<Integer> crashed = scenario.listMembers().subList(0, memberCount / 2);
    scenario.dropMessages(
        (sender, _, message) -> crashed.contains(sender) && !(message instanceof PeerMessage.Echo));
    submitToOperator(scenario);
    crashed.forEach(member -> scenario.faults.crashNode(member, Scenario.UNTIL_HEALED));

    scenario.simulation.runUntil(
        "a closed report window", 3, () -> scenario.listOutcomes().size() > freezeCount);
    assertThat(scenario.getReplica(memberCount).backfillHeight()).isPositive();
    scenario.finishScenario();
  }

  @Test
  void ledgerResumesAfterAFailureLeavesOneMemberWithTheHistory() {
    Scenario scenario = createScenario(3, 1);
    int freezeCount = scenario.listOutcomes().size();

    scenario.faults.crashNode(1, Scenario.UNTIL_HEALED);
    submitToOperator(scenario);

    scenario.simulation.runUntil(
        "a closed report window", 3, () -> scenario.listOutcomes().size() > freezeCount);
    scenario.finishScenario();
  }

  @Test
  void wipedMembersRecoverAnUpdateThatNobodyCanCheck() {
    Scenario scenario = createScenario(3, 1);
    int freezeCount = scenario.listOutcomes().size();
    scenario.dropMessages(
        (sender, _, message) -> sender == 3 && message instanceof PeerMessage.Attest);
    submitToOperator(scenario);
    long height = scenario.getReplica(3).headHeight();
    assertThat(height)
        .isEqualTo(scenario.getReplica(0).headHeight())
        .isGreaterThan(scenario.getReplica(0).certifiedHeight());

    scenario.faults.wipeDisks(List.of(0, 1, 2), 0.1);
    scenario.simulation.runBlocks(6);
    scenario.world.getChain().declareLost(false, true, 0, 1, 2);

    scenario.simulation.runUntil(
        "a closed report window", 9, () -> scenario.listOutcomes().size() > freezeCount);
    assertThat(scenario.listOutcomes().getLast().base().height()).isGreaterThanOrEqualTo(height);
  }

  private static void submitToOperator(Scenario scenario) {
    Call call = new Call.Submit(ForgottenIdTest.signPayment(scenario));
    scenario.world.getNode(0).receiveCall(new LedgerCall(0, false, call), _ -> {});
    scenario.simulation.runBlocks(0.05);
  }

  private static boolean isFalsifiedHeartbeat(int sender, int recipient, PeerMessage message) {
    return (sender == 1 || sender == 2)
        && recipient == 0
        && message.ledger() == 0
        && message instanceof PeerMessage.Status;
  }

  private static PeerMessage.Status removeHistory(PeerMessage.Status status) {
    return new PeerMessage.Status(
        status.ledger(),
        status.epoch(),
        status.incarnation(),
        status.echo(),
        status.chainHeight(),
        status.head(),
        status.certifiedHeight(),
        status.ready(),
        status.hasLostState(),
        status.canLead(),
        false,
        status.capacity(),
        status.view(),
        status.timing(),
        status.yourAttestation(),
        status.yourReport());
  }

  private static Scenario createScenario(int memberCount, int backfillingCount) {
    Scenario scenario = new Scenario(memberCount, 1);
    ForgottenIdTest.payAndForget(scenario);
    ForgottenIdTest.wipeLastMembers(scenario, backfillingCount);
    return scenario;
  }

  private static void completePayments(Scenario scenario) {
    for (int index = 0; index < 10; index++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(0.5);
    }
  }
}
