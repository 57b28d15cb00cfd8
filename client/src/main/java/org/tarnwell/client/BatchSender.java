package org.tarnwell.client;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.SlotTree.Content;
import org.tarnwell.client.SlotTree.Slot;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * One run of a batch payment, on one virtual thread. It reads the outcomes of each recipient's
 * {@link SlotTree} from the ledger, and sends the unpaid rows in rounds, one per level of the
 * trees.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BatchSender {
  /** Half of what a ledger queues, which leaves room for its other customers. */
  private static final int MAX_OPEN_CALLS = 4096;

  private static final int ROWS_PER_SIGNATURE = 256;

  /** Of a recipient without rows. Release 0.2 may have used a later slot and not slot 0. */
  private static final int MAX_FIRST_SLOTS = 16;

  private final NetworkClient client;
  private final WalletReader wallet;
  private final Signer signer;
  private final BatchClaims claims;
  private final BatchHistory history;
  private final UUID batchUuid;
  private final List<Payment> payments;
  private final List<Action.Transfer> transfers = new ArrayList<>();
  private final Map<Address, SlotTree> trees = new LinkedHashMap<>();
  private final @Nullable RequestResult[] results;
  private final Queue<Integer> unreportedRowIndexes = new ArrayDeque<>();

  /** The height of the payer's ledger before this run sent anything. */
  private long startHeight;

  private long startChainHeight;

  /** Slots are read at this chain height or later, when the conflicting claims have expired. */
  private long minReadHeight;

  /** The sequence of the newest entry that this run has read. */
  private long historyCursor;

  /** Set by a review that finds an unpaid row. */
  private @Nullable BatchClaims rowClaims;

  private boolean hasSubmittedRows;

  /** What ended the run after it had submitted a row. */
  private @Nullable ClientException stopCause;

  private record Submission(Slot slot, CompletableFuture<RequestResult> result) {}

  BatchSender(
      NetworkClient client,
      WalletReader wallet,
      Signer signer,
      RequestSender sender,
      UUID batchUuid,
      List<Payment> payments,
      Function<Payment, Action.Transfer> createTransfer) {
    this.client = client;
    this.wallet = wallet;
    this.signer = signer;
    this.claims = BatchClaims.createBatchLog(client, wallet, sender, batchUuid, payments);
    this.history = new BatchHistory(batchUuid, payments);
    this.batchUuid = batchUuid;
    this.payments = payments;
    this.results = new RequestResult[payments.size()];
    for (Payment payment : payments) {
      int rowIndex = transfers.size();
      try {
        transfers.add(createTransfer.apply(payment));
      } catch (IllegalArgumentException exception) {
        throw new InvalidRowException(rowIndex, ProblemCode.MALFORMED, "" + exception.getMessage());
      }
      trees
          .computeIfAbsent(
              payment.recipient(), recipient -> new SlotTree(batchUuid, recipient, this::finishRow))
          .addRow(rowIndex, new Content(payment.amount(), payment.memo()));
    }
  }

  BatchReview reviewRows() throws InterruptedException {
    BatchReview review = readBatch();
    Map<Address, Boolean> openStates =
        new RecipientChecker(client)
            .checkRecipients(
                trees.values().stream()
                    .filter(SlotTree::hasOpenRows)
                    .map(SlotTree::getRecipient)
                    .toList());
    List<BatchReview.Row> rows = new ArrayList<>();
    for (BatchReview.Row row : review.rows()) {
      int rowIndex = rows.size();
      Boolean isOpen =
          results[rowIndex] == null ? openStates.get(payments.get(rowIndex).recipient()) : null;
      rows.add(new BatchReview.Row(row.status(), row.result(), row.similarPayment(), isOpen));
    }
    return new BatchReview(List.copyOf(rows), review.requiredAmount(), review.balance());
  }

  private BatchReview readBatch() throws InterruptedException {
    requireLedgers();
    long claimEndHeight = claims.readClaims();
    // Read first: a debit between the two reads then cannot count as unpaid and as spent.
    WalletView view = Scheduler.awaitResult(client.readBalance(wallet));
    startHeight = view.header().height();
    startChainHeight = view.header().chainHeight();
    wallet.outcomes().requireUpdate(startHeight);
    history.recordBatchTime(Math.min(view.header().timeMillis(), claims.getFirstTimeMillis()));
    long remainingBlocks = claimEndHeight - view.header().chainHeight();
    minReadHeight = remainingBlocks > 0 ? 0 : claimEndHeight;

    List<Slot> absentSlots = new ArrayList<>();
    readTrees(collectSlots(SlotTree::listFirstSlots), absentSlots);
    if (isBatchPaid()) {
      return createReview(view.getBalance());
    }
    if (hasOpenRows()
        && RequestIds.hasRecoveryPrefix(batchUuid)
        && view.state().getKeys().recoveryKey() != null) {
      throw new ReservedIdException(batchUuid, ReservedIdException.OF_RECOVERY_KEY);
    }
    historyCursor = client.readHistory(wallet, null, null, history::addEntry);
    history
        .getDebitCounts()
        .forEach((recipient, count) -> absentSlots.addAll(addRemovedRecipient(recipient, count)));
    // The history may hold a concurrent run's debits, which must be recognized as the batch's own.
    readTrees(absentSlots, new ArrayList<>());
    trees.values().forEach(tree -> tree.excludeRefundedSlots(history::isRefunded));
    refuseReplacedRows();
    if (remainingBlocks > 0 && hasOpenRows()) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "nothing was sent: an unfinished run of this batch had other rows, which may still be paid. Repeat it with those rows, or wait %d blocks."
              .formatted(remainingBlocks));
    }
    history.excludeOwnDebits(
        trees.values().stream().flatMap(SlotTree::listUsedIds).collect(Collectors.toSet()));
    if (hasOpenRows()) {
      readRowClaims(view.header().chainHeight());
    }
    BatchReview review = createReview(view.getBalance());
    return review.hasSufficientBalance()
        ? review
        : new BatchReview(review.rows(), review.requiredAmount(), readMaxBalance(view));
  }

  /**
   * Returns the highest balance since firstView. That view lacks the refunds that the slots' reads
   * have awaited, and the current balance may lack a concurrent run's debits of open rows.
   */
  private long readMaxBalance(WalletView firstView) throws InterruptedException {
    WalletView page = readEntriesAfter(firstView.state().sequence());
    return page.entries().stream()
        .mapToLong(Result.WalletEntry::balance)
        .reduce(Math.max(firstView.getBalance(), page.getBalance()), Math::max);
  }

  private WalletView readEntriesAfter(long sequence) throws InterruptedException {
    return Scheduler.awaitResult(
        client
            .getHistoryReader()
            .readPage(
                wallet,
                true,
                sequence,
                Limits.MAX_HISTORY_PAGE_ENTRIES,
                client.computeDeadlineNs()));
  }

  private BatchClaims openRowLog() throws InterruptedException {
    BatchClaims log =
        claims.createRowLog(
            batchUuid, payments, listOpenRowIndexes().mapToObj(payments::get).toList());
    log.readRecentRecords(startChainHeight);
    return log;
  }

  private void readRowClaims(long chainHeight) throws InterruptedException {
    BatchClaims log = openRowLog();
    rowClaims = log;
    long remainingBlocks = log.readClaims() - chainHeight;
    if (remainingBlocks > 0) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "nothing was sent: an unfinished batch with another id has the recipient and amount of a row, and may still pay it. Finish that batch, or wait %d blocks."
              .formatted(remainingBlocks));
    }
  }

  /** Batches may share the start of their ids, so only the recipient's slots decide. */
  private List<Slot> addRemovedRecipient(Address recipient, int debitCount) {
    if (trees.containsKey(recipient)) {
      return List.of();
    }
    SlotTree tree = new SlotTree(batchUuid, recipient, this::finishRow);
    tree.setFirstSlotCount(Math.min(debitCount + 1, MAX_FIRST_SLOTS));
    trees.put(recipient, tree);
    return tree.listFirstSlots();
  }

  private boolean isBatchPaid() {
    return Arrays.stream(results)
        .allMatch(result -> result != null && result.status() == Status.COMPLETED);
  }

  private boolean hasOpenRows() {
    return trees.values().stream().anyMatch(SlotTree::hasOpenRows);
  }

  List<RequestResult> sendRows(
      Consumer<BatchReview> checkReview, BiConsumer<Integer, RequestResult> onResult)
      throws InterruptedException {
    BatchReview review = readBatch();
    try {
      checkReview.accept(review);
      requireBalance(review);
    } catch (RuntimeException refusal) {
      claims.recordRefusal();
      throw refusal;
    }
    while (stopCause == null) {
      List<Slot> attempts = collectSlots(SlotTree::planAttempts);
      reportRows(onResult);
      if (attempts.isEmpty()) {
        break;
      }
      sendAttempts(attempts, onResult);
    }
    if (stopCause != null) {
      if (stopCause.getCode() == ProblemCode.CONFLICT) {
        // A repeat of these rows would be refused, so they are not merely unknown.
        throw stopCause;
      }
      for (SlotTree tree : trees.values()) {
        tree.finishOpenRows("" + stopCause.getMessage());
      }
      reportRows(onResult);
    }
    List<RequestResult> rowResults = Arrays.stream(results).map(Objects::requireNonNull).toList();
    if (rowResults.stream().noneMatch(result -> result.status() == Status.UNKNOWN)) {
      claims.releaseClaim();
      if (rowClaims != null) {
        rowClaims.releaseClaim();
      }
    }
    if (rowResults.stream().allMatch(result -> result.status() == Status.COMPLETED)) {
      try {
        releaseOtherRuns();
      } catch (ClientException _) {
        // The rows' results stand, and the claims expire.
      }
    }
    return rowResults;
  }

  /**
   * Call it only once every row is paid. Another run of the batch can then pay nothing, unless it
   * has other memos, and so a conflicting claim in the batch's log. That log must be read last.
   */
  private void releaseOtherRuns() throws InterruptedException {
    BatchClaims log = rowClaims;
    if (log == null) {
      log = openRowLog();
      log.readClaims();
    }
    List<String> nonces = log.listCompatibleNonces(startChainHeight);
    if (nonces.isEmpty()) {
      return;
    }
    WalletView view = Scheduler.awaitResult(client.readBalance(wallet));
    wallet.outcomes().requireUpdate(view.header().height());
    if (claims.readClaims() <= view.header().chainHeight()) {
      log.releaseOtherClaims(nonces);
    }
  }

  private static void requireBalance(BatchReview review) {
    if (!review.hasSufficientBalance()) {
      throw new ClientException(
          ProblemCode.INVALID_TRANSACTION,
          "the unpaid rows need %d with their fees, which exceeds the balance of %d; nothing was sent"
              .formatted(review.requiredAmount(), review.balance()));
    }
  }

  private void finishRow(int rowIndex, RequestResult result) {
    ResultProof outcome = result.outcome();
    boolean isEarlier = outcome != null && outcome.header().getHeader().height() <= startHeight;
    results[rowIndex] = isEarlier ? result.markAsRepeat() : result;
    unreportedRowIndexes.add(rowIndex);
  }

  private void reportRows(BiConsumer<Integer, RequestResult> onResult) {
    while (!unreportedRowIndexes.isEmpty()) {
      int rowIndex = unreportedRowIndexes.remove();
      onResult.accept(rowIndex, Objects.requireNonNull(results[rowIndex]));
    }
  }

  private List<Slot> collectSlots(Function<SlotTree, List<Slot>> listSlots) {
    return trees.values().stream().flatMap(tree -> listSlots.apply(tree).stream()).toList();
  }

  private void requireLedgers() throws InterruptedException {
    Map<Integer, CompletableFuture<?>> routes = new HashMap<>();
    trees.keySet().forEach(address -> routes.computeIfAbsent(address.ledger(), client::getRoute));
    for (int rowIndex = 0; rowIndex < transfers.size(); rowIndex++) {
      int ledger = transfers.get(rowIndex).recipient().ledger();
      try {
        Scheduler.awaitResult(Objects.requireNonNull(routes.get(ledger)));
      } catch (ClientException exception) {
        throw exception.getCode() == ProblemCode.NOT_FOUND
            ? new InvalidRowException(
                rowIndex,
                ProblemCode.NOT_FOUND,
                "ledger=" + ledger + " of the recipient does not exist")
            : exception;
      }
    }
  }

  /**
   * Reads firstSlots and the descendants of the used ones, while a row is unpaid or unknown. Adds
   * the others to absentSlots.
   */
  private void readTrees(List<Slot> firstSlots, List<Slot> absentSlots)
      throws InterruptedException {
    for (List<Slot> slots = firstSlots;
        !slots.isEmpty() && !isBatchPaid();
        slots = collectSlots(SlotTree::listNextSlots)) {
      readSlots(slots, chooseExpiry(), false);
      slots.stream().filter(slot -> !slot.hasResult()).forEach(absentSlots::add);
    }
  }

  private IntStream listOpenRowIndexes() {
    return IntStream.range(0, results.length).filter(rowIndex -> results[rowIndex] == null);
  }

  private BigInteger computeRequiredAmount() {
    return listOpenRowIndexes()
        .mapToObj(transfers::get)
        .map(row -> BigInteger.valueOf(row.amount()).add(BigInteger.valueOf(row.maxFee())))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private void refuseReplacedRows() {
    for (SlotTree tree : trees.values()) {
      Content sent = tree.findUnmatchedPayment();
      if (sent == null) {
        continue;
      }
      Payment missing = new Payment(tree.getRecipient(), sent.amount(), sent.memo());
      Optional<Integer> closestRowIndex =
          listOpenRowIndexes()
              .boxed()
              .max(
                  Comparator.comparingInt(index -> countEqualFields(payments.get(index), missing)));
      if (closestRowIndex.isEmpty()) {
        return;
      }
      throw new InvalidRowException(
          closestRowIndex.get(),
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

  private BatchReview createReview(long balance) {
    BatchReview.Row[] rows = new BatchReview.Row[transfers.size()];
    for (SlotTree tree : trees.values()) {
      tree.finishBlockedRows();
      for (var row : tree.listOpenRows().entrySet()) {
        rows[row.getKey()] =
            new BatchReview.Row(
                row.getValue() == null ? BatchReview.Status.UNPAID : BatchReview.Status.FAILED,
                row.getValue(),
                history.findSimilarPayment(payments.get(row.getKey())),
                null);
      }
    }
    for (int rowIndex : unreportedRowIndexes) {
      RequestResult result = Objects.requireNonNull(results[rowIndex]);
      boolean isPaid = result.status() == Status.COMPLETED;
      rows[rowIndex] =
          new BatchReview.Row(
              isPaid ? BatchReview.Status.PAID : BatchReview.Status.UNKNOWN,
              result,
              isPaid ? null : history.findSimilarPayment(payments.get(rowIndex)),
              null);
    }
    return new BatchReview(List.of(rows), computeRequiredAmount(), balance);
  }

  /** Records each slot's result, or an absence that allows a signature with expiry. */
  private void readSlots(List<Slot> slots, long expiry, boolean recordsTimeouts)
      throws InterruptedException {
    // Halfway to the chain's height: members have reached it, and it covers later signatures too.
    long preferredHeight =
        expiry - (Limits.MAX_EXPIRY_BLOCKS + client.getOptions().expiryBlocks()) / 2;
    // Members that cannot reach the chain prove nothing above their ledger's chain height.
    long maxHeight =
        Math.max(
            expiry - Limits.MAX_EXPIRY_BLOCKS,
            client.getLagDetector().getLedgerHeight(wallet.address().ledger(), preferredHeight));
    long height = Math.max(minReadHeight, Math.min(preferredHeight, maxHeight));
    for (int start = 0; start < slots.size(); start += MAX_OPEN_CALLS) {
      List<Slot> group = slots.subList(start, Math.min(slots.size(), start + MAX_OPEN_CALLS));
      long deadlineNs = client.computeDeadlineNs();
      List<CompletableFuture<Optional<RequestResult>>> lookups =
          group.stream().map(slot -> findResult(slot.id, height, deadlineNs)).toList();
      for (int index = 0; index < group.size(); index++) {
        Slot slot = group.get(index);
        CompletableFuture<Optional<RequestResult>> lookup = lookups.get(index);
        if (recordsTimeouts) {
          lookup =
              lookup.exceptionally(
                  failure -> Optional.of(RequestTracker.createUnknown(slot.id, null, failure)));
        }
        Scheduler.awaitResult(lookup)
            .ifPresentOrElse(
                result -> recordLookup(slot, result), () -> slot.absenceHeight = height);
      }
    }
  }

  private void recordLookup(Slot slot, RequestResult result) {
    ResultProof outcome = result.outcome();
    if (outcome != null) {
      history.recordBatchTime(outcome.header().getHeader().timeMillis());
    }
    slot.tree.recordResult(slot, findContent(slot, result), result);
  }

  private CompletableFuture<Optional<RequestResult>> findResult(
      UUID id, long minChainHeight, long deadlineNs) {
    // An absence covers only earlier chain heights, so none counts against the history.
    return wallet
        .outcomes()
        .findOutcome(id, history.hasDebit(id) ? Long.MAX_VALUE : minChainHeight, deadlineNs)
        .thenCompose(
            outcome ->
                outcome.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : client
                        .getRequestTracker()
                        .finishOutcome(wallet, id, outcome.get(), deadlineNs)
                        .thenApply(Optional::of));
  }

  private static @Nullable Content findContent(Slot slot, RequestResult result) {
    Address recipient = slot.tree.getRecipient();
    return switch (result.outcome() == null ? null : result.outcome().result()) {
      case Result.Posting entry
          when entry.type() == EntryType.DEBIT && recipient.equals(entry.counterparty()) ->
          new Content(entry.amount(), entry.memo());
      case Result.Rejection rejection
          when rejection.request().action() instanceof Action.Transfer transfer
              && recipient.equals(transfer.recipient()) ->
          new Content(transfer.amount(), transfer.memo());
      case null, default -> null;
    };
  }

  /** Returns the slots that may be signed with expiry, after reading those that lack the proof. */
  private List<Slot> proveAbsence(List<Slot> slots, long expiry) throws InterruptedException {
    readSlots(
        slots.stream()
            .filter(slot -> slot.absenceHeight < expiry - Limits.MAX_EXPIRY_BLOCKS)
            .toList(),
        expiry,
        true);
    return slots.stream().filter(slot -> !slot.hasResult()).toList();
  }

  private void sendAttempts(List<Slot> attempts, BiConsumer<Integer, RequestResult> onResult)
      throws InterruptedException {
    List<Slot> slots = List.of();
    try {
      slots = proveAbsence(attempts, chooseExpiry());
    } catch (ClientException exception) {
      stopRun(exception);
    }
    BlockingQueue<Submission> finished = new LinkedBlockingQueue<>();
    int openCount = 0;
    for (int start = 0; (stopCause == null && start < slots.size()) || openCount > 0; ) {
      if (stopCause == null
          && start < slots.size()
          && openCount + ROWS_PER_SIGNATURE <= MAX_OPEN_CALLS) {
        int end = Math.min(slots.size(), start + ROWS_PER_SIGNATURE);
        try {
          openCount += submitSlots(slots.subList(start, end), finished);
        } catch (ClientException exception) {
          stopRun(exception);
        }
        start = end;
      } else {
        recordSubmission(finished.take());
        openCount--;
        reportRows(onResult);
      }
    }
  }

  /** Once a row is submitted, the caller needs the results, which an exception would discard. */
  private void stopRun(ClientException cause) {
    if (!hasSubmittedRows) {
      throw cause;
    }
    stopCause = cause;
  }

  /** Returns the number of submissions. A signature discloses all its requests, so all are sent. */
  private int submitSlots(List<Slot> group, Queue<Submission> finished)
      throws InterruptedException {
    long usualExpiry = chooseExpiry();
    long expiry =
        Math.min(
            Objects.requireNonNull(rowClaims).limitExpiry(usualExpiry),
            claims.limitExpiry(usualExpiry));
    List<Slot> absentSlots = proveAbsence(group, expiry);
    for (Slot slot : absentSlots) {
      if (DerivedIds.needsMarker(slot.id)) {
        claims.commitMarker(slot.id);
      }
    }
    readLaterDebits();
    List<Slot> slots = absentSlots.stream().filter(slot -> !slot.tree.hasOutsideDebit()).toList();
    List<SignedRequest> signed =
        SignedRequest.signRequests(
            signer, slots.stream().map(slot -> createRequest(slot, expiry)).toList());
    long deadlineNs = client.computeDeadlineNs();
    for (int index = 0; index < slots.size(); index++) {
      Slot slot = slots.get(index);
      hasSubmittedRows = true;
      slot.deadlineNs = Objects.requireNonNullElse(slot.deadlineNs, deadlineNs);
      CompletableFuture<RequestResult> result =
          client.getRequestTracker().sendRequest(wallet, signed.get(index), false, slot.deadlineNs);
      result.whenComplete((_, _) -> finished.add(new Submission(slot, result)));
    }
    return slots.size();
  }

  /** Shows the trees what the wallet has paid since the last read. */
  private void readLaterDebits() throws InterruptedException {
    for (long endSequence = Long.MAX_VALUE; historyCursor < endSequence; ) {
      WalletView page = readEntriesAfter(historyCursor);
      for (Result.WalletEntry entry : page.entries()) {
        SlotTree tree = trees.get(entry.counterparty());
        if (tree != null && entry.type() == EntryType.DEBIT) {
          tree.recordLaterDebit(entry.id(), new Content(entry.amount(), entry.memo()));
        }
      }
      historyCursor = page.cursor();
      endSequence = Math.min(endSequence, page.state().sequence());
    }
  }

  /** After an expiry, or another run's outcome, the next round reads the slot again. */
  private void recordSubmission(Submission submission) throws InterruptedException {
    Slot slot = submission.slot;
    slot.absenceHeight = Long.MIN_VALUE;
    try {
      RequestResult result = Scheduler.awaitResult(submission.result);
      if (result.status() != Status.EXPIRED || result.outcome() != null) {
        slot.tree.recordResult(slot, slot.content, result);
      }
    } catch (ConflictException _) {
      slot.deadlineNs = null;
    } catch (ClientException exception) {
      stopRun(exception);
      slot.tree.recordResult(
          slot,
          slot.content,
          new RequestResult(slot.id, Status.UNKNOWN, null, null, "" + exception.getMessage()));
    }
  }

  private long chooseExpiry() throws InterruptedException {
    int ledger = wallet.address().ledger();
    long expiry = Scheduler.awaitResult(client.chooseExpiry(ledger, client.computeDeadlineNs()));
    if (!client.getLagDetector().isExpiryAdmitted(ledger, expiry)) {
      throw new ClientException(
          ProblemCode.TIMEOUT, "timed out waiting for an update of ledger=" + ledger);
    }
    return expiry;
  }

  private Request createRequest(Slot slot, long expiry) {
    Content content = Objects.requireNonNull(slot.content);
    // All rows have the ledger's fee as their maxFee.
    long maxFee = transfers.getFirst().maxFee();
    return new Request(
        wallet.address(),
        slot.id,
        expiry,
        new Action.Transfer(slot.tree.getRecipient(), content.amount(), maxFee, content.memo()));
  }
}
