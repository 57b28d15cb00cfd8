package org.tarnwell.protocol.chain;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * An instruction from a chain account. The chain applies at most one order per account and id.
 *
 * @param expiry the last block that may apply it, at most MAX_EXPIRY_BLOCKS ahead
 */
@Domain(86)
public record OrderRequest(
    PublicKey account, UUID id, long expiry, AccountOrder.Instruction instruction) {}
