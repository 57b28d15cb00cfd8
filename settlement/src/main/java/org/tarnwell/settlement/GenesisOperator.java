package org.tarnwell.settlement;

import org.tarnwell.protocol.crypto.PublicKey;

/** An initial registry row. */
public record GenesisOperator(PublicKey key, String peerAddress, String apiUrl) {}
