package org.tarnwell.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.BatchReview.SimilarPayment;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.update.RowSalts;
import org.tarnwell.protocol.wallet.Address;

/**
 * Collects what a wallet's history shows about a batch beyond the ids of its rows: the recipients
 * that an edit may have removed, and payments under other ids (docs/client.md, "Batches").
 */
final class BatchHistory {
  /** Below the period of a weekly payroll. */
  private static final long LOOKBACK_MILLIS = Duration.ofDays(5).toMillis();

  /** Each recognized attempt number also hides 1 in 65,536 rows of release 0.2. */
  private static final int MAX_RECOGNIZED_ATTEMPTS = 8;

  /** Of a recipient without rows. Release 0.2 may have used a later slot and not slot 0. */
  private static final int MAX_FIRST_SLOTS = 16;

  private static final Pattern REFUND_MEMO =
      Pattern.compile("refund [0-9a-f-]{36}( \\S+)? #[0-9a-f]{12}");

  /** Two of a payment's three fields, so that a row with one edited cell still shares a key. */
  private record Key(@Nullable Address recipient, @Nullable Long amount, @Nullable String memo) {}

  private final UUID batchUuid;
  private final Map<Key, @Nullable WalletEntry> newestDebits = new HashMap<>();
  private final Map<Address, Integer> debitCounts = new HashMap<>();
  private boolean hasEntryOfEarlierFormat;

  BatchHistory(UUID batchUuid, Stream<Payment> openRows) {
    this.batchUuid = batchUuid;
    openRows.flatMap(BatchHistory::listKeys).forEach(key -> newestDebits.put(key, null));
  }

  /** Takes every entry of the wallet. */
  void recordFormat(WalletEntry entry) {
    hasEntryOfEarlierFormat |= entry.predatesFormatThree();
  }

  /** Takes the unrefunded debits that are in no known slot of the batch, newest first. */
  void addEarlierDebit(WalletEntry debit) {
    Payment payment = createPayment(debit);
    if (BatchIds.canBeRowId(batchUuid, debit.id())) {
      debitCounts.merge(payment.recipient(), 1, Integer::sum);
    }
    listKeys(payment).forEach(key -> newestDebits.replace(key, null, debit));
  }

  /**
   * Returns the other recipients that the batch may have paid, each with the number of first slots
   * to read. Batches may share the start of their ids, so only those slots decide.
   */
  Map<Address, Integer> listRemovedRecipients(Set<Address> rowRecipients) {
    return debitCounts.entrySet().stream()
        .filter(count -> !rowRecipients.contains(count.getKey()))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, count -> Math.min(count.getValue() + 1, MAX_FIRST_SLOTS)));
  }

  /** startTimeMillis is the ledger time of the batch's first run. */
  @Nullable SimilarPayment findSimilarPayment(Payment row, long startTimeMillis) {
    return listKeys(row)
        .map(newestDebits::get)
        .filter(Objects::nonNull)
        .map(debit -> new SimilarPayment(debit, needsConfirmation(debit, row, startTimeMillis)))
        .filter(similar -> similar.needsConfirmation() || isEqual(similar, row))
        .min(
            Comparator.comparing((SimilarPayment similar) -> !similar.needsConfirmation())
                .thenComparing(similar -> !isEqual(similar, row)))
        .orElse(null);
  }

  private static boolean isEqual(SimilarPayment similar, Payment row) {
    return createPayment(similar.debit()).equals(row);
  }

  /**
   * Release 0.2 derived batch ids that its user never saw, also on an upgraded ledger. A recent
   * debit may have paid the row by hand or in another batch, under any memo.
   */
  private boolean needsConfirmation(WalletEntry debit, Payment row, long startTimeMillis) {
    boolean mayBeOfEarlierRelease =
        debit.predatesFormatThree()
            || (BatchIds.isNamed(batchUuid)
                && debit.id().version() == 8
                && !BatchIds.isNamed(debit.id())
                && !isRequestPaymentOrRefund(debit)
                && !isOfLaterRelease(debit));
    boolean mayReplaceRow =
        row.recipient().equals(debit.counterparty()) && row.amount() == debit.amount();
    boolean isRecent = debit.timeMillis() >= startTimeMillis - LOOKBACK_MILLIS;
    return mayBeOfEarlierRelease || (mayReplaceRow && isRecent);
  }

  /** Release 0.2 has no requests with rows, and a gateway's wallet is younger than format 3. */
  private boolean isOfLaterRelease(WalletEntry debit) {
    return RowSalts.mayBeRow(debit)
        || (RequestIds.mayBeLabelId(debit.id()) && !hasEntryOfEarlierFormat);
  }

  /** Their ids may have version 8, as those of the rows of release 0.2 do. */
  private static boolean isRequestPaymentOrRefund(WalletEntry debit) {
    int attemptNumber = RequestIds.getAttemptNumber(debit.id());
    return (attemptNumber >= 1 && attemptNumber <= MAX_RECOGNIZED_ATTEMPTS)
        || REFUND_MEMO.matcher(debit.memo()).matches();
  }

  static Payment createPayment(WalletEntry debit) {
    return new Payment(Objects.requireNonNull(debit.counterparty()), debit.amount(), debit.memo());
  }

  private static Stream<Key> listKeys(Payment payment) {
    return Stream.of(
        new Key(payment.recipient(), payment.amount(), null),
        new Key(payment.recipient(), null, payment.memo()),
        new Key(null, payment.amount(), payment.memo()));
  }
}
