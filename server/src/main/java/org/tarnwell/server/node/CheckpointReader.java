package org.tarnwell.server.node;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.replication.host.CheckpointSource;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;

/** Reads checkpoints and extracts from the chain, each on a connection of its own. */
record CheckpointReader(HttpConnector connector, String chainUrl) implements CheckpointSource {
  /** The longest that a page of blocks, which has the same size, may take. */
  private static final int TIMEOUT_MS = 80_000;

  @Override
  public void fetchCheckpoint(long fromHeight, Consumer<@Nullable SignedCheckpoint> callback) {
    fetchValue("/v1/checkpoint?from=" + fromHeight, SignedCheckpoint.class, callback);
  }

  @Override
  public void fetchExtracts(
      int ledger, long fromHeight, Consumer<@Nullable SignedExtractPage> callback) {
    fetchValue(
        "/v1/ledgers/" + ledger + "/extracts?from=" + fromHeight,
        SignedExtractPage.class,
        callback);
  }

  private <T> void fetchValue(String path, Class<T> type, Consumer<@Nullable T> callback) {
    connector
        .createConnection(chainUrl, HttpClientConnection.MAX_PAGE_BYTES)
        .sendGetAndClose(path, TIMEOUT_MS, response -> callback.accept(response.findValue(type)));
  }
}
