package org.tarnwell.client;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;

/** One run of a batch (docs/client.md, "Batches"): its review, and then its parts. Blocks. */
final class BatchSender implements BatchReader.Listener {
  /** A ledger that is down must not delay the review of the other rows for long. */
  private static final long RECIPIENT_TIMEOUT_NS = 5_000_000_000L;

  private record Failure(RequestResult result, @Nullable Reason reason) {}

  private final NetworkClient client;
  private final PartSender.Payer payer;
  private final UUID batchUuid;
  private final List<Payment> rows;
  private final boolean keepsProofs;
  private final BiConsumer<Integer, RequestResult> onResult;
  private final BatchPlan plan;
  private final BatchReader reader;
  private final @Nullable RequestResult[] results;
  private final Map<Payment, Deque<Failure>> earlierFailures = new HashMap<>();
  private boolean isReviewed;

  /**
   * Checks the recipients' ledgers, and reads the wallet.
   *
   * @param keepsProofs if false, only onResult gets proofs, and so gets earlier runs' results
   *     before the review
   */
  BatchSender(
      NetworkClient client,
      PartSender.Payer payer,
      UUID batchUuid,
      List<Payment> rows,
      boolean keepsProofs,
      BiConsumer<Integer, RequestResult> onResult)
      throws InterruptedException {
    this.client = client;
    this.payer = payer;
    this.batchUuid = batchUuid;
    this.rows = rows;
    this.keepsProofs = keepsProofs;
    this.onResult = onResult;
    results = new RequestResult[rows.size()];
    requireLedgers();
    plan = new BatchPlan(batchUuid, rows);
    reader = new BatchReader(client, payer.wallet(), batchUuid, rows, plan, this);
  }

