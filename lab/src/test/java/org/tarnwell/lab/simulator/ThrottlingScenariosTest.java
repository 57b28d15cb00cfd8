package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.coalition.LeadingPolicy;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.message.PeerMessage;

/** Dishonest participants that slow a ledger down and stay below every timeout. */
class ThrottlingScenariosTest {
  private static final int CENSORSHIP_BLOCKS = 3;
  private static final int FLOOD_READS = 3 * Escalations.MAX_OPEN;

  @Test
  void requestIsDecidedWhileAFewAddressesFillTheEscalationSlots() {
    for (int addressCount : new int[] {1, 2, 8}) {
      assertThat(runCensoredPayment(FLOOD_READS, addressCount))
          .as("addressCount=%d", addressCount)
          .isEqualTo(SimulatedRequest.State.COMPLETED);
    }
  }

  /** Each read has its own address, so the reads also fill the queue for the slots. */
  @Test
  void requestIsDecidedWhileACensorFillsTheEscalationSlots() {
    assertThat(runCensoredPayment(0, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    SimulatedRequest.State state = runCensoredPayment(FLOOD_READS, FLOOD_READS);

    expectFailure(
        "j29-full-escalation-slots",
        () -> assertThat(state).isEqualTo(SimulatedRequest.State.COMPLETED));
  }

  /** The operator serves reads and no request, and replaces each read that a member answers. */
  private static SimulatedRequest.State runCensoredPayment(int readCount, int addressCount) {
    Scenario scenario = new Scenario(5, 1);
    scenario.world.removeWorkLimits();
    scenario.simulation.startCoalition(
        List.of(0),
        ledger -> ledger == 0,
        ScriptedLeader.createStrategy(0.3, 0, EnumSet.of(LeadingPolicy.Omission.REQUESTS), null));
    scenario.simulation.runBlocks(0.5);
    for (int member : scenario.listMembers()) {
      IntStream.range(0, readCount)
          .forEach(index -> repeatEscalatedRead(scenario, member, index % addressCount));
    }
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(CENSORSHIP_BLOCKS);
    return payment.getState();
  }

  private static void repeatEscalatedRead(Scenario scenario, int member, int address) {
    UUID nonce = new UUID(member, scenario.world.getRandom().nextLong());
    Call read = new Call.Read(scenario.wallets.getAddress(0, 2).key(), nonce, 0, 0);
    scenario
        .world
        .getNode(member)
        .receiveCall(
            address,
            new LedgerCall(0, true, read),
            answer ->
                scenario
                    .world
                    .getLoop()
                    .scheduleTask(
                        answer instanceof Answer.Problem ? 10_000 : 0,
                        () -> repeatEscalatedRead(scenario, member, address)));
  }

  @Test
  void burstOfTransfersIsDecidedDespiteFalsePauses() {
    assertThat(countOpenTransfers(false)).isZero();
    long openCount = countOpenTransfers(true);

    expectFailure("j30-false-overload", () -> assertThat(openCount).isZero());
  }

  private static long countOpenTransfers(boolean isPaused) {
    Scenario scenario = new Scenario(Topology.createTopology(8, 3).withEncoding(false), 1);
    scenario.world.removeWorkLimits();
    scenario.corruptNodes(List.of(0));
    List<SimulatedRequest> payments = new ArrayList<>();
    for (int tick = 0; tick <= 10 * CENSORSHIP_BLOCKS; tick++) {
      if (isPaused) {
        scenario.injectMessage(0, 4, new PeerMessage.ChannelRate(4, 0, 0));
      }
      scenario.simulation.runBlocks(0.1);
      if (tick == 0) {
        IntStream.range(0, 600).forEach(_ -> payments.add(scenario.sendPayment(4, 0, 1)));
      }
    }
    return payments.stream().filter(payment -> !payment.isFinal()).count();
  }

  /** The operator and a majority of the members answer at once. */
  @Test
  void minorityThatVotesLateIsReplacedOrBypassed() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    scenario.simulation.startCoalition(
        List.of(1, 2),
        ledger -> ledger == 0,
        new Strategy(
            true,
            false,
            0,
            null,
            null,
            List.of(
                ScriptedLeader.createRule(
                    Rule.Effect.DELAY,
                    0.7,
                    PeerMessage.Attest.class,
                    PeerMessage.Certified.class))));
    scenario.simulation.runBlocks(20);
    SimulatedRequest payment = scenario.payLocally();
    assertThat(scenario.awaitOutcome(payment, 2)).isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j31-slow-minority", () -> assertThat(payment.getWaitMicros()).isLessThan(2_000_000));
  }

  /** The successor of a dead member of 3 ignores the ledger's data, and so seems to be syncing. */
  @Test
  void newcomerThatNeverSyncsIsReplacedInSixBlocks() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 3), 1);
    scenario.faults.terminateNode(3);
    scenario.simulation.runUntil("a newcomer", 8, () -> !scenario.listMembers().contains(3));
    int newcomer =
        scenario.listMembers().stream().filter(member -> member > 3).findFirst().orElseThrow();
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == newcomer
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.SnapshotChunk));
    scenario.corruptNodes(List.of(newcomer));
    SimulatedRequest payment = scenario.payLocally();
    assertThat(scenario.awaitOutcome(payment, 20)).isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j31-slow-minority",
        () -> assertThat(payment.getWaitMicros()).isLessThan(EventLoop.convertBlocksToMicros(6)));
  }
}
