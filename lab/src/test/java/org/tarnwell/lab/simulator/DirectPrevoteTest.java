package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.replication.message.ChannelRun;
import org.tarnwell.replication.message.PeerMessage;

/** The certificates that a destination's leader assembles from the source's prevotes. */
class DirectPrevoteTest {
  private static final int DESTINATION = 6;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void transferTakesEightTrips(int quorumSize) {
    LatencyNetwork network = new LatencyNetwork(quorumSize);
    network.measureWaits(5, 2_000_000);
    network.messageCounts.clear();
    long[] waits = network.measureWaits(5, 2_000_000);

    assertThat(waits[waits.length / 2] * 1000 / LatencyNetwork.TRIP_MICROS).isEqualTo(8);
    assertThat(network.messageCounts).containsKey("ProposalTags").doesNotContainKey("ChannelPull");
  }

  /** No participant of the source sees the certificate that the destination has credited. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void freezeKeepsADebitThatOnlyTheDestinationSawCommitted(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    long balance = scenario.getBalance(DESTINATION);
    long certifiedHeight = scenario.getReplica(0).certifiedHeight();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Attest);
    SimulatedRequest payment = scenario.sendPayment(0, DESTINATION, 100);
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getBalance(DESTINATION)).isEqualTo(balance + 100);
    assertThat(scenario.getReplica(0).certifiedHeight()).isEqualTo(certifiedHeight);

    scenario.faults.crashNode(0, 3);
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    scenario.finishScenario();
    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "signature", "messages", "sender"})
  void forgedPrevoteCreditsNothing(String forgedPart) {
    Scenario scenario = new Scenario(5, 1);
    scenario.awaitOutcome(scenario.sendPayment(DESTINATION, 0, 1), 1);
    long balance = scenario.getBalance(0);
    List<Integer> senders = new ArrayList<>();
    List<PeerMessage.DirectPrevote> prevotes = new ArrayList<>();
    scenario.dropMessages(
        (sender, _, message) -> {
          if (message instanceof PeerMessage.DirectPrevote prevote) {
            senders.add(sender);
            prevotes.add(prevote);
          }
          return Scenario.isDelivery(message);
        });
    scenario.sendPayment(DESTINATION, 0, 100);
    scenario.simulation.runBlocks(0.01);

    for (int index = 0; index < prevotes.size(); index++) {
      PeerMessage.DirectPrevote prevote = prevotes.get(index);
      boolean isCarrier = prevote.run() != null;
      scenario.injectMessage(
          isCarrier && forgedPart.equals("sender") ? DESTINATION : senders.get(index),
          0,
          isCarrier ? forgePrevote(prevote, forgedPart) : prevote);
    }
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getBalance(0)).isEqualTo(balance + (forgedPart.equals("none") ? 100 : 0));
    scenario.finishScenario();
  }

  private static PeerMessage forgePrevote(PeerMessage.DirectPrevote prevote, String forgedPart) {
    ChannelRun run = Objects.requireNonNull(prevote.run());
    ChannelMessage last = run.messages().getLast();
    ChannelMessage.Credit credit = (ChannelMessage.Credit) last.payload();
    ChannelMessage inflated =
        new ChannelMessage(
            last.sequence(),
            last.acknowledged(),
            new ChannelMessage.Credit(credit.sender(), credit.recipient(), credit.id(), 999, ""));
    return new PeerMessage.DirectPrevote(
        prevote.ledger(),
        prevote.update(),
        forgedPart.equals("signature")
            ? Signature.wrapArray(new byte[Signature.LENGTH])
            : prevote.signature(),
        prevote.tags(),
        forgedPart.equals("messages")
            ? new ChannelRun(List.of(inflated), run.head(), run.path(), run.header())
            : run);
  }

  @Test
  void busyDestinationDeclinesPrevotesForThreeBlocks() {
    LatencyNetwork network = new LatencyNetwork(5);
    network.scenario.world.getNode(network.destination).setCpuCosts(new CpuCosts(3000, 0, 0));
    network.measureWaits(30, 4_000_000);
    assertThat(network.messageCounts).containsKey("DeclinePrevotes");

    network.scenario.world.getNode(network.destination).setCpuCosts(CpuCosts.ZERO);
    network.messageCounts.clear();
    network.measureWaits(5, 1_000_000);
    assertThat(network.messageCounts).doesNotContainKey("DirectPrevote");

    network.scenario.simulation.runBlocks(3);
    network.measureWaits(5, 1_000_000);
    assertThat(network.messageCounts).containsKey("DirectPrevote");
  }
}
