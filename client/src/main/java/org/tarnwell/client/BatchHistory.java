package org.tarnwell.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.BatchReview.SimilarPayment;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Collects what a wallet's history shows about a batch beyond the ids of its rows: the recipients
 * that an edit may have removed, and payments under other ids (docs/client.md, "Batches").
 */
final class BatchHistory {
  /** Below the period of a weekly payroll. */
  private static final long LOOKBACK_MILLIS = Duration.ofDays(5).toMillis();

  /** Each recognized attempt number also hides 1 in 65,536 rows of release 0.2. */
  private static final int MAX_RECOGNIZED_ATTEMPTS = 8;

  private static final Pattern REFUND_MEMO =
      Pattern.compile("refund [0-9a-f-]{36}( \\S+)? #[0-9a-f]{12}");

  /** Two of a payment's three fields, so that a row with one edited cell still shares a key. */
  private record Key(@Nullable Address recipient, @Nullable Long amount, @Nullable String memo) {}

  private final UUID batchUuid;
  private final Map<Key, List<WalletEntry>> debitsByKey = new HashMap<>();
  private final Set<UUID> refundedIds = new HashSet<>();
  private final Map<Address, Integer> debitCounts = new HashMap<>();
  private final Set<UUID> candidateIds = new HashSet<>();
  private long startTimeMillis = Long.MAX_VALUE;

  BatchHistory(UUID batchUuid, List<Payment> rows) {
    this.batchUuid = batchUuid;
    rows.stream()
        .flatMap(BatchHistory::listKeys)
        .forEach(key -> debitsByKey.putIfAbsent(key, new ArrayList<>(0)));
  }

  /** Takes the ledger time of this run, or of a claim or slot of the batch. The earliest counts. */
  void recordBatchTime(long timeMillis) {
    startTimeMillis = Math.min(startTimeMillis, timeMillis);
  }

  /** Takes the wallet's entries, oldest first. */
  void addEntry(WalletEntry entry) {
    if (entry.type() == EntryType.REFUND) {
      refundedIds.add(entry.id());
    } else if (entry.type() == EntryType.DEBIT) {
      Payment payment = createPayment(entry);
      if (BatchIds.canBeRowId(batchUuid, entry.id())) {
        debitCounts.merge(payment.recipient(), 1, Integer::sum);
        candidateIds.add(entry.id());
      }
      listKeys(payment)
          .map(debitsByKey::get)
          .filter(Objects::nonNull)
          .forEach(debits -> debits.add(entry));
    }
  }

  /** Returns whether the history has a debit with id, which must be one of the batch's slots. */
  boolean hasDebit(UUID id) {
    return candidateIds.contains(id);
  }

  /** Returns the number of debits per recipient whose ids may be the batch's. */
  Map<Address, Integer> getDebitCounts() {
    return debitCounts;
  }

  boolean isRefunded(UUID id) {
    return refundedIds.contains(id);
  }

  /** Keeps for each key only the newest debit that was not refunded and is not the batch's own. */
  void excludeOwnDebits(Set<UUID> ownIds) {
    debitsByKey.replaceAll(
        (_, debits) ->
            debits.reversed().stream()
                .filter(debit -> !ownIds.contains(debit.id()) && !refundedIds.contains(debit.id()))
                .limit(1)
                .toList());
  }

  /** Call {@link #excludeOwnDebits} first. */
  @Nullable SimilarPayment findSimilarPayment(Payment row) {
    List<WalletEntry> debits =
        listKeys(row)
            .flatMap(key -> Objects.requireNonNull(debitsByKey.get(key)).stream())
            .sorted(Comparator.comparing(debit -> !createPayment(debit).equals(row)))
            .toList();
    return debits.stream()
        .filter(debit -> needsConfirmation(debit, row))
        .findFirst()
        .or(() -> debits.stream().filter(debit -> createPayment(debit).equals(row)).findFirst())
        .map(debit -> new SimilarPayment(debit, needsConfirmation(debit, row)))
        .orElse(null);
  }

  /**
   * Release 0.2 derived batch ids that its user never saw, also on an upgraded ledger. A recent
   * debit may have paid the row by hand or in another batch, under any memo.
   */
  private boolean needsConfirmation(WalletEntry debit, Payment row) {
    boolean mayBeOfEarlierRelease =
        debit.predatesFormatThree()
            || (BatchIds.isNamed(batchUuid)
                && debit.id().version() == 8
                && !BatchIds.isNamed(debit.id())
                && !isRequestPaymentOrRefund(debit));
    boolean mayReplaceRow =
        row.recipient().equals(debit.counterparty()) && row.amount() == debit.amount();
    boolean isRecent = debit.timeMillis() >= startTimeMillis - LOOKBACK_MILLIS;
    return mayBeOfEarlierRelease || (mayReplaceRow && isRecent);
  }

  /** Their ids may have version 8, as those of the rows of release 0.2 do. */
  private static boolean isRequestPaymentOrRefund(WalletEntry debit) {
    int attemptNumber = RequestIds.getAttemptNumber(debit.id());
    return (attemptNumber >= 1 && attemptNumber <= MAX_RECOGNIZED_ATTEMPTS)
        || REFUND_MEMO.matcher(debit.memo()).matches();
  }

  private static Payment createPayment(WalletEntry debit) {
    return new Payment(Objects.requireNonNull(debit.counterparty()), debit.amount(), debit.memo());
  }

  private static Stream<Key> listKeys(Payment payment) {
    return Stream.of(
        new Key(payment.recipient(), payment.amount(), null),
        new Key(payment.recipient(), null, payment.memo()),
        new Key(null, payment.amount(), payment.memo()));
  }
}
