package org.tarnwell.client;

import java.time.Instant;

/**
 * A wallet's verified balances at both ends of a period. They include what holds reserve. The
 * period's rows have {@code openingSequence < sequence <= closingSequence}.
 *
 * @param ledgerTime the time of the read, at which a period without an end closes
 */
public record WalletStatement(
    long openingSequence,
    long openingBalance,
    long closingSequence,
    long closingBalance,
    Instant ledgerTime) {}
