package org.tarnwell.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * The content of {@code network.json}: all that a wallet or node trusts.
 *
 * @param certificateAuthority a PEM certificate that HTTPS connections to this network trust in
 *     addition to the system's authorities
 */
public record NetworkDescriptor(
    int version,
    Hash networkId,
    PublicKey chainKey,
    String chainUrl,
    int blockIntervalMs,
    @Since(2) @Nullable String certificateAuthority) {
  public static final int VERSION = 1;

  public NetworkDescriptor(
      int version, Hash networkId, PublicKey chainKey, String chainUrl, int blockIntervalMs) {
    this(version, networkId, chainKey, chainUrl, blockIntervalMs, null);
  }
}
