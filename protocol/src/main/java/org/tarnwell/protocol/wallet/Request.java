package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;

/**
 * An instruction from a wallet. (wallet, id) applies at most once.
 *
 * @param expiry the last chain height of a header that may contain the request
 */
@Domain(1)
public record Request(Address wallet, UUID id, long expiry, Action action) {}
