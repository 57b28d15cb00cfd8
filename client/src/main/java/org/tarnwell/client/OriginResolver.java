package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RowSalts;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/**
 * Finds the origins of one page of a wallet's entries (docs/client-operations.md, "Statements"). A
 * payer chooses a credit's id and memo, so those only select a lookup.
 */
final class OriginResolver {
  private static final int CONCURRENT_ENTRIES = 64;
  private static final Pattern REFUND_MEMO =
      Pattern.compile("refund ([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})(?: |\\z)");

  /** Verified results. Each method blocks, and returns null for a confirmed absence. */
  interface Lookups {
    @Nullable Result findOutcome(UUID id);

    /** Returns the request whose MultiTransfer debited rowId. */
    @Nullable Request findRowRequest(UUID rowId);

    /** Returns the credit that paid the wallet's request, unless an earlier one has its id. */
    Result.@Nullable Posting findRequestCredit(UUID requestId);

    /** Returns whether the recipient's ledger proves that debit had the terms of a request. */
    boolean hasTerms(Result.Posting debit, UUID requestId);
  }

  private final Address wallet;
  private final Lookups lookups;
  private final Map<UUID, EntryOrigin> batchesByRowId = new ConcurrentHashMap<>();

  /** The rows of a request have one time, so this lock makes them share one lookup. */
  private final Map<Long, Object> locksByTime = new ConcurrentHashMap<>();

  OriginResolver(Address wallet, Lookups lookups) {
    this.wallet = wallet;
    this.lookups = lookups;
  }

  List<StatementRow> createRows(List<Result.WalletEntry> entries) {
    return entries.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_ENTRIES, entry -> new StatementRow(entry, findOrigin(entry))))
        .toList();
  }

  private EntryOrigin findOrigin(Result.WalletEntry entry) {
    return switch (entry.type()) {
      case DEBIT -> findDebitOrigin(entry);
      case CREDIT -> findCreditOrigin(entry);
      case REFUND -> {
        Result.Posting debit = findDebit(entry.id(), getCounterparty(entry));
        yield (debit == null ? EntryOrigin.NONE : findDebitOrigin(debit))
            .createRefundOrigin(entry.id());
      }
      default -> EntryOrigin.NONE;
    };
  }

  private EntryOrigin findDebitOrigin(Result.Posting debit) {
    Address recipient = getCounterparty(debit);
    UUID refundedId = parseRefundedId(debit, recipient);
    if (refundedId != null) {
      return findPaidRequest(refundedId, credit -> recipient.equals(credit.counterparty()))
          .createRefundOrigin(refundedId);
    }
    EntryOrigin batch = findBatch(debit);
    if (batch != null) {
      return batch;
    }
    return isAttempt(debit)
        ? EntryOrigin.createForRequest(RequestIds.removeAttemptNumber(debit.id()))
        : EntryOrigin.NONE;
  }

  private EntryOrigin findCreditOrigin(Result.WalletEntry credit) {
    Address payer = getCounterparty(credit);
    UUID refundedId = parseRefundedId(credit, wallet);
    Result.Posting debit = refundedId == null ? null : findDebit(refundedId, payer);
    if (debit != null) {
      return findDebitOrigin(debit).createRefundOrigin(debit.id());
    }
    return credit.predatesFormatThree()
        ? EntryOrigin.NONE
        : findPaidRequest(credit.id(), paying -> paying.computeHash().equals(credit.computeHash()));
  }

  /** Returns the id of payer's payment, if transfer has both the memo and an id of its refund. */
  private static @Nullable UUID parseRefundedId(Result.Posting transfer, Address payer) {
    Matcher memo = REFUND_MEMO.matcher(transfer.memo());
    UUID paymentId = memo.lookingAt() ? UUID.fromString(memo.group(1)) : null;
    return paymentId != null && RequestIds.isRefundId(transfer.id(), paymentId, payer)
        ? paymentId
        : null;
  }

  private Result.@Nullable Posting findDebit(UUID id, Address recipient) {
    return lookups.findOutcome(id) instanceof Result.Posting debit
            && debit.type() == EntryType.DEBIT
            && recipient.equals(debit.counterparty())
        ? debit
        : null;
  }

  /** A dishonest source can use an id again, so isMatch tests the credit that paid the request. */
  private EntryOrigin findPaidRequest(UUID paymentId, Predicate<Result.Posting> isMatch) {
    if (RequestIds.getAttemptNumber(paymentId) < 1) {
      return EntryOrigin.NONE;
    }
    UUID requestId = RequestIds.removeAttemptNumber(paymentId);
    Result.Posting credit = lookups.findRequestCredit(requestId);
    return credit != null && credit.id().equals(paymentId) && isMatch.test(credit)
        ? EntryOrigin.createForRequest(requestId)
        : EntryOrigin.NONE;
  }

  /**
   * A debit does not show a request's terms, and a row that was sent as a plain transfer can have
   * the form of an attempt. But no two derived ids differ only in their last byte.
   */
  private boolean isAttempt(Result.Posting debit) {
    UUID id = debit.id();
    int attemptNumber = RequestIds.getAttemptNumber(id);
    if (attemptNumber < 1
        || BatchIds.isNamed(id)
        || (debit instanceof Result.WalletEntry entry && entry.predatesFormatThree())) {
      return false;
    }
    UUID requestId = RequestIds.removeAttemptNumber(id);
    boolean isFirst = attemptNumber == 1;
    // A repair can repeat a later attempt without the first.
    return (!isFirst && lookups.findOutcome(RequestIds.deriveAttemptId(requestId, 0)) != null)
        || lookups.hasTerms(debit, requestId)
        || (isFirst && lookups.findOutcome(RequestIds.deriveAttemptId(requestId, 1)) != null);
  }

  private @Nullable EntryOrigin findBatch(Result.Posting debit) {
    if (debit instanceof Result.WalletEntry entry && !RowSalts.mayBeRow(entry)) {
      return null;
    }
    synchronized (locksByTime.computeIfAbsent(debit.timeMillis(), _ -> new Object())) {
      Request request =
          batchesByRowId.containsKey(debit.id()) ? null : lookups.findRowRequest(debit.id());
      if (request != null && request.action() instanceof Action.MultiTransfer part) {
        EntryOrigin batch = EntryOrigin.createForPart(request.id(), part.batchId());
        part.rows().forEach(row -> batchesByRowId.put(row.id(), batch));
      }
      return batchesByRowId.get(debit.id());
    }
  }

  private static Address getCounterparty(Result.Posting transfer) {
    return Objects.requireNonNull(transfer.counterparty(), "counterparty of a transfer");
  }
}
