package org.tarnwell.protocol.chain;

import org.jspecify.annotations.Nullable;

/**
 * The chain's record of a ledger. The fields up to createdAt never change.
 *
 * @param quorumSize the size to restore when candidates exist
 * @param pendingEpoch the REGISTERED epoch, or 0
 * @param nextEpoch the number that the next configuration must carry
 * @param takeover non-null while currentEpoch is FROZEN
 */
public record LedgerRecord(
    int id,
    long fee,
    long minimumHeadroom,
    int quorumSize,
    long createdAt,
    int currentEpoch,
    int pendingEpoch,
    int nextEpoch,
    long stake,
    Vault vault,
    @Nullable Takeover takeover) {}
