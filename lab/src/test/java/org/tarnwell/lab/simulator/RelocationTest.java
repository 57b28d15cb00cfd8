package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Chain;

/** Ledger 0 outgrows all its members, and the newcomers cannot copy its history yet. */
class RelocationTest {
  private static final int MIN_POOL_SIZE = 2;

  /** A ledger starts with 4 wallets, and needs class 1 above a quarter of this. */
  private static final int SMALL_ENTRY_COUNT = 80;

  private static Scenario startRelocation(int memberCount) {
    int operatorCount = 1 + 2 * memberCount + MIN_POOL_SIZE;
    Scenario scenario = new Scenario(Topology.createTopology(operatorCount, memberCount), 1);
    Chain chain = scenario.world.getChain().getState();
    CapacitySettings settings =
        new CapacitySettings(
            new CapacityPolicy(
                List.of(new Load(1000, SMALL_ENTRY_COUNT), new Load(1000, 10_000)),
                MIN_POOL_SIZE,
                3),
            IntStream.range(memberCount + 1, operatorCount)
                .mapToObj(
                    id -> new OperatorClass(scenario.world.getChain().getOperator(id).key(), 1))
                .toList(),
            List.of());
    assertThat(chain.submitTransaction(chain.createCapacityChange(settings))).isNull();
    scenario.simulation.runBlocks(3);
    assertThat(scenario.world.getChain().getLedger(0).pendingEpoch()).isZero();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    for (int count = 0; count < 8; count++) {
      completePayment(scenario);
    }
    scenario.simulation.runUntil(
        "a pending epoch", 3, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    return scenario;
  }

  private static void completePayment(Scenario scenario) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oldMembersServeUntilTheNewOnesHoldTheHistory(int memberCount) {
    Scenario scenario = startRelocation(memberCount);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    List<PeerMessage.NewView> views = scenario.recordMessages(PeerMessage.NewView.class);
    for (int count = 0; count < 25; count++) {
      completePayment(scenario);
      scenario.simulation.runBlocks(1);
    }
    assertThat(scenario.getEpoch().epoch()).isOne();

    scenario.world.getNetwork().getDropFilters().clear();
    for (int count = 0; count < 50; count++) {
      completePayment(scenario);
      scenario.simulation.runBlocks(0.1);
    }

    assertThat(scenario.listMembers()).allMatch(member -> member > memberCount);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(accusations).isEmpty();
    assertThat(views).isEmpty();
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void deathOfAnOldMemberEndsTheWait(int memberCount) {
    Scenario scenario = startRelocation(memberCount);
    scenario.simulation.runBlocks(12);
    scenario.faults.killNode(1, Scenario.UNTIL_HEALED);

    scenario.simulation.runUntil(
        "the new members", 10, () -> scenario.getEpoch().findSeat(1) == null);

    assertThat(scenario.listMembers()).allMatch(member -> member > memberCount);
    scenario.finishScenario();
  }

  private static List<Integer> listNewcomers(Scenario scenario) {
    SimulatedChain chain = scenario.world.getChain();
    return chain.getEpoch(0, chain.getLedger(0).pendingEpoch()).listMembers();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void restartOfEveryProcessKeepsTheWait(int memberCount) {
    Scenario scenario = startRelocation(memberCount);
    List<Integer> newcomers = listNewcomers(scenario);
    scenario.simulation.runBlocks(12);

    scenario.faults.crashChain(1);
    scenario.world.getNodes().forEach(node -> scenario.faults.crashNode(node.getId(), 0.5));
    scenario.simulation.runBlocks(12);

    completePayment(scenario);
    assertThat(scenario.getEpoch().epoch()).isOne();
    scenario.finishScenario();
    scenario.simulation.runUntil("a handover", 5, () -> scenario.listMembers().equals(newcomers));
  }

  /** Only the old participants hold the history, for longer than they would otherwise keep it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void freezeBesideFalseReportsMovesTheLedgerAndKeepsItsHistory(int memberCount) {
    Scenario scenario = startRelocation(memberCount);
    List<Integer> newcomers = listNewcomers(scenario);
    scenario.corruptNodes(
        scenario.listMembers().subList(0, memberCount / 2), Behavior.FALSE_REPORT);

    scenario.freezeLedger(0);
    scenario.awaitOutcome();

    assertThat(scenario.listMembers()).isEqualTo(newcomers);
    scenario.simulation.runBlocks(45);
    assertThat(newcomers).anyMatch(member -> scenario.getReplica(member).backfillHeight() > 0);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void renewalByOneNewcomerEndsTheWaitAndRedrawsNoSeat(int memberCount) {
    Scenario scenario = startRelocation(memberCount);
    List<Integer> newcomers = listNewcomers(scenario);
    int signer = newcomers.getFirst();
    EpochRequest request =
        new EpochRequest(
            0,
            scenario.world.getChain().getLedger(0).pendingEpoch(),
            signer,
            EpochRequest.Kind.RENEW);
    Transaction renewal =
        new Transaction.RequestEpoch(
            request, scenario.world.getNode(signer).getSigner().signRecord(request));

    assertThat(scenario.world.getChain().getState().submitTransaction(renewal)).isNull();

    scenario.simulation.runUntil("a handover", 14, () -> scenario.getEpoch().epoch() > 1);
    assertThat(scenario.listMembers()).isEqualTo(newcomers);
    scenario.finishScenario();
  }
}
