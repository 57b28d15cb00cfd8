package org.tarnwell.client;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Reads a batch's payments from the ledgers into a {@link BatchPlan}, and reports the result of
 * each row that one of them ends. It keeps no proof of a final result. One virtual thread calls it,
 * and gets the reports.
 */
final class BatchReader {
  /** For a ledger whose last lookup timed out, so that its rows do not hold up the others. */
  private static final long SILENT_LEDGER_TIMEOUT_NS = 2_000_000_000L;

  interface Listener {
    void onRowResult(int rowIndex, RequestResult result);

    /** Gets each attempt that failed before {@link #startSending}, and so ends no row. */
    void onEarlierFailure(Payment payment, RequestResult result);
  }

  private record Slot(Address recipient, BigInteger index, int firstSlotCount) {}

  private record UnknownDebit(Payment payment, RequestResult result) {}

  private final NetworkClient client;
  private final RequestTracker tracker;
  private final WalletReader wallet;
  private final WalletView firstView;
  private final UUID batchUuid;
  private final List<Payment> rows;
  private final Map<Address, Integer> rowCounts = new LinkedHashMap<>();
  private final BatchPlan plan;
  private final LegacyClaims claims;
  private final Listener listener;
  private final LookupWindow window = new LookupWindow();
  private final Map<UUID, UnknownDebit> unknownDebits = new LinkedHashMap<>();
  private final Map<Integer, RequestResult> pendingFailures = new LinkedHashMap<>();

  /** The debits of concurrent runs that have ended no row, and are not known to have failed. */
  private final Map<Payment, Queue<RequestResult>> unassignedResults = new HashMap<>();

  private final Set<UUID> refundedIds = new HashSet<>();
  private final Set<Integer> silentLedgers = ConcurrentHashMap.newKeySet();

  /** The unrefunded debits to the rows' recipients since the first view, in no slot when read. */
  private final Map<UUID, Result.WalletEntry> newDebits = new LinkedHashMap<>();

  private long historyCursor;
  private boolean hasReadHistory;
  private long startTimeMillis;
  private int partCount;
  private volatile boolean isSending;
  private boolean hasUnassignedSlot;

  /** Reads the wallet first, so that no debit counts both as spent and as unpaid. */
  BatchReader(
      NetworkClient client,
      WalletReader wallet,
      UUID batchUuid,
      List<Payment> rows,
      BatchPlan plan,
      Listener listener)
      throws InterruptedException {
    this.client = client;
    this.tracker = client.getRequestTracker();
    this.wallet = wallet;
    this.batchUuid = batchUuid;
    this.rows = rows;
    this.plan = plan;
    rows.forEach(row -> rowCounts.merge(row.recipient(), 1, Integer::sum));
    this.listener = listener;
    firstView = readWallet();
    claims = new LegacyClaims(batchUuid, rows, firstView.header());
    historyCursor = firstView.state().sequence();
    startTimeMillis = firstView.header().timeMillis();
  }

  /** Later absences cover this linearizable read. */
  private WalletView readWallet() throws InterruptedException {
    WalletView view = Scheduler.awaitResult(client.readBalance(wallet));
    wallet.outcomes().requireUpdate(view.header().height());
    return view;
  }

  LegacyClaims getClaims() {
    return claims;
  }

  WalletView getFirstView() {
    return firstView;
  }

  LookupWindow getWindow() {
    return window;
  }

  /** Returns the index of the first part that the plan lacks. */
  int getPartCount() {
    return partCount;
  }

  /** Returns the earliest ledger time of this run and of the batch's outcomes. */
  long getStartTimeMillis() {
    return startTimeMillis;
  }

  /** Reads the parts and, unless those have paid every row, the rows of clients without parts. */
  void readPayments() throws InterruptedException {
    for (ResultProof part;
        (part = findRecord(RequestIds.derivePartId(batchUuid, partCount))) != null; ) {
      addPart(part.result(), true);
    }
    window.awaitLookups();
    if (plan.hasOpenRows()) {
      readClaims();
      readSlots(rowCounts);
    }
  }

  /** Returns whether the log has grown. */
  boolean readClaims() throws InterruptedException {
    int earlierCount = claims.getRecordCount();
    for (ResultProof record; (record = findRecord(claims.getNextId())) != null; ) {
      claims.addRecord(record);
    }
    return claims.getRecordCount() > earlierCount;
  }

