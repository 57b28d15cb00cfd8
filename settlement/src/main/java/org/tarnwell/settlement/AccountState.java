package org.tarnwell.settlement;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/** A chain account. lastOrder is the hash of the order with nonce - 1, or zero. */
record AccountState(PublicKey key, long balance, long nonce, Hash lastOrder) {}
