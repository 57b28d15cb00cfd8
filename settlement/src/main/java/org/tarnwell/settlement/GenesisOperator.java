package org.tarnwell.settlement;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;

/** An initial registry row. account holds the operator's money; null if the node's key does. */
public record GenesisOperator(
    PublicKey key, String peerAddress, String apiUrl, @Nullable PublicKey account) {
  public GenesisOperator(PublicKey key, String peerAddress, String apiUrl) {
    this(key, peerAddress, apiUrl, null);
  }
}
