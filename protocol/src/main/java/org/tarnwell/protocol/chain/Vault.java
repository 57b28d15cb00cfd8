package org.tarnwell.protocol.chain;

/** A ledger's reserves on the chain, with cumulative counters of what the chain has moved. */
public record Vault(
    long balance, long paidToPool, long drawnFromPool, long withdrawn, long anchoredHeight) {}
