package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

/**
 * Sends a split of fixed content, and finds the status of a request with rows (docs/client.md,
 * "Requests with rows"). A repair repeats rows without their request's outcome, so the ids of the
 * rows decide what was paid. Its methods block a virtual thread.
 */
record SplitSender(NetworkClient client, WalletReader wallet) {
  /** Submits rows as one atomic request under the split's id. */
  interface Submitter {
    CompletableFuture<RequestResult> submitRows(List<Action.Row> rows);
  }

  static List<Action.Row> createRows(UUID id, List<Payment> payments) {
    return IntStream.range(0, payments.size())
        .mapToObj(
            index -> {
              Payment row = payments.get(index);
              UUID rowId = RequestIds.deriveSplitRowId(id, index);
              return new Action.Row(rowId, row.recipient(), row.amount(), row.memo());
            })
        .toList();
  }

  /**
   * Adds to the aliases of id the first part of a {@link Wallet#sendSplit} with the same UUID.
   *
   * @param gatewayAliases empty, or the Idempotency-Key from which id derives
   */
  static List<UUID> listAliases(UUID id, List<UUID> gatewayAliases) {
    if (gatewayAliases.size() == 1) {
      UUID key = gatewayAliases.getFirst();
      return List.of(key, RequestIds.derivePartId(key, 0));
    }
    return gatewayAliases.isEmpty() && id.version() == 7 && id.variant() == 2
        ? List.of(RequestIds.derivePartId(id, 0))
        : gatewayAliases;
  }

  /** Throws ConflictException if a split with id or an alias has an outcome of its first row. */
  void requireNoDebitedSplit(UUID id) throws InterruptedException {
    List<UUID> rowIds =
        RequestIds.listEquivalentIds(id).stream()
            .map(splitId -> RequestIds.deriveSplitRowId(splitId, 0))
            .toList();
    Optional<Answer.Outcome> outcome =
        Scheduler.awaitResult(
            client
                .getRequestTracker()
                .findConfirmedOutcome(wallet, rowIds, client.computeDeadlineNs()));
    if (outcome.isPresent()) {
      throw new ConflictException(
          "id=%s was already used for a split of a gateway or of submitSplit, and may have paid; repeat it there"
              .formatted(id),
          outcome.get().proof());
    }
  }

  /** A row without an outcome of its own gets the result of the request. */
  List<RequestResult> sendSplit(UUID id, List<Action.Row> rows, Submitter submitter)
      throws InterruptedException {
    for (List<Action.Row> openRows = rows; ; ) {
      RequestResult request;
      try {
        request = Scheduler.awaitResult(submitter.submitRows(openRows));
      } catch (ConflictException | UnusualFeeException refusal) {
        ResultProof proof = refusal instanceof ConflictException used ? used.getProof() : null;
        ResultProof ownProof =
            proof != null && OutcomeChecks.isOutcomeOf(wallet.address(), id, proof.result())
                ? proof
                : null;
        // With an outcome of id, no repair can add a row.
        IntPredicate isCounterparty =
            ledger ->
                ownProof == null
                    && rows.stream().anyMatch(row -> row.recipient().ledger() == ledger);
        Map<UUID, Answer.Outcome> outcomes = readRows(id, proof, isCounterparty);
        requireSameRows(id, rows, outcomes);
        List<Action.Row> missingRows =
            rows.stream().filter(row -> !outcomes.containsKey(row.id())).toList();
        if (ownProof != null) {
          if (!isRemainder(ownProof.result(), rows, missingRows)) {
            throw refusal;
          }
          return followRows(rows, outcomes, followOutcome(id, new Answer.Outcome(ownProof, null)));
        }
        if (missingRows.isEmpty()) {
          return followRows(rows, outcomes, RequestTracker.createAbsent(id));
        }
        if (missingRows.size() == openRows.size()) {
          throw refusal;
        }
        requireSameVoidRequest(id, rows, outcomes);
        openRows = missingRows;
        continue;
      }
      if (request.status() == Status.COMPLETED) {
        return awaitResults(rows.stream().map(row -> followRow(row.id())).toList());
      }
      Map<UUID, Answer.Outcome> outcomes =
          request.hasFailed() ? readRows(id, request.outcome(), _ -> false) : Map.of();
      requireSameRows(id, rows, outcomes);
      return followRows(rows, outcomes, request);
    }
  }

  /** Returns whether outcome is that of a request for the rows that a repair has not repeated. */
  private static boolean isRemainder(
      Result outcome, List<Action.Row> rows, List<Action.Row> missingRows) {
    Request saved = outcome.findRequest();
    return saved != null
        && saved.action() instanceof Action.MultiTransfer remainder
        && rows.containsAll(remainder.rows())
        && remainder.rows().containsAll(missingRows);
  }

  /** Returns the outcomes of all row ids that a split can have, as of proof or later. */
  private Map<UUID, Answer.Outcome> readRows(
      UUID id, @Nullable ResultProof proof, IntPredicate isCounterparty)
      throws InterruptedException {
    if (proof != null) {
      wallet.outcomes().requireUpdate(proof.header().getHeader().height());
    }
    List<UUID> rowIds =
        IntStream.range(0, Limits.MAX_TRANSFER_ROWS)
            .mapToObj(index -> RequestIds.deriveSplitRowId(id, index))
            .toList();
    AbsenceBound bound = new AbsenceBound(0, isCounterparty);
    return Scheduler.awaitResult(
        wallet.outcomes().findOutcomes(rowIds, bound, client.computeDeadlineNs()));
  }

