package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.ForkEvidence;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Chain;

/** Simulated hosts announce no blocks, as in release 0.3.0, so each test injects its own. */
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

  private void announceBlock(SignedBlock block) {
    PeerMessage message = new PeerMessage.Blocks(ForkEvidence.COMPARE_ONLY, List.of(block));
    scenario.listMembers().forEach(member -> scenario.injectMessage(0, member, message));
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

    assertThat(verdicts).isEmpty();
    assertThat(events).doesNotContain("freeze", "invalid_update");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgedOrExpiredBlockExcusesNoFraud(boolean isExpired) {
    announceBlock(
        createConflictingBlock(isExpired ? chainSigner : scenario.world.getNode(0).getSigner()));
    scenario.simulation.runBlocks(isExpired ? ForkEvidence.WINDOW_BLOCKS + 2 : 1);
    scenario.corruptNodes(List.of(0), Behavior.INFLATE_BALANCE);
    scenario.payLocally();
    scenario.simulation.runBlocks(3);

    assertThat(scenario.isConvicted(0)).isTrue();
  }
}
