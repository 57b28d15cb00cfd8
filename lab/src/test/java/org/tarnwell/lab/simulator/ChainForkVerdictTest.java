package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.FakeSignatureScheme;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.BlockConflicts;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Chain;

/** What nodes do if the chain's key has signed two branches, as after the loss of its journal. */
class ChainForkVerdictTest {
  private final Scenario scenario = new Scenario(3, 1);
  private final Signer chainSigner =
      scenario.world.getGenesis().keys().createChainSigner(FakeSignatureScheme.SCHEME);

  /** Returns a child of the chain's tip with a deposit to ledger 0. */
  private SignedBlock createConflictingBlock(Signer signer) {
    byte[] snapshot = scenario.world.getChain().getState().createSnapshot();
    Block next =
        Chain.restoreChain(snapshot, chainSigner, scenario.world.getVerifier())
            .createBlock(scenario.world.getEpochMillis())
            .block();
    PublicKey wallet = scenario.world.createWalletSigner(0, 0).getPublicKey();
    VaultEvent deposit = new VaultEvent(0, VaultEvent.Kind.DEPOSIT, 40, wallet, wallet);
    Block block =
        new Block(
            next.height(),
            next.parent(),
            next.timestampMs(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(deposit),
            List.of(),
            next.poolBalance(),
            List.of());
    return new SignedBlock(block, signer.signRecord(block));
  }

  /** Leaves the members of ledger 0 on one branch, and its operator on the other. */
  private void forkMembers() {
    SignedBlock block = createConflictingBlock(chainSigner);
    BlockPage page = new BlockPage(block.block().height(), List.of(block));
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onBlock(Block original) {
                if (original.height() == page.tipHeight()) {
                  scenario
                      .listMembers()
                      .forEach(
                          member ->
                              scenario
                                  .world
                                  .getNode(member)
                                  .postInput(node -> node.onBlocks(page)));
                }
              }
            });
  }

  @Test
  void updateOfAnotherBranchIsNeitherExecutedNorConvicted() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<PeerMessage.Invalid> verdicts = scenario.recordMessages(PeerMessage.Invalid.class);
    forkMembers();
    scenario.simulation.runUntil(
        "a mismatch at every member",
        3,
        () -> Collections.frequency(events, "block_mismatch") >= scenario.listMembers().size());
    assertThat(events).doesNotContain("freeze");
    // The members now commit their own branch, which the single-chain reference cannot replay.
    scenario.world.getObservers().remove(scenario.simulation.getInvariants().getDurability());
    scenario.simulation.runBlocks(4);

    assertThat(scenario.isConvicted(0)).isFalse();
    assertThat(verdicts).isEmpty();
    assertThat(events).doesNotContain("invalid_update");
  }

  /** Returns a block for the node's next height that does not descend from the node's tip. */
  private SignedBlock createOrphan(Signer signer) {
    Block block =
        new Block(
            scenario.world.getChain().getReader().getHeight() + 1,
            Hash.ZERO,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of());
    return new SignedBlock(block, signer.signRecord(block));
  }

  /** Returns the heights of the conflicts that node has from the chain and from its peers. */
  private List<Long> readConflictHeights(int node) {
    List<Long> heights = new ArrayList<>();
    scenario
        .world
        .getNode(node)
        .postInput(
            events -> {
              heights.add(events.getQueries().getForkHeight());
              heights.add(events.getQueries().getPeerForkHeight());
            });
    scenario.simulation.runUntil("the query", 1, () -> !heights.isEmpty());
    return heights;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyASignedOrphanFromTheChainIsAFork(boolean isSigned) {
    scenario.simulation.runBlocks(0.3);
    SignedBlock orphan =
        createOrphan(isSigned ? chainSigner : scenario.world.getNode(0).getSigner());
    long height = orphan.block().height();
    scenario
        .world
        .getNode(1)
        .postInput(node -> node.onBlocks(new BlockPage(height, List.of(orphan))));

    assertThat(readConflictHeights(1)).containsExactly(isSigned ? height : 0, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void relayedOrphanOnlyAlertsAndExcusesNoFraud(boolean isSigned) {
    scenario.simulation.runBlocks(0.3);
    SignedBlock orphan =
        createOrphan(isSigned ? chainSigner : scenario.world.getNode(0).getSigner());
    List<Integer> members = scenario.listMembers();
    members.forEach(
        member -> scenario.injectMessage(0, member, new PeerMessage.Blocks(-1, List.of(orphan))));
    scenario.corruptNodes(List.of(0), Behavior.INFLATE_BALANCE);
    scenario.payLocally();
    scenario.simulation.runBlocks(3);

    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(readConflictHeights(members.getFirst()))
        .containsExactly(0L, isSigned ? orphan.block().height() : 0);
    scenario.simulation.runBlocks(BlockConflicts.ALERT_BLOCKS);
    assertThat(readConflictHeights(members.getFirst())).containsExactly(0L, 0L);
  }
}
