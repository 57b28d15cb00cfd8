package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Update;

/** Creates the unsigned epoch-0 updates that hold a ledger's opening balances. */
public final class GenesisUpdates {
  private static final int WALLETS_PER_UPDATE = 16_384;

  private GenesisUpdates() {}

  /**
   * Returns consecutive updates from the ledger's origin; none if wallets is empty.
   *
   * @param salt hides the balances; if null, the ledger's first update of format 3 does that
   */
  public static List<Update> createUpdates(
      int ledgerId, List<Entry.OpeningBalance> wallets, @Nullable Hash salt) {
    return createUpdates(ledgerId, wallets, salt, null);
  }

  /** Also gives every wallet recoveryKey, unless that is null. */
  public static List<Update> createUpdates(
      int ledgerId,
      List<Entry.OpeningBalance> wallets,
      @Nullable Hash salt,
      @Nullable PublicKey recoveryKey) {
    Ledger ledger = Ledger.createEmpty(ledgerId);
    Signature noSignature = Signature.wrapArray(new byte[Signature.LENGTH]);
    List<Update> updates = new ArrayList<>();
    for (int start = 0; start < wallets.size(); start += WALLETS_PER_UPDATE) {
      int end = Math.min(wallets.size(), start + WALLETS_PER_UPDATE);
      UpdateBuilder builder = ledger.beginGenesisUpdate();
      Entry allocation =
          new Entry.Allocation(List.copyOf(wallets.subList(start, end)), salt, recoveryKey);
      if (builder.addEntry(allocation) != Admission.APPLIED) {
        throw new IllegalArgumentException(
            ("ledger=%d needs at most %d wallets with distinct keys and non-negative balances"
                    + " whose sum fits in 63 bits")
                .formatted(ledgerId, LedgerLimits.MAX_WALLETS));
      }
      Execution execution = builder.finishUpdate(List.of(), 0);
      updates.add(new Update(execution.header(), noSignature, execution.body()));
    }
    return updates;
  }
}
