package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** An honest operator cannot reach the chain, and no peer relays a block to it. */
class LaggingOperatorTest implements Interceptor {
  private static final int SOURCE = 1;

  private Scenario scenario;

  /** It cannot verify a delivery whose epoch was registered in a block that it lacks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void operatorThatLacksTheSourcesEpochKeepsItsLedger(long seed) {
    scenario = new Scenario(5, seed);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.world.getNode(0).setInterceptor(this);
    scenario.faults.partitionNetwork(
        List.of(0), List.of(scenario.world.getNetwork().getChainEndpoint()), Scenario.UNTIL_HEALED);
    EpochRequest renewal = new EpochRequest(SOURCE, 1, SOURCE, EpochRequest.Kind.RENEW);
    scenario
        .world
        .getChain()
        .submitTransaction(
            SOURCE,
            new Transaction.RequestEpoch(
                renewal, scenario.world.getNode(SOURCE).getSigner().signRecord(renewal)));
    scenario.simulation.runBlocks(1);

    SimulatedRequest payment = scenario.sendPayment(SOURCE, 0, 100);
    scenario.simulation.runBlocks(2.6);

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(seizures).isEmpty();
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    scenario.world.getNetwork().sendMessage(sender, recipient, message);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message instanceof PeerMessage.Blocks ? null : message;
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
