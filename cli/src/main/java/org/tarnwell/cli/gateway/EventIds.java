package org.tarnwell.cli.gateway;

import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Derives the ids by which a backend deduplicates events. */
final class EventIds {
  private static final UUID NO_ID = new UUID(0, 0);

  private static final Set<EntryType> PAYMENT_TYPES =
      Set.of(
          EntryType.DEBIT,
          EntryType.CREDIT,
          EntryType.REFUND,
          EntryType.DEPOSIT,
          EntryType.WITHDRAWAL);

  /** The fields that stay equal if a declared base voids an entry and the payment is repeated. */
  @Domain(155)
  record PaymentKey(
      Address wallet,
      EntryType type,
      UUID id,
      @Nullable Address counterparty,
      long amount,
      String memo) {}

  private EventIds() {}

  /** An entry of an earlier format keeps the id that gateways have already delivered. */
  static String deriveId(Address wallet, Result.WalletEntry entry) {
    if (entry.predatesFormatFive()
        || !PAYMENT_TYPES.contains(entry.type())
        || entry.id().equals(NO_ID)) {
      return "evt_" + entry.computeHash();
    }
    // A repair gives a repeated withdrawal a memo.
    String memo = entry.type() == EntryType.WITHDRAWAL ? "" : entry.memo();
    return "evt_"
        + Hashing.hashRecord(
            new PaymentKey(
                wallet, entry.type(), entry.id(), entry.counterparty(), entry.amount(), memo));
  }
}
