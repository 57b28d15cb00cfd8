package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.message.PeerMessage;

/** A ledger whose credits alone exceed its capacity limits its sources. A rate of 0 is a pause. */
class ChannelRateTest {
  @Test
  void onlyTheDestinationsLeaderPausesASourceAndOnlyBriefly() {
    Scenario scenario = new Scenario(5, 1);
    scenario.injectMessage(2, 1, new PeerMessage.ChannelRate(1, 0, 0));
    assertThat(countRefusals(scenario, 20)).isZero();
    scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 0));
    // A burst of four passes, and one more in the second that the others wait.
    assertThat(countRefusals(scenario, 20)).isEqualTo(15);
    scenario.simulation.runBlocks(0.36);
    assertThat(countRefusals(scenario, 20)).isZero();
  }

  @Test
  void falsePausesRefuseNothingOnAChannelOfOneTransferASecond() {
    Scenario scenario = new Scenario(5, 1);
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 0));
      submitTransfer(scenario, 1, answers);
      scenario.simulation.runBlocks(0.11);
    }
    assertThat(answers).hasSize(20).allMatch(Answer.Outcome.class::isInstance);
  }

  @Test
  void debitsAboveTheRateWaitForAboutASecond() {
    Scenario scenario = new Scenario(5, 1);
    scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 100));
    // The allowance is 4 debits, and those of 0.1 s before the burst and 1 to 1.25 s after it.
    assertThat(200 - countRefusals(scenario, 200)).isBetween(112L, 140L);
  }

  @Test
  void clientThatFloodsALimitedDestinationTakesNoOtherClientsShare() {
    Scenario scenario = new Scenario(5, 1);
    scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 40));
    List<Answer> floodAnswers = new ArrayList<>();
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      for (int index = 0; index < 20; index++) {
        submitTransfer(scenario, "flooding", 1, floodAnswers);
      }
      submitTransfer(scenario, "modest", 1, answers);
      scenario.simulation.runBlocks(0.01);
    }
    scenario.simulation.runBlocks(0.04);

    assertThat(answers).hasSize(30).allMatch(Answer.Outcome.class::isInstance);
    assertThat(floodAnswers).filteredOn(Answer.Outcome.class::isInstance).hasSizeBetween(80, 120);
  }

  @Test
  void floodOfSplitsStarvesNoTransferToTheSlowerDestination() {
    Scenario scenario = new Scenario(5, 1);
    List<Address> recipients = List.of(scenario.getWallet(0), scenario.getWallet(2));
    scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 40));
    scenario.injectMessage(2, 1, new PeerMessage.ChannelRate(1, 2, 13));
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      for (int index = 0; index < 10; index++) {
        Action action = new Action.Transfer(recipients.getFirst(), 1, 10, "");
        for (SignedRequest request :
            List.of(
                scenario.wallets.signRequest(scenario.getWallet(1), action, 30),
                scenario.wallets.signMultiTransfer(scenario.getWallet(1), recipients, 1, true))) {
          submitRequest(scenario, "flooding", request, new ArrayList<>());
        }
      }
      if (round % 4 == 3) {
        Action action = new Action.Transfer(recipients.getLast(), 1, 10, "");
        SignedRequest request = scenario.wallets.signRequest(scenario.getWallet(1), action, 30);
        submitRequest(scenario, "modest", request, answers);
      }
      scenario.simulation.runBlocks(0.01);
    }
    scenario.simulation.runBlocks(0.14);

    assertThat(answers).hasSize(5).allMatch(Answer.Outcome.class::isInstance);
  }

  @Test
  void splitToTwoLimitedDestinationsIsNotRefused() {
    Scenario scenario = new Scenario(5, 1);
    List<Address> recipients = List.of(scenario.getWallet(0), scenario.getWallet(2));
    scenario.injectMessage(0, 1, new PeerMessage.ChannelRate(1, 0, 40));
    scenario.injectMessage(2, 1, new PeerMessage.ChannelRate(1, 2, 13));
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      for (int index = 0; index < 20; index++) {
        Action action = new Action.Transfer(recipients.get(index % 2), 1, 10, "");
        SignedRequest request = scenario.wallets.signRequest(scenario.getWallet(1), action, 30);
        submitRequest(scenario, "flooding", request, new ArrayList<>());
      }
      if (round % 5 == 4) {
        SignedRequest split =
            scenario.wallets.signMultiTransfer(scenario.getWallet(1), recipients, 1, true);
        submitRequest(scenario, "modest", split, answers);
      }
      scenario.simulation.runBlocks(0.01);
    }
    scenario.simulation.runBlocks(0.04);

    assertThat(answers).hasSize(6).allMatch(Answer.Outcome.class::isInstance);
  }

  @Test
  void rateEndsASecondAfterItsSendersLead() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    scenario.injectMessage(6, 0, new PeerMessage.ChannelRate(0, 6, 0));
    scenario.simulation.runBlocks(0.01);
    scenario.faults.killNode(6, 1);
    scenario.simulation.runBlocks(0.25);
    List<SimulatedRequest> payments =
        Stream.generate(() -> scenario.sendPayment(0, 6, 1)).limit(20).toList();
    scenario.simulation.runBlocks(0.08);

    assertThat(payments).allMatch(SimulatedRequest::isFinal);
  }

  /** The leader of ledger 0 renews a false pause at every participant of the source. */
  @Test
  void falsePauseDoesNotHoldBackAnEscalatedTransfer() {
    Scenario scenario = new Scenario(5, 1);
    SimulatedRequest payment = null;
    for (int round = 0; round < 15; round++) {
      for (int node : scenario.world.getChain().listParticipants(1)) {
        scenario.injectMessage(0, node, new PeerMessage.ChannelRate(1, 0, 0));
      }
      // Other wallets use up the debits that a pause admits.
      for (int index = 0; index < 40; index++) {
        submitTransfer(scenario, 1, new ArrayList<>());
        scenario.simulation.runBlocks(0.005);
      }
      if (payment == null) {
        payment = scenario.sendPayment(1, 0, 1);
      }
    }

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void threeTimesTheCapacityInCreditsLeavesNoBacklogAndNoFreeze() {
    int ledgerCount = 12;
    Scenario scenario =
        new Scenario(
            Topology.createTopology(ledgerCount, 3).withEncoding(false),
            1,
            world -> world.getNode(0).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(4000)));
    List<Integer> sources = new ArrayList<>();
    for (int ledger = 1; ledger < ledgerCount; ledger++) {
      if (!scenario.world.getChain().listParticipants(ledger).contains(0)) {
        sources.add(ledger);
      }
    }
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.RequestView);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      for (int index = 0; index < 75; index++) {
        submitTransfer(scenario, sources.get(index % sources.size()), answers);
      }
      scenario.simulation.runBlocks(0.01);
    }
    scenario.awaitOutcome(scenario.sendPayment(sources.getFirst(), 0, 1), 1);
    scenario.finishScenario();

    assertThat(events).doesNotContain("suspicion", "accusation");
    assertThat(answers).anyMatch(Answer.Problem.class::isInstance);
    assertThat(answers.stream().filter(Answer.Outcome.class::isInstance).count())
        .isBetween(1750L, 3500L);
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @Test
  void fullQueueOfAStalledLedgerIsToldApartFromAnOverload() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 3), 1);
    scenario.simulation.runBlocks(0.5);
    scenario.faults.killNode(scenario.world.getChain().listParticipants(0).getLast(), 2);
    submitTransfer(scenario, 0, new ArrayList<>());
    scenario.simulation.runBlocks(0.4);
    List<Answer> answers = new ArrayList<>();
    for (int index = 0; index < 9000; index++) {
      submitTransfer(scenario, 0, answers);
    }
    scenario.simulation.runBlocks(0.01);

    assertThat(answers).isNotEmpty().containsOnly(Answer.Problem.STALLED_QUEUE);
  }

  /** Submits transferCount transfers at once from ledger 1, which takes 1.5 s. */
  private static long countRefusals(Scenario scenario, int transferCount) {
    List<Answer> answers = new ArrayList<>();
    scenario.simulation.runBlocks(0.01);
    for (int index = 0; index < transferCount; index++) {
      submitTransfer(scenario, 1, answers);
    }
    scenario.simulation.runBlocks(0.14);
    assertThat(answers).hasSize(transferCount);
    return answers.stream().filter(Answer.Problem.ABOVE_RATE::equals).count();
  }

  /** Submits a transfer to ledger 0 once, from a wallet that neither retries nor escalates. */
  private static void submitTransfer(Scenario scenario, int source, List<Answer> answers) {
    submitTransfer(scenario, NodeEvents.LOCAL_CLIENT, source, answers);
  }

  private static void submitTransfer(
      Scenario scenario, Object client, int source, List<Answer> answers) {
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(source),
            new Action.Transfer(scenario.getWallet(0), 1, 10, ""),
            Limits.MAX_EXPIRY_BLOCKS / 2);
    submitRequest(scenario, client, request, answers);
  }

  private static void submitRequest(
      Scenario scenario, Object client, SignedRequest request, List<Answer> answers) {
    int source = request.request().wallet().ledger();
    scenario
        .world
        .getNode(source)
        .postInput(
            node ->
                node.onCall(
                    client, new LedgerCall(source, false, new Call.Submit(request)), answers::add));
  }
}
