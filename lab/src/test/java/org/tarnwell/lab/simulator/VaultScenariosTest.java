package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** What nodes post into vaults, and pay out of them, by themselves. */
class VaultScenariosTest {
  private static final long STAKE = ClusterSpec.DEFAULT_STAKE_AMOUNT;

  private long idCount;

  @Test
  void resignationLocksOnlyTheSuccessorsStake() {
    Simulation simulation =
        new Simulation(Topology.createTopology(5), new SplittableRandom(1), true);
    World world = simulation.getWorld();
    SimulatedChain chain = world.getChain();
    simulation.startSimulation();
    simulation.runBlocks(1.5);
    int ledger = world.getLedgerCount();
    int attackerId = world.getNodes().getLast().getId();
    Signer attacker = world.getNode(attackerId).getSigner();
    long attackerBalance = getAccountBalance(world, attacker.getPublicKey());
    long honestBalance = getAccountBalance(world, chain.getOperator(0).getAccountKey());
    long liquidity = 98 * STAKE;

    applyOrder(
        simulation,
        attacker,
        new AccountOrder.RegisterOperator("node.invalid:1", "http://node.invalid:2"));
    applyOrder(simulation, attacker, new AccountOrder.OpenLedger(1, liquidity, 5, liquidity));
    simulation.runUntil(
        "an active ledger",
        10,
        () -> chain.getCurrentEpoch(ledger).state() == EpochRecord.State.ACTIVE);
    simulation.runBlocks(2);
    simulation.getFaults().resignLedger(ledger);
    simulation.runUntil(
        "a successor", 20, () -> chain.getCurrentEpoch(ledger).operator() != attackerId);
    simulation.runBlocks(4);
    Signer successor = world.getNode(chain.getCurrentEpoch(ledger).operator()).getSigner();
    sendRequest(simulation, ledger, attacker, new Action.ReleaseLiquidity(liquidity));
    sendRequest(
        simulation, ledger, attacker, new Action.Withdraw(attacker.getPublicKey(), liquidity));
    simulation.runBlocks(35);

    assertThat(honestBalance).isEqualTo(100 * STAKE);
    // The node covered 5% of the attacker's balance until it was withdrawn.
    long posted = 99 * STAKE - getAccountBalance(world, successor.getPublicKey());
    assertThat(posted).isBetween(1L, 7 * STAKE);
    assertThat(sendRequest(simulation, ledger, successor, new Action.ReleaseLiquidity(posted)))
        .isInstanceOf(Result.Posting.class);
    assertThat(getAccountBalance(world, attacker.getPublicKey()))
        .isEqualTo(attackerBalance - STAKE * 11 / 100);
  }

  @Test
  void paysAWithdrawalAheadOfEarlierWithdrawalsOfOneUnit() {
    Scenario scenario = new Scenario(5, 1);
    scenario.world.removeWorkLimits();
    for (int index = 0; index < 500; index++) {
      scenario.wallets.withdrawFunds(scenario.getWallet(0), 1);
    }
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getBalance(0)).isEqualTo(Topology.OPENING_BALANCE - 500);
    SimulatedRequest withdrawal =
        scenario.wallets.withdrawFunds(scenario.wallets.getAddress(0, 1), 5000);
    assertThat(scenario.awaitOutcome(withdrawal, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);

    scenario.simulation.runBlocks(2);

    assertThat(scenario.world.getChain().getLedger(0).vault().withdrawn()).isBetween(5000L, 5200L);
  }

  @Test
  void topsUpForTheRepeatOfARefundedPaymentAboveTheLiquidity() {
    Scenario scenario = new Scenario(5, 1);
    long amount = 4 * scenario.getReplica(0).totals().getHeadroom();
    scenario.simulation.getAccounts().depositFunds(scenario.getWallet(1), 2 * amount);
    scenario.simulation.runBlocks(2);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, amount), 3))
        .isEqualTo(SimulatedRequest.State.REFUNDED);
    scenario.simulation.runBlocks(2);

    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, amount), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
  }

  private void applyOrder(
      Simulation simulation, Signer account, AccountOrder.Instruction instruction) {
    World world = simulation.getWorld();
    SimulatedChain chain = world.getChain();
    OrderRequest order =
        new OrderRequest(account.getPublicKey(), createId(), chain.getHeight() + 30, instruction);
    chain.submitTransaction(
        world.getNetwork().getWalletEndpoint(),
        new Transaction.SubmitOrder(order, account.signRecord(order)));
    simulation.runUntil(
        "order " + instruction,
        3,
        () -> chain.getState().getOrderStatus(order.account(), order.id()).appliedAt() > 0);
  }

  /** Calls the leader directly, because NoSilentLoss records no LIQUIDITY_RELEASE. */
  private Result sendRequest(Simulation simulation, int ledger, Signer signer, Action action) {
    Request request =
        new Request(
            new Address(ledger, signer.getPublicKey()),
            createId(),
            simulation.getWorld().getChain().getHeight() + 30,
            action);
    List<Answer> answers = new ArrayList<>();
    Call submit = new Call.Submit(SignedRequest.signRequest(signer, request));
    simulation
        .getWorld()
        .getNode(simulation.findLeader(ledger))
        .receiveCall(new LedgerCall(ledger, false, submit), answers::add);
    simulation.runUntil("an answer to " + request, 3, () -> !answers.isEmpty());
    return ((Answer.Outcome) answers.getFirst()).proof().result();
  }

  private static long getAccountBalance(World world, PublicKey key) {
    return world.getChain().getState().getAccount(key).balance();
  }

  private UUID createId() {
    return new UUID(7, ++idCount);
  }
}
