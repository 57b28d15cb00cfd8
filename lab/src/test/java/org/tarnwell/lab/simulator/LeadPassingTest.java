package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** The operator and member 1 are Byzantine, and each yields the lead to the other. */
class LeadPassingTest implements Interceptor {
  private static final List<Integer> BYZANTINE_NODES = List.of(0, 1);
  private static final int PARTICIPANT_COUNT = 6;

  private Scenario scenario;
  private int view;

  /**
   * Both stamp an old chain height. Members refuse such a proposal, but append it once the next
   * view inherits it. A ledger that lags by 60 blocks refuses every request for its expiry.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void inheritedUpdatesDoNotStopTheLedgersChainHeight(long seed) {
    startScenario(seed);
    scenario.faults.partitionNetwork(
        BYZANTINE_NODES,
        List.of(scenario.world.getNetwork().getChainEndpoint()),
        Scenario.UNTIL_HEALED);
    List<PeerMessage.Certified> proofs = scenario.recordMessages(PeerMessage.Certified.class);
    for (int round = 0; round < 60; round++) {
      passLead();
      scenario.simulation.runBlocks(0.15);
    }

    assertThat(proofs.getLast().proof().header().chainHeight())
        .isGreaterThanOrEqualTo(scenario.world.getChain().getHeight() - 2);
  }

  /** Every view costs each operator of the network the check of an announcement. */
  @Test
  void yieldsChangeTheViewAboutOncePerFailoverTimeout() {
    startScenario(1);
    List<PeerMessage.Announce> announcements = scenario.recordMessages(PeerMessage.Announce.class);
    for (int round = 0; round < 200; round++) {
      passLead();
      scenario.simulation.runBlocks(0.002);
    }

    // 4 s are 5 failover timeouts.
    assertThat(
            announcements.stream()
                .map(announce -> announce.justification().view())
                .distinct()
                .count())
        .isBetween(5L, 14L);
  }

  private void startScenario(long seed) {
    scenario = new Scenario(5, seed);
    for (int node : BYZANTINE_NODES) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      scenario.world.getNode(node).setInterceptor(this);
    }
  }

  private void passLead() {
    int leader = view % PARTICIPANT_COUNT;
    if (BYZANTINE_NODES.contains(leader)) {
      int nextView = view + Math.floorMod(1 - 2 * leader, PARTICIPANT_COUNT);
      for (int member : scenario.listMembers()) {
        scenario.injectMessage(leader, member, new PeerMessage.RequestView(0, 1, nextView));
      }
    }
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    if (!(message instanceof PeerMessage.RequestView)) {
      scenario.world.getNetwork().sendMessage(sender, recipient, message);
    }
  }

  /** Hides newer blocks, so that the production code proposes at its old chain height. */
  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.ViewChange change && message.ledger() == 0) {
      view = Math.max(view, change.justification().view());
    }
    return switch (message) {
      case PeerMessage.Blocks _ -> null;
      case PeerMessage.Status status -> Records.withField(status, "chainHeight", 0L);
      default -> message;
    };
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
