package org.tarnwell.server.chain;

import java.util.ArrayList;
import java.util.List;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.settlement.Chain;

/** The administrator's transactions whose requests wait for a block. */
final class AdminTransactions {
  private record Pending(Exchange exchange, Transaction transaction, Runnable onApplied) {}

  private final Chain chain;
  private final List<Pending> pendingTransactions = new ArrayList<>();

  AdminTransactions(Chain chain) {
    this.chain = chain;
  }

  /** Runs onApplied once transaction is in effect, or answers exchange with its refusal. */
  void submitTransaction(Exchange exchange, Transaction transaction, Runnable onApplied) {
    Answer.Problem problem = chain.submitTransaction(transaction);
    if (problem != null) {
      exchange.respondProblem(problem);
    } else if (chain.isQueued(transaction)) {
      pendingTransactions.add(new Pending(exchange, transaction, onApplied));
    } else {
      onApplied.run();
    }
  }

  /** Call it after each new block, within the same event. */
  void onBlock(Block block) {
    List<Pending> unanswered = List.copyOf(pendingTransactions);
    pendingTransactions.clear();
    for (Pending pending : unanswered) {
      if (block.transactions().contains(pending.transaction())) {
        pending.onApplied().run();
      } else {
        submitTransaction(pending.exchange(), pending.transaction(), pending.onApplied());
      }
    }
  }
}