  /** Returns the outcome of one of the batch's ids, or null if it had none at the first view. */
  private @Nullable ResultProof findRecord(UUID id) throws InterruptedException {
    Optional<Answer.Outcome> outcome =
        tracker.findCurrentOutcome(
            wallet, id, firstView.header().chainHeight(), client.computeDeadlineNs());
    outcome.ifPresent(found -> recordTime(found.proof()));
    return outcome.map(Answer.Outcome::proof).orElse(null);
  }

  private void recordTime(ResultProof outcome) {
    startTimeMillis = Math.min(startTimeMillis, outcome.header().getHeader().timeMillis());
  }

  /** Takes the outcome of the next part, and starts the lookups of its rows. */
  void addPart(Result part, boolean isOfAnotherRun) throws InterruptedException {
    partCount++;
    if (!(part instanceof Result.RowOutcomes applied
        && applied.request().action() instanceof Action.MultiTransfer transfer)) {
      return;
    }
    for (Action.Row row : transfer.rows()) {
      if (LegacyClaims.isClaim(row.recipient())) {
        claims.addClaimRow(row);
      } else if (!plan.isUsed(row.id())) {
        Payment payment = new Payment(row.recipient(), row.amount(), row.memo());
        window.startLookup(() -> followRow(row), addSlot(row.id(), payment, isOfAnotherRun));
      }
    }
  }

  private CompletableFuture<RequestResult> followRow(Action.Row row) {
    return window
        .runCall(() -> tracker.fetchOutcome(wallet, row.id(), client.computeDeadlineNs()))
        .thenCompose(outcome -> followOutcome(row.id(), row.recipient(), outcome))
        .exceptionally(
            failure -> {
              // Once a part is sent, the caller needs the other rows' results.
              if (isSending && Scheduler.unwrapFailure(failure) instanceof ClientException cause) {
                return RequestResult.createUnknown(row.id(), "" + cause.getMessage());
              }
              throw new CompletionException(Scheduler.unwrapFailure(failure));
            });
  }

  private CompletableFuture<RequestResult> followOutcome(
      UUID id, Address recipient, Answer.Outcome outcome) {
    long deadlineNs =
        silentLedgers.contains(recipient.ledger())
            ? Math.min(client.computeDeadlineNs(), System.nanoTime() + SILENT_LEDGER_TIMEOUT_NS)
            : client.computeDeadlineNs();
    return tracker
        .finishOutcome(wallet, id, outcome, deadlineNs)
        .thenApply(
            result -> {
              if (result.status() == Status.UNKNOWN) {
                silentLedgers.add(recipient.ledger());
              } else if (result.decision() != null) {
                silentLedgers.remove(recipient.ledger());
              }
              return result;
            });
  }

  /** Adds a used slot to the plan, and returns the consumer of its result. */
  private Consumer<RequestResult> addSlot(UUID id, Payment payment, boolean isOfAnotherRun) {
    plan.addSlot(id, payment);
    Integer earlyRowIndex = isSending ? plan.assignRow(id) : null;
    hasUnassignedSlot |= isSending && earlyRowIndex == null;
    return found -> {
      RequestResult result = isOfAnotherRun ? found.markAsRepeat() : found;
      Integer rowIndex = earlyRowIndex;
      switch (result.status()) {
        case COMPLETED -> rowIndex = isSending ? rowIndex : plan.assignRow(id);
        case UNKNOWN -> unknownDebits.put(id, new UnknownDebit(payment, result));
        default -> recordFailure(payment, result);
      }
      if (isSending && rowIndex == null && !result.hasFailed()) {
        unassignedResults.computeIfAbsent(payment, _ -> new ArrayDeque<>(1)).add(result);
      }
      reportRow(rowIndex, result);
    };
  }

  /** Keeps a failure for {@link #reportFailures}, because another run may retry its row. */
  void reportRow(@Nullable Integer rowIndex, RequestResult result) {
    if (rowIndex != null && result.hasFailed()) {
      pendingFailures.put(rowIndex, result);
    } else if (rowIndex != null) {
      listener.onRowResult(rowIndex, result);
    }
  }

  int countPendingFailures() {
    return pendingFailures.size();
  }

