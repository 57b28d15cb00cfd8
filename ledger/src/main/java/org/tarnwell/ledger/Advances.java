package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/** What wallets owe because their balance did not cover a repeated debit or withdrawal. */
final class Advances {
  /** The amount that wallet owes, and that guarantor cannot release from its liquidity. */
  record Advance(PublicKey wallet, PublicKey guarantor, long amount) {}

  /** In ascending order of wallet. */
  @Domain(152)
  record AdvanceList(List<Advance> advances, long deficit) {}

  private final UndoLog undoLog;
  private final Map<PublicKey, Advance> advances = new TreeMap<>();
  private final Map<PublicKey, Long> guaranteedAmounts = new HashMap<>();
  private long deficit;
  private @Nullable Hash cachedDigest;

  Advances(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  @Nullable Advance findAdvance(PublicKey wallet) {
    return advances.isEmpty() ? null : advances.get(wallet);
  }

  boolean isEmpty() {
    return advances.isEmpty();
  }

  long getOwedAmount(PublicKey wallet) {
    Advance advance = findAdvance(wallet);
    return advance == null ? 0 : advance.amount();
  }

  long getGuaranteedAmount(PublicKey guarantor) {
    return guaranteedAmounts.getOrDefault(guarantor, 0L);
  }

  List<Advance> listAdvances() {
    return List.copyOf(advances.values());
  }

  /** change is negative for a repayment. A wallet that still owes keeps its first guarantor. */
  void changeAdvance(PublicKey wallet, PublicKey guarantor, long change) {
    Advance old = advances.getOrDefault(wallet, new Advance(wallet, guarantor, 0));
    undoLog.addAction(() -> changeAdvance(wallet, old.guarantor(), -change));
    if (old.amount() + change == 0) {
      advances.remove(wallet);
    } else {
      advances.put(wallet, new Advance(wallet, old.guarantor(), old.amount() + change));
    }
    if (guaranteedAmounts.merge(old.guarantor(), change, Long::sum) == 0) {
      guaranteedAmounts.remove(old.guarantor());
    }
    cachedDigest = null;
  }

  /** Returns the part of the reserves that the vault has paid out for void withdrawals. */
  long getDeficit() {
    return deficit;
  }

  void setDeficit(long amount) {
    long oldDeficit = deficit;
    undoLog.addAction(() -> setDeficit(oldDeficit));
    deficit = amount;
    cachedDigest = null;
  }

  /** Returns null if there is no advance and no deficit. */
  @Nullable Hash computeDigest() {
    if (cachedDigest == null && (deficit != 0 || !advances.isEmpty())) {
      cachedDigest = Hashing.hashRecord(new AdvanceList(listAdvances(), deficit));
    }
    return cachedDigest;
  }
}
