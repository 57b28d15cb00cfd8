package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** An honest operator whose updates are full, and whose disk writes only a few per block. */
class OverloadScenariosTest {
  private static final String LONG_MEMO = "m".repeat(Limits.MAX_MEMO_BYTES);

  /**
   * With the default failover timeout, the slow disk would move the lead before an update fills.
   */
  @Test
  void escalationsBehindFullUpdatesDeposeNobody() {
    Scenario scenario =
        new Scenario(createTopology(6).withFailoverTimeout(6 * EventLoop.BLOCK_MICROS), 1);
    scenario.world.getNode(0).setDiskBytesPerBlock(11_000_000);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    for (int round = 0; round < 8; round++) {
      submitTransfers(scenario, 0, 0, Limits.MAX_UPDATE_ENTRIES);
      for (int ledger = 0; ledger < scenario.world.getLedgerCount(); ledger++) {
        scenario.sendPayment(ledger, 0, 1);
      }
      scenario.simulation.runBlocks(0.25);
    }
    scenario.world.getNode(0).setDiskBytesPerBlock(Long.MAX_VALUE);
    scenario.finishScenario();

    assertThat(proposals)
        .anyMatch(propose -> propose.update().body().entries().size() == Limits.MAX_UPDATE_ENTRIES);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  @Test
  void fullUpdatesDoNotExcuseCensorship() {
    Scenario scenario = new Scenario(createTopology(8), 1);
    scenario.corruptNodes(List.of(0), Behavior.CENSOR);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.sendPayment(1, 0, 1);
    for (int round = 0;
        round < 8 && scenario.world.getChain().getLedger(0).vacancy() == null;
        round++) {
      submitTransfers(scenario, 0, 0, Limits.MAX_UPDATE_ENTRIES);
      scenario.simulation.runBlocks(0.5);
    }

    assertThat(proposals)
        .anyMatch(propose -> propose.update().body().entries().size() == Limits.MAX_UPDATE_ENTRIES);
    assertThat(scenario.awaitVacancy(0).cause()).isEqualTo(Vacancy.Cause.CENSORSHIP);
  }

  /** Ledger 0 commits without member 5, which executes only half of what it is sent. */
  @Test
  void backlogOfASlowMemberDoesNotDelayItsOwnLedger() {
    Scenario scenario = new Scenario(createTopology(12), 1);
    scenario.world.getNode(5).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(20_000));
    for (int round = 0; round < 50; round++) {
      submitTransfers(scenario, 0, 0, 5);
      scenario.simulation.runBlocks(0.01);
    }
    SimulatedRequest payment =
        scenario.wallets.sendPayment(scenario.getWallet(5), scenario.wallets.getAddress(5, 1), 1);

    assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getReplica(5).headHeight())
        .isLessThan(scenario.getCommittedHead().height());
    assertThat(scenario.simulation.findReplica(6, 5).view()).isZero();
    assertThat(payment.getWaitMicros()).isLessThan(1_500_000);
  }

  /** The page lets a censored sender prove that its request expired. */
  @Test
  void fullEscalationSlotsDoNotBlockCachedReads() {
    Scenario scenario = new Scenario(5, 1);
    List<Answer> nonceAnswers = new ArrayList<>();
    List<Answer> cachedAnswers = new ArrayList<>();
    PublicKey wallet = scenario.getWallet(0).key();
    scenario
        .world
        .getNode(1)
        .postInput(
            node -> {
              for (int index = 0; index < 65; index++) {
                Call read = new Call.Read(wallet, new UUID(1, index), 0, 0);
                node.onCall(new LedgerCall(0, true, read), nonceAnswers::add);
              }
              Call cached = new Call.Read(wallet, null, 0, 10);
              node.onCall(new LedgerCall(0, true, cached), cachedAnswers::add);
            });
    scenario.simulation.runBlocks(0.5);

    assertThat(nonceAnswers.getFirst())
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code()).isEqualTo(ProblemCode.OVERLOADED));
    assertThat(cachedAnswers).singleElement().isInstanceOf(Answer.WalletPage.class);
  }

  @Test
  @EnabledIfSystemProperty(
      named = "simulator.large",
      matches = "true",
      disabledReason = "takes a minute and 4 GiB")
  void backlogOfEveryOtherLedgerDeposesNobody() {
    Scenario scenario = new Scenario(createTopology(13), 1);
    scenario.world.removeWorkLimits();
    scenario.world.getRowPool().setCapacity(1 << 16);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.faults.slowDisk(0, 0, 6);
    scenario.world.getNode(0).setDiskBytesPerBlock(25_000_000);
    scenario.faults.pauseNode(0, 0.1);
    for (int round = 0; round < 4; round++) {
      for (int source = 1; source < scenario.world.getLedgerCount(); source++) {
        submitTransfers(scenario, source, 0, 2400);
      }
      scenario.simulation.runBlocks(0.004);
    }
    scenario.simulation.runBlocks(6);
    scenario.finishScenario();

    assertThat(proposals)
        .anyMatch(propose -> EntryChecks.isMostlyFull(propose.update().body().entries()));
    // Its first sync also holds what it wrote as a member of the sources, which is a stall.
    assertThat(scenario.listOutcomes()).allMatch(outcome -> outcome.verdict() == Verdict.BLAMELESS);
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  private static Topology createTopology(int operatorCount) {
    return Topology.createTopology(operatorCount, 5).withEncoding(false);
  }

  /** Submits transfers once, from wallets that neither retry nor escalate. */
  private static void submitTransfers(Scenario scenario, int source, int destination, int count) {
    Address recipient = scenario.wallets.getAddress(destination, 1);
    for (int index = 0; index < count; index++) {
      SignedRequest request =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(source, index % Topology.WALLETS_PER_LEDGER),
              new Action.Transfer(recipient, 1, 10, LONG_MEMO),
              Limits.MAX_EXPIRY_BLOCKS / 2);
      scenario
          .world
          .getNode(source)
          .postInput(
              node ->
                  node.onCall(new LedgerCall(source, false, new Call.Submit(request)), _ -> {}));
    }
  }
}
