package org.tarnwell.client;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * One run of a batch payment, on one virtual thread. Row ids depend only on the batch, so a repeat
 * needs no journal: it asks the ledger which rows have an outcome, and sends the others.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BatchSender {
  /** Half of what a ledger queues, which leaves room for its other customers. */
  private static final int MAX_OPEN_ROWS = 4096;

  private static final int ROWS_PER_SIGNATURE = 256;

  private final NetworkClient client;
  private final RequestTracker tracker;
  private final WalletReader wallet;
  private final Signer signer;
  private final List<Row> rows = new ArrayList<>();
  private final BlockingQueue<Row> finishedRows = new LinkedBlockingQueue<>();

  /** The rows without an outcome had none below this chain height. */
  private long absenceHeight;

  private static final class Row {
    final int index;
    final UUID id;
    final Action.Transfer transfer;
    final CompletableFuture<RequestResult> result = new CompletableFuture<>();
    Optional<Answer.Outcome> outcome = Optional.empty();

    Row(int index, UUID id, Action.Transfer transfer) {
      this.index = index;
      this.id = id;
      this.transfer = transfer;
    }
  }

  BatchSender(NetworkClient client, WalletReader wallet, Signer signer) {
    this.client = client;
    this.tracker = client.getRequestTracker();
    this.wallet = wallet;
    this.signer = signer;
  }

  List<RequestResult> sendBatch(
      UUID batchId,
      List<Payment> payments,
      Function<Payment, Action.Transfer> createTransfer,
      BiConsumer<Integer, RequestResult> onResult)
      throws InterruptedException {
    addRows(batchId, payments, createTransfer);
    requireLedgers();
    if (!lookUpRows()) {
      // Members may not yet have committed the rows that an interrupted run has just paid.
      TimeUnit.NANOSECONDS.sleep(client.getTiming().getStatementPollIntervalNs());
      if (!lookUpRows()) {
        throw new ClientException(
            ProblemCode.INVALID_TRANSACTION,
            "the unpaid rows need "
                + sumUnpaidRows()
                + " with their fees, which exceeds the balance; nothing was sent");
      }
    }
    int startedCount = 0;
    for (int finishedCount = 0; finishedCount < rows.size(); finishedCount++) {
      while (startedCount < rows.size()
          && startedCount - finishedCount + ROWS_PER_SIGNATURE <= MAX_OPEN_ROWS) {
        int endIndex = Math.min(rows.size(), startedCount + ROWS_PER_SIGNATURE);
        startRows(rows.subList(startedCount, endIndex));
        startedCount = endIndex;
      }
      Row row = finishedRows.take();
      onResult.accept(row.index, Scheduler.awaitResult(row.result));
    }
    return rows.stream().map(row -> row.result.resultNow()).toList();
  }

  private void addRows(
      UUID batchId, List<Payment> payments, Function<Payment, Action.Transfer> createTransfer) {
    Map<Address, Integer> rowCounts = new HashMap<>();
    Set<UUID> ids = new HashSet<>();
    for (Payment payment : payments) {
      UUID id =
          Objects.requireNonNullElseGet(
              payment.id(),
              () ->
                  RequestIds.deriveRowId(
                      batchId,
                      payment.recipient(),
                      rowCounts.merge(payment.recipient(), 1, Integer::sum) - 1));
      if (!ids.add(id)) {
        throw new InvalidRowException(
            rows.size(), ProblemCode.CONFLICT, "id=" + id + " is also that of an earlier row");
      }
      try {
        rows.add(new Row(rows.size(), id, createTransfer.apply(payment)));
      } catch (IllegalArgumentException exception) {
        throw new InvalidRowException(
            rows.size(), ProblemCode.MALFORMED, "" + exception.getMessage());
      }
    }
  }

  private void requireLedgers() throws InterruptedException {
    Map<Integer, CompletableFuture<?>> routes = new HashMap<>();
    rows.forEach(
        row -> routes.computeIfAbsent(row.transfer.recipient().ledger(), client::getRoute));
    for (Row row : rows) {
      int ledger = row.transfer.recipient().ledger();
      try {
        Scheduler.awaitResult(Objects.requireNonNull(routes.get(ledger)));
      } catch (ClientException exception) {
        throw exception.getCode() == ProblemCode.NOT_FOUND
            ? new InvalidRowException(
                row.index,
                ProblemCode.NOT_FOUND,
                "ledger=" + ledger + " of the recipient does not exist")
            : exception;
      }
    }
  }

  /**
   * Finds the rows' outcomes, and returns whether the balance covers the rest. A row rejected for
   * lack of funds would use up its id, and no repeat could pay it.
   */
  private boolean lookUpRows() throws InterruptedException {
    long balance = Scheduler.awaitResult(client.readBalance(wallet)).getBalance();
    long expiry = Scheduler.awaitResult(client.chooseExpiry(wallet.address().ledger()));
    // Halfway to the chain's height: members have reached it, and it covers later signatures too.
    absenceHeight = expiry - (Limits.MAX_EXPIRY_BLOCKS + client.getOptions().expiryBlocks()) / 2;
    for (int start = 0; start < rows.size(); start += MAX_OPEN_ROWS) {
      List<Row> group = rows.subList(start, Math.min(rows.size(), start + MAX_OPEN_ROWS));
      long deadlineNs = client.computeDeadlineNs();
      List<CompletableFuture<Optional<Answer.Outcome>>> outcomes =
          group.stream()
              .map(row -> wallet.outcomes().findOutcome(row.id, absenceHeight, deadlineNs))
              .toList();
      for (Row row : group) {
        row.outcome = Scheduler.awaitResult(outcomes.get(row.index - start));
        if (row.outcome.isPresent()
            && !OutcomeChecks.hasSameContent(
                createRequest(row, 0), row.outcome.get().proof().result())) {
          throw new InvalidRowException(
              row.index,
              ProblemCode.CONFLICT,
              "id=" + row.id + " was already used for a different recipient, amount or memo");
        }
      }
    }
    return sumUnpaidRows().compareTo(BigInteger.valueOf(balance)) <= 0;
  }

  private BigInteger sumUnpaidRows() {
    return rows.stream()
        .filter(row -> row.outcome.isEmpty())
        .map(
            row ->
                BigInteger.valueOf(row.transfer.amount())
                    .add(BigInteger.valueOf(row.transfer.maxFee())))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private void startRows(List<Row> group) throws InterruptedException {
    long deadlineNs = client.computeDeadlineNs();
    long expiry = Scheduler.awaitResult(client.chooseExpiry(wallet.address().ledger()));
    List<Row> unpaid = new ArrayList<>();
    for (Row row : group) {
      row.outcome.ifPresentOrElse(
          outcome -> trackRow(row, tracker.finishOutcome(wallet, row.id, outcome, deadlineNs)),
          () -> unpaid.add(row));
    }
    List<SignedRequest> signed =
        SignedRequest.signRequests(
            signer, unpaid.stream().map(row -> createRequest(row, expiry)).toList());
    for (int index = 0; index < unpaid.size(); index++) {
      Row row = unpaid.get(index);
      CompletableFuture<RequestResult> sent =
          expiry - Limits.MAX_EXPIRY_BLOCKS <= absenceHeight
              ? tracker.sendRequest(wallet, signed.get(index), false, deadlineNs)
              : tracker.sendIfAbsent(wallet, signed.get(index), deadlineNs);
      trackRow(row, sent.thenCompose(result -> resendIfExpired(row, result, deadlineNs)));
    }
  }

  /** A repeat of the batch would pay the row, so its expiry is not final. */
  private CompletableFuture<RequestResult> resendIfExpired(
      Row row, RequestResult result, long deadlineNs) {
    if (result.status() != Status.EXPIRED || result.outcome() != null) {
      return CompletableFuture.completedFuture(result);
    }
    return client
        .chooseExpiry(wallet.address().ledger(), deadlineNs)
        .thenCompose(
            expiry ->
                tracker.sendIfAbsent(
                    wallet,
                    SignedRequest.signRequest(signer, createRequest(row, expiry)),
                    deadlineNs))
        .thenCompose(next -> resendIfExpired(row, next, deadlineNs))
        .exceptionally(failure -> RequestTracker.createUnknown(row.id, null, failure));
  }

  private void trackRow(Row row, CompletableFuture<RequestResult> future) {
    Scheduler.forwardResult(future, row.result);
    row.result.whenComplete((_, _) -> finishedRows.add(row));
  }

  private Request createRequest(Row row, long expiry) {
    return new Request(wallet.address(), row.id, expiry, row.transfer);
  }
}
