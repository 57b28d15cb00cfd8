package org.tarnwell.settlement;

import org.tarnwell.protocol.crypto.PublicKey;

/** An initial chain account. */
public record GenesisAccount(PublicKey key, long balance) {}
