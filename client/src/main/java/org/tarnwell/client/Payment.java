package org.tarnwell.client;

import org.tarnwell.protocol.wallet.Address;

/** One row of {@link Wallet#sendBatch}. */
public record Payment(Address recipient, long amount, String memo) {}
