package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Outages in virtual time, from a fault until ledger 0 both pays and receives. Each test starts its
 * fault at several offsets within a block interval.
 */
class OutageScenariosTest {
  private static final List<Double> OFFSET_BLOCKS = List.of(0.05, 0.3, 0.48, 0.55, 0.8);

  @ParameterizedTest
  @EnumSource(names = {"FORGE_TRANSFER", "INFLATE_BALANCE", "EQUIVOCATE"})
  void fraudCostsTwoBlocks(Behavior behavior) {
    checkOutage(5, 2, scenario -> scenario.corruptNodes(List.of(0), behavior));
  }

  /** The reports miss the next block, and in some seeds the winner is on the losing fork. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void equivocationJustBeforeABlockCostsTwoBlocks(int quorumSize) {
    checkOutage(
        quorumSize,
        2,
        Collections.nCopies(12, 0.48),
        scenario -> scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE));
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 5", "7, 2"})
  void deadMemberIsRotatedOutWithoutPause(int quorumSize, int member) {
    Scenario scenario = new Scenario(quorumSize, member);
    scenario.faults.terminateNode(member);
    for (int round = 0; round < 80; round++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.125))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
    }

    assertThat(scenario.listMembers()).hasSize(quorumSize).doesNotContain(member);
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  private static void checkOutage(int quorumSize, double maxBlocks, Consumer<Scenario> fault) {
    checkOutage(quorumSize, maxBlocks, OFFSET_BLOCKS, fault);
  }

  private static void checkOutage(
      int quorumSize, double maxBlocks, List<Double> offsetBlocks, Consumer<Scenario> fault) {
    for (int index = 0; index < offsetBlocks.size(); index++) {
      Scenario scenario = new Scenario(quorumSize, index);
      scenario.simulation.runBlocks(offsetBlocks.get(index));
      fault.accept(scenario);

      long startMicros = scenario.world.getLoop().getTimeMicros();
      scenario.simulation.runUntil("a new epoch", maxBlocks, () -> scenario.getEpoch().epoch() > 1);
      // Operator 0 has no seat on ledger 1.
      int otherLedger = 1;
      List<SimulatedRequest> requests =
          List.of(scenario.sendPayment(0, otherLedger, 1), scenario.sendPayment(otherLedger, 0, 1));
      scenario.simulation.runUntil(
          "both payments",
          maxBlocks,
          () ->
              requests.stream()
                  .allMatch(request -> request.getState() == SimulatedRequest.State.COMPLETED));

      assertThat(scenario.world.getLoop().getTimeMicros() - startMicros)
          .isLessThanOrEqualTo(EventLoop.convertBlocksToMicros(maxBlocks));
      scenario.simulation.runUntil("a new operator", 5, () -> scenario.getEpoch().operator() != 0);
    }
  }

  @Test
  void memberThatMissedThousandsOfUpdatesReplacesItsStateWithASnapshot() {
    Scenario scenario = new Scenario(5, 1);
    scenario.world.removeWorkLimits();
    // Without the chain no rotation replaces the member meanwhile.
    scenario.faults.crashChain(100);
    boolean[] isWithheld = {true};
    scenario.dropMessages(
        (_, recipient, message) -> isWithheld[0] && recipient == 5 && message.ledger() == 0);
    while (scenario.getCommittedHead().height() < 4200) {
      scenario.wallets.readBalance(scenario.getWallet(0));
      scenario.simulation.runBlocks(0.0003);
    }
    long committedHeight = scenario.getCommittedHead().height();
    List<PeerMessage.SnapshotChunk> chunks =
        scenario.recordMessages(PeerMessage.SnapshotChunk.class);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    // Execution takes no virtual time, so fetched updates would close the gap before the next tick.
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 5 && message instanceof PeerMessage.Updates && chunks.isEmpty());
    isWithheld[0] = false;
    scenario.simulation.runBlocks(1);

    assertThat(chunks).isNotEmpty();
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(attestations)
        .map(PeerMessage.Attest::attestation)
        .anyMatch(
            signed ->
                signed.signer() == 5 && signed.attestation().update().height() > committedHeight);
    scenario.faults.crashNode(5, 0.1);
    scenario.finishScenario();
  }
}
