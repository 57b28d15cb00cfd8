package org.tarnwell.server.node;

import java.util.function.Consumer;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;

/** Reads an account from the chain. That is rare, so each request has its own connection. */
record AccountReader(HttpConnector connector, NodeSettings settings) {
  private static final int TIMEOUT_MS = 10_000;

  void fetchAccount(PublicKey key, Consumer<ChainFact.Account> callback) {
    HttpClientConnection connection =
        connector.createConnection(
            settings.network().chainUrl(), HttpClientConnection.MAX_PAGE_BYTES);
    connection.sendGet(
        "/v1/accounts/" + key,
        TIMEOUT_MS,
        response -> {
          connection.close();
          SignedFact signed = response.findValue(SignedFact.class);
          if (signed != null
              && signed.fact() instanceof ChainFact.Account account
              && account.key().equals(key)
              && settings
                  .verifier()
                  .verifySignature(settings.network().chainKey(), account, signed.signature())) {
            callback.accept(account);
          }
        });
  }
}
