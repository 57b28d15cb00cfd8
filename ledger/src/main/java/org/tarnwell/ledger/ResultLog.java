package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/** Collects one update's results, and links each wallet entry into its wallet's history. */
final class ResultLog {
  private static final UUID NO_ID = new UUID(0, 0);

  private final LedgerState state;
  private final List<Result> results = new ArrayList<>();
  private final List<Hash> leaves = new ArrayList<>();

  /** The wallets' net change, which must equal that of the books' balances. */
  private long balanceChange;

  ResultLog(LedgerState state) {
    this.state = state;
  }

  List<Result> getResults() {
    return Collections.unmodifiableList(results);
  }

  long getBalanceChange() {
    return balanceChange;
  }

  MerkleTree createTree() {
    return new MerkleTree(leaves);
  }

  Hash appendResult(Result result) {
    Hash hash = result.computeHash();
    results.add(result);
    leaves.add(hash);
    return hash;
  }

  /** Appends an entry that no request caused. */
  void postEntry(int walletIndex, EntryType type, long amount, @Nullable Address counterparty) {
    postEntry(walletIndex, type, amount, 0, NO_ID, counterparty, 0, "");
  }

  void postEntry(
      int walletIndex,
      EntryType type,
      long amount,
      long fee,
      UUID id,
      @Nullable Address counterparty,
      long channelSequence,
      String memo) {
    WalletState wallet = state.wallets.getState(walletIndex);
    long total = Math.addExact(amount, fee);
    long change = type.isOutflow() ? -total : total;
    long balance = Math.addExact(wallet.balance(), change);
    if (balance < 0) {
      throw new IllegalStateException(
          "expected a non-negative balance, actual " + balance + " for wallet=" + wallet.key());
    }
    Result.WalletEntry entry =
        new Result.WalletEntry(
            wallet.key(),
            wallet.sequence() + 1,
            wallet.head(),
            state.chainHeight,
            type,
            amount,
            fee,
            balance,
            id,
            counterparty,
            channelSequence,
            memo);
    state.wallets.updateWallet(walletIndex, balance, entry.sequence(), appendResult(entry));
    balanceChange += change;
  }
}
