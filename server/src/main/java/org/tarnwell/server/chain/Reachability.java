package org.tarnwell.server.chain;

import org.jspecify.annotations.Nullable;

/**
 * Whether the chain, as an outside client, reaches the addresses that an operator published.
 *
 * @param apiFailure what failed at api_url, or null; likewise peerFailure at peer_address
 */
public record Reachability(@Nullable String apiFailure, @Nullable String peerFailure) {}
