package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.protocol.Limits;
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

  /** A payment to ledger 0, whose prevotes and push are recorded and dropped. */
  private static final class InterceptedPayment {
    final Scenario scenario = new Scenario(5, 1);
    final Map<Integer, PeerMessage.DirectPrevote> prevotes = new TreeMap<>();
    final List<PeerMessage> pushes = new ArrayList<>();
    final int carrier;
    final int otherMember;
    private final long initialBalance;

    InterceptedPayment() {
      scenario.awaitOutcome(scenario.sendPayment(DESTINATION, 0, 1), 1);
      scenario.simulation.runBlocks(0.01);
      initialBalance = scenario.getBalance(0);
      scenario.dropMessages(
          (sender, _, message) -> {
            if (message instanceof PeerMessage.DirectPrevote prevote) {
              prevotes.put(sender, prevote);
            } else if (message instanceof PeerMessage.Deliver) {
              pushes.add(message);
            }
            return Scenario.isDelivery(message);
          });
      scenario.sendPayment(DESTINATION, 0, 100);
      scenario.simulation.runBlocks(0.01);
      carrier = findMember(true);
      otherMember = findMember(false);
    }

    private int findMember(boolean hasRun) {
      return prevotes.keySet().stream()
          .filter(member -> (prevotes.get(member).run() != null) == hasRun)
          .findFirst()
          .orElseThrow();
    }

    /** Returns the prevote of member, with a copy of the carrier's run that has another credit. */
    PeerMessage.DirectPrevote forgeRun(int member, long amount, String memo) {
      ChannelRun run = Objects.requireNonNull(prevotes.get(carrier).run());
      ChannelMessage last = run.messages().getLast();
      ChannelMessage.Credit credit = (ChannelMessage.Credit) last.payload();
      ChannelMessage forged =
          new ChannelMessage(
              last.sequence(),
              last.acknowledged(),
              new ChannelMessage.Credit(
                  credit.sender(), credit.recipient(), credit.id(), amount, memo));
      PeerMessage.DirectPrevote prevote = prevotes.get(member);
      return new PeerMessage.DirectPrevote(
          prevote.ledger(),
          prevote.update(),
          prevote.signature(),
          prevote.tags(),
          new ChannelRun(List.of(forged), run.head(), run.path(), run.header()));
    }

    PeerMessage.DirectPrevote forgeSignature(int member) {
      PeerMessage.DirectPrevote prevote = prevotes.get(member);
      return new PeerMessage.DirectPrevote(
          prevote.ledger(),
          prevote.update(),
          Signature.wrapArray(new byte[Signature.LENGTH]),
          prevote.tags(),
          prevote.run());
    }

    void injectPrevotes() {
      prevotes.forEach((member, prevote) -> scenario.injectMessage(member, 0, prevote));
    }

    void assertCreditedAmount(long expectedAmount) {
      scenario.simulation.runBlocks(0.01);
      assertThat(scenario.getBalance(0) - initialBalance).isEqualTo(expectedAmount);
      scenario.finishScenario();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "signature", "messages", "sender"})
  void forgedPrevoteCreditsNothing(String forgedPart) {
    InterceptedPayment payment = new InterceptedPayment();
    int carrier = payment.carrier;
    switch (forgedPart) {
      case "signature" -> payment.prevotes.put(carrier, payment.forgeSignature(carrier));
      case "messages" -> payment.prevotes.put(carrier, payment.forgeRun(carrier, 999, ""));
      case "sender" -> payment.prevotes.put(DESTINATION, payment.prevotes.remove(carrier));
      default -> {}
    }
    payment.injectPrevotes();
    payment.assertCreditedAmount(forgedPart.equals("none") ? 100 : 0);
  }

  /** A held run would replace the carrier's, and each could fill a frame of 32 MiB. */
  @Test
  void runWithAnOversizedMemoIsNotHeld() {
    InterceptedPayment payment = new InterceptedPayment();
    PeerMessage oversized =
        payment.forgeRun(payment.otherMember, 100, "m".repeat(Limits.MAX_MEMO_BYTES + 1));
    payment.scenario.injectMessage(payment.carrier, 0, payment.prevotes.remove(payment.carrier));
    payment.scenario.injectMessage(payment.otherMember, 0, oversized);
    payment.injectPrevotes();
    payment.assertCreditedAmount(100);
  }

  /** The carrier may also lead the source, or time the destination's leader on its delivery. */
  @Test
  void forgedPrevoteDisplacesNoDeliveryOfTheCarrier() {
    InterceptedPayment payment = new InterceptedPayment();
    payment.prevotes.put(payment.otherMember, payment.forgeSignature(payment.otherMember));
    payment
        .scenario
        .world
        .getNode(0)
        .postInput(
            node -> {
              node.onPeerMessage(payment.carrier, payment.pushes.getFirst());
              payment.prevotes.forEach(node::onPeerMessage);
            });
    payment.assertCreditedAmount(100);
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
