package org.tarnwell.server.node;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.chain.ChainApi;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.http.Router;

/**
 * The public routes that describe the node itself (docs/api.md). Each parses its request on the API
 * loop, and reads the node on the core loop.
 */
final class NodeApi {
  private final CallAdmission calls;
  private final NodeEvents node;
  private final NodeCondition condition;
  private final Supplier<@Nullable String> unreadyReason;

  NodeApi(
      CallAdmission calls,
      NodeEvents node,
      NodeCondition condition,
      Supplier<@Nullable String> unreadyReason) {
    this.calls = calls;
    this.node = node;
    this.condition = condition;
    this.unreadyReason = unreadyReason;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/health", this::handleHealth);
    router.addRoute("GET", "/ready", this::handleReady);
    router.addRoute(
        "GET",
        "/v1/status",
        exchange -> answerQuery(exchange, NodeHealth.class, condition::createPublicStatus));
    router.addRoute("GET", "/v1/blocks", this::handleBlocks);
    router.addRoute("GET", "/v1/ledgers/{ledger}/held-update", this::handleHeldUpdate);
  }

  /** The value may be large, so its encoding counts against the client's share of the core loop. */
  private <T> void answerQuery(Exchange exchange, Class<T> type, Supplier<T> query) {
    WireFormat format = exchange.getResponseFormat();
    calls.submitQuery(
        exchange,
        () -> {
          byte[] content = format.encodeValue(type, query.get());
          return () -> exchange.respondBytes(200, format.getMediaType(), content);
        });
  }

  /**
   * If the requested block is no longer kept, the newest one proves to the chain that it exists.
   */
  private void handleBlocks(Exchange exchange) {
    long fromHeight = ChainApi.parseFromHeight(exchange);
    answerQuery(
        exchange,
        BlockPage.class,
        () -> {
          long tipHeight = node.getQueries().getHeldHeight();
          List<SignedBlock> blocks = node.getQueries().listBlocks(fromHeight);
          if (blocks.isEmpty() && fromHeight < tipHeight) {
            blocks = node.getQueries().listBlocks(tipHeight);
          }
          return new BlockPage(tipHeight, blocks);
        });
  }

  private void handleHeldUpdate(Exchange exchange) {
    int ledger = WalletApi.parseLedger(exchange);
    answerQuery(
        exchange,
        HeldUpdate.class,
        () -> {
          HeldUpdate held = node.getQueries().findHeldUpdate(ledger);
          if (held == null) {
            throw new ApiException(ProblemCode.UNAVAILABLE, "this node knows no ledger=" + ledger);
          }
          return held;
        });
  }

  /** A starting chain takes the answer for the height of the node that the query names. */
  private void handleHealth(Exchange exchange) {
    Hash networkId = exchange.parseQueryParameter("network_id", Hash::parseHex).orElse(null);
    PublicKey nodeKey = exchange.parseQueryParameter("node_key", PublicKey::parseHex).orElse(null);
    if ((networkId == null) != (nodeKey == null)) {
      throw new ApiException(
          ProblemCode.MALFORMED, "network_id and node_key must be given together");
    }
    calls.submitQuery(
        exchange,
        () -> {
          if (networkId != null
              && nodeKey != null
              && !node.getQueries().hasIdentity(networkId, nodeKey)) {
            throw new ApiException(
                ProblemCode.NOT_FOUND,
                "this is not the node with node_key=" + nodeKey + " in network_id=" + networkId);
          }
          Liveness liveness =
              nodeKey == null
                  ? new Liveness(node.getChainHeight())
                  : new Liveness(
                      node.getQueries().getHeldHeight(),
                      System.currentTimeMillis(),
                      node.getStatus().isReadingChain());
          return () -> {
            if (nodeKey != null) {
              exchange.setHeader(Liveness.NODE_KEY_HEADER, nodeKey.toString());
            }
            exchange.sendResponse(200, Liveness.class, liveness);
          };
        });
  }

  private void handleReady(Exchange exchange) {
    calls.submitQuery(
        exchange,
        () -> {
          String reason = unreadyReason.get();
          if (reason != null) {
            throw new ApiException(ProblemCode.UNAVAILABLE, reason);
          }
          Liveness liveness = new Liveness(node.getChainHeight());
          return () -> exchange.respondJson(200, liveness);
        });
  }
}
