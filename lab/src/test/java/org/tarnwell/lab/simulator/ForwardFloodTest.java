package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Three members of seven are Byzantine, and the network has no fault. They release their votes just
 * before the stall timeout, so the honest operator proposes in bursts. In between they forward as
 * many nonces as their quota allows. One honest member's accusation of censorship would complete a
 * majority.
 */
class ForwardFloodTest implements Interceptor {
  private static final List<Integer> BYZANTINE_MEMBERS = List.of(1, 2, 3);
  private static final List<Integer> HONEST_MEMBERS = List.of(4, 5, 6, 7);

  private final List<Runnable> delayedVotes = new ArrayList<>();
  private Scenario scenario;
  private boolean delaysVotes = true;
  private long nonceCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void floodOfForwardedNoncesDisplacesNoOtherMembersRead(long seed) {
    scenario = new Scenario(7, seed);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    for (int node : BYZANTINE_MEMBERS) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      scenario.world.getNode(node).setInterceptor(this);
    }
    fillCommitWindow();
    for (int tick = 0; tick < 3; tick++) {
      floodOperator();
      scenario.simulation.runBlocks(0.1);
    }
    HONEST_MEMBERS.forEach(member -> submitRead(member, true));
    scenario.simulation.runBlocks(0.57);
    releaseVotes();
    fillCommitWindow();
    scenario.simulation.runBlocks(0.8);

    assertThat(accusations)
        .flatExtracting(PeerMessage.Accuse::accusations)
        .extracting(signed -> signed.accusation().kind())
        .doesNotContain(Accusation.Kind.CENSORSHIP);
  }

  private void releaseVotes() {
    delaysVotes = false;
    delayedVotes.forEach(Runnable::run);
    delayedVotes.clear();
    scenario.simulation.runBlocks(0.0005);
    delaysVotes = true;
  }

  /** Makes the operator propose until it has the maximum of uncommitted updates. */
  private void fillCommitWindow() {
    for (int step = 0; step < 40; step++) {
      submitRead(0, false);
      scenario.simulation.runBlocks(0.001);
    }
  }

  private void submitRead(int nodeId, boolean escalate) {
    Call read = new Call.Read(scenario.getWallet(0).key(), createNonce(), 0, 0);
    scenario
        .world
        .getNode(nodeId)
        .postInput(node -> node.onCall(new LedgerCall(0, escalate, read), _ -> {}));
  }

  private void floodOperator() {
    for (int member : BYZANTINE_MEMBERS) {
      List<ReadNonce> nonces =
          Stream.generate(() -> new ReadNonce(createNonce()))
              .limit(4 * Escalations.MAX_OPEN)
              .toList();
      scenario.injectMessage(member, 0, new PeerMessage.Forward(0, List.of(), nonces));
    }
  }

  private UUID createNonce() {
    return new UUID(1, nonceCount++);
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    Runnable send = () -> scenario.world.getNetwork().sendMessage(sender, recipient, message);
    if (message.ledger() == 0 && message instanceof PeerMessage.Attest && delaysVotes) {
      delayedVotes.add(send);
    } else if (!(message instanceof PeerMessage.Suspect || message instanceof PeerMessage.Accuse)) {
      send.run();
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    scenario.world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves the call.
  }
}
