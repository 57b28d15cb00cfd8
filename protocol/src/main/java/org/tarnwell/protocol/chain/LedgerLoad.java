package org.tarnwell.protocol.chain;

/** The load that the chain's administrator expects of a ledger. */
public record LedgerLoad(int ledger, Load load) {}
