package org.tarnwell.cli.gateway;

import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * The content of gateway.json (docs/gateway.md).
 *
 * @param ledgers those on which the gateway has wallets
 * @param recoveryKey that of every new wallet
 * @param maxFee null for the SDK's limit
 */
record GatewayConfig(
    int port,
    List<Integer> ledgers,
    PublicKey recoveryKey,
    @Nullable String webhookUrl,
    @Nullable Long maxFee) {
  GatewayConfig {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port=" + port + " must be within 1..65535");
    }
    if (ledgers.isEmpty()
        || ledgers.stream().anyMatch(ledger -> ledger < 0)
        || Set.copyOf(ledgers).size() < ledgers.size()) {
      throw new IllegalArgumentException("ledgers=" + ledgers + " must be distinct ledger ids");
    }
    Ed25519.requireValidKey(recoveryKey);
    if (webhookUrl != null
        && (!webhookUrl.matches("https?://[^@]*") || URI.create(webhookUrl).getHost() == null)) {
      throw new IllegalArgumentException(
          "webhook_url must be an http or https URL with a host and without a password");
    }
    if (maxFee != null && maxFee < 0) {
      throw new IllegalArgumentException("max_fee=" + maxFee + " must not be negative");
    }
  }
}
