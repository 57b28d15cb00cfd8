package org.tarnwell.lab.simulator.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Address;

/** Chain accounts that deposit and fill blocks. */
public final class SimulatedAccounts implements SimulationObserver {
  private static final int DEPOSITOR = 0;

  private final World world;
  private final List<Signer> signers;
  private final List<Transaction.Order> deposits = new ArrayList<>();
  
  private long congestedUntilHeight;

  public SimulatedAccounts(World world) {
    this.world = world;
    signers = IntStream.range(0, World.ACCOUNT_COUNT).mapToObj(world::createAccountSigner).toList();
  }

  public PublicKey getPayoutAccount() {
    return signers.get(DEPOSITOR).getPublicKey();
  }

  public void depositFunds(Address wallet, long amount) {
    deposits.add(createOrder(DEPOSITOR, deposits.size(), new AccountOrder.Deposit(wallet, amount)));
    submitPending();
  }

  /** Offers one payment per account and block, which overfills blocks of a small capacity. */
  public void congestChain(int blockCount) {
    congestedUntilHeight =
        Math.max(congestedUntilHeight, world.getChain().getHeight() + blockCount);
    submitPending();
  }

  /** Describes a deposit that the chain has not applied, or returns null. */
  public @Nullable String findPendingTransaction() {
    return getNonce(DEPOSITOR) < deposits.size() ? "deposit nonce=" + getNonce(DEPOSITOR) : null;
  }



  @Override
  public void onBlock(Block block) {
    
    submitPending();
  }

  private void submitPending() {
    deposits.subList((int) getNonce(DEPOSITOR), deposits.size()).forEach(this::submitTransaction);
    
    if (world.getChain().getHeight() < congestedUntilHeight) {
      for (int account = DEPOSITOR + 1; account < signers.size(); account++) {
        submitTransaction(
            createOrder(account, getNonce(account), new AccountOrder.Pay(getPayoutAccount(), 1)));
      }
    }
  }

  private long getNonce(int account) {
    return world.getChain().getState().getAccount(signers.get(account).getPublicKey()).nonce();
  }

  private Transaction.Order createOrder(
      int account, long nonce, AccountOrder.Instruction instruction) {
    AccountOrder order = new AccountOrder(signers.get(account).getPublicKey(), nonce, instruction);
    return new Transaction.Order(order, signers.get(account).signRecord(order));
  }

  void submitTransaction(Transaction transaction) {
    world.getChain().submitTransaction(world.getNetwork().getWalletEndpoint(), transaction);
  }
}
