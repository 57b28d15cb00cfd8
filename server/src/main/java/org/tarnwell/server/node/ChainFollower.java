package org.tarnwell.server.node;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.chain.ChainApi;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/** Long-polls the chain and passes its blocks to the node. */
final class ChainFollower {
  private static final int MIN_RETRY_MS = 25;
  private static final int MAX_RETRY_MS = 400;
  private static final int TIMEOUT_SLACK_MS = 10_000;

  private final CoreLoop loop;
  private final ChainConnection connection;
  private final NodeEvents node;
  private boolean connected;
  private int retryMs = MIN_RETRY_MS;

  ChainFollower(CoreLoop loop, String chainUrl, NodeEvents node) throws IOException {
    this.loop = loop;
    this.connection = new ChainConnection(loop, chainUrl);
    this.node = node;
  }

  boolean isConnected() {
    return connected;
  }

  /** The first request on a connection does not wait, so the node learns the tip at once. */
  void pollBlocks() {
    boolean wait = connected;
    String path = "/v1/blocks?from=" + (node.getChainHeight() + 1) + (wait ? "&wait=true" : "");
    connection.sendRequest(
        HttpMethod.GET,
        path,
        new byte[0],
        (wait ? ChainApi.MAX_WAIT_MS : 0) + TIMEOUT_SLACK_MS,
        response -> handleResponse(response, wait));
  }

  private void handleResponse(ChainConnection.Response response, boolean waited) {
    BlockPage page = decodePage(response);
    if (page == null) {
      if (connected) {
        Log.logWarning("chain_disconnected", "status=" + response.status());
      }
      connected = false;
      pollLater();
      return;
    }
    if (!connected) {
      Log.logInfo("chain_connected", "tip_height=" + page.tipHeight());
    }
    connected = true;
    long previousHeight = node.getChainHeight();
    node.onBlocks(page);
    if (node.getChainHeight() > previousHeight || !waited) {
      retryMs = MIN_RETRY_MS;
      pollBlocks();
    } else {
      // The node refused the page, or is still checking it; asking again at once would spin.
      pollLater();
    }
  }

  private static @Nullable BlockPage decodePage(ChainConnection.Response response) {
    try {
      return response.status() == 200
          ? Encoding.decodeValue(BlockPage.class, response.body().getArray())
          : null;
    } catch (MalformedException exception) {
      Log.logWarning("chain_page_malformed", String.valueOf(exception.getMessage()));
      return null;
    }
  }

  private void pollLater() {
    loop.runAfter(retryMs, TimeUnit.MILLISECONDS, this::pollBlocks);
    retryMs = Math.min(2 * retryMs, MAX_RETRY_MS);
  }
}
