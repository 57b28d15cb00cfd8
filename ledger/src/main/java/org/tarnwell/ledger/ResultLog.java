package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RowSalts;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Collects one update's results. Balances change at once, but hashing waits for the end of the
 * update: first {@link #linkEntries}, then {@link #createTree}.
 */
final class ResultLog {
  static final UUID NO_ID = new UUID(0, 0);

  /** Hashed into the salt of the entry at index. */
  @Domain(67)
  record SaltInput(Hash updateSalt, int index) {}

  /** A wallet entry without the fields that take a hash. */
  private record Posting(
      int resultIndex,
      long sequence,
      EntryType type,
      long amount,
      long fee,
      long balance,
      UUID id,
      @Nullable Address counterparty,
      long channelSequence,
      String memo) {}

  private final LedgerState state;
  private final @Nullable Hash salt;

  /** An entry is null until it is linked. */
  private final List<@Nullable Result> results = new ArrayList<>();

  /** The link hash of each linked entry, at the index of its result. */
  private final List<@Nullable Hash> linkHashes = new ArrayList<>();

  private final List<Posting> unlinkedPostings = new ArrayList<>();

  /** The wallet of each unlinked posting. */
  private int[] walletIndexes = new int[8];

  /** The indexes of the results that are debits of a MultiTransfer's rows. */
  private final BitSet rowDebits = new BitSet(0);

  private Result[] redactedResults = {};

  /** The indexes of the wallets that owe an advance and have had an inflow, in that order. */
  private final Set<Integer> creditedDebtors = new LinkedHashSet<>();

  /** The wallets' net change, which must equal that of the accounted balances. */
  private long balanceChange;

  ResultLog(LedgerState state, @Nullable Hash salt) {
    this.salt = salt;
    this.state = state;
  }

  int getResultCount() {
    return results.size();
  }

  /** Every entry must be linked. */
  List<Result> getResults() {
    return List.copyOf(results);
  }

  /** Valid after {@link #createTree}. */
  List<Result> getRedactedResults() {
    return Collections.unmodifiableList(Arrays.asList(redactedResults));
  }

  long getBalanceChange() {
    return balanceChange;
  }

  List<Integer> removeCreditedDebtors() {
    if (creditedDebtors.isEmpty()) {
      return List.of();
    }
    List<Integer> debtors = List.copyOf(creditedDebtors);
    creditedDebtors.clear();
    return debtors;
  }

  void appendResult(Result result) {
    results.add(result);
    linkHashes.add(null);
    if (result instanceof Result.RowOutcomes outcomes) {
      markRowDebits(outcomes);
    }
  }

  /** Saves a request's nonce, if it has one. The next result must be that request's outcome. */
  void appendNonce(@Nullable UUID nonce) {
    if (nonce == null) {
      return;
    }
    if (results.size() % 2 != 0) {
      appendResult(new Result.RequestNonce(NO_ID));
    }
    appendResult(new Result.RequestNonce(nonce));
  }

  /**
   * As {@link #appendNonce}, after a pair of zero nonces. Their hash is the second sibling of the
   * outcome's path, which so proves that it has a nonce.
   */
  void appendMarkedNonce(UUID nonce) {
    int minSize = results.size() + 2;
    while (results.size() < minSize || results.size() % 4 != 2) {
      appendResult(new Result.RequestNonce(NO_ID));
    }
    appendNonce(nonce);
  }

  /** The rows directly precede their outcomes, and no entry is linked during a request. */
  private void markRowDebits(Result.RowOutcomes outcomes) {
    long debitCount = outcomes.rows().stream().filter(row -> row.reason() == null).count();
    for (int position = unlinkedPostings.size() - 1; debitCount > 0; position--) {
      Posting posting = unlinkedPostings.get(position);
      if (posting.type() == EntryType.DEBIT) {
        rowDebits.set(posting.resultIndex());
        debitCount--;
      }
    }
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
    WalletTable wallets = state.wallets;
    long total = Math.addExact(amount, fee);
    long change = type.isOutflow() ? -total : total;
    long balance = Math.addExact(wallets.getBalance(walletIndex), change);
    if (balance < 0) {
      throw new IllegalStateException(
          "expected a non-negative balance, actual %d for wallet=%s"
              .formatted(balance, wallets.getKey(walletIndex)));
    }
    long sequence = wallets.getSequence(walletIndex) + 1;
    if (state.hasFormatFourRules()) {
      state.feeds.recordEntry(results.size(), wallets.listViewKeys(walletIndex));
    }
    if (unlinkedPostings.size() == walletIndexes.length) {
      walletIndexes = Arrays.copyOf(walletIndexes, 2 * walletIndexes.length);
    }
    walletIndexes[unlinkedPostings.size()] = walletIndex;
    unlinkedPostings.add(
        new Posting(
            results.size(),
            sequence,
            type,
            amount,
            fee,
            balance,
            id,
            counterparty,
            channelSequence,
            memo));
    results.add(null);
    linkHashes.add(null);
    wallets.updateWallet(walletIndex, balance, sequence);
    balanceChange += change;
    if (change > 0
        && !state.advances.isEmpty()
        && state.advances.findAdvance(wallets.getKey(walletIndex)) != null) {
      creditedDebtors.add(walletIndex);
    }
  }

  /** Brings every wallet's head up to date during the update. */
  void linkEntries() {
    linkEntries(0, 1);
    unlinkedPostings.clear();
  }

  /**
   * Appends the last entries of one part of the wallets to their histories. The parts may run at
   * once.
   */
  void linkEntries(int part, int partCount) {
    for (int position = 0; position < unlinkedPostings.size(); position++) {
      if (walletIndexes[position] % partCount == part) {
        linkEntry(walletIndexes[position], unlinkedPostings.get(position));
      }
    }
  }

  private void linkEntry(int walletIndex, Posting posting) {
    Result.WalletEntry entry =
        new Result.WalletEntry(
            state.wallets.getKey(walletIndex),
            posting.sequence(),
            posting.sequence() == 1 ? Hash.ZERO : state.wallets.getHead(walletIndex),
            state.chainHeight,
            posting.type(),
            posting.amount(),
            posting.fee(),
            posting.balance(),
            posting.id(),
            posting.counterparty(),
            posting.channelSequence(),
            posting.memo(),
            state.timeMillis,
            deriveEntrySalt(posting.resultIndex()));
    Hash linkHash = entry.computeLinkHash();
    state.wallets.setHead(walletIndex, linkHash);
    results.set(posting.resultIndex(), entry);
    linkHashes.set(posting.resultIndex(), linkHash);
  }

  /** Every entry must be linked. */
  MerkleTree createTree(Workers workers) {
    redactedResults = new Result[results.size()];
    return new MerkleTree(results.size(), this::redactAndHashResult, workers);
  }

  private Hash redactAndHashResult(int index) {
    Result result = Objects.requireNonNull(results.get(index));
    redactedResults[index] =
        salt != null && result instanceof Result.WalletEntry entry
            ? entry.redact(Objects.requireNonNull(linkHashes.get(index)))
            : result;
    return redactedResults[index].computeHash();
  }

  private @Nullable UUID deriveEntrySalt(int resultIndex) {
    if (salt == null) {
      return null;
    }
    UUID bits = Hashing.computeFingerprint(new SaltInput(salt, resultIndex));
    // A new field would mark the format too, but clients of format 2 could not decode it.
    long mask = state.hasFormatThreeRules() ? -1L >>> Integer.SIZE : -1L;
    long lowMask = state.hasFormatFiveRules() ? -1L << Integer.SIZE : -1L;
    UUID entrySalt =
        new UUID(bits.getMostSignificantBits() & mask, bits.getLeastSignificantBits() & lowMask);
    return rowDebits.get(resultIndex) ? RowSalts.markSalt(entrySalt) : entrySalt;
  }
}