  private void requireSameRows(UUID id, List<Action.Row> rows, Map<UUID, Answer.Outcome> outcomes) {
    outcomes.forEach(
        (rowId, outcome) -> {
          if (rows.stream().noneMatch(row -> row.id().equals(rowId) && isOutcomeOf(row, outcome))) {
            throw new ConflictException(id, outcome.proof());
          }
        });
    // A repeated debit without the mark precedes format 5, and says nothing about void rows.
    if (outcomes.values().stream()
        .anyMatch(row -> OutcomeChecks.hasNonceMark(row.proof().path()))) {
      requireSameVoidRequest(id, rows, outcomes);
    }
  }

  /** Only the nonce of a repeated debit tells a void row from one that an edit has added. */
  private void requireSameVoidRequest(
      UUID id, List<Action.Row> rows, Map<UUID, Answer.Outcome> outcomes) {
    Request split =
        new Request(wallet.address(), id, 0, new Action.MultiTransfer(rows, 0, id, true));
    UUID nonce = Objects.requireNonNull(split.computeSplitNonce());
    List<ResultProof> proofs = outcomes.values().stream().map(Answer.Outcome::proof).toList();
    if (proofs.stream().noneMatch(proof -> OutcomeChecks.hasNonce(proof, nonce))) {
      throw new ConflictException(
          "id=%s has paid %d of these rows, but its request had other rows, or preceded format 5; nothing was sent"
              .formatted(id, proofs.size()),
          proofs.getFirst());
    }
  }

  private boolean isOutcomeOf(Action.Row row, Answer.Outcome outcome) {
    Action transfer = new Action.Transfer(row.recipient(), row.amount(), 0, row.memo());
    return OutcomeChecks.hasSameContent(
        new Request(wallet.address(), row.id(), 0, transfer), outcome.proof().result());
  }

  private List<RequestResult> followRows(
      List<Action.Row> rows, Map<UUID, Answer.Outcome> outcomes, RequestResult request)
      throws InterruptedException {
    return awaitResults(
        rows.stream()
            .map(
                row ->
                    outcomes.containsKey(row.id()) || request.status() == Status.COMPLETED
                        ? followRow(row.id())
                        : CompletableFuture.completedFuture(request))
            .toList());
  }

  /**
   * Returns the status of the rows of request if it has any, and otherwise request. Rows that have
   * ended differently give UNKNOWN, since each final status would be false for one of them.
   */
  RequestResult summarizeRows(RequestResult request) throws InterruptedException {
    ResultProof proof = request.outcome();
    Request saved = proof == null || request.incoming() ? null : proof.result().findRequest();
    if (proof == null || saved == null) {
      return request;
    }
    UUID id = saved.id();
    boolean mayBeSplit =
        saved.action() instanceof Action.Cancel
            || (saved.action() instanceof Action.MultiTransfer split && split.nonce().equals(id));
    List<UUID> rowIds =
        mayBeSplit ? List.copyOf(readRows(id, proof, _ -> false).keySet()) : List.of();
    if (rowIds.isEmpty() && proof.result() instanceof Result.RowOutcomes) {
      rowIds =
          saved.listRows().stream()
              .filter(row -> !LegacyClaims.isClaim(row.recipient()))
              .map(Action.Row::id)
              .toList();
    }
    if (rowIds.isEmpty()) {
      return request;
    }
    List<RequestResult> rows = awaitResults(rowIds.stream().map(this::followRow).toList());
    long completedCount = rows.stream().filter(row -> row.status() == Status.COMPLETED).count();
    if (completedCount == rows.size() && !request.hasFailed()) {
      return request;
    }
    if (rows.stream().allMatch(RequestResult::hasFailed)) {
      RequestResult first = rows.getFirst();
      return first.status() == Status.REFUNDED
          ? new RequestResult(id, Status.REFUNDED, proof, first.decision(), "")
          : first.withId(id);
    }
    String detail =
        "%d rows are completed, %d have failed and %d have no final status; get the status of each row by its id, and do not pay a completed row again"
            .formatted(
                completedCount,
                rows.stream().filter(RequestResult::hasFailed).count(),
                rows.stream().filter(row -> row.status() == Status.UNKNOWN).count());
    return new RequestResult(id, Status.UNKNOWN, proof, null, detail);
  }

  /** rowId must have an outcome. */
  private CompletableFuture<RequestResult> followRow(UUID rowId) {
    RequestTracker tracker = client.getRequestTracker();
    long deadlineNs = client.computeDeadlineNs();
    return tracker
        .fetchOutcome(wallet, rowId, deadlineNs)
        .thenCompose(outcome -> tracker.finishOutcome(wallet, rowId, outcome, deadlineNs))
        .exceptionally(failure -> RequestTracker.createUnknown(rowId, null, failure));
  }

  private RequestResult followOutcome(UUID id, Answer.Outcome outcome) throws InterruptedException {
    return Scheduler.awaitResult(
        client.getRequestTracker().finishOutcome(wallet, id, outcome, client.computeDeadlineNs()));
  }

  private static List<RequestResult> awaitResults(List<CompletableFuture<RequestResult>> results)
      throws InterruptedException {
    Scheduler.awaitResult(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
    return results.stream().map(CompletableFuture::join).toList();
  }
}
