package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Members 1 and 2 of five are Byzantine, and the network has no fault. They pass the lead between
 * them, which raises the failover timeout to its maximum, and omit escalated reads for half a
 * block. Then they yield to the honest operator and withhold their suffixes, so that the reads
 * become overdue in its view. One honest member's accusation of censorship would complete a
 * majority.
 */
class FramedOperatorTest implements Interceptor {
  private static final List<Integer> BYZANTINE_MEMBERS = List.of(1, 2);
  private static final List<Integer> HONEST_MEMBERS = List.of(3, 4, 5);
  private static final int PARTICIPANT_COUNT = 6;

  private Scenario scenario;
  private List<PeerMessage.Accuse> accusations;
  private int view;
  private boolean withholdsVotes;
  private boolean withholdsSuffixes = true;

  /** The members hold an update of the previous leader above the operator's head. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void uncommittedUpdateOfAnotherLeaderIsNoCensorship(long seed) {
    startEscalations(seed);
    withholdsVotes = true;
    scenario.payLocally();
    scenario.simulation.runBlocks(0.02);
    yieldLead(0);
    scenario.simulation.runBlocks(0.9);

    assertNoCensorshipAccusation();
  }

  /** The operator discards forwarded calls until its view starts, and then proposes at once. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void firstUpdateOfADelayedViewIsNoCensorship(long seed) {
    startEscalations(seed);
    scenario.simulation.runBlocks(0.02);
    yieldLead(0);
    scenario.simulation.runBlocks(0.48);
    withholdsSuffixes = false;
    scenario.simulation.runBlocks(0.4);

    assertThat(scenario.simulation.findLeader(0)).isZero();
    assertNoCensorshipAccusation();
  }

  private void assertNoCensorshipAccusation() {
    assertThat(accusations)
        .flatExtracting(PeerMessage.Accuse::accusations)
        .filteredOn(signed -> HONEST_MEMBERS.contains(signed.accusation().accuser()))
        .extracting(signed -> signed.accusation().kind())
        .doesNotContain(Accusation.Kind.CENSORSHIP);
  }

  private void startEscalations(long seed) {
    scenario = new Scenario(5, seed);
    accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    for (int node : BYZANTINE_MEMBERS) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      scenario.world.getNode(node).setInterceptor(this);
    }
    // An honest operator yields for a restart or for load.
    yieldLead(1);
    scenario.simulation.runBlocks(0.01);
    for (int member : HONEST_MEMBERS) {
      Call read = new Call.Read(scenario.getWallet(0).key(), new UUID(1, member), 0, 0);
      scenario
          .world
          .getNode(member)
          .postInput(node -> node.onCall(new LedgerCall(0, true, read), _ -> {}));
    }
    for (int round = 0; round < 6; round++) {
      scenario.simulation.runBlocks(0.04);
      yieldLead(2 - round % 2);
      scenario.simulation.runBlocks(0.04);
    }
  }

  /** Sends the current leader's request for the next view of successor. */
  private void yieldLead(int successor) {
    int leader = view % PARTICIPANT_COUNT;
    view += Math.floorMod(successor - leader, PARTICIPANT_COUNT);
    for (int member : scenario.listMembers()) {
      scenario.injectMessage(leader, member, new PeerMessage.RequestView(0, 1, view));
    }
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    PeerMessage sent = message;
    if (message.ledger() == 0) {
      if (message instanceof PeerMessage.Attest && withholdsVotes) {
        return;
      }
      if (message instanceof PeerMessage.ViewChange change && withholdsSuffixes && recipient == 0) {
        sent = new PeerMessage.ViewChange(0, change.justification(), null);
      }
    }
    scenario.world.getNetwork().sendMessage(sender, recipient, sent);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    boolean isDropped =
        message instanceof PeerMessage.Forward
            || (message instanceof PeerMessage.Attest && withholdsVotes);
    return message.ledger() == 0 && isDropped ? null : message;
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
