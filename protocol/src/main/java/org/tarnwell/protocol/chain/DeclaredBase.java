package org.tarnwell.protocol.chain;

/** The block at height has a BASE_DECLARED {@link VaultEvent} of ledger. */
public record DeclaredBase(int ledger, long height) {}
