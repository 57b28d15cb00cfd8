package org.tarnwell.cli.wallet;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.update.Result;

/**
 * Looks up the payment request that a credit has paid. A receipt or a history is valid without it,
 * so a failed lookup only causes one warning, and ends the lookups.
 */
final class PaidRequests {
  private static final int TIMEOUT_SECONDS = 10;

  private final NetworkClient client;
  private final int ledger;
  private final Consumer<String> warnings;
  private boolean hasFailed;

  PaidRequests(NetworkClient client, int ledger, Consumer<String> warnings) {
    this.client = client;
    this.ledger = ledger;
    this.warnings = warnings;
  }

  synchronized CompletableFuture<Optional<UUID>> findRequest(Result.Posting entry) {
    return hasFailed
        ? CompletableFuture.completedFuture(Optional.empty())
        : client
            .findPaidRequest(ledger, entry)
            .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .exceptionally(_ -> reportFailure());
  }

  private synchronized Optional<UUID> reportFailure() {
    if (!hasFailed) {
      warnings.accept(
          "ledger=%d has not answered a lookup, so the ids of payment requests may be missing"
              .formatted(ledger));
    }
    hasFailed = true;
    return Optional.empty();
  }
}
