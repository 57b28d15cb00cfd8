package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.FakeSignatureScheme;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Chain;

/** Old and empty disks, without any Byzantine node. */
class RestoreScenariosTest {
  /**
   * The operator restarts on an older disk while the chain has yet to record a committed handover.
   */
  @ParameterizedTest
  @CsvSource({"false,1", "true,1", "true,2", "true,3", "true,4", "true,5"})
  void rollbackDuringARotationConvictsNobody(boolean hasRotation, long seed) {
    Scenario scenario = new Scenario(5, seed);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(0);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    if (hasRotation) {
      scenario.faults.crashNode(5, UNTIL_HEALED);
      scenario.simulation.runUntil(
          "an update of epoch 2", 12, () -> scenario.getCommittedHead().epoch() == 2);
      assertThat(scenario.getEpoch().epoch()).isOne();
    }
    List<PeerMessage.Status> statuses = scenario.recordMessages(PeerMessage.Status.class);
    assertThat(scenario.faults.restoreDisk(image, false, 0.01)).isTrue();
    scenario.simulation.runBlocks(10);
    scenario.finishScenario();

    assertThat(statuses)
        .as("an answer that shows the operator its signature of epoch 1")
        .anyMatch(
            status ->
                status.epoch() == 1
                    && status.head().epoch() == (hasRotation ? 2 : 1)
                    && status.yourAttestation() != null
                    && status.yourAttestation().signer() == 0);
    assertThat(events).contains("amnesia").doesNotContain("equivocation");
    assertThat(scenario.simulation.getModel().isByzantine(0))
        .as("an undetected rollback")
        .isFalse();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  /** With two Byzantine members, one NOT_FOUND would be the majority that the SDKs believe. */
  @Test
  void restoredMemberDoesNotDenyAFundedWallet() {
    Scenario scenario = new Scenario(5, 1);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(3);
    Address wallet = scenario.wallets.getAddress(0, 7);
    scenario.simulation.getAccounts().depositFunds(wallet, 5000);
    scenario.simulation.runBlocks(4);
    scenario.dropMessages((_, recipient, _) -> recipient == 3);
    assertThat(scenario.faults.restoreDisk(image, true, 0.01)).isTrue();
    scenario.simulation.runBlocks(0.2);

    List<Answer> answers = new ArrayList<>();
    Call read = new Call.Read(wallet.key(), new UUID(1, 1), Call.Read.LATEST, 64);
    scenario.world.getNode(3).receiveCall(new LedgerCall(0, true, read), answers::add);
    scenario.simulation.runBlocks(2);
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code().isRetryable()).as("%s", problem).isTrue());
  }

  @Test
  void leaderDeniesNoWalletFromAnUncommittedUpdate() {
    Scenario scenario = new Scenario(5, 1);
    Call read =
        new Call.Read(scenario.wallets.getAddress(0, 7).key(), new UUID(1, 1), Call.Read.LATEST, 0);
    scenario.listMembers().forEach(member -> scenario.faults.slowDisk(member, 100_000, 0.1));
    List<Answer> answers = new ArrayList<>();
    scenario.world.getNode(0).receiveCall(new LedgerCall(0, false, read), answers::add);
    scenario.simulation.runBlocks(0.008);
    assertThat(answers).isEmpty();

    scenario.simulation.runBlocks(0.5);
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code()).isEqualTo(ProblemCode.NOT_FOUND));
  }

  @Test
  void restoredMemberDeniesNoWallet() {
    Scenario scenario = new Scenario(5, 1);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(5);
    scenario.dropMessages((_, recipient, _) -> recipient == 5);
    assertThat(scenario.faults.restoreDisk(image, true, 0.01)).isTrue();
    scenario.simulation.runBlocks(0.1);
    assertThat(scenario.world.getNode(5).copyLedger(0)).isNotNull();
    List<Answer> answers = new ArrayList<>();
    Call check = new Call.CheckOpen(scenario.wallets.getAddress(0, 7).key());
    scenario.world.getNode(5).receiveCall(new LedgerCall(0, true, check), answers::add);
    scenario.simulation.runBlocks(0.3);

    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code()).isEqualTo(ProblemCode.UNAVAILABLE));
  }

  /** Dropped History messages model a backfill that outlasts the loss of every member's disk. */
  @Test
  void holderOfTheLastCopyOfTheHistoryStaysUntilAMajorityHasIt() {
    Scenario scenario = new Scenario(5, 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.simulation.runBlocks(60);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    for (int member = 5; member >= 1; member--) {
      assertThat(scenario.faults.wipeDisk(member, 0.01)).isTrue();
      scenario.simulation.runBlocks(12);
    }
    scenario.faults.resignLedger(0);
    scenario.simulation.runBlocks(15);
    assertThat(scenario.listMembers())
        .allMatch(member -> scenario.getReplica(member).backfillHeight() > 0);
    assertThat(scenario.getEpoch().operator()).isZero();

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runUntil("the resignation", 10, () -> scenario.getEpoch().operator() != 0);
    scenario.finishScenario();
  }

  @Test
  void nodesRefuseAChainThatRestartsFromAnOlderCopy() {
    Scenario scenario = new Scenario(5, 1);
    World world = scenario.world;
    Chain copy =
        Chain.restoreChain(
            world.getChain().getState().createSnapshot(),
            world.getGenesis().keys().createChainSigner(FakeSignatureScheme.SCHEME),
            world.getVerifier());
    scenario.simulation.getAccounts().depositFunds(scenario.getWallet(0), 1_000_000);
    scenario.simulation.runBlocks(2);
    scenario.faults.crashChain(UNTIL_HEALED);
    long height = world.getChain().getHeight();

    List<SignedBlock> blocks =
        Stream.generate(() -> copy.createBlock(world.getEpochMillis())).limit(6).toList();
    BlockPage page =
        new BlockPage(
            blocks.getLast().block().height(),
            blocks.stream().filter(signed -> signed.block().height() > height).toList());
    world.getNodes().forEach(node -> node.postInput(events -> events.onBlocks(page)));
    scenario.simulation.runBlocks(1);

    assertThat(page.blocks()).isNotEmpty();
    assertThat(world.getNodes()).allMatch(node -> node.findStatus().chainHeight() == height);
    assertThat(scenario.getReplica(0).totals().reserves())
        .isLessThanOrEqualTo(world.getChain().getLedger(0).vault().balance());
  }
}
