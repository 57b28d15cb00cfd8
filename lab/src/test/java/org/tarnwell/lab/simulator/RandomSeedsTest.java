package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.replication.message.PeerMessage;

class RandomSeedsTest {
  private static final int SEED_COUNT = 300;
  private static final int THREAD_COUNT =
      Math.max(2, Runtime.getRuntime().availableProcessors() / 4);

  @Test
  void randomFaultsBreakNoInvariantAndReachEveryCoveragePoint() throws InterruptedException {
    SeedRunner.Summary summary =
        new SeedRunner(SeedKind.FAULTS, 5, _ -> {}).runSeeds(1, SEED_COUNT, THREAD_COUNT);

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.coveragePoints())
        .allSatisfy((name, seedCount) -> assertThat(seedCount).as(name).isPositive());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void seedReplaysIdentically(long seed) {
    assertThat(createFingerprint(seed)).isEqualTo(createFingerprint(seed));
  }

  /** The seeds above draw this attack too rarely to find an endorsement of a spliced fork. */
  @Test
  void splicedForkIsNeverEndorsed() {
    for (long seed = 1; seed <= 30; seed++) {
      Scenario scenario = new Scenario(Topology.createTopology(10, 5).withEncoding(false), seed);
      new RandomAttacks(scenario.simulation).spliceFork(scenario.getEpoch());
      scenario.simulation.getTraffic().scheduleBurst(0);

      TakeoverOutcome outcome = scenario.awaitOutcome();

      assertThat(scenario.simulation.getInvariants().getDurability().isCommitted(outcome.base()))
          .as("seed=%d", seed)
          .isTrue();
    }
  }

  /** A takeover removes a leader and cancels its pending epoch, while its timer is still set. */
  @ParameterizedTest
  @ValueSource(longs = {2_023_846, 2_074_556})
  void removedLeaderSurvivesItsTimer(long seed) {
    assertThatNoException().isThrownBy(() -> Simulation.createSimulation(seed).runRandomFaults());
  }

  /** A selection awaits the members of a peer ledger whose own declaration could lose commits. */
  @ParameterizedTest
  @ValueSource(longs = {71_000_157, 73_000_931})
  void runbookEndsARecoveryBesideAPeerLedgerThatStaysFrozen(long seed) {
    assertThatNoException().isThrownBy(() -> Simulation.createSimulation(seed).runRandomFaults());
  }

  /** Node 2 has lost its state of ledger 1, which does not excuse its silence about ledger 0. */
  @Test
  void runbookDoesNotHideAnHonestHoldersMissingOffer() {
    Simulation simulation = Simulation.createSimulation(71_000_157);
    simulation
        .getWorld()
        .getNetwork()
        .getDropFilters()
        .add(
            (sender, _, message) ->
                sender == 2 && message.ledger() == 0 && message instanceof PeerMessage.Offered);

    assertThatThrownBy(simulation::runRandomFaults)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContainingAll("FreezesEnd", "ledger=0 is in epoch=1");
  }

  /** In seed 1647, a lottery winner exits at each start. */
  @Test
  void regressionSeedKeepsEveryPromise() {
    assertThatNoException().isThrownBy(() -> Simulation.createSimulation(1647).runRandomFaults());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void networkWithoutFaultsKeepsEveryEpoch(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.simulation.getTraffic().scheduleOperations(200, 8);
    scenario.simulation.runBlocks(10);
    scenario.finishScenario();

    for (int ledger = 0; ledger < scenario.world.getLedgerCount(); ledger++) {
      assertThat(scenario.world.getChain().getLedger(ledger).nextEpoch()).isEqualTo(2);
    }
    assertThat(scenario.simulation.getOutcomes()).isEmpty();
  }

  private static List<Object> createFingerprint(long seed) {
    Simulation simulation = Simulation.createSimulation(seed);
    simulation.runRandomFaults();
    return List.of(
        simulation.getWorld().getLoop().getScheduledCount(),
        simulation.getInvariants().getDurability().getCommittedHead(0));
  }
}
