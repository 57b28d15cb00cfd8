package org.tarnwell.lab.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Sums what operators' wallets moved by themselves. An equivocator spends its own funds on each
 * fork, and the fork that survives keeps that spending, which no client's record shows.
 */
final class OperatorPayments {
  private final NetworkClient client;

  OperatorPayments(NetworkClient client) {
    this.client = client;
  }

  /** Returns the net inflow up to throughSequence. A credit counts only if its debit is saved. */
  CompletableFuture<Long> readNetInflow(Address wallet, long throughSequence) {
    return readHistory(wallet, new ArrayList<>())
        .thenCompose(
            entries -> {
              Map<Address, CompletableFuture<List<Result.WalletEntry>>> senders = new HashMap<>();
              CompletableFuture<Long> sum = CompletableFuture.completedFuture(0L);
              for (Result.WalletEntry entry : entries) {
                if (entry.sequence() <= throughSequence) {
                  sum = sum.thenCombine(readInflow(wallet, entry, senders), Long::sum);
                }
              }
              return sum;
            });
  }

  private CompletableFuture<Long> readInflow(
      Address wallet,
      Result.WalletEntry entry,
      Map<Address, CompletableFuture<List<Result.WalletEntry>>> senders) {
    return switch (entry.type()) {
      case DEBIT, WITHDRAWAL -> CompletableFuture.completedFuture(-entry.amount());
      case REFUND -> CompletableFuture.completedFuture(entry.amount());
      case CREDIT ->
          senders
              .computeIfAbsent(
                  Objects.requireNonNull(entry.counterparty()),
                  sender -> readHistory(sender, new ArrayList<>()))
              .thenApply(
                  history ->
                      history.stream().anyMatch(debit -> isDebitOf(debit, entry, wallet))
                          ? entry.amount()
                          : 0L);
      case OPEN, DEPOSIT, FEE, LIQUIDITY_RELEASE -> CompletableFuture.completedFuture(0L);
    };
  }

  private static boolean isDebitOf(
      Result.WalletEntry debit, Result.WalletEntry credit, Address recipient) {
    return debit.type() == EntryType.DEBIT
        && debit.id().equals(credit.id())
        && debit.amount() == credit.amount()
        && debit.channelSequence() == credit.channelSequence()
        && recipient.equals(debit.counterparty());
  }

  private CompletableFuture<List<Result.WalletEntry>> readHistory(
      Address wallet, List<Result.WalletEntry> entries) {
    return client
        .getHistory(wallet, entries.size(), Limits.MAX_HISTORY_PAGE_ENTRIES)
        .thenCompose(
            view -> {
              entries.addAll(view.entries());
              return entries.size() >= view.state().sequence()
                  ? CompletableFuture.completedFuture(entries)
                  : readHistory(wallet, entries);
            });
  }
}
