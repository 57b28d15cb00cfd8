package org.tarnwell.lab.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.Address;

/** A ledger's newest header, and how its balances divide between customers and operators. */
record LedgerTotals(Header header, long operatorBalances, long operatorNetInflow) {
  /**
   * Returns which operators' wallets may hold an entry that a convicted operator requested. The
   * others have only fees, one entry per update, which would take as long as all wallets to read.
   */
  static Predicate<Address> findCheaterParties(
      NetworkClient client, ChainState state, IntPredicate isAvailable)
      throws InterruptedException {
    List<Address> cheaters =
        state.listEpochs().stream()
            .filter(epoch -> state.isConvicted(epoch.operatorKey()))
            .map(epoch -> new Address(epoch.ledger(), epoch.operatorKey()))
            .distinct()
            .toList();
    if (!cheaters.stream().allMatch(cheater -> isAvailable.test(cheater.ledger()))) {
      return _ -> true;
    }
    Set<Address> parties = new HashSet<>(cheaters);
    try {
      for (var history : cheaters.stream().map(cheater -> readHistory(client, cheater)).toList()) {
        history.get().stream()
            .map(WalletEntry::counterparty)
            .filter(Objects::nonNull)
            .forEach(parties::add);
      }
    } catch (ExecutionException exception) {
      // readTotals repeats the read, and attributes a failure to its ledger.
      return _ -> true;
    }
    return parties::contains;
  }

  /**
   * Reads the current operator's wallet last: it alone changes, so the sum matches its header.
   *
   * @param needsHistory the operators' wallets whose net inflow is read; that of the rest is 0
   */
  static CompletableFuture<LedgerTotals> readTotals(
      NetworkClient client, ChainState state, int ledger, Predicate<Address> needsHistory) {
    PublicKey currentKey = state.getCurrentEpoch(ledger).operatorKey();
    List<PublicKey> keys =
        state.listEpochs().stream()
            .filter(epoch -> epoch.ledger() == ledger)
            .map(EpochRecord::operatorKey)
            .distinct()
            .sorted(Comparator.comparing(currentKey::equals))
            .toList();
    List<WalletView> views = new ArrayList<>();
    CompletableFuture<?> reads = CompletableFuture.completedFuture(views);
    for (PublicKey key : keys) {
      reads =
          reads.thenCompose(
              _ ->
                  client
                      .getBalance(new Address(ledger, key))
                      .thenAccept(views::add)
                      // A successor has no wallet before its first fee.
                      .exceptionallyCompose(LedgerTotals::ignoreAbsentWallet));
    }
    OperatorPayments payments =
        new OperatorPayments(
            wallet -> readHistory(client, wallet), wallet -> state.isConvicted(wallet.key()));
    return reads.thenCompose(
        _ -> {
          CompletableFuture<Long> inflow = CompletableFuture.completedFuture(0L);
          for (WalletView view : views) {
            Address wallet = new Address(ledger, view.state().key());
            if (needsHistory.test(wallet)) {
              inflow =
                  inflow.thenCombine(
                      payments.readNetInflow(wallet, view.state().sequence()), Long::sum);
            }
          }
          long balances = views.stream().mapToLong(WalletView::getBalance).sum();
          return inflow.thenApply(sum -> new LedgerTotals(views.getLast().header(), balances, sum));
        });
  }

  private static CompletableFuture<Void> ignoreAbsentWallet(Throwable failure) {
    return failure.getCause() instanceof ClientException exception
            && exception.getCode() == ProblemCode.NOT_FOUND
        ? CompletableFuture.allOf()
        : CompletableFuture.failedFuture(failure);
  }

  static CompletableFuture<List<WalletEntry>> readHistory(NetworkClient client, Address wallet) {
    List<WalletEntry> entries = new ArrayList<>();
    return appendPages(client, wallet, entries)
        .exceptionallyCompose(LedgerTotals::ignoreAbsentWallet)
        .thenApply(_ -> entries);
  }

  private static CompletableFuture<Void> appendPages(
      NetworkClient client, Address wallet, List<WalletEntry> entries) {
    return client
        .getHistory(wallet, entries.size(), Limits.MAX_HISTORY_PAGE_ENTRIES)
        .thenCompose(
            view -> {
              entries.addAll(view.entries());
              return entries.size() >= view.state().sequence()
                  ? CompletableFuture.allOf()
                  : appendPages(client, wallet, entries);
            });
  }

  LedgerBooks.Holdings getHoldings() {
    return new LedgerBooks.Holdings(
        header.height(),
        header.totals().balances() - operatorBalances,
        operatorBalances - operatorNetInflow,
        header.totals().pendingOutbound());
  }
}
