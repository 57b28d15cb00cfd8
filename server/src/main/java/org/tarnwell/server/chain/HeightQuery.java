package org.tarnwell.server.chain;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.http.Liveness;

/** Reads the height of one operator's node, and rejects any other process at its address. */
final class HeightQuery {
  private static final int MAX_HEALTH_BYTES = 1024;
  private static final int MAX_STATUS_BYTES = 64 << 10;

  /**
   * The outcome of a query.
   *
   * @param health null unless the operator's node has answered
   * @param ignoresParameters whether that node shows only its live store, as release 0.3.0 does
   * @param lastResponse the response that ended the query
   */
  record Result(
      @Nullable Liveness health,
      boolean ignoresParameters,
      HttpClientConnection.Response lastResponse) {}

  private final HttpConnector connector;
  private final BlockLog log;
  private final OperatorRecord operator;
  private final int timeoutMs;
  private final Consumer<Result> callback;

  /** timeoutMs applies to each request. callback runs once, as a later event. */
  HeightQuery(
      HttpConnector connector,
      BlockLog log,
      OperatorRecord operator,
      int timeoutMs,
      Consumer<Result> callback) {
    this.connector = connector;
    this.log = log;
    this.operator = operator;
    this.timeoutMs = timeoutMs;
    this.callback = callback;
  }

  /** querySuffix holds further parameters of /health. */
  void requestHealth(String querySuffix) {
    sendGet(
        "/health?network_id=" + log.getNetworkId() + "&node_key=" + operator.key() + querySuffix,
        MAX_HEALTH_BYTES,
        response -> {
          Liveness health = response.findValue(Liveness.class);
          if (health == null
              || response
                  .headers()
                  .contains(Liveness.NODE_KEY_HEADER, operator.key().toString(), false)) {
            callback.accept(new Result(health, false, response));
          } else {
            checkOperatorId(health);
          }
        });
  }

  /** A node of release 0.3.0 answers /health for any key. */
  private void checkOperatorId(Liveness health) {
    sendGet(
        "/v1/status",
        MAX_STATUS_BYTES,
        response -> {
          NodeHealth status = response.findValue(NodeHealth.class);
          if (status != null && status.operator() == operator.id()) {
            checkNetwork(new Liveness(status.chainHeight(), health.timeMs()));
          } else {
            callback.accept(new Result(null, false, response));
          }
        });
  }

  /** Every network has the same operator ids, but a node stores only its own chain's blocks. */
  private void checkNetwork(Liveness health) {
    sendGet(
        "/v1/blocks?from=" + health.chainHeight(),
        HttpClientConnection.MAX_PAGE_BYTES,
        response -> {
          BlockPage page = response.findValue(BlockPage.class);
          boolean isInNetwork =
              page != null
                  && !page.blocks().isEmpty()
                  && log.isSignedByChain(page.blocks().getFirst());
          callback.accept(new Result(isInNetwork ? health : null, isInNetwork, response));
        });
  }

  private void sendGet(String path, int maxBytes, Consumer<HttpClientConnection.Response> handler) {
    connector
        .createConnection(operator.apiUrl(), maxBytes)
        .sendGetAndClose(path, timeoutMs, handler);
  }
}
