package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.ExpectedViolation.expectViolation;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The largest dishonest minority of ledger 0 signs one update of a backlog per block, and sends no
 * heartbeat, accusation or report. A credit waits behind that backlog.
 */
class LateSignaturesTest {
  private static final int SOURCE = 6;
  private static final int HONEST_MEMBER = 1;
  private static final int BACKLOG_UPDATE_COUNT = 10;

  @ParameterizedTest
  @CsvSource({"3, PREVOTE", "5, VOTE", "7, VOTE"})
  void transferEndsInTimeWhileAnHonestMemberIsDown(int quorumSize, Attestation.Kind kind) {
    Scenario scenario = createScenario(quorumSize, kind);
    scenario.faults.crashNode(HONEST_MEMBER, Scenario.UNTIL_HEALED);
    scenario.sendPayment(SOURCE, 0, 100);

    expectViolation(
        "late-transfer-in-random-seeds", "Atomicity", () -> scenario.simulation.runBlocks(6));
    assertThat(scenario.findTakeover()).isNull();
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, PREVOTE", "5, VOTE", "7, VOTE"})
  void runningHonestMajorityFreezesTheLedgerAndCompletesTheTransfer(
      int quorumSize, Attestation.Kind kind) {
    Scenario scenario = createScenario(quorumSize, kind);
    SimulatedRequest payment = scenario.sendPayment(SOURCE, 0, 100);

    scenario.simulation.runUntil("a freeze", 2, () -> !scenario.listOutcomes().isEmpty());
    assertThat(scenario.awaitOutcome(payment, 30)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private static Scenario createScenario(int quorumSize, Attestation.Kind kind) {
    Scenario scenario = new Scenario(Topology.createTopology(20, quorumSize), 1);
    VotingPolicy.Schedule schedule =
        new VotingPolicy.Schedule(
            kind, VotingPolicy.Recipients.EVERYONE, Audience.EVERYONE, EventLoop.BLOCK_MICROS);
    Rule dropRule =
        new Rule(
            Rule.Effect.DROP,
            List.of(PeerMessage.Status.class, PeerMessage.Accuse.class, PeerMessage.Reports.class),
            Audience.EVERYONE,
            EventLoop.BLOCK_MICROS,
            0,
            Long.MAX_VALUE,
            0);
    scenario.simulation.startCoalition(
        IntStream.rangeClosed(quorumSize / 2 + 2, quorumSize).boxed().toList(),
        ledger -> ledger == 0,
        new Strategy(
            true,
            false,
            0,
            new VotingPolicy(List.of(schedule), false),
            null,
            List.of(
                dropRule,
                ScriptedLeader.createRule(Rule.Effect.IGNORE, 1, PeerMessage.Accuse.class))));
    for (int index = 0; index < BACKLOG_UPDATE_COUNT; index++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.001);
    }
    return scenario;
  }
}
