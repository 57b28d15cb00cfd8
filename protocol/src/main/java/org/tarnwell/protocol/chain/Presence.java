package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/** A deposed operator's statement that it is back, which redeems stake held for silence. */
@Domain(16)
public record Presence(int ledger, int epoch) {}
