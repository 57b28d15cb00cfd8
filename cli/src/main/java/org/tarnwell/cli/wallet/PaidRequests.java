package org.tarnwell.cli.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.update.Result;

/**
 * Looks up the payment request that a credit has paid. A receipt or a history is valid without it,
 * so a failed lookup only causes a warning.
 */
public final class PaidRequests {
  static final int MAX_PENDING_LOOKUPS = 256;
  private static final int TIMEOUT_SECONDS = 10;

  private final Function<Result.Posting, CompletableFuture<Optional<UUID>>> lookup;
  private final int ledger;
  private final Consumer<String> warnings;
  private boolean hasFailed;

  public PaidRequests(NetworkClient client, int ledger, Consumer<String> warnings) {
    this(entry -> client.findPaidRequest(ledger, entry), ledger, warnings);
  }

  PaidRequests(
      Function<Result.Posting, CompletableFuture<Optional<UUID>>> lookup,
      int ledger,
      Consumer<String> warnings) {
    this.lookup = lookup;
    this.ledger = ledger;
    this.warnings = warnings;
  }

  /** Blocks until each entry's lookup has ended. */
  public List<HistoryRow> createRows(List<Result.WalletEntry> entries) {
    List<HistoryRow> rows = new ArrayList<>();
    entries.stream()
        .gather(Gatherers.windowFixed(MAX_PENDING_LOOKUPS))
        .map(window -> window.stream().map(this::createListedRow).toList())
        .forEach(window -> window.forEach(row -> rows.add(row.join())));
    return rows;
  }

  /** A failure ends the lookups of a listing, which would otherwise wait for each of them. */
  synchronized CompletableFuture<HistoryRow> createListedRow(Result.WalletEntry entry) {
    return hasFailed
        ? CompletableFuture.completedFuture(HistoryRow.createRow(entry))
        : findRequest(entry).thenApply(id -> HistoryRow.createRow(entry, id.orElse(null)));
  }

  /** Looks entry up, and warns of a failure, whatever has failed before. */
  synchronized CompletableFuture<HistoryRow> createFollowedRow(Result.WalletEntry entry) {
    hasFailed = false;
    return createListedRow(entry);
  }

  CompletableFuture<Optional<UUID>> findRequest(Result.Posting entry) {
    return lookup
        .apply(entry)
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
