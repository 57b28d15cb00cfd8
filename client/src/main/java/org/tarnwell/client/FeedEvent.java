package org.tarnwell.client;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;

/**
 * One verified entry of a feed. The wallet and its sequence identify it.
 *
 * @param sequence the entry's position in its wallet's history
 * @param entry null if the wallet has revoked the key, as a majority of its members has confirmed
 * @param cursor resumes the feed after this event
 */
public record FeedEvent(
    Address wallet, long sequence, Result.@Nullable WalletEntry entry, FeedCursor cursor) {}
