package org.tarnwell.protocol.update;

import java.util.UUID;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Marks the debit of a {@link Action.MultiTransfer}'s row in its salt, because an entry can gain no
 * field. A reader thus needs no lookup to prove that any other debit is in no batch.
 */
public final class RowSalts {
  private static final int ZERO_BIT_COUNT = 40;

  private RowSalts() {}

  public static UUID markSalt(UUID salt) {
    return new UUID(
        salt.getMostSignificantBits() & (-1L >>> ZERO_BIT_COUNT), salt.getLeastSignificantBits());
  }

  /** Returns true for the debit of every row, and for one in 256 other debits. */
  public static boolean mayBeRow(Result.WalletEntry entry) {
    UUID salt = entry.salt();
    return entry.type() == EntryType.DEBIT && salt != null && salt.equals(markSalt(salt));
  }
}
