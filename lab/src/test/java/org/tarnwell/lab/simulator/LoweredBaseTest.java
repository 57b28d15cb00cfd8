package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.settlement.BaseSearch;

/** Ledgers whose base no node serves, until the administrator declares a lower one. */
class LoweredBaseTest {
  private static Scenario createScenario(int operatorCount, int quorumSize) {
    return Scenario.createWithLostCommits(Topology.createTopology(operatorCount, quorumSize), 1, 0);
  }

  private static UpdateId completePayment(Scenario scenario) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
    return scenario.getCommittedHead();
  }

  private static void killNode(Scenario scenario, int node) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).killNode();
  }

  private static void replaceDisk(
      Scenario scenario, int node, SimulatedDisk disk, boolean isRestored, double downBlocks) {
    killNode(scenario, node);
    scenario.world.getNode(node).replaceDisk(disk, isRestored);
    scenario
        .world
        .getLoop()
        .scheduleAfterBlocks(downBlocks, scenario.world.getNode(node)::startNode);
  }

  private static void restoreDisks(Scenario scenario, List<DiskImage> images) {
    images.forEach(
        image -> replaceDisk(scenario, image.node(), image.disk().createCopy(), true, 0.1));
  }

  private static UpdateId getBase(Scenario scenario) {
    return Objects.requireNonNull(scenario.getEpoch().start());
  }

  private static void assertResumes(Scenario scenario) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
    assertThat(IntStream.range(0, scenario.world.getNodes().size()))
        .noneMatch(scenario::isConvicted);
  }

  /** Member 1 never received the updates that the others' reports made the base. */
  @Test
  void ledgerResumesWithEveryPaymentAfterTheLossOfItsUncommittedBase() {
    Scenario scenario = createScenario(7, 3);
    List<DiskImage> images = IntStream.of(0, 2, 3).mapToObj(scenario.faults::captureDisk).toList();
    completePayment(scenario);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 1
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.Branch));
    scenario.dropMessages(
        (sender, _, message) -> sender == 1 && message instanceof PeerMessage.Reports);
    scenario.simulation.runBlocks(0.05);
    UpdateId committed = scenario.getCommittedHead();
    UpdateId lostBase = scenario.awaitOutcome().base();
    assertThat(lostBase.height()).isGreaterThan(committed.height());
    restoreDisks(scenario, images);
    scenario.world.getNetwork().getDropFilters().clear();
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    assertThat(getBase(scenario)).isEqualTo(lostBase);

    Runbook.declareBase(scenario, 0);

    assertThat(getBase(scenario)).isEqualTo(committed);
    assertResumes(scenario);
    assertMembersStateTheDeclaration(scenario);
  }

  private static void assertMembersStateTheDeclaration(Scenario scenario) {
    StatementTally tally = new StatementTally(scenario.getEpoch(), scenario.world.getVerifier());
    LedgerCall call = new LedgerCall(0, false, new Call.GetDeclaration());
    for (int member : scenario.listMembers()) {
      scenario
          .world
          .getNode(member)
          .postInput(
              events ->
                  events.onCall(call, answer -> tally.addAnswer((Answer.SignedStatement) answer)));
    }
    scenario.simulation.runBlocks(1);
    assertThat(tally.confirmsDeclaration(true, 0)).isTrue();
  }

  /**
   * The operator serves the updates before the damaged one, and moves its store aside at a
   * rollback.
   */
  @Test
  void ledgerResumesBelowALostUpdateAboveEverySnapshot() {
    Scenario scenario = createScenario(7, 3);
    completePayment(scenario);
    long lostHeight = completePayment(scenario).height();
    completePayment(scenario);
    scenario
        .world
        .getNode(0)
        .getDisk()
        .getDamagedKeys()
        .add(Bytes.wrapArray(Table.BODY.createKey(0, lostHeight)));
    for (int member : scenario.listMembers()) {
      replaceDisk(scenario, member, new SimulatedDisk(), false, 2);
    }
    scenario.simulation.runBlocks(5);
    Runbook.recoverLedgers(scenario);
    scenario.simulation.runBlocks(6);
    // Nobody can execute the unproven update that the operator offers after the damaged one.
    assertThat(Runbook.searchBase(scenario, 0).listAwaitedNodes()).containsExactly(0);
    SimulatedChain chain = scenario.world.getChain();
    chain.declareLost(
        chain.getState().createLedgerDeclaration(0, scenario.listMembers(), true),
        List.of(0),
        List.of());
    scenario.simulation.runBlocks(12);
    assertThat(Runbook.searchBase(scenario, 0).listObstacles())
        .singleElement()
        .asString()
        .startsWith("operator=0 stores updates");

    Runbook.declareBase(scenario, 0, 0);

    assertThat(getBase(scenario).height()).isEqualTo(lostHeight - 1);
    // Until it is removed, the status names the replaced store as the last copy of void payments.
    killNode(scenario, 0);
    scenario.world.getNode(0).getDisk().moveQuarantinedStores(new SimulatedDisk());
    scenario.world.getNode(0).startNode();
    assertResumes(scenario);
  }

  /** The holder returns as the deposed operator, or after the ledger has a new one. */
  @ParameterizedTest
  @CsvSource({"3,0", "3,15", "5,0", "5,15"})
  void returningHolderOfVoidUpdatesIsNotConvictedAndForksNothing(int quorumSize, int absentBlocks) {
    Scenario scenario = createScenario(12, quorumSize);
    List<DiskImage> images =
        scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 5), 2)).isEqualTo(State.COMPLETED);
    UpdateId voided = completePayment(scenario);
    scenario.simulation.runBlocks(2);
    killNode(scenario, 0);
    restoreDisks(scenario, images);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    assertThat(Runbook.searchBase(scenario, 0).listObstacles())
        .containsExactly("operator=0 does not answer, and may hold the base");
    Runbook.declareBase(scenario, 0, 0);
    UpdateId base = getBase(scenario);
    assertThat(base.height()).isLessThan(voided.height());

    scenario.simulation.runBlocks(absentBlocks);
    scenario.world.getNode(0).startNode();
    scenario.simulation.runBlocks(10);

    assertThat(scenario.world.getChain().getEpoch(0, 1).end()).isEqualTo(base);
    for (int node : scenario.world.getChain().listParticipants(0)) {
      LedgerLog.SignedHeader stored =
          new LedgerLog(scenario.world.getNode(node).getDisk(), 0).findHeader(voided.height());
      assertThat(Objects.requireNonNull(stored).header().epoch()).isGreaterThan(1);
    }
    assertResumes(scenario);
  }

  /** The backups predate a handover, whose epoch has since retired. */
  @Test
  void ledgerResumesFromBackupsOfARetiredEpoch() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0, 11);
    long balance = scenario.getBalance(0);
    List<DiskImage> images =
        IntStream.rangeClosed(0, 3).mapToObj(scenario.faults::captureDisk).toList();
    EpochRequest renewal = new EpochRequest(0, 1, 1, EpochRequest.Kind.RENEW);
    scenario
        .world
        .getChain()
        .submitTransaction(
            1,
            new Transaction.RequestEpoch(
                renewal, scenario.world.getNode(1).getSigner().signRecord(renewal)));
    scenario.simulation.runBlocks(Limits.ENDED_EPOCH_BLOCKS + 5);

    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 5), 10)).isEqualTo(State.COMPLETED);
    assertThat(scenario.awaitOutcome(scenario.wallets.withdrawFunds(scenario.getWallet(0), 100), 5))
        .isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(3);
    restoreDisks(scenario, images);
    scenario.simulation.runBlocks(4);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    Runbook.declareBase(scenario, 0);
    assertThat(getBase(scenario).epoch()).isOne();
    scenario.simulation.runBlocks(10);

    long fee = scenario.world.getChain().getLedger(0).fee();
    assertThat(scenario.getBalance(0)).isEqualTo(balance - 105 - fee);
    assertThat(scenario.world.getChain().getLedger(0).vault().withdrawn()).isEqualTo(100);
  }

  @Test
  void holderThatReturnsInTimePreventsTheDeclaration() {
    Scenario scenario = createScenario(8, 3);
    List<DiskImage> images =
        scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 4, 5), 2)).isEqualTo(State.COMPLETED);
    killNode(scenario, 0);
    restoreDisks(scenario, images);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    assertThat(Runbook.searchBase(scenario, 0).isBaseMissing()).isTrue();

    scenario.world.getNode(0).startNode();
    scenario.simulation.runBlocks(3);

    assertThat(Runbook.searchBase(scenario, 0, 0).listObstacles())
        .singleElement()
        .asString()
        .startsWith("no majority");
    assertResumes(scenario);
  }

  /** One block seats a redraw's dead newcomer, and registers the epoch that replaces it. */
  @Test
  void declaredNewcomerOfALoweredBaseIsReplaced() {
    Scenario scenario = createScenario(7, 3);
    List<DiskImage> images =
        IntStream.rangeClosed(0, 3).mapToObj(scenario.faults::captureDisk).toList();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 4, 5), 2)).isEqualTo(State.COMPLETED);
    restoreDisks(scenario, images);
    Runbook.declareRecoveredMembers(scenario);
    scenario.awaitOutcome();
    SimulatedChain chain = scenario.world.getChain();
    scenario.simulation.runUntil(
        "a redraw",
        60,
        () -> scenario.findTakeover() != null && !chain.getLedger(0).removals().isEmpty());
    int newcomer = chain.getLedger(0).removals().getFirst().member();
    killNode(scenario, newcomer);
    BaseSearch search = Runbook.searchBase(scenario, 0, newcomer);

    chain.declareLost(false, true, newcomer);
    chain.declareBase(search);
    scenario.simulation.runBlocks(1);

    assertThat(scenario.listMembers()).contains(newcomer);
    assertThat(chain.getEpoch(0, chain.getLedger(0).pendingEpoch()).listMembers())
        .doesNotContain(newcomer);
  }
}
