package org.tarnwell.server.chain;

import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.settlement.Chain;

/** The admin routes that show and change the capacity classes. */
final class CapacityAdministration {
  private final Chain chain;
  private final AdminTransactions transactions;

  CapacityAdministration(Chain chain, AdminTransactions transactions) {
    this.chain = chain;
    this.transactions = transactions;
  }

  void handleStatus(Exchange exchange) {
    exchange.sendResponse(200, CapacityStatus.class, chain.getCapacityStatus());
  }

  /** Answers with the status once a block has applied the settings, or with their refusal. */
  void handleChange(Exchange exchange) {
    Transaction.SetCapacity transaction =
        chain.createCapacityChange(exchange.parseBody(CapacitySettings.class));
    transactions.submitTransaction(
        exchange,
        transaction,
        () -> {
          Log.logInfo("capacity_changed", transaction.change().toString());
          handleStatus(exchange);
        });
  }
}
