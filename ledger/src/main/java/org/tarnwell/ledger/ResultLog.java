package org.tarnwell.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/** Collects one update's results, and links each wallet entry into its wallet's history. */
final class ResultLog {
  static final UUID NO_ID = new UUID(0, 0);

  /** Hashed into the salt of the entry at index. */
  @Domain(67)
  record SaltInput(Hash updateSalt, int index) {}

  private final LedgerState state;
  private final @Nullable Hash salt;
  private final List<Result> results = new ArrayList<>();
  private final List<Result> redactedResults = new ArrayList<>();
  private final List<Hash> leaves = new ArrayList<>();

  /** The indexes of the wallets that owe an advance and have had an inflow, in that order. */
  private final Set<Integer> creditedDebtors = new LinkedHashSet<>();

  /** The wallets' net change, which must equal that of the accounted balances. */
  private long balanceChange;

  ResultLog(LedgerState state, @Nullable Hash salt) {
    this.salt = salt;
    this.state = state;
  }

  List<Result> getResults() {
    return Collections.unmodifiableList(results);
  }

  List<Result> getRedactedResults() {
    return Collections.unmodifiableList(redactedResults);
  }

  long getBalanceChange() {
    return balanceChange;
  }

  List<Integer> removeCreditedDebtors() {
    if (creditedDebtors.isEmpty()) {
      return List.of();
    }
    List<Integer> walletIndexes = List.copyOf(creditedDebtors);
    creditedDebtors.clear();
    return walletIndexes;
  }

  MerkleTree createTree() {
    return new MerkleTree(leaves);
  }

  void appendResult(Result result) {
    appendResult(result, result.redact());
  }

  private void appendResult(Result result, Result redacted) {
    results.add(result);
    redactedResults.add(redacted);
    leaves.add(redacted.computeHash());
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
            wallet.sequence() == 0 ? Hash.ZERO : wallet.head(),
            state.chainHeight,
            type,
            amount,
            fee,
            balance,
            id,
            counterparty,
            channelSequence,
            memo,
            state.timeMillis,
            deriveEntrySalt());
    Hash linkHash = entry.computeLinkHash();
    appendResult(entry, salt == null ? entry : entry.redact(linkHash));
    state.wallets.updateWallet(walletIndex, balance, entry.sequence(), linkHash);
    balanceChange += change;
    if (change > 0 && state.advances.findAdvance(wallet.key()) != null) {
      creditedDebtors.add(walletIndex);
    }
  }

  private @Nullable UUID deriveEntrySalt() {
    if (salt == null) {
      return null;
    }
    ByteBuffer words =
        ByteBuffer.wrap(Hashing.hashRecord(new SaltInput(salt, results.size())).getArray());
    // A new field would mark the format too, but clients of format 2 could not decode it.
    long mask = state.hasFormatThreeRules() ? -1L >>> Integer.SIZE : -1L;
    return new UUID(words.getLong() & mask, words.getLong());
  }
}
