package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** The rotations that follow one conviction. The convicted operator sits on ledgers 0 to 4. */
class RotationScenariosTest {
  private static final int QUORUM_SIZE = 5;
  private static final int CONVICTED_OPERATOR = 5;
  private static final long TICK_MICROS = EventLoop.BLOCK_MICROS / NodeContext.TICKS_PER_BLOCK;

  @Test
  void newcomersFetchSnapshotsInDifferentTicks() {
    Scenario scenario = new Scenario(QUORUM_SIZE, 1);
    Map<Integer, Long> firstTickByLedger = new HashMap<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (message instanceof PeerMessage.FetchSnapshot
                    && message.ledger() < CONVICTED_OPERATOR) {
                  firstTickByLedger.putIfAbsent(
                      message.ledger(), scenario.world.getLoop().getTimeMicros() / TICK_MICROS);
                }
              }
            });
    convictOperator(scenario, Behavior.EQUIVOCATE);
    scenario.simulation.runBlocks(2);

    assertThat(firstTickByLedger).hasSize(QUORUM_SIZE);
    assertThat(
            firstTickByLedger.values().stream()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values())
        .allMatch(ledgerCount -> ledgerCount <= 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rotationsEndTwoBlocksAfterTheConvictionWithoutPause(long seed) {
    Scenario scenario = new Scenario(QUORUM_SIZE, seed);
    convictOperator(scenario, Behavior.EQUIVOCATE);
    long endHeight = scenario.world.getChain().getHeight() + 2;
    while (scenario.world.getChain().getHeight() < endHeight) {
      List<SimulatedRequest> requests =
          IntStream.range(0, QUORUM_SIZE)
              .mapToObj(ledger -> scenario.sendPayment(ledger, (ledger + 1) % QUORUM_SIZE, 1))
              .toList();
      scenario.simulation.runBlocks(0.01);
      assertThat(requests)
          .allMatch(request -> request.getState() == SimulatedRequest.State.COMPLETED);
    }

    for (int ledger = 0; ledger < QUORUM_SIZE; ledger++) {
      assertThat(scenario.world.getChain().getCurrentEpoch(ledger).listMembers())
          .hasSize(QUORUM_SIZE)
          .doesNotContain(CONVICTED_OPERATOR);
    }
  }

  @Test
  void convictedMemberCannotForceTheLockedPath() {
    Scenario scenario = new Scenario(QUORUM_SIZE, 1);
    convictOperator(scenario, Behavior.EQUIVOCATE, Behavior.DOUBLE_VOTE);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    for (int round = 0; round < 20; round++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.03);
    }

    assertThat(attestations)
        .map(PeerMessage.Attest::attestation)
        .filteredOn(
            signed ->
                signed.signer() != CONVICTED_OPERATOR && signed.attestation().update().epoch() == 1)
        .map(signed -> signed.attestation().kind())
        .containsOnly(Attestation.Kind.PREVOTE);
    scenario.finishScenario();
  }

  private static void convictOperator(Scenario scenario, Behavior... behaviors) {
    scenario.faults.corruptNode(CONVICTED_OPERATOR, List.of(behaviors), _ -> true);
    scenario.simulation.runUntil(
        "the conviction", 3, () -> scenario.isConvicted(CONVICTED_OPERATOR));
  }
}
