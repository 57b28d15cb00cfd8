package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** Operator 0 ignores deliveries, so its members must learn of each and replace the leader. */
class LateDeliveryTest implements Interceptor {
  private static final int OTHER_LEDGER = 6;

  private Scenario scenario;
  private boolean areAllDeliveriesLost;

  private void startScenario(long seed) {
    scenario = new Scenario(Topology.createTopology(12, 5), seed);
    scenario.simulation.getModel().markByzantine(0, ledger -> ledger == 0);
    scenario
        .getEpoch()
        .listParticipants()
        .forEach(node -> scenario.world.getNode(node).setInterceptor(this));
    scenario.simulation.runBlocks(0.3 * seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void refundTakesLessThanABlock(long seed) {
    startScenario(seed);
    long balance = scenario.getBalance(0);
    scenario.wallets.sendPayment(
        scenario.getWallet(0),
        scenario.wallets.getAddress(OTHER_LEDGER, Topology.WALLETS_PER_LEDGER),
        100);
    scenario.simulation.runBlocks(0.05);
    assertThat(scenario.getBalance(0)).isLessThan(balance);

    scenario.simulation.runBlocks(0.9);
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
  }

  /** A new epoch of the source has the same effect as this loss: the members' timers start late. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void creditThatIsAlreadyLateTakesLessThanAnotherBlock(long seed) {
    startScenario(seed);
    areAllDeliveriesLost = true;
    long balance = scenario.getBalance(0);
    SimulatedRequest payment = scenario.sendPayment(OTHER_LEDGER, 0, 100);
    scenario.simulation.runBlocks(2);
    assertThat(payment.isFinal()).isFalse();

    areAllDeliveriesLost = false;
    scenario.simulation.runBlocks(0.9);
    assertThat(scenario.getBalance(0)).isEqualTo(balance + 100);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    boolean isDelivery = Scenario.isDelivery(message) && message.ledger() == 0;
    return isDelivery && (recipient == 0 || areAllDeliveriesLost) ? null : message;
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    scenario.world.getNetwork().sendMessage(sender, recipient, message);
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    scenario.world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves every call.
  }
}
