package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.FakeSignatureScheme;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.settlement.Chain;

/** Nodes that skip blocks which hold a deposit into their ledger. */
class CheckpointScenariosTest {
  private static final long DEPOSIT = 700;

  private final Scenario scenario =
      new Scenario(
          Topology.createTopology(3),
          1,
          world -> world.getChain().setCheckpointSchedule(new CheckpointIndex.Schedule(2, 8)));
  private final List<String> events = scenario.recordEvents(ledger -> ledger == 0);

  private void requireDepositAndPayment(long initialBalance) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 12))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    long fee = scenario.world.getChain().getLedger(0).fee();
    assertThat(scenario.getBalance(0)).isEqualTo(initialBalance + DEPOSIT - 100 - fee);
    assertThat(events).contains("extracts_fetched").doesNotContain("invalid_update");
  }

  private void skipADepositOnEveryNode() {
    scenario.world.getNodes().forEach(node -> scenario.faults.killNode(node.getId(), 14));
    scenario.simulation.runBlocks(5);
    scenario.simulation.getAccounts().depositFunds(scenario.getWallet(0), DEPOSIT);
    scenario.simulation.runBlocks(10);
  }

  @Test
  void leaderBooksADepositThatEveryNodeSkipped() {
    long initialBalance = scenario.getBalance(0);
    skipADepositOnEveryNode();

    requireDepositAndPayment(initialBalance);
    scenario.finishScenario();
  }

  @Test
  void wipedMemberExecutesADepositThatItSkipped() {
    long initialBalance = scenario.getBalance(0);
    scenario.simulation.runBlocks(5);
    scenario.simulation.getAccounts().depositFunds(scenario.getWallet(0), DEPOSIT);
    scenario.simulation.runBlocks(8);
    assertThat(scenario.faults.wipeDisk(1, 0.1)).isTrue();
    scenario.simulation.runBlocks(2);

    requireDepositAndPayment(initialBalance);
    scenario.finishScenario();
  }

  @Test
  void nodesReplayTheirLogsAcrossSkippedBlocksWhileTheChainIsDown() {
    long initialBalance = scenario.getBalance(0);
    skipADepositOnEveryNode();
    requireDepositAndPayment(initialBalance);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.world.getNodes().forEach(node -> scenario.faults.killNode(node.getId(), 0.1));
    scenario.simulation.runBlocks(1);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
  }

  /** The last node holds no seat of ledger 0, and gets a block that differs in its timestamp. */
  @Test
  void nodeOnAnotherBranchAppliesNoCheckpoint() {
    // The invariants assume one chain.
    scenario.world.getObservers().clear();
    int node = scenario.world.getNodes().size() - 1;
    Signer signer =
        scenario.world.getGenesis().keys().createChainSigner(FakeSignatureScheme.SCHEME);
    SignedBlock forked =
        Chain.restoreChain(
                scenario.world.getChain().getState().createSnapshot(),
                signer,
                scenario.world.getVerifier())
            .createBlock(1);
    Block block = forked.block();
    scenario.faults.isolateNodes(List.of(node), 10);
    scenario
        .world
        .getNode(node)
        .postInput(input -> input.onBlocks(new BlockPage(block.height(), List.of(forked))));
    scenario.simulation.runBlocks(13);

    assertThat(scenario.world.getChain().getCheckpoints().findCheckpoint(block.height() + 1))
        .isNotNull();
    assertThat(Objects.requireNonNull(scenario.world.getNode(node).findStatus()).chainHeight())
        .isEqualTo(block.height());
  }
}
