package org.tarnwell.lab.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Address;

/** A ledger's newest header, and how its balances divide between customers and operators. */
record LedgerTotals(Header header, long operatorBalances, long operatorNetInflow) {
  /** Reads the current operator's wallet last: it alone changes, so the sum matches its header. */
  static CompletableFuture<LedgerTotals> readTotals(
      NetworkClient client, ChainState state, int ledger) {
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
                      .exceptionallyCompose(
                          failure ->
                              failure.getCause() instanceof ClientException exception
                                      && exception.getCode() == ProblemCode.NOT_FOUND
                                  ? CompletableFuture.allOf()
                                  : CompletableFuture.failedFuture(failure)));
    }
    // Only a cheater uses an operator's wallet, so other runs are spared the long fee histories.
    boolean hasCheater = state.hasConviction();
    return reads.thenCompose(
        _ -> {
          CompletableFuture<Long> inflow = CompletableFuture.completedFuture(0L);
          for (WalletView view : hasCheater ? views : List.<WalletView>of()) {
            Address wallet = new Address(ledger, view.state().key());
            inflow =
                inflow.thenCombine(
                    new OperatorPayments(client).readNetInflow(wallet, view.state().sequence()),
                    Long::sum);
          }
          long balances = views.stream().mapToLong(WalletView::getBalance).sum();
          return inflow.thenApply(sum -> new LedgerTotals(views.getLast().header(), balances, sum));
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