  private void requireLedgers() throws InterruptedException {
    Map<Integer, CompletableFuture<?>> routes = new HashMap<>();
    rows.forEach(row -> routes.computeIfAbsent(row.recipient().ledger(), client::getRoute));
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      int ledger = rows.get(rowIndex).recipient().ledger();
      CompletableFuture<?> route = Objects.requireNonNull(routes.get(ledger));
      if (Scheduler.awaitResult(Scheduler.mapNotFound(route)).isEmpty()) {
        String reason = "ledger=" + ledger + " of the recipient does not exist";
        throw new InvalidRowException(rowIndex, ProblemCode.NOT_FOUND, reason);
      }
    }
  }

  @Override
  public void onRowResult(int rowIndex, RequestResult result) {
    results[rowIndex] = limitProofs(result);
    if (isReviewed || !keepsProofs) {
      onResult.accept(rowIndex, result);
    }
  }

  @Override
  public void onEarlierFailure(Payment payment, RequestResult result) {
    earlierFailures
        .computeIfAbsent(payment, _ -> new ArrayDeque<>(1))
        .add(new Failure(limitProofs(result), result.getReason()));
  }

  private RequestResult limitProofs(RequestResult result) {
    return keepsProofs
        ? result
        : new RequestResult(
            result.id(), result.status(), null, null, result.detail(), false, result.isRepeat());
  }

  List<RequestResult> sendRows(Consumer<BatchReview> checkReview) throws InterruptedException {
    BatchReview review = readBatch(false);
    requireApproval(review, checkReview);
    return sendOpenRows(() -> reviewNewDebits(review, checkReview));
  }

  /**
   * Leaves the balance to the ledger. Reads the history only if a declared base may have voided a
   * part, whose recipients the rows may lack.
   */
  List<RequestResult> sendUnreviewedRows() throws InterruptedException {
    reader.readPayments();
    if (plan.hasOpenRows()) {
      new SplitSender(client, payer.wallet()).requireNoDebitedSplit(batchUuid);
    }
    boolean mayLackPart =
        plan.hasOpenRows()
            && client
                .getGapScanner()
                .mayHaveGaps(
                    payer.wallet().address().ledger(),
                    reader.getFirstView().header().chainHeight());
    findOpenRows(mayLackPart ? new BatchHistory(batchUuid, Stream.empty()) : null);
    return sendOpenRows(null);
  }

  /**
   * Decides what any run may send: a row is open only if every debit of it is proven to have
   * failed.
   *
   * @param history null for a run that does not read it
   */
  private void findOpenRows(@Nullable BatchHistory history) throws InterruptedException {
    if (!plan.hasOpenRows()) {
      return;
    }
    if (RequestIds.hasRecoveryPrefix(batchUuid)
        && reader.getFirstView().state().getKeys().recoveryKey() != null) {
      throw new ReservedIdException(batchUuid, ReservedIdException.OF_RECOVERY_KEY);
    }
    if (history != null) {
      reader.readHistory(history);
    }
    reader.resolveUnknownDebits();
    if (plan.hasOpenRows()) {
      requireUsualFee();
      refuseReplacedRows();
      reader.getClaims().requireNoConflict();
    }
  }

  /** A batch without an open row pays no fee, so its repeat succeeds after a fee increase. */
  private void requireUsualFee() throws InterruptedException {
    payer.checkFee().accept(readFee());
  }

  /** Follows the reads of the batch, during which an outdated route is refreshed. */
  private long readFee() throws InterruptedException {
    return Scheduler.awaitResult(client.getRoute(payer.wallet().address().ledger())).ledger().fee();
  }

  private List<RequestResult> sendOpenRows(PartSender.@Nullable Reviewer reviewer)
      throws InterruptedException {
    isReviewed = true;
    for (int rowIndex = 0; keepsProofs && rowIndex < results.length; rowIndex++) {
      RequestResult result = results[rowIndex];
      if (result != null) {
        onResult.accept(rowIndex, result);
      }
    }
    new PartSender(client, payer, batchUuid, plan, reader, reviewer).sendParts();
    return Arrays.stream(results).map(Objects::requireNonNull).toList();
  }

  BatchReview readBatch(boolean checksRecipients) throws InterruptedException {
    reader.readPayments();
    BatchHistory history =
        new BatchHistory(batchUuid, plan.listOpenRowIndexes().mapToObj(rows::get));
    findOpenRows(history);
    return createReview(history, checksRecipients ? checkRecipients() : Map.of());
  }

  /** Returns whether each open row's recipient is open, unless its ledger does not answer. */
  private Map<Address, Boolean> checkRecipients() throws InterruptedException {
    Map<Address, Boolean> openStates = new HashMap<>();
    Set<Integer> silentLedgers = new HashSet<>();
    List<Address> recipients =
        plan.listOpenRowIndexes()
            .mapToObj(index -> rows.get(index).recipient())
            .distinct()
            .toList();
    for (List<Address> group :
        recipients.stream().gather(Gatherers.windowFixed(Limits.MAX_BATCH_CALLS)).toList()) {
      long deadlineNs =
          Math.min(client.computeDeadlineNs(), System.nanoTime() + RECIPIENT_TIMEOUT_NS);
      Map<Address, CompletableFuture<Boolean>> checks = new HashMap<>();
      group.stream()
          .filter(recipient -> !silentLedgers.contains(recipient.ledger()))
          .forEach(recipient -> checks.put(recipient, client.isWalletOpen(recipient, deadlineNs)));
      for (var check : checks.entrySet()) {
        Scheduler.awaitResult(Scheduler.mapFailure(check.getValue(), ProblemCode.TIMEOUT))
            .ifPresentOrElse(
                isOpen -> openStates.put(check.getKey(), isOpen),
                () -> silentLedgers.add(check.getKey().ledger()));
      }
    }
    return openStates;
  }

  private void refuseReplacedRows() {
    Payment missing = plan.findUnmatchedPayment();
    if (missing != null) {
      throw new InvalidRowException(
          plan.listOpenRowIndexes()
              .sorted()
              .boxed()
              .max(Comparator.comparingLong(index -> countEqualFields(rows.get(index), missing)))
              .orElseThrow(),
          ProblemCode.CONFLICT,
          "this batch has already sent amount=%d with memo='%s' to %s, and no row has that payment"
              .formatted(missing.amount(), missing.memo(), missing.recipient()));
    }
  }

  private static int countEqualFields(Payment left, Payment right) {
    return (left.recipient().equals(right.recipient()) ? 1 : 0)
        + (left.amount() == right.amount() ? 1 : 0)
        + (left.memo().equals(right.memo()) ? 1 : 0);
  }

  private BatchReview createReview(BatchHistory history, Map<Address, Boolean> openStates)
      throws InterruptedException {
    List<BatchReview.Row> reviewedRows = new ArrayList<>();
    Map<Payment, Integer> firstIndexes = new HashMap<>();
    BigInteger requiredAmount = BigInteger.ZERO;
    BigInteger fee = BigInteger.valueOf(readFee());
    for (Payment row : rows) {
      Integer firstEqualIndex = firstIndexes.putIfAbsent(row, reviewedRows.size());
      RequestResult result = results[reviewedRows.size()];
      BatchReview.Status status = BatchReview.Status.UNPAID;
      Reason reason = null;
      Boolean isOpen = null;
      if (result != null) {
        boolean isPaid = result.status() == Status.COMPLETED;
        status = isPaid ? BatchReview.Status.PAID : BatchReview.Status.UNKNOWN;
      } else {
        requiredAmount = requiredAmount.add(BigInteger.valueOf(row.amount()).add(fee));
        isOpen = openStates.get(row.recipient());
        Deque<Failure> failures = earlierFailures.get(row);
        if (failures != null && !failures.isEmpty()) {
          Failure failure = failures.removeLast();
          status = BatchReview.Status.FAILED;
          result = failure.result;
          reason = failure.reason;
        }
      }
      BatchReview.SimilarPayment similar =
          status == BatchReview.Status.PAID
              ? null
              : history.findSimilarPayment(row, reader.getStartTimeMillis());
      reviewedRows.add(
          new BatchReview.Row(status, result, similar, isOpen, reason, firstEqualIndex));
    }
    earlierFailures.clear();
    return new BatchReview(
        List.copyOf(reviewedRows), requiredAmount, reader.readAvailableBalance());
  }

  /** Passes checkReview the open rows that a debit since the last review may have paid, if any. */
  private void reviewNewDebits(BatchReview first, Consumer<BatchReview> checkReview)
      throws InterruptedException {
    Map<Payment, BatchReview.SimilarPayment> similarPayments = new HashMap<>();
    for (Result.WalletEntry debit : reader.takeForeignDebits()) {
      similarPayments.put(
          removeMemo(BatchHistory.createPayment(debit)),
          new BatchReview.SimilarPayment(debit, true));
    }
    if (similarPayments.isEmpty()
        || plan.listOpenRowIndexes()
            .noneMatch(index -> similarPayments.containsKey(removeMemo(rows.get(index))))) {
      return;
    }
    Set<Integer> openIndexes = plan.listOpenRowIndexes().boxed().collect(Collectors.toSet());
    RequestResult pending = RequestResult.createUnknown(batchUuid, "this run has sent the row");
    List<BatchReview.Row> reviewedRows = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      RequestResult result = Objects.requireNonNullElse(results[index], pending);
      boolean isOpen = openIndexes.contains(index);
      BatchReview.Status sentStatus =
          result.status() == Status.COMPLETED
              ? BatchReview.Status.PAID
              : BatchReview.Status.UNKNOWN;
      reviewedRows.add(
          new BatchReview.Row(
              isOpen ? BatchReview.Status.UNPAID : sentStatus,
              isOpen ? null : result,
              isOpen ? similarPayments.get(removeMemo(rows.get(index))) : null,
              null,
              null,
              first.rows().get(index).firstEqualRowIndex()));
    }
    requireApproval(
        new BatchReview(List.copyOf(reviewedRows), first.requiredAmount(), first.balance()),
        checkReview);
  }

  private static Payment removeMemo(Payment payment) {
    return new Payment(payment.recipient(), payment.amount(), "");
  }

  private void requireApproval(BatchReview review, Consumer<BatchReview> checkReview)
      throws InterruptedException {
    try {
      checkReview.accept(review);
      if (!review.hasSufficientBalance()) {
        throw new ClientException(
            ProblemCode.INVALID_TRANSACTION,
            "the unpaid rows need %d with their fees, which exceeds the balance of %d; nothing was sent"
                .formatted(review.requiredAmount(), review.balance()));
      }
    } catch (RuntimeException refusal) {
      if (reader.getPartCount() + reader.getClaims().getRecordCount() == 0) {
        try {
          Scheduler.awaitResult(commitEmptyPart(client, payer.sender(), batchUuid));
        } catch (ClientException failure) {
          refusal.addSuppressed(failure);
        }
      }
      throw refusal;
    }
  }

  /** Dates the batch, so that a row which is now paid by hand is refused at any later time. */
  static CompletableFuture<?> commitEmptyPart(
      NetworkClient client, RequestSender sender, UUID batchUuid) {
    UUID id = RequestIds.derivePartId(batchUuid, 0);
    return sender
        .sendIfAbsent(id, new Action.Cancel(), client.computeDeadlineNs())
        .thenAccept(
            part -> {
              if (part.outcome() == null) {
                throw new ClientException(ProblemCode.TIMEOUT, part.detail());
              }
            });
  }

  static void refuseSimilarRows(BatchReview review) {
    for (int rowIndex = 0; rowIndex < review.rows().size(); rowIndex++) {
      BatchReview.Row row = review.rows().get(rowIndex);
      BatchReview.SimilarPayment similar = row.similarPayment();
      if (row.status() != BatchReview.Status.UNKNOWN
          && similar != null
          && similar.needsConfirmation()) {
        Result.WalletEntry debit = similar.debit();
        throw new InvalidRowException(
            rowIndex,
            ProblemCode.CONFLICT,
            "this row may have been paid outside this batch, as id=%s with amount=%d and memo='%s' to %s; remove the paid rows, or accept it in checkReview"
                .formatted(debit.id(), debit.amount(), debit.memo(), debit.counterparty()));
      }
    }
  }
}
