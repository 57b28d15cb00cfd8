package org.tarnwell.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.chain.ChainApi;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.RocksStore;

/** Long-polls the chain and passes its blocks to the node. */
final class ChainFollower {
  private static final int MIN_RETRY_MS = 25;
  private static final int MAX_RETRY_MS = 400;
  private static final int FORK_RETRY_MS = 2000;
  private static final int TIMEOUT_SLACK_MS = 10_000;
  private static final int MAX_TIMEOUT_SLACK_MS = 8 * TIMEOUT_SLACK_MS;

  private final CoreLoop loop;
  private final HttpClientConnection connection;
  private final NodeEvents node;
  private final RocksStore store;
  private boolean connected;
  private boolean hasLoggedPeerFork;
  private @Nullable String fork;
  private @Nullable Runnable onFirstTip;
  private int retryMs = MIN_RETRY_MS;

  /** Doubles after a timeout until the node has the tip, so that a page crosses a slow link. */
  private int timeoutSlackMs = TIMEOUT_SLACK_MS;

  ChainFollower(
      CoreLoop loop, HttpConnector connector, String chainUrl, NodeEvents node, RocksStore store) {
    this.loop = loop;
    this.connection = connector.createConnection(chainUrl, HttpClientConnection.MAX_PAGE_BYTES);
    this.node = node;
    this.store = store;
  }

  boolean isConnected() {
    return connected;
  }

  /** Returns how the chain's unsigned tip height contradicts the node's blocks, or null. */
  @Nullable String findFork() {
    return fork;
  }

  /**
   * Returns how a peer's block contradicts the node's, or null. Any peer can repeat a block of an
   * old fork, so this must not stop the node.
   */
  @Nullable String findPeerFork() {
    long height = node.getQueries().getPeerForkHeight();
    return height == 0
        ? null
        : "a peer holds another block at height=" + height + " that the chain's key has signed";
  }

  void startPolling(Runnable onFirstTip) {
    this.onFirstTip = onFirstTip;
    pollBlocks();
  }

  /** The first request on a connection does not wait, so the node learns the tip at once. */
  private void pollBlocks() {
    boolean wait = connected && fork == null;
    long height = node.getChainHeight();
    String path = "/v1/blocks?from=" + (height + 1) + (wait ? "&wait=true" : "");
    connection.sendGet(
        path,
        (wait ? ChainApi.MAX_WAIT_MS : 0) + timeoutSlackMs,
        response -> handleResponse(response, height, wait));
  }

  private void handleResponse(
      HttpClientConnection.Response response, long heldHeight, boolean waited) {
    BlockPage page = response.findValue(BlockPage.class);
    if (page == null) {
      if (connected) {
        Log.logWarning(
            "chain_disconnected", "status=" + response.status() + " " + response.failure());
      }
      connected = false;
      if (response.isTimeout()) {
        timeoutSlackMs = Math.min(2 * timeoutSlackMs, MAX_TIMEOUT_SLACK_MS);
      }
      pollLater();
      return;
    }
    if (!connected) {
      Log.logInfo("chain_connected", "tip_height=" + page.tipHeight());
    }
    connected = true;

    long previousHeight = node.getChainHeight();
    if (page.tipHeight() >= heldHeight) {
      node.onBlocks(page);
    }
    if (node.getChainHeight() > previousHeight) {
      // A chain that has lost its journal takes the newest blocks from the nodes.
      store.syncWrites(() -> {});
    }
    updateFork(page, heldHeight);
    if (node.getChainHeight() >= page.tipHeight()) {
      timeoutSlackMs = TIMEOUT_SLACK_MS;
    }
    if (onFirstTip != null && page.tipHeight() > 0 && node.getChainHeight() == page.tipHeight()) {
      onFirstTip.run();
      onFirstTip = null;
    }
    if (fork != null) {
      loop.runAfter(FORK_RETRY_MS, TimeUnit.MILLISECONDS, this::pollBlocks);
    } else if (node.getChainHeight() > previousHeight || !waited) {
      retryMs = MIN_RETRY_MS;
      pollBlocks();
    } else {
      // The node refused the page, or is still checking it; asking again at once would spin.
      pollLater();
    }
  }

  /** Throws, and thus halts the node, if the chain itself has served a conflicting block. */
  private void updateFork(BlockPage page, long heldHeight) {
    long forkHeight = node.getQueries().getForkHeight();
    if (forkHeight > 0) {
      String reason =
          ("the chain has signed a block at height=%d that is not the child of this node's, so it"
                  + " has forked; keep this node's data, and stop the chain")
              .formatted(forkHeight);
      throw new UncheckedIOException(reason, new IOException(reason));
    }
    String next =
        page.tipHeight() < heldHeight
            ? "the chain ends below height=" + heldHeight + ", which it has already signed"
            : null;
    if (next != null && !next.equals(fork)) {
      Log.logWarning("chain_fork", next);
    }
    fork = next;
    String peerFork = findPeerFork();
    if (peerFork != null && !hasLoggedPeerFork) {
      Log.logWarning("chain_fork", peerFork);
    }
    hasLoggedPeerFork = peerFork != null;
  }

  private void pollLater() {
    loop.runAfter(retryMs, TimeUnit.MILLISECONDS, this::pollBlocks);
    retryMs = Math.min(2 * retryMs, MAX_RETRY_MS);
  }
}
