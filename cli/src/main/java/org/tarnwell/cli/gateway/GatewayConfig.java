package org.tarnwell.cli.gateway;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.server.outbound.HttpUrl;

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
    if (webhookUrl != null) {
      try {
        var _ = HttpUrl.parseUrl(webhookUrl);
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException("webhook_url: " + invalid.getMessage(), invalid);
      }
    }
    if (maxFee != null && maxFee < 0) {
      throw new IllegalArgumentException("max_fee=" + maxFee + " must not be negative");
    }
  }
}
