package org.tarnwell.protocol.wallet;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * A leaf of the state tree.
 *
 * @param sequence the number of history entries
 * @param head the link hash of the newest history entry; without one, a salt that hides the balance
 * @param keys null until the first key change
 * @param awaitsFunds whether the wallet was opened by {@link Action.Open} and has never held money
 */
@Domain(2)
public record WalletState(
    PublicKey key,
    long balance,
    long sequence,
    Hash head,
    @Since(2) @Nullable WalletKeys keys,
    @Since(2) boolean awaitsFunds) {
  public WalletState(PublicKey key, long balance, long sequence, Hash head) {
    this(key, balance, sequence, head, null, false);
  }

  public WalletKeys getKeys() {
    return keys == null ? WalletKeys.createDefault(key) : keys;
  }
}
