package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Address;

/**
 * P3. Each wallet's committed entries form one chain with correct balances, and every page that a
 * wallet accepts is a part of that chain and not older than the read.
 */
public final class LinearHistory implements CommittedUpdateListener {
  private static final String NAME = "LinearHistory";

  private final Map<Address, List<Result.WalletEntry>> histories = new HashMap<>();
  private final Map<Address, Long> balances = new HashMap<>();
  private final Map<Integer, Long> balanceSums = new HashMap<>();

  public List<Result.WalletEntry> listEntries(Address wallet) {
    return histories.getOrDefault(wallet, List.of());
  }

  public long getBalance(Address wallet) {
    return balances.getOrDefault(wallet, 0L);
  }

  /** Returns the sum of the ledger's wallet balances, computed from their entries. */
  long getBalanceSum(int ledger) {
    return balanceSums.getOrDefault(ledger, 0L);
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Allocation allocation) {
        allocation
            .wallets()
            .forEach(wallet -> addBalance(new Address(ledger, wallet.key()), wallet.balance()));
      }
    }
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry) {
        appendEntry(new Address(ledger, entry.wallet()), entry);
      }
    }
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    for (Result result : results.reversed()) {
      if (result instanceof Result.WalletEntry entry) {
        Address wallet = new Address(update.header().ledger(), entry.wallet());
        listEntries(wallet).removeLast();
        addBalance(wallet, -getBalanceChange(entry));
      }
    }
  }

  private static long getBalanceChange(Result.WalletEntry entry) {
    long change = entry.amount() + entry.fee();
    return entry.type().isOutflow() ? -change : change;
  }

  /**
   * Checks a page of a linearizable read that began when the wallet had minimumSequence entries.
   */
  public void checkPage(Address wallet, long minimumSequence, Answer.WalletPage page) {
    List<Result.WalletEntry> history = listEntries(wallet);
    long sequence = page.state().sequence();
    if (sequence < minimumSequence || sequence > history.size()) {
      throw new InvariantViolation(
          NAME,
          "wallet=%s read sequence=%d, expected %d to %d",
          wallet,
          sequence,
          minimumSequence,
          history.size());
    }
    if (sequence > 0 && history.get((int) sequence - 1).balance() != page.state().balance()) {
      throw new InvariantViolation(
          NAME,
          "wallet=%s read state=%s, expected the balance of %s",
          wallet,
          page.state(),
          history.get((int) sequence - 1));
    }
    for (Result.WalletEntry entry : page.entries()) {
      if (entry.sequence() > sequence || !history.get((int) entry.sequence() - 1).equals(entry)) {
        throw new InvariantViolation(
            NAME, "wallet=%s read entry=%s, which is not committed", wallet, entry);
      }
    }
  }

  private void appendEntry(Address wallet, Result.WalletEntry entry) {
    List<Result.WalletEntry> history = histories.computeIfAbsent(wallet, _ -> new ArrayList<>());
    Hash expectedPrevious = history.isEmpty() ? Hash.ZERO : history.getLast().computeLinkHash();
    addBalance(wallet, getBalanceChange(entry));
    if (entry.sequence() != history.size() + 1
        || !entry.previous().equals(expectedPrevious)
        || entry.balance() != getBalance(wallet)
        || entry.balance() < 0) {
      throw new InvariantViolation(
          NAME,
          "entry=%s, expected sequence=%d previous=%s balance=%d",
          entry,
          history.size() + 1,
          expectedPrevious,
          getBalance(wallet));
    }
    history.add(entry);
  }

  private void addBalance(Address wallet, long amount) {
    balances.merge(wallet, amount, Long::sum);
    balanceSums.merge(wallet.ledger(), amount, Long::sum);
  }
}
