package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;

/**
 * What the replicas of one ledger need from a block that a {@link Checkpoint} has replaced.
 *
 * @param version {@link Block#version}
 * @param paidEntries the hashes of the ledger's WITHDRAWAL entries that the block paid
 */
public record BlockExtract(
    Hash blockHash, int version, List<VaultEvent> vaultEvents, List<Hash> paidEntries) {}
