package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.Offer;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.LossSearch;

/**
 * Declarations beside holders of updates that no certificate covers. The invariants reject a lost
 * commit.
 */
class OfferedUpdatesTest {
  private static Scenario createScenario(int quorumSize) {
    Scenario scenario = new Scenario(Topology.createTopology(2 * quorumSize + 4, quorumSize), 1);
    scenario.simulation.runBlocks(0.8);
    return scenario;
  }

  /** Returns before the operator's next sync, so that a crash loses the certificate. */
  private static UpdateId completePayment(Scenario scenario, SimulatedRequest payment) {
    for (int step = 0; step < 100_000 && !payment.isFinal(); step++) {
      scenario.simulation.runBlocks(0.00001);
    }
    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    return scenario.getCommittedHead();
  }

  /** Loses every unsynced write, of which a simulated power loss may keep some. */
  private static void crashNode(Scenario scenario, int node) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).getDisk().discardUnsyncedWrites(0);
    scenario.world.getNode(node).crashNode();
  }

  /** The node keeps its store as a replaced one, as after `operator restore`. */
  private static void replaceStore(Scenario scenario, int node, SimulatedDisk replacement) {
    replacement.addQuarantinedStore(scenario.world.getNode(node).getDisk());
    scenario.world.getNode(node).replaceDisk(replacement, true);
  }

  private static void startNodes(Scenario scenario, List<Integer> nodes) {
    scenario.simulation.runBlocks(0.1);
    nodes.forEach(node -> scenario.world.getNode(node).startNode());
  }

  private static LossSearch.Outcome declareLost(
      Scenario scenario,
      List<Integer> members,
      boolean isForced,
      List<Integer> excludedNodes,
      Hash... keptUpdates) {
    SimulatedChain chain = scenario.world.getChain();
    return chain.declareLost(
        chain.getState().createLedgerDeclaration(0, members, isForced),
        excludedNodes,
        List.of(keptUpdates));
  }

  private static BaseSearch readStatus(Scenario scenario) {
    BaseSearch status = scenario.world.getChain().getState().beginBaseSearch(0, List.of());
    scenario.world.getChain().runSearch(status);
    return status;
  }

  private static void assertResumesAfter(Scenario scenario, UpdateId committed) {
    TakeoverOutcome outcome = scenario.awaitOutcome();
    assertThat(outcome.baseSource()).isEqualTo(TakeoverOutcome.BaseSource.DECLARATION);
    assertThat(outcome.base().height()).isGreaterThanOrEqualTo(committed.height());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private static long getCertifiedHeight(Store store) {
    return new LedgerLog(store, 0).getState().certifiedHeight();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void newMembersKeepTheOperatorsUnprovenUpdateAfterEveryMemberIsGone(int quorumSize) {
    Scenario scenario = createScenario(quorumSize);
    List<Integer> members = scenario.listMembers();
    scenario.simulation.runBlocks(0.25);
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    scenario.getEpoch().listParticipants().forEach(node -> crashNode(scenario, node));
    assertThat(getCertifiedHeight(scenario.world.getNode(0).getDisk()))
        .isLessThan(committed.height());
    startNodes(scenario, List.of(0));
    scenario.simulation.runBlocks(2);

    LossSearch.Outcome outcome =
        scenario.world.getChain().declareLost(false, true, members.toArray(Integer[]::new));

    assertThat(outcome.silentHolders())
        .contains(
            "ledger=0 resumes without the copies of operators=%s, which do not answer"
                .formatted(members));
    assertResumesAfter(scenario, committed);
  }

  /** No node salvages, and only the replaced store has the ledger's state. */
  @ParameterizedTest
  @CsvSource({"3,0", "3,2", "5,4"})
  void declarationKeepsTheUnprovenUpdateOfOneReplacedStore(int quorumSize, int holder) {
    Scenario scenario = createScenario(quorumSize);
    List<Integer> participants = scenario.getEpoch().listParticipants();
    completePayment(scenario, scenario.payLocally());
    scenario.simulation.runBlocks(1);
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    participants.forEach(node -> crashNode(scenario, node));
    assertThat(getCertifiedHeight(scenario.world.getNode(holder).getDisk()))
        .isLessThan(committed.height());
    replaceStore(scenario, holder, new SimulatedDisk());
    participants.stream()
        .filter(node -> node != holder)
        .forEach(node -> scenario.world.getNode(node).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, participants);

    Runbook.declareRecoveredMembers(scenario);

    assertResumesAfter(scenario, committed);
  }

  /** The operator's host is gone, and its store is on a node that never took part in the ledger. */
  @Test
  void declarationKeepsTheUpdatesOfANodeOutsideTheLedger() {
    Scenario scenario = createScenario(3);
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    List.of(0, 1, 2, 3, 6).forEach(node -> crashNode(scenario, node));
    scenario.world.getNode(6).getDisk().addQuarantinedStore(scenario.world.getNode(0).getDisk());
    List.of(1, 2, 3)
        .forEach(member -> scenario.world.getNode(member).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, List.of(1, 2, 3, 6));

    Runbook.declareRecoveredMembers(scenario);

    assertResumesAfter(scenario, committed);
  }

  /** Member 1 is the sole survivor. It reports no update, and offers an invented one. */
  @Test
  void dishonestSurvivorNeitherShortensNorForgesTheBase() {
    Scenario scenario = createScenario(3);
    scenario.corruptNodes(List.of(1), Behavior.FALSE_REPORT);
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    crashNode(scenario, 0);
    scenario.faults.wipeDisks(List.of(2, 3), 0.1);
    UpdateLink invented =
        new UpdateLink(new UpdateId(0, 1, committed.height() + 1, Hash.ZERO), committed.hash());
    scenario.dropMessages((sender, _, _) -> sender == 1);
    startNodes(scenario, List.of(0));
    scenario.simulation.runUntil(
        "the reports",
        25,
        () ->
            scenario.findTakeover() != null
                && scenario.findTakeover().reporters().containsAll(List.of(2, 3)));

    assertThatThrownBy(() -> declareLost(scenario, List.of(1, 2, 3), false, List.of()))
        .hasMessageContaining("can lose completed payments");
    declareLost(scenario, List.of(1, 2, 3), true, List.of());
    for (int block = 0; block < 8; block++) {
      HeldUpdate held =
          new HeldUpdate(
              1,
              null,
              null,
              invented.update(),
              0,
              new Offer(List.of(), List.of(invented), List.of()),
              null);
      for (int member : scenario.world.getChain().listOpenEpochs(0).getLast().listMembers()) {
        scenario.injectMessage(
            1,
            member,
            new PeerMessage.Offered(0, scenario.world.getChain().getHeight(), held, null));
      }
      scenario.simulation.runBlocks(1);
    }
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(readStatus(scenario).listAwaitedNodes()).contains(1);

    declareLost(scenario, List.of(2, 3), true, List.of(1));
    assertThat(scenario.awaitOutcome().base()).isEqualTo(committed);
  }

  private static void submitOnce(Scenario scenario, int destination) {
    // A simulated wallet would repeat the request at the next leader.
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Transfer(scenario.wallets.getAddress(destination, 1), 7, 10, ""),
            Limits.MAX_EXPIRY_BLOCKS / 2);
    scenario
        .world
        .getNode(0)
        .postInput(
            node -> node.onCall(new LedgerCall(0, false, new Call.Submit(request)), _ -> {}));
  }

  /**
   * Makes the operator store a payment that it sends to no member, and stops it. Returns its head.
   */
  private static UpdateId abandonProposal(Scenario scenario, Runnable sendRequest) {
    List<PeerMessage.Propose> proposals = new ArrayList<>();
    scenario.dropMessages(
        (sender, _, message) -> {
          if (sender == 0 && message instanceof PeerMessage.Propose propose) {
            proposals.add(propose);
          }
          return sender == 0;
        });
    sendRequest.run();
    for (int step = 0; step < 100_000 && proposals.isEmpty(); step++) {
      scenario.simulation.runBlocks(0.00001);
    }
    crashNode(scenario, 0);
    scenario.world.getNetwork().getDropFilters().clear();
    return proposals.getFirst().update().header().computeId();
  }

  /**
   * The kept update would reuse a sequence number that ledger 6 has processed, and no repair could
   * follow.
   */
  @Test
  void declarationRejectsAnAbandonedUpdateThatConflictsWithAPeerLedger() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0);
    scenario.simulation.runBlocks(0.8);
    List<Integer> members = scenario.listMembers();
    UpdateId abandoned = abandonProposal(scenario, () -> submitOnce(scenario, 6));
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.sendPayment(
                    scenario.wallets.getAddress(0, 1), scenario.getWallet(6), 5),
                2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    members.forEach(member -> crashNode(scenario, member));
    members.forEach(
        member -> scenario.world.getNode(member).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, List.of(0, 1, 2, 3));

    Runbook.declareRecoveredMembers(scenario);

    scenario.simulation.runBlocks(12);
    Runbook.declareBase(scenario, 0);

    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height())
        .isEqualTo(abandoned.height() - 1);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 9), 15))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private static Scenario createScenarioWithLossyPeer() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0, 6);
    scenario.simulation.runBlocks(0.8);
    return scenario;
  }

  /** Returns the operator's update, whose sibling ledger 6 has processed. */
  private static UpdateId forkChannel(Scenario scenario) {
    UpdateId abandoned = abandonProposal(scenario, () -> submitOnce(scenario, 6));
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.sendPayment(
                    scenario.wallets.getAddress(0, 1), scenario.getWallet(6), 5),
                2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    return abandoned;
  }

  /** The members lose their disks after their endorsement, so no declaration precedes the loss. */
  @Test
  void peerLedgerAnswersTheSelectionBelowALostEndorsedBase() {
    Scenario scenario = createScenarioWithLossyPeer();
    UpdateId abandoned = forkChannel(scenario);
    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(0.2);
    scenario.faults.wipeDisks(List.of(1, 2, 3), 0.1);
    startNodes(scenario, List.of(0));
    assertThat(scenario.awaitOutcome().baseSource())
        .isEqualTo(TakeoverOutcome.BaseSource.ENDORSEMENTS);
    scenario.simulation.runBlocks(8);

    assertThat(Runbook.searchBase(scenario, 0).listObstacles()).isEmpty();
    Runbook.declareBase(scenario, 0);

    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height())
        .isEqualTo(abandoned.height() - 1);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 9), 15))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /**
   * The members of ledger 6 answer from backups that predate the conflicting message, and its
   * operator returns later. A payout puts a certificate of a lost update on the chain.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectionAwaitsAPeerLedgerThatHasLostItsDisksToo(boolean isBaseLost) {
    Scenario scenario = createScenarioWithLossyPeer();
    List<DiskImage> backups = Stream.of(7, 8, 9).map(scenario.faults::captureDisk).toList();
    UpdateId abandoned = forkChannel(scenario);
    if (isBaseLost) {
      scenario.wallets.withdrawFunds(scenario.getWallet(0), 100);
      scenario.simulation.runUntil(
          "the payout", 5, () -> scenario.world.getChain().getLedger(0).vault().withdrawn() > 0);
    }
    crashNode(scenario, 6);
    scenario.faults.restoreDisks(backups, 0.1);
    scenario.faults.wipeDisks(List.of(1, 2, 3), 0.1);
    startNodes(scenario, List.of(0));
    scenario.simulation.runBlocks(4);
    declareLost(scenario, List.of(1, 2, 3), true, List.of(6));
    scenario.simulation.runBlocks(12);

    assertThat(!scenario.listOutcomes().isEmpty()).isEqualTo(isBaseLost);
    if (isBaseLost) {
      assertThat(Runbook.searchBase(scenario, 0, 6).listObstacles())
          .anyMatch(obstacle -> obstacle.startsWith("the members await operators=[7, 8, 9]"));
    }

    startNodes(scenario, List.of(6));
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(14);
    if (readStatus(scenario).isBaseMissing()) {
      Runbook.declareBase(scenario, 0);
    }
    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height())
        .isEqualTo(abandoned.height() - 1);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 6, 9), 15))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Member 7 alone shows the conflict, until the recovery of ledger 6 replaces the other two. */
  @Test
  void selectionAwaitsThePeersRecoveryIfItsOnlyRunningMemberShowsAConflict() {
    Scenario scenario = createScenarioWithLossyPeer();
    UpdateId abandoned = forkChannel(scenario);
    List.of(6, 8, 9).forEach(node -> crashNode(scenario, node));
    scenario
        .world
        .getChain()
        .getDropFilters()
        .add(
            transaction ->
                transaction instanceof Transaction.AddCertificate added
                    && added.certificate().header().ledger() == 0);
    scenario.faults.wipeDisks(List.of(1, 2, 3), 0.1);
    startNodes(scenario, List.of(0));
    scenario.simulation.runBlocks(4);
    declareLost(scenario, List.of(1, 2, 3), true, List.of(6, 8, 9));
    scenario.simulation.runBlocks(8);
    assertThat(readStatus(scenario).listAwaitedNodes()).containsExactly(8, 9);

    scenario.world.getChain().declareLost(false, true, 6, 8, 9);

    assertThat(scenario.awaitOutcome().base().conflictsWith(abandoned)).isFalse();
    assertThat(scenario.simulation.getInvariants().getDurability().isCommitted(abandoned))
        .isFalse();
  }

  /** Each operator holds an unproven payment to the other's ledger. */
  @Test
  void selectionsThatAwaitEachOtherBothEnd() {
    Scenario scenario = createScenarioWithLossyPeer();
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((_, _, message) -> message instanceof PeerMessage.Propose);
    SimulatedRequest first = scenario.sendPayment(0, 6, 5);
    SimulatedRequest second = scenario.sendPayment(6, 0, 7);
    scenario.simulation.runBlocks(0.01);
    scenario.faults.wipeDisks(List.of(1, 2, 3, 7, 8, 9), 0.1);
    scenario.world.getNetwork().getDropFilters().clear();
    List<PeerMessage.InboundHead> answers = scenario.recordMessages(PeerMessage.InboundHead.class);

    Runbook.declareRecoveredMembers(scenario);

    assertThat(scenario.awaitOutcome(first, 20)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.awaitOutcome(second, 20)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(answers).anyMatch(PeerMessage.InboundHead::isProvisional);
  }

  @Test
  void peerLedgerThatTheAdministratorGivesUpReturnsToAConsistentChannel() {
    Scenario scenario = createScenarioWithLossyPeer();
    forkChannel(scenario);
    List<Integer> peers = List.of(6, 7, 8, 9);
    peers.forEach(node -> crashNode(scenario, node));
    scenario.faults.wipeDisks(List.of(1, 2, 3), 0.1);
    startNodes(scenario, List.of(0));
    scenario.simulation.runBlocks(4);
    declareLost(scenario, List.of(1, 2, 3), true, peers);

    Throwable violation = catchThrowable(scenario::awaitOutcome);

    assertThat(Stream.ofNullable(violation))
        .allMatch(each -> String.valueOf(each.getMessage()).contains("two debits"));
    expectFailure("lowered-base-diverges-channel", () -> assertThat(violation).isNull());
  }

  /** The operator of ledger 0 holds an unproven payment to ledger 6, whose genesis has no copy. */
  @Test
  void selectionEndsBesideAPeerLedgerWithoutAnyCopy() {
    Scenario scenario = createScenarioWithLossyPeer();
    scenario.simulation.getFaults().suspendDeadlines(1000);
    abandonProposal(scenario, () -> submitOnce(scenario, 6));
    scenario.faults.wipeDisks(List.of(1, 2, 3, 6, 7, 8, 9), 0.1);
    startNodes(scenario, List.of(0));
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(40);

    assertThat(Runbook.searchBase(scenario, 6).listObstacles())
        .singleElement()
        .asString()
        .endsWith("has validated the same last update");
    List<Integer> awaitedNodes = readStatus(scenario).listAwaitedNodes();
    assertThat(awaitedNodes).isSubsetOf(scenario.world.getChain().getCurrentEpoch(6).listMembers());
    expectFailure("ledger-without-a-copy-stalls-peers", () -> assertThat(awaitedNodes).isEmpty());
  }

  /** The wallet repeats the withdrawal at the next leader, and the vault pays it. */
  @Test
  void lowerBaseOmitsAnAbandonedCopyOfAPaidWithdrawal() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0);
    scenario.simulation.runBlocks(0.8);
    long balance = scenario.getBalance(0);
    List<Integer> members = scenario.listMembers();
    UpdateId abandoned =
        abandonProposal(scenario, () -> scenario.wallets.withdrawFunds(scenario.getWallet(0), 100));
    scenario.simulation.runUntil(
        "the payout", 5, () -> scenario.world.getChain().getLedger(0).vault().withdrawn() > 0);
    members.forEach(member -> crashNode(scenario, member));
    members.forEach(
        member -> scenario.world.getNode(member).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, List.of(0, 1, 2, 3));
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);

    Runbook.declareBase(scenario, 0);
    scenario.simulation.runBlocks(8);

    assertThat(scenario.simulation.getInvariants().getDurability().isCommitted(abandoned))
        .isFalse();
    assertThat(scenario.getBalance(0)).isEqualTo(balance - 100);
    assertThat(scenario.world.getChain().getLedger(0).vault().withdrawn()).isEqualTo(100);
  }

  /** Member 2 holds the committed sibling of the operator's update, and no certificate remains. */
  @Test
  void administratorChoosesBetweenTwoValidBranches() {
    Scenario scenario = createScenario(3);
    UpdateId abandoned = abandonProposal(scenario, () -> submitOnce(scenario, 0));
    UpdateId parent = scenario.getCommittedHead();
    for (int step = 0; step < 200_000 && scenario.getCommittedHead().equals(parent); step++) {
      scenario.simulation.runBlocks(0.00001);
    }
    UpdateId committed = scenario.getCommittedHead();
    assertThat(committed.conflictsWith(abandoned)).isTrue();
    List.of(1, 2, 3).forEach(member -> crashNode(scenario, member));
    replaceStore(scenario, 2, new SimulatedDisk());
    List.of(1, 3)
        .forEach(member -> scenario.world.getNode(member).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, List.of(0, 1, 2, 3));
    scenario.simulation.runBlocks(4);

    // A declaration that has not seen the fork selects no branch.
    SimulatedChain chain = scenario.world.getChain();
    assertThat(
            chain
                .getState()
                .submitTransaction(
                    chain.getState().createLedgerDeclaration(0, List.of(1, 2, 3), true)))
        .isNull();
    scenario.simulation.runBlocks(8);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(readStatus(scenario).hasFork()).isTrue();
    LossSearch search =
        chain
            .getState()
            .beginLossSearch(
                chain.getState().createLedgerDeclaration(0, List.of(1, 2, 3), true).declaration());
    chain.runSearch(search);
    assertThat(search.completeDeclaration(_ -> true, List.of(), List.of()).needsChoice()).isTrue();
    assertThat(
            search
                .completeDeclaration(_ -> true, List.of(), List.of(committed.hash()))
                .needsChoice())
        .isFalse();

    assertThat(
            declareLost(scenario, List.of(1, 2, 3), true, List.of(), committed.hash()).lossRisks())
        .anyMatch(
            risk ->
                risk.contains("conflicting updates") && risk.contains(abandoned.hash().toString()));
    assertResumesAfter(scenario, committed);
  }

  /** The read needs 7 of the 10 witnesses, and 4 have lost their disks. */
  @Test
  void ledgerResumesByItselfBesideLostWitnessesAndAnIntactMajority() {
    Scenario scenario = new Scenario(Topology.createTopology(10, 5), 1);
    UpdateId committed = completePayment(scenario, scenario.payLocally());

    scenario.faults.wipeDisks(List.of(1, 2, 6, 7), 0.1);

    assertResumesAfter(scenario, committed);
  }

  /**
   * The members commit on after the operator's crash, and the chain learns a certificate that no
   * node can reach.
   */
  private static UpdateId loseBaseAboveOperator(Scenario scenario, boolean isReplaced) {
    List<DiskImage> backups =
        scenario.getEpoch().listParticipants().stream().map(scenario.faults::captureDisk).toList();
    completePayment(scenario, scenario.payLocally());
    scenario.simulation.runBlocks(1);
    UpdateId held = completePayment(scenario, scenario.payLocally());
    crashNode(scenario, 0);
    assertThat(getCertifiedHeight(scenario.world.getNode(0).getDisk())).isLessThan(held.height());
    assertThat(scenario.awaitOutcome(scenario.wallets.withdrawFunds(scenario.getWallet(0), 100), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(2);
    for (DiskImage backup : backups) {
      if (backup.node() != 0) {
        crashNode(scenario, backup.node());
        scenario.world.getNode(backup.node()).replaceDisk(backup.disk().createCopy(), true);
      } else if (isReplaced) {
        replaceStore(scenario, 0, backup.disk().createCopy());
      }
    }
    startNodes(scenario, backups.stream().map(DiskImage::node).toList());
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    return held;
  }

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "5,true", "7,false"})
  void lowerBaseKeepsTheUnprovenUpdateOfALiveOrReplacedStore(int quorumSize, boolean isReplaced) {
    Scenario scenario =
        Scenario.createWithLostCommits(
            Topology.createTopology(2 * quorumSize + 4, quorumSize), 1, 0);
    scenario.simulation.runBlocks(0.8);
    UpdateId held = loseBaseAboveOperator(scenario, isReplaced);

    Runbook.declareBase(scenario, 0);

    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height())
        .isGreaterThanOrEqualTo(held.height());
    assertThat(scenario.simulation.getInvariants().getDurability().isCommitted(held)).isTrue();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void holderThatReturnsAfterTheSearchCompletesNoPaymentThatTheDeclarationVoids() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(8, 3), 1, 0);
    List<DiskImage> backups =
        scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 4, 5), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(2);
    crashNode(scenario, 0);
    scenario.faults.restoreDisks(backups, 0.1);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    SimulatedChain chain = scenario.world.getChain();
    scenario.simulation.runUntil(
        "a new active epoch",
        20,
        () ->
            scenario.findTakeover() == null
                && Runbook.searchBase(scenario, 0, 0).listObstacles().isEmpty()
                && scenario.findTakeover() == null);
    chain.declareBase(Runbook.searchBase(scenario, 0, 0));
    UpdateId lostBase = scenario.getEpoch().start();

    // The block is late, so that the holder has the time to serve the lost base.
    chain.delayNextBlock(2);
    scenario.world.getNode(0).startNode();
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(1.9);

    assertThat(scenario.getReplica(scenario.listMembers().getFirst()).headHeight())
        .isGreaterThanOrEqualTo(Objects.requireNonNull(lostBase).height());
    assertThat(scenario.getCommittedHead().epoch()).isOne();
    assertThat(scenario.awaitOutcome(payment, 15)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getEpoch().start()).isNotEqualTo(lostBase);
  }

  @Test
  void declarationNamesTheLossThatItCausesWithAQueuedDeclaration() {
    Scenario scenario = createScenario(3);
    List<Integer> members = scenario.listMembers();
    scenario.faults.wipeDisks(members, 0.1);
    scenario.simulation.runBlocks(5);
    SimulatedChain chain = scenario.world.getChain();

    assertThat(chain.declareLost(false, true, members.get(0)).lossRisks())
        .noneMatch(risk -> risk.startsWith("ledger=0 "));
    assertThat(chain.declareLost(false, true, members.get(1)).lossRisks())
        .anyMatch(risk -> risk.startsWith("ledger=0 epoch=1 keeps only"));
  }

  /** Node 0 is the operator. Node 6 is no participant, but a salvage may have given it a copy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void forceGivesUpNoHolderThatThePreviewDidNotName(int holder) {
    Scenario scenario = createScenario(3);
    List<Integer> members = scenario.listMembers();
    scenario.faults.wipeDisks(members, 0.1);
    scenario.simulation.runBlocks(5);
    assertThatThrownBy(() -> declareLost(scenario, members, false, List.of()))
        .hasMessageContaining("can lose completed payments");
    crashNode(scenario, holder);

    assertThatThrownBy(() -> declareLost(scenario, members, true, List.of()))
        .hasMessage("operators=[%d] do not answer", holder);
    assertThat(
            declareLost(scenario, members, true, List.of(holder))
                .transaction()
                .declaration()
                .ignoredNodes())
        .containsExactly(holder);
  }

  /** Holder 0 is declared as gone, and holder 1 as a member that has lost its data. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void forceGivesUpNoDeclaredHolderThatAnsweredThePreview(int holder) {
    Scenario scenario = createScenario(3);
    List<Integer> participants = List.of(0, 1, 2, 3);
    DiskImage backup = scenario.faults.captureDisk(1);
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    crashNode(scenario, holder);
    scenario.faults.wipeDisks(participants.stream().filter(node -> node != holder).toList(), 0.1);
    if (holder == 1) {
      replaceStore(scenario, holder, backup.disk().createCopy());
    }
    startNodes(scenario, List.of(holder));
    scenario.simulation.runBlocks(5);
    SimulatedChain chain = scenario.world.getChain();
    Supplier<LossSearch.Outcome> forceDeclaration =
        () ->
            chain.declareLost(
                chain.getState().createDeclaration(participants, false, true),
                List.of(),
                List.of());
    crashNode(scenario, holder);

    assertThatThrownBy(forceDeclaration::get).hasMessage("operators=[%d] do not answer", holder);

    startNodes(scenario, List.of(holder));
    scenario.simulation.runBlocks(1);
    assertThat(forceDeclaration.get().lossRisks()).isNotEmpty();
    assertResumesAfter(scenario, committed);
  }

  /** The operator's presence does not reach the chain, and its messages are late. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void recoveryAwaitsADeclaredHolderThatAnswers(boolean isDeclaredEarlier, boolean isNamed) {
    Scenario scenario = createScenario(3);
    List<Integer> members = scenario.listMembers();
    UpdateId committed = completePayment(scenario, scenario.payLocally());
    crashNode(scenario, 0);
    scenario.faults.wipeDisks(members, 0.1);
    SimulatedChain chain = scenario.world.getChain();
    if (isDeclaredEarlier) {
      chain.declareLost(false, true, 0);
    }
    chain
        .getDropFilters()
        .add(
            transaction ->
                (transaction instanceof Transaction.ProvePresence proof
                        && proof.presence().operator() == 0)
                    || transaction instanceof Transaction.Redeem);
    SimulatedNetwork.MessageFilter filter = scenario.dropMessages((sender, _, _) -> sender == 0);
    scenario.simulation.runBlocks(4);
    startNodes(scenario, List.of(0));
    scenario.simulation.runBlocks(1);

    if (isNamed) {
      chain.declareLost(false, true, 0, 1, 2, 3);
    } else {
      declareLost(scenario, members, true, List.of());
    }
    scenario.simulation.runBlocks(8);

    assertThat(readStatus(scenario).listAwaitedNodes()).contains(0);
    chain.getDropFilters().clear();
    scenario.world.getNetwork().getDropFilters().remove(filter);
    assertResumesAfter(scenario, committed);
  }

  /** The abandoned update pays 7 from a balance that the committed branch has withdrawn in full. */
  @Test
  void unprovenUpdateSpendsNothingThatAVoidWithdrawalHasPaidOut() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(12, 3), 1, 0);
    scenario.simulation.runBlocks(0.8);
    long balance = scenario.getBalance(0);
    List<Integer> members = scenario.listMembers();
    abandonProposal(scenario, () -> submitOnce(scenario, 0));
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.withdrawFunds(scenario.getWallet(0), balance), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runUntil(
        "the payout", 5, () -> scenario.world.getChain().getLedger(0).vault().withdrawn() > 0);
    members.forEach(member -> crashNode(scenario, member));
    members.forEach(
        member -> scenario.world.getNode(member).replaceDisk(new SimulatedDisk(), false));
    startNodes(scenario, List.of(0, 1, 2, 3));
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    Runbook.declareBase(scenario, 0);
    scenario.simulation.runBlocks(4);

    long owedAmount =
        scenario
            .simulation
            .getInvariants()
            .getDurability()
            .getReferenceLedger(0)
            .getOwedAmount(scenario.getWallet(0).key());
    expectFailure(
        "unproven-update-precedes-void-withdrawal", () -> assertThat(owedAmount).isZero());
  }
}
