package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/** A ranked member's decision to take a vacated ledger, or to pass its turn. */
@Domain(82)
public record Succession(int ledger, int epoch, int operator, boolean accepts) {}
