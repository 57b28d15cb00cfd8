package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Operator 0 is the only Byzantine node, and aims valid updates of ledger 0 at an honest ledger.
 */
class ChannelScenariosTest {
  private static final int HONEST_LEDGER = 1;

  private static ScriptedLeader createLeader() {
    // The script's own node believes that it is kept from the lead, and would ask for a new epoch.
    Rule noRenewal = ScriptedLeader.createRule(Rule.Effect.DROP, 0, Transaction.RequestEpoch.class);
    ScriptedLeader leader =
        new ScriptedLeader(
            Topology.createTopology(5).withEncoding(false), 1, List.of(0), null, noRenewal);
    leader.prepareBulk();
    return leader;
  }

  /** 25,791 headers and a full channel of long memos would leave 320 bytes of an update. */
  @ParameterizedTest
  @ValueSource(ints = {Limits.MAX_PROOF_ANCESTORS, 25_791})
  void paddedDeliveryNeitherDeposesTheDestinationNorBlocksOthers(int ancestorCount) {
    ScriptedLeader leader = createLeader();
    Scenario scenario = leader.scenario;
    List<String> events = scenario.recordEvents(ledger -> ledger == HONEST_LEDGER);
    // The padded proof must arrive before any that the source's members send.
    SimulatedNetwork.MessageFilter filter =
        (_, _, message) ->
            Scenario.isDelivery(message) || message instanceof PeerMessage.ChannelNotice;
    scenario.world.getNetwork().getDropFilters().add(filter);
    Execution credits =
        leader.commitRefundableCredits(
            HONEST_LEDGER, Limits.MAX_CHANNEL_BACKLOG, ScriptedLeader.LONG_MEMO);
    for (int index = 1; index <= ancestorCount; index++) {
      leader.branch.proposeUpdate(List.of());
      if (index % Limits.MAX_UNCERTIFIED_UPDATES == 0 || index == ancestorCount) {
        leader.awaitCertificate();
      }
    }
    PeerMessage.Deliver padded = leader.branch.listOutboundDeliveries(credits).getFirst();
    assertThat(padded.delivery().proof().header().ancestors()).hasSize(ancestorCount);
    scenario.world.getNode(HONEST_LEDGER).addSyncDelayMicros(30_000);
    startEscalations(leader);
    scenario.simulation.runBlocks(0.1);
    scenario
        .world
        .getChain()
        .listParticipants(HONEST_LEDGER)
        .forEach(node -> scenario.injectMessage(0, node, padded));
    scenario.simulation.runBlocks(0.02);
    scenario.world.getNetwork().getDropFilters().remove(filter);

    SimulatedRequest unrelated = scenario.sendPayment(2, HONEST_LEDGER, 100);
    leader.runBlocks(3);
    assertThat(unrelated.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(unrelated.getWaitMicros()).isLessThan(EventLoop.BLOCK_MICROS / 10);
    assertThat(events).doesNotContain("accusation", "freeze", "escalation_overdue");
    assertThat(leader.branch.getState().getInboundSequence(HONEST_LEDGER))
        .as("refunds")
        .isGreaterThanOrEqualTo(Limits.MAX_CHANNEL_BACKLOG);
  }

  /** Any wallet may escalate. An Open of an open wallet is rejected, and costs no fee. */
  private static void startEscalations(ScriptedLeader leader) {
    Scenario scenario = leader.scenario;
    List<Integer> members = scenario.world.getChain().getCurrentEpoch(HONEST_LEDGER).listMembers();
    Address wallet = scenario.wallets.getAddress(HONEST_LEDGER, 2);
    leader.coalition.repeatTask(
        3500,
        () -> {
          Call call = new Call.Submit(scenario.wallets.signRequest(wallet, new Action.Open(), 30));
          scenario
              .world
              .getNode(scenario.world.drawElement(members))
              .receiveCall(new LedgerCall(HONEST_LEDGER, true, call), _ -> {});
          return true;
        });
  }

  @Test
  void largeDeliveriesAreAcknowledgedWithoutWaitingForATick() {
    ScriptedLeader leader = createLeader();
    Address payee = leader.scenario.wallets.getAddress(HONEST_LEDGER, 2);
    for (int round = 1; round <= 4; round++) {
      leader.deliverOutbound(leader.commitCredits(payee, Limits.MAX_UPDATE_ENTRIES, ""));
      leader.scenario.simulation.runBlocks(0.02);
      assertThat(leader.simulation.findReplica(HONEST_LEDGER, HONEST_LEDGER).channelBacklog())
          .as("acknowledgements")
          .isEqualTo(round);
    }
  }

  /** 27 blocks are fewer than those after which the ledger acknowledges by itself. */
  @Test
  void unacknowledgedRefundsDoNotBlockPaymentsFromAnHonestLedger() {
    ScriptedLeader leader = createLeader();
    for (int round = 0; round < 2; round++) {
      leader.deliverOutbound(
          leader.commitRefundableCredits(HONEST_LEDGER, Limits.MAX_CHANNEL_BACKLOG, ""));
      leader.runBlocks(1);
      assertThat(leader.simulation.findReplica(HONEST_LEDGER, HONEST_LEDGER).channelBacklog())
          .isGreaterThanOrEqualTo(Limits.MAX_CHANNEL_BACKLOG);
      SimulatedRequest payment = leader.scenario.sendPayment(HONEST_LEDGER, 0, 100);
      leader.runBlocks(1);
      assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
      leader.runBlocks(25);
    }
    assertThat(leader.events).doesNotContain("accusation", "freeze", "invalid_update");
  }
}
