package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/** The content of {@code network.json}: all that a wallet or node trusts. */
public record NetworkDescriptor(
    int version, Hash networkId, PublicKey chainKey, String chainUrl, int blockIntervalMs) {
  public static final int VERSION = 1;
}
