package org.tarnwell.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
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
  /** Two of a payment's three fields, so that a row with one edited cell still shares a key. */
  private record Key(@Nullable Address recipient, @Nullable Long amount, @Nullable String memo) {}

  private record DebitPosition(UUID id, long sequence, boolean predatesFormatThree) {}

  private final UUID batchUuid;
  private final Map<Key, List<WalletEntry>> debitsByKey = new HashMap<>();
  private final Set<UUID> refundedIds = new HashSet<>();
  private final Map<Address, Integer> debitCounts = new HashMap<>();
  private final List<DebitPosition> candidateDebits = new ArrayList<>();
  private @Nullable DebitPosition firstOwnDebit;

  BatchHistory(UUID batchUuid, List<Payment> rows) {
    this.batchUuid = batchUuid;
    rows.stream()
        .flatMap(BatchHistory::listKeys)
        .forEach(key -> debitsByKey.putIfAbsent(key, new ArrayList<>(0)));
  }

  /** Takes the wallet's entries, oldest first. */
  void addEntry(WalletEntry entry) {
    if (entry.type() == EntryType.REFUND) {
      refundedIds.add(entry.id());
    } else if (entry.type() == EntryType.DEBIT) {
      Payment payment = createPayment(entry);
      if (BatchIds.canBeRowId(batchUuid, entry.id())) {
        debitCounts.merge(payment.recipient(), 1, Integer::sum);
        candidateDebits.add(
            new DebitPosition(entry.id(), entry.sequence(), entry.predatesFormatThree()));
      }
      listKeys(payment)
          .map(debitsByKey::get)
          .filter(Objects::nonNull)
          .forEach(debits -> debits.add(entry));
    }
  }

  /** Returns the number of debits per recipient whose ids may be the batch's. */
  Map<Address, Integer> getDebitCounts() {
    return debitCounts;
  }

  /** Keeps for each key only the newest debit that was not refunded and is not the batch's own. */
  void excludeOwnDebits(Set<UUID> ownIds) {
    firstOwnDebit =
        candidateDebits.stream()
            .filter(debit -> ownIds.contains(debit.id))
            .findFirst()
            .orElse(null);
    debitsByKey.replaceAll(
        (_, debits) ->
            debits.reversed().stream()
                .filter(debit -> !ownIds.contains(debit.id()) && !refundedIds.contains(debit.id()))
                .limit(1)
                .toList());
  }

  /** Call {@link #excludeOwnDebits} first. */
  @Nullable SimilarPayment findSimilarPayment(Payment row, boolean hasFailed) {
    List<WalletEntry> debits =
        listKeys(row)
            .flatMap(key -> Objects.requireNonNull(debitsByKey.get(key)).stream())
            .sorted(Comparator.comparing(debit -> !createPayment(debit).equals(row)))
            .toList();
    return debits.stream()
        .filter(debit -> needsConfirmation(debit, row, hasFailed))
        .findFirst()
        .or(() -> debits.stream().filter(debit -> createPayment(debit).equals(row)).findFirst())
        .map(debit -> new SimilarPayment(debit, needsConfirmation(debit, row, hasFailed)))
        .orElse(null);
  }

  /**
   * Release 0.2 derived batch ids that its user never saw, also on an upgraded ledger. A batch that
   * starts with a debit of an older format is itself the one that was begun then. A debit after the
   * batch's start may have replaced a failed row.
   */
  private boolean needsConfirmation(WalletEntry debit, Payment row, boolean hasFailed) {
    boolean mayBeOfEarlierRelease =
        debit.predatesFormatThree()
            || (BatchIds.isNamed(batchUuid)
                && debit.id().version() == 8
                && !BatchIds.isNamed(debit.id()));
    boolean mayReplaceRow =
        row.recipient().equals(debit.counterparty()) && row.amount() == debit.amount();
    if (firstOwnDebit == null) {
      return mayBeOfEarlierRelease || (hasFailed && mayReplaceRow);
    }
    return debit.sequence() < firstOwnDebit.sequence
        ? mayBeOfEarlierRelease && !firstOwnDebit.predatesFormatThree
        : mayBeOfEarlierRelease || mayReplaceRow;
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
