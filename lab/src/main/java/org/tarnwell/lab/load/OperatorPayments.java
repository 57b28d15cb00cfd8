package org.tarnwell.lab.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Sums what convicted operators' own requests moved. An equivocator spends its own funds on each
 * fork, and the fork that survives keeps that spending, which no client's record shows.
 *
 * <p>A transfer counts once, and only if both its sides are saved. Any other entry stays out of the
 * sum, so minted or lost money still fails the conservation check.
 */
final class OperatorPayments {
  private record Transfer(
      Address sender, Address recipient, UUID id, long amount, long channelSequence) {}

  private final Function<Address, CompletableFuture<List<WalletEntry>>> historyReader;
  private final Predicate<Address> isConvicted;

  OperatorPayments(
      Function<Address, CompletableFuture<List<WalletEntry>>> historyReader,
      Predicate<Address> isConvicted) {
    this.historyReader = historyReader;
    this.isConvicted = isConvicted;
  }

  /** Returns the net inflow of wallet's entries up to throughSequence. */
  CompletableFuture<Long> readNetInflow(Address wallet, long throughSequence) {
    return historyReader
        .apply(wallet)
        .thenCompose(
            history ->
                sumEntries(
                    wallet,
                    history.stream()
                        .filter(entry -> entry.sequence() <= throughSequence)
                        .toList()));
  }

  private CompletableFuture<Long> sumEntries(Address wallet, List<WalletEntry> entries) {
    long withdrawnAmount =
        entries.stream()
            .filter(entry -> entry.type() == EntryType.WITHDRAWAL && isConvicted.test(wallet))
            .mapToLong(WalletEntry::amount)
            .sum();
    Map<Address, CompletableFuture<List<WalletEntry>>> histories = new HashMap<>();
    List<CompletableFuture<Long>> inflows = new ArrayList<>();
    for (EntryType type : List.of(EntryType.DEBIT, EntryType.CREDIT)) {
      boolean isDebit = type == EntryType.DEBIT;
      for (Transfer transfer : collectTransfers(wallet, entries, type)) {
        if (isConvicted.test(transfer.sender())) {
          Address counterparty = isDebit ? transfer.recipient() : transfer.sender();
          EntryType otherType = isDebit ? EntryType.CREDIT : EntryType.DEBIT;
          long inflow = isDebit ? -transfer.amount() : transfer.amount();
          inflows.add(
              histories
                  .computeIfAbsent(counterparty, historyReader)
                  .thenApply(history -> collectTransfers(counterparty, history, otherType))
                  .thenApply(transfers -> transfers.contains(transfer) ? inflow : 0L));
        }
      }
    }
    return inflows.stream()
        .reduce(
            CompletableFuture.completedFuture(-withdrawnAmount),
            (sum, inflow) -> sum.thenCombine(inflow, Long::sum));
  }

  /** Returns the distinct transfers of wallet's entries of type DEBIT or CREDIT. */
  private static Set<Transfer> collectTransfers(
      Address wallet, List<WalletEntry> entries, EntryType type) {
    return entries.stream()
        .filter(entry -> entry.type() == type)
        .map(
            entry -> {
              Address counterparty = Objects.requireNonNull(entry.counterparty());
              return new Transfer(
                  type == EntryType.DEBIT ? wallet : counterparty,
                  type == EntryType.DEBIT ? counterparty : wallet,
                  entry.id(),
                  entry.amount(),
                  entry.channelSequence());
            })
        .collect(Collectors.toSet());
  }
}
