package org.tarnwell.lab.simulator.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Address;

/** Chain accounts that deposit and fill blocks. */
public final class SimulatedAccounts implements SimulationObserver {
  private static final int DEPOSITOR = 0;

  private final World world;
  private final List<Signer> signers;
  private final List<Transaction.SubmitOrder> deposits = new ArrayList<>();

  private long congestedUntilHeight;
  private long orderCount;

  public SimulatedAccounts(World world) {
    this.world = world;
    signers = IntStream.range(0, World.ACCOUNT_COUNT).mapToObj(world::createAccountSigner).toList();
  }

  public PublicKey getPayoutAccount() {
    return signers.get(DEPOSITOR).getPublicKey();
  }

  public void depositFunds(Address wallet, long amount) {
    deposits.add(
        signOrder(
            world, signers.get(DEPOSITOR), createId(), new AccountOrder.Deposit(wallet, amount)));
    submitPending();
  }

  /** Submits the order of the ledger's operator once. The chain may lose or refuse it. */
  void changeFee(int ledger, long fee) {
    Signer operator =
        world.getNode(world.getChain().getCurrentEpoch(ledger).operator()).getSigner();
    submitTransaction(signOrder(world, operator, createId(), new AccountOrder.SetFee(ledger, fee)));
  }

  /** Offers one payment per account and block, which overfills blocks of a small capacity. */
  public void congestChain(int blockCount) {
    congestedUntilHeight =
        Math.max(congestedUntilHeight, world.getChain().getHeight() + blockCount);
    submitPending();
  }

  /** Describes a deposit that the chain has not applied, or returns null. */
  public @Nullable String findPendingTransaction() {
    return deposits.isEmpty() ? null : "deposit " + deposits.getFirst().order();
  }

  @Override
  public void onBlock(Block block) {

    submitPending();
  }

  private void submitPending() {
    deposits.removeIf(deposit -> isApplied(world, deposit.order().account(), deposit.order().id()));
    deposits.replaceAll(
        deposit ->
            deposit.order().expiry() > world.getChain().getHeight()
                ? deposit
                : signOrder(
                    world,
                    signers.get(DEPOSITOR),
                    deposit.order().id(),
                    deposit.order().instruction()));
    deposits.forEach(this::submitTransaction);

    if (world.getChain().getHeight() < congestedUntilHeight
        && world.getChain().getState().getSummary().mempoolSize() < signers.size()) {
      for (int account = DEPOSITOR + 1; account < signers.size(); account++) {
        submitTransaction(
            signOrder(
                world,
                signers.get(account),
                createId(),
                new AccountOrder.Pay(getPayoutAccount(), 1)));
      }
    }
  }

  static boolean isApplied(World world, PublicKey account, UUID id) {
    return world.getChain().getState().getOrderStatus(account, id).appliedAt() > 0;
  }

  public static Transaction.SubmitOrder signOrder(
      World world, Signer signer, UUID id, AccountOrder.Instruction instruction) {
    OrderRequest order =
        new OrderRequest(
            signer.getPublicKey(),
            id,
            world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2,
            instruction);
    return new Transaction.SubmitOrder(order, signer.signRecord(order));
  }

  private UUID createId() {
    return new UUID(0, orderCount++);
  }

  private void submitTransaction(Transaction transaction) {
    world.getChain().submitTransaction(world.getNetwork().getWalletEndpoint(), transaction);
  }
}
