package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * A leaf of the state tree.
 *
 * @param sequence the number of history entries
 * @param head the hash of the newest history entry, or zero
 */
@Domain(2)
public record WalletState(PublicKey key, long balance, long sequence, Hash head) {}