  /**
   * Reads the slots of the failed rows' recipients again. A row that another run has retried gets
   * that result, and any other its failure, or UNKNOWN if the read fails.
   */
  void reportFailures() throws InterruptedException {
    window.drainLookups();
    if (pendingFailures.isEmpty()) {
      return;
    }
    List<Integer> rowIndexes = List.copyOf(pendingFailures.keySet());
    try {
      rereadSlots(rowIndexes.stream().map(rowIndex -> rows.get(rowIndex).recipient()));
    } catch (ClientException cause) {
      window.drainLookups();
      String detail = "an attempt failed, and the lookup of a retry too: " + cause.getMessage();
      pendingFailures.replaceAll((_, failure) -> RequestResult.createUnknown(failure.id(), detail));
    }
    for (int rowIndex : rowIndexes) {
      RequestResult failure = Objects.requireNonNull(pendingFailures.remove(rowIndex));
      Queue<RequestResult> retries = unassignedResults.get(rows.get(rowIndex));
      listener.onRowResult(
          rowIndex, retries == null || retries.isEmpty() ? failure : retries.remove());
    }
  }

  private void recordFailure(Payment payment, RequestResult result) {
    plan.markFailed(result.id());
    if (!isSending) {
      listener.onEarlierFailure(payment, result);
    }
  }

  /**
   * Finds the rows that were sent without a part. It reads each recipient's first slots, of which
   * release 0.2 may have used any subset, and the children of every used slot.
   */
  private void readSlots(Map<Address, Integer> firstSlotCounts) throws InterruptedException {
    Queue<Slot> unreadSlots = new ArrayDeque<>();
    firstSlotCounts.forEach(
        (recipient, count) -> {
          for (int index = 0; index < count; index++) {
            unreadSlots.add(new Slot(recipient, BigInteger.valueOf(index), count));
          }
        });
    while (!unreadSlots.isEmpty()) {
      Slot slot = unreadSlots.remove();
      UUID id = RequestIds.deriveRowId(batchUuid, slot.recipient, slot.index);
      if (plan.isUsed(id)) {
        addChildren(slot, unreadSlots);
      } else {
        window.startLookup(
            () -> followSlot(id, slot.recipient),
            result -> {
              if (result.isPresent()) {
                addLegacySlot(slot.recipient, result.get());
                addChildren(slot, unreadSlots);
              }
            });
      }
      if (unreadSlots.isEmpty()) {
        window.awaitLookups();
      }
    }
  }

  private static void addChildren(Slot parent, Queue<Slot> slots) {
    for (int bit = 0; bit < 2; bit++) {
      BigInteger index = BatchPlan.getChildIndex(parent.index, bit);
      if (index.compareTo(BigInteger.valueOf(parent.firstSlotCount)) >= 0) {
        slots.add(new Slot(parent.recipient, index, parent.firstSlotCount));
      }
    }
  }

  /** Reads the recipients' slots as of now, for the rows that other runs have sent meanwhile. */
  void rereadSlots(Stream<Address> recipients) throws InterruptedException {
    readWallet();
    readSlots(recipients.distinct().collect(Collectors.toMap(key -> key, rowCounts::get)));
  }

  private CompletableFuture<Optional<RequestResult>> followSlot(UUID id, Address recipient) {
    long chainHeight = firstView.header().chainHeight();
    return window
        .runCall(() -> wallet.outcomes().findOutcome(id, chainHeight, client.computeDeadlineNs()))
        .thenCompose(
            outcome ->
                outcome.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : followOutcome(id, recipient, outcome.get()).thenApply(Optional::of));
  }

  private void addLegacySlot(Address recipient, RequestResult result) {
    recordTime(Objects.requireNonNull(result.outcome()));
    Payment payment = AttemptSender.findPayment(result, recipient);
    if (payment == null) {
      plan.addSlot(result.id(), null);
    } else {
      addSlot(result.id(), payment, true).accept(result);
    }
  }

  /** Passes history each earlier debit that is in no known slot, and reads the removed rows. */
  void readHistory(BatchHistory history) throws InterruptedException {
    client
        .getHistoryReader()
        .findNewestEntry(
            wallet,
            firstView,
            client::computeDeadlineNs,
            entry -> {
              history.recordFormat(entry);
              if (entry.type() == EntryType.REFUND) {
                refundedIds.add(entry.id());
              } else if (entry.type() == EntryType.DEBIT
                  && !plan.isUsed(entry.id())
                  && !refundedIds.contains(entry.id())) {
                history.addEarlierDebit(entry);
              }
              return false;
            });
    readSlots(history.listRemovedRecipients(rowCounts.keySet()));
    hasReadHistory = true;
  }

