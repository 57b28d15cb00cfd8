package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;

/** Every node hashes each update with an entry as if on another thread. */
class HashingStageScenariosTest {
  private final Scenario scenario = new Scenario(3, 1);
  private final SimulatedNode leader = scenario.world.getNode(0);
  private final List<Answer> answers = new ArrayList<>();

  @BeforeEach
  void offloadHashing() {
    scenario.world.getNodes().forEach(node -> node.setMinOffloadedItemCount(1));
  }

  private void sendCall(Call call) {
    leader.receiveCall(new LedgerCall(0, false, call), answers::add);
  }

  /** Returns once the leader hashes the update of the returned call. */
  private Call submitTransfer() {
    Call call =
        new Call.Submit(
            scenario.wallets.signRequest(
                scenario.getWallet(0),
                new Action.Transfer(scenario.wallets.getAddress(0, 1), 100, 10, ""),
                30));
    sendCall(call);
    for (int step = 0; step < 100_000 && leader.copyLedger(0) != null; step++) {
      scenario.simulation.runBlocks(0.00001);
    }
    assertThat(leader.copyLedger(0)).as("the state during hashing").isNull();
    return call;
  }

  @Test
  void repeatDuringTheHashingGetsTheSameOutcome() {
    sendCall(submitTransfer());

    scenario.simulation.runUntil("both answers", 1, () -> answers.size() == 2);

    assertThat(answers.getFirst()).isInstanceOf(Answer.Outcome.class).isEqualTo(answers.getLast());
    scenario.finishScenario();
  }

  @Test
  void readsDuringTheHashingIncludeItsUpdate() {
    long balance = scenario.getBalance(0);
    submitTransfer();
    sendCall(new Call.Read(scenario.getWallet(0).key(), null, 0, 0));
    sendCall(new Call.Read(scenario.getWallet(0).key(), new UUID(1, 1), 0, 0));

    scenario.simulation.runUntil("all answers", 1, () -> answers.size() == 3);

    assertThat(scenario.getBalance(0)).isLessThan(balance);
    assertThat(answers)
        .filteredOn(Answer.WalletPage.class::isInstance)
        .map(page -> ((Answer.WalletPage) page).state().balance())
        .containsExactly(scenario.getBalance(0), scenario.getBalance(0));
  }

  @Test
  void networkWithoutFaultsKeepsEveryView() {
    scenario.simulation.getTraffic().scheduleOperations(200, 4);
    scenario.simulation.runBlocks(5);

    assertThat(scenario.getReplica(0).view()).isZero();
    assertThat(scenario.listMembers())
        .allMatch(member -> scenario.world.getNode(member).getOffloadCount() > 10);
    scenario.finishScenario();
  }
}
