package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.PublicKey;

class ReadFloodTest {
  @Test
  void smallPagesOfOneWalletDoNotStarveALargerPageOfAnother() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    int floodCount = 2000;
    List<Answer.WalletPage> pages = new ArrayList<>();
    Call small = new Call.Read(scenario.getWallet(0).key(), new UUID(1, 1), 0, 1);
    Call large = new Call.Read(scenario.wallets.getAddress(0, 1).key(), new UUID(1, 1), 0, 2);
    scenario
        .world
        .getNode(0)
        .postInput(
            node -> {
              for (int index = 0; index <= floodCount; index++) {
                node.onCall(
                    new LedgerCall(0, false, index < floodCount ? small : large),
                    answer -> pages.add((Answer.WalletPage) answer));
              }
            });
    scenario.simulation.runUntil("every read is answered", 1, () -> pages.size() > floodCount);

    assertThat(pages.subList(0, 3)).map(page -> page.entries().size()).contains(2);
  }

  /** Pages are built cheapest first, so the smaller one is second only if it left the thread. */
  @ParameterizedTest
  @CsvSource({"1,1", "4,2"})
  void pageThatNeedsTheStoreIsReadOnASpareCore(int coreCount, int firstEntryCount) {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    SimulatedNode member = scenario.world.getNode(1);
    member.setCoreCount(coreCount);
    List<Answer.WalletPage> pages = new ArrayList<>();
    Consumer<Answer> reply = answer -> pages.add((Answer.WalletPage) answer);
    PublicKey cachedWallet = scenario.getWallet(0).key();
    member.receiveCall(
        new LedgerCall(0, true, new Call.Read(cachedWallet, new UUID(1, 1), 0, 2)), reply);
    scenario.simulation.runUntil("the first page", 1, () -> !pages.isEmpty());
    scenario.simulation.runBlocks(0.1);
    pages.clear();

    Call.Read stored = new Call.Read(scenario.wallets.getAddress(0, 1).key(), new UUID(2, 2), 0, 1);
    Call.Read cached = new Call.Read(cachedWallet, new UUID(2, 2), 0, 2);
    member.postInput(
        node -> {
          node.onCall(new LedgerCall(0, true, stored), reply);
          node.onCall(new LedgerCall(0, true, cached), reply);
        });
    scenario.simulation.runUntil("both pages", 1, () -> pages.size() == 2);

    assertThat(pages)
        .map(page -> page.entries().size())
        .containsExactly(firstEntryCount, 3 - firstEntryCount);
    assertThat(pages)
        .allMatch(page -> page.entries().getFirst().wallet().equals(page.state().key()));
  }

  @ParameterizedTest
  @CsvSource({"1,40", "4,0"})
  void longPageOfAnIdleLedgerIsReadOnASpareCore(int coreCount, int firstEntryCount) {
    Scenario scenario = new Scenario(3, 1);
    for (int index = 0; index < 40; index++) {
      scenario.awaitOutcome(scenario.payLocally(), 2);
    }
    SimulatedNode member = scenario.world.getNode(1);
    member.setCoreCount(coreCount);
    List<Answer.WalletPage> pages = new ArrayList<>();
    Consumer<Answer> reply = answer -> pages.add((Answer.WalletPage) answer);
    PublicKey wallet = scenario.getWallet(0).key();
    LedgerCall longRead = new LedgerCall(0, true, new Call.Read(wallet, null, 0, 40));
    // The first such read starts the sync that background reads require.
    member.receiveCall(longRead, reply);
    scenario.simulation.runUntil("the first page", 1, () -> !pages.isEmpty());
    scenario.simulation.runBlocks(0.2);
    Answer.WalletPage expected = pages.removeFirst();

    member.postInput(
        node -> {
          node.onCall(longRead, reply);
          node.onCall(new LedgerCall(0, true, new Call.Read(wallet, null, 0, 0)), reply);
        });
    scenario.simulation.runUntil("both pages", 1, () -> pages.size() == 2);

    assertThat(pages)
        .map(page -> page.entries().size())
        .containsExactly(firstEntryCount, 40 - firstEntryCount);
    assertThat(pages).map(Answer.WalletPage::entries).contains(expected.entries());
  }

  @Test
  void balanceDoesNotWaitForEarlierPagesOfItsWallet() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    SimulatedNode operator = scenario.world.getNode(0);
    operator.setCpuCosts(CpuCosts.TYPICAL.multiplyCosts(100));
    int floodCount = 4000;
    List<Answer.WalletPage> pages = new ArrayList<>();
    Consumer<Answer> reply = answer -> pages.add((Answer.WalletPage) answer);
    Call large = new Call.Read(scenario.getWallet(0).key(), new UUID(1, 1), 0, 1000);
    Call balance = new Call.Read(scenario.getWallet(0).key(), new UUID(2, 2), 0, 0);
    operator.postInput(
        node -> {
          for (int index = 0; index < floodCount; index++) {
            node.onCall(new LedgerCall(0, false, large), reply);
          }
        });
    while (pages.isEmpty()) {
      scenario.simulation.runBlocks(0.0001);
    }
    operator.postInput(node -> node.onCall(new LedgerCall(0, false, balance), reply));
    scenario.simulation.runUntil("every read is answered", 1, () -> pages.size() > floodCount);

    assertThat(pages.subList(0, floodCount / 2)).anyMatch(page -> page.entries().isEmpty());
  }

  @Test
  void oneCertificateReleasesItsReadsInSlicesCheapestFirst() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 2);
    SimulatedNode operator = scenario.world.getNodes().getFirst();
    int readCount = 2000;
    List<Answer.WalletPage> pages = new ArrayList<>();
    AtomicInteger countAtNextEvent = new AtomicInteger();
    Consumer<Answer> reply =
        answer -> {
          if (pages.isEmpty()) {
            scenario.world.getLoop().scheduleTask(0, () -> countAtNextEvent.set(pages.size()));
          }
          pages.add((Answer.WalletPage) answer);
        };
    operator.postInput(
        node -> {
          for (int index = 1; index <= readCount; index++) {
            int limit = index < readCount ? 1000 : 0;
            Call read = new Call.Read(scenario.getWallet(0).key(), new UUID(1, 1), 0, limit);
            node.onCall(new LedgerCall(0, false, read), reply);
          }
        });
    scenario.simulation.runUntil("every read is answered", 1, () -> pages.size() == readCount);
    assertThat(countAtNextEvent.get()).isBetween(1, readCount / 4);
    assertThat(pages.getFirst().entries()).isEmpty();
    assertThat(pages.getLast().entries()).isNotEmpty();
    scenario.finishScenario();
  }
}
