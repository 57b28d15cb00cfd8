package org.tarnwell.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Address;

/** Asks whether the recipients of a batch are open. Blocks a virtual thread. */
final class RecipientChecker {
  /** A ledger that is down must not delay the review of the other rows for long. */
  private static final long TIMEOUT_NS = 5_000_000_000L;

  private final NetworkClient client;

  RecipientChecker(NetworkClient client) {
    this.client = client;
  }

  /** The result lacks the recipients whose ledger did not answer. */
  Map<Address, Boolean> checkRecipients(List<Address> recipients) throws InterruptedException {
    Map<Address, Boolean> openStates = new HashMap<>();
    Set<Integer> silentLedgers = new HashSet<>();
    for (int start = 0; start < recipients.size(); start += Limits.MAX_BATCH_CALLS) {
      long deadlineNs = Math.min(client.computeDeadlineNs(), System.nanoTime() + TIMEOUT_NS);
      Map<Address, CompletableFuture<Boolean>> checks = new HashMap<>();
      recipients.stream()
          .skip(start)
          .limit(Limits.MAX_BATCH_CALLS)
          .filter(recipient -> !silentLedgers.contains(recipient.ledger()))
          .forEach(recipient -> checks.put(recipient, client.isWalletOpen(recipient, deadlineNs)));
      for (var check : checks.entrySet()) {
        try {
          openStates.put(check.getKey(), Scheduler.awaitResult(check.getValue()));
        } catch (ClientException exception) {
          if (exception.getCode() != ProblemCode.TIMEOUT) {
            throw exception;
          }
          silentLedgers.add(check.getKey().ledger());
        }
      }
    }
    return openStates;
  }
}
