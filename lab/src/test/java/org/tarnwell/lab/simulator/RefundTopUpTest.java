package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;

/** Ledger 0 has a liquidity of 3,000, and its operator's account holds 2,000. */
class RefundTopUpTest {
  private static final long ACCOUNT_BALANCE = 2000;

  private final Scenario scenario = new Scenario(Topology.createTopology(5).withLiquidity(3000), 1);

  @BeforeEach
  void reduceAccountBalance() {
    scenario.simulation.runBlocks(2);
    payAccount(0, 1, getAccountBalance() - ACCOUNT_BALANCE);
    assertThat(getAccountBalance()).isEqualTo(ACCOUNT_BALANCE);
  }

  @Test
  void paymentThatTheAccountCannotCoverLocksNoFunds() {
    assertThat(sendPayment(9000)).isEqualTo(State.REFUNDED);
    scenario.simulation.runBlocks(12);
    assertThat(getAccountBalance()).isEqualTo(ACCOUNT_BALANCE);
    assertThat(scenario.getReplica(0).missingLiquidity()).isEqualTo(6000);

    payAccount(1, 0, 4000);
    scenario.simulation.runBlocks(2);
    assertThat(sendPayment(9000)).isEqualTo(State.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 0.3, 0.4, 0.5, 12})
  void repeatSucceedsTwoBlocksLaterDespiteALargerRefund(double delayBlocks) {
    assertThat(sendPayment(9000)).isEqualTo(State.REFUNDED);
    scenario.simulation.runBlocks(delayBlocks);
    assertThat(sendPayment(5000)).isEqualTo(State.REFUNDED);
    scenario.simulation.runBlocks(2);

    assertThat(sendPayment(5000)).isEqualTo(State.COMPLETED);
  }

  private State sendPayment(long amount) {
    return scenario.awaitOutcome(scenario.sendPayment(1, 0, amount), 1);
  }

  private PublicKey getAccountKey(int operator) {
    return scenario.world.getChain().getOperator(operator).getAccountKey();
  }

  private long getAccountBalance() {
    return scenario.world.getChain().getState().getAccount(getAccountKey(0)).balance();
  }

  private void payAccount(int payer, int recipient, long amount) {
    long height = scenario.world.getChain().getHeight();
    OrderRequest order =
        new OrderRequest(
            getAccountKey(payer),
            new UUID(0, height),
            height + 2,
            new AccountOrder.Pay(getAccountKey(recipient), amount));
    Transaction transaction =
        new Transaction.SubmitOrder(
            order, scenario.world.getNode(payer).getSigner().signRecord(order));
    scenario.world.getChain().submitFromNode(payer, transaction);
    scenario.simulation.runBlocks(1);
  }
}