  /**
   * Returns what the open rows can spend: the available balance after all lookups, and what other
   * runs of the batch have spent on those rows since the first view.
   */
  long readAvailableBalance() throws InterruptedException {
    GrantsView view =
        Scheduler.awaitResult(
            client.getGrantReader().readGrants(wallet, client.computeDeadlineNs()));
    long available = view.getAvailable();
    if (plan.hasOpenRows() && view.state().sequence() > firstView.state().sequence()) {
      readNewEntries();
      for (Result.WalletEntry debit : newDebits.values()) {
        if (debit.sequence() <= view.state().sequence()
            && BatchIds.canBeRowId(batchUuid, debit.id())
            && !plan.isUsed(debit.id())
            && plan.isOpen(BatchHistory.createPayment(debit))) {
          available += debit.amount() + debit.fee();
        }
      }
    }
    return available;
  }

  /**
   * Returns the unrefunded debits to the rows' recipients outside the batch, since the first view
   * or the last call.
   */
  List<Result.WalletEntry> takeForeignDebits() throws InterruptedException {
    readNewEntries();
    newDebits.keySet().removeIf(plan::isUsed);
    List<Address> recipients =
        newDebits.values().stream()
            .filter(debit -> BatchIds.canBeRowId(batchUuid, debit.id()))
            .map(OutcomeChecks::getRecipient)
            .toList();
    if (!recipients.isEmpty()) {
      rereadSlots(recipients.stream());
    }
    List<Result.WalletEntry> debits =
        newDebits.values().stream().filter(debit -> !plan.isUsed(debit.id())).toList();
    newDebits.clear();
    return debits;
  }

  private void readNewEntries() throws InterruptedException {
    for (long endSequence = Long.MAX_VALUE; historyCursor < endSequence; ) {
      WalletView page =
          Scheduler.awaitResult(
              client
                  .getHistoryReader()
                  .readPage(
                      wallet,
                      true,
                      historyCursor,
                      Limits.MAX_HISTORY_PAGE_ENTRIES,
                      client.computeDeadlineNs()));
      for (Result.WalletEntry entry : page.entries()) {
        if (entry.type() == EntryType.REFUND) {
          refundedIds.add(entry.id());
          newDebits.remove(entry.id());
        } else if (entry.type() == EntryType.DEBIT
            && !plan.isUsed(entry.id())
            && rowCounts.containsKey(entry.counterparty())) {
          newDebits.put(entry.id(), entry);
        }
      }
      historyCursor = page.cursor();
      endSequence = Math.min(endSequence, page.state().sequence());
    }
  }

  /**
   * Counts each unknown debit as failed if the wallet has its refund, and otherwise lets it end a
   * row. A refund precedes the retry of its row, so this read shows it if the lookups saw the
   * retry.
   */
  void resolveUnknownDebits() throws InterruptedException {
    window.awaitLookups();
    if (!hasReadHistory) {
      lookUpRefunds();
    } else if (!unknownDebits.isEmpty()) {
      readNewEntries();
    }
    for (UnknownDebit debit : List.copyOf(unknownDebits.values())) {
      UUID id = debit.result.id();
      if (refundedIds.contains(id)) {
        unknownDebits.remove(id);
        recordFailure(
            debit.payment,
            new RequestResult(id, Status.REFUNDED, debit.result.outcome(), null, "")
                .markAsRepeat());
      } else if (!isSending) {
        reportRow(plan.assignRow(id), debit.result);
      }
    }
  }

  private void lookUpRefunds() throws InterruptedException {
    for (UnknownDebit debit : List.copyOf(unknownDebits.values())) {
      UUID id = debit.result.id();
      Address recipient = debit.payment.recipient();
      window.startLookup(
          () -> tracker.hasRefund(wallet, id, recipient, client.computeDeadlineNs()),
          hasRefund -> {
            if (hasRefund) {
              refundedIds.add(id);
            }
          });
    }
    window.awaitLookups();
  }

  /** From now on each new slot ends an equal row at once, whatever its result turns out to be. */
  void startSending() {
    isSending = true;
  }

  /** Returns a payment that another run has made since {@link #startSending} and no row has. */
  @Nullable Payment findNewUnmatchedPayment() throws InterruptedException {
    if (!hasUnassignedSlot) {
      return null;
    }
    hasUnassignedSlot = false;
    resolveUnknownDebits();
    return plan.findUnmatchedPayment();
  }
}
