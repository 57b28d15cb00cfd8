package org.tarnwell.protocol.chain;

/**
 * A node that stores updates of ledger although it is no recent participant, as after a salvage.
 */
public record LedgerHolder(int ledger, int node) {}
