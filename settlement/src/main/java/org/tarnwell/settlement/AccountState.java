package org.tarnwell.settlement;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/** A chain account. Only orders of format 1 changed nonce and lastOrder. */
record AccountState(PublicKey key, long balance, long nonce, Hash lastOrder) {}
