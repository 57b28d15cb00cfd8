package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;

/**
 * The signing keys that a wallet has had. The ledger allows a rotation to any earlier key, so the
 * current key implies nothing about them.
 */
final class SigningKeyHistory {
  private final List<PublicKey> keys = new ArrayList<>();
  private Result.@Nullable WalletEntry newestRequest;

  private SigningKeyHistory(PublicKey firstKey) {
    keys.add(firstKey);
  }

  /** Reads the whole history, as of one linearizable read. Each page has its own timeout. */
  static SigningKeyHistory readHistory(NetworkClient client, WalletReader wallet)
      throws InterruptedException {
    SigningKeyHistory history = new SigningKeyHistory(wallet.address().key());
    client.readHistory(wallet, null, null, history::addEntry);
    return history;
  }

  private void addEntry(Result.WalletEntry entry) {
    if (entry.type() == EntryType.SIGNING_KEY_SET) {
      keys.add(Objects.requireNonNull(entry.counterparty()).key());
    }
    // The key of a grant or hold signs the debits in its scope.
    if (entry.type().isRequestOutcome()
        && !(entry.type() == EntryType.DEBIT && GrantIds.mayBeInScope(entry.id()))) {
      newestRequest = entry;
    }
  }

  /** Returns the address's key and then that of each rotation, with duplicates. */
  List<PublicKey> getKeys() {
    return List.copyOf(keys);
  }

  /** Returns the wallet's newest applied request if that first installed key, or else null. */
  Result.@Nullable WalletEntry findUnusedInstallation(PublicKey key) {
    return newestRequest != null
            && newestRequest.type() == EntryType.SIGNING_KEY_SET
            && keys.indexOf(key) == keys.size() - 1
        ? newestRequest
        : null;
  }
}
