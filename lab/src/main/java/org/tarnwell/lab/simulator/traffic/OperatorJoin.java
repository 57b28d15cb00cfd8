package org.tarnwell.lab.simulator.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.invariant.LinearHistory;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Address;

/**
 * Submits the orders of {@code tarnwell operator join} for the spare node, and then opens the new
 * ledger's wallets by deposits. Meanwhile a wallet of another ledger pays to it once per block.
 */
public final class OperatorJoin implements SimulationObserver {
  private static final int MAX_PAYMENTS = 8;

  private final World world;
  private final SimulatedWallets wallets;
  private final LinearHistory history;
  private final Signer signer;
  private final int ledger;
  private final List<AccountOrder.Instruction> instructions = new ArrayList<>();
  private int paymentCount;

  public OperatorJoin(World world, SimulatedWallets wallets, LinearHistory history) {
    this.world = world;
    this.wallets = wallets;
    this.history = history;
    signer = world.getNodes().getLast().getSigner();
    ledger = world.getLedgerCount();
    Topology topology = world.getTopology();
    instructions.add(new AccountOrder.RegisterOperator("node.invalid:1", "http://node.invalid:2"));
    instructions.add(
        new AccountOrder.OpenLedger(1, 0, topology.otherQuorumSize(), topology.liquidity()));
    // The operator's own wallet is what a Byzantine operator spends twice.
    instructions.add(
        new AccountOrder.Deposit(
            new Address(ledger, signer.getPublicKey()), Topology.OPENING_BALANCE));
    for (int index = 0; index < Topology.WALLETS_PER_LEDGER; index++) {
      instructions.add(
          new AccountOrder.Deposit(wallets.getAddress(ledger, index), Topology.OPENING_BALANCE));
    }
  }

  /** Describes what the join still waits for, or returns null. */
  public @Nullable String findPendingStep() {
    if (isComplete()) {
      return null;
    }
    return countAppliedOrders() < instructions.size()
        ? "the joining operator's order " + instructions.get(countAppliedOrders())
        : "the deposits to " + world.getChain().getCurrentEpoch(ledger);
  }

  @Override
  public void onBlock(Block block) {
    if (isComplete()) {
      return;
    }
    if (!history
        .listEntries(wallets.getAddress(ledger, Topology.WALLETS_PER_LEDGER - 1))
        .isEmpty()) {
      world.addFundedLedger();
    }
    int appliedCount = countAppliedOrders();
    if (appliedCount < instructions.size()) {

      world
          .getChain()
          .submitTransaction(
              world.getNetwork().getWalletEndpoint(),
              SimulatedAccounts.signOrder(
                  world, signer, createId(appliedCount), instructions.get(appliedCount)));
    }
    if (paymentCount++ < MAX_PAYMENTS) {
      Address sender = wallets.getAddress(world.getRandom().nextInt(ledger), 0);
      world
          .getLoop()
          .scheduleAfterBlocks(
              world.getRandom().nextDouble(),
              () -> wallets.sendPayment(sender, wallets.getAddress(ledger, 0), 1));
    }
  }

  private boolean isComplete() {
    return world.getLedgerCount() > ledger;
  }

  private int countAppliedOrders() {
    return (int)
        IntStream.range(0, instructions.size())
            .takeWhile(
                index -> SimulatedAccounts.isApplied(world, signer.getPublicKey(), createId(index)))
            .count();
  }

  /** Differs from the ids of {@link SimulatedAccounts}, which deposits into the same wallets. */
  private static UUID createId(int index) {
    return new UUID(1, index);
  }
}
