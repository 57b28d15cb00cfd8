package org.tarnwell.server.chain;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/** Polls one participant's status, and checks its peer address. Confined to the core loop. */
final class NodeProbe implements AutoCloseable {
  private static final int PERIOD_MS = 1000;

  /** For a node that is down or reports a stall, so that its recovery shows promptly. */
  private static final int UNHEALTHY_PERIOD_MS = 250;

  private static final int TIMEOUT_MS = 3000;
  private static final int PEER_CHECK_POLLS = 30;
  private static final int MAX_STATUS_BYTES = 64 << 10;

  private final CoreLoop loop;
  private final HttpConnector connector;
  private final OperatorRecord operator;
  private final HttpClientConnection connection;
  private @Nullable NodeHealth status;
  private @Nullable String apiFailure;
  private @Nullable String peerFailure;
  private int pollsUntilPeerCheck;
  private boolean closed;

  NodeProbe(CoreLoop loop, HttpConnector connector, OperatorRecord operator) {
    this.loop = loop;
    this.connector = connector;
    this.operator = operator;
    this.connection = connector.createConnection(operator.apiUrl(), MAX_STATUS_BYTES);
    pollStatus();
  }

  boolean hasAddressesOf(OperatorRecord other) {
    return operator.apiUrl().equals(other.apiUrl())
        && operator.peerAddress().equals(other.peerAddress());
  }

  /** Returns null if the last poll failed. */
  @Nullable NodeHealth findStatus() {
    return status;
  }

  Reachability getReachability() {
    return new Reachability(apiFailure, peerFailure);
  }

  private void pollStatus() {
    if (!closed) {
      connection.sendGet("/v1/status", TIMEOUT_MS, this::handleResponse);
    }
  }

  private void handleResponse(HttpClientConnection.Response response) {
    NodeHealth received = response.findValue(NodeHealth.class);
    status = received != null && received.operator() == operator.id() ? received : null;
    apiFailure =
        status != null
            ? null
            : "api_url=%s: %s"
                .formatted(
                    operator.apiUrl(),
                    response.status() == 0 ? response.failure() : "another server answers");
    if (status != null && --pollsUntilPeerCheck < 0) {
      checkPeerAddress();
    }
    boolean isHealthy =
        status != null
            && status.ledgers().stream().noneMatch(ledger -> ledger.health() == Health.STALLED);
    loop.runAfter(
        isHealthy ? PERIOD_MS : UNHEALTHY_PERIOD_MS, TimeUnit.MILLISECONDS, this::pollStatus);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void checkPeerAddress() {
    pollsUntilPeerCheck = PEER_CHECK_POLLS;
    String failure = "peer_address=" + operator.peerAddress() + ": the connection failed";
    InetSocketAddress address;
    try {
      address = Sockets.parseAddress(operator.peerAddress());
    } catch (IllegalArgumentException _) {
      peerFailure = failure;
      return;
    }
    boolean[] connected = {false};
    connector.openSocket(
        address,
        channel -> {
          channel
              .pipeline()
              .addLast(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                      connected[0] = true;
                      context.close();
                    }
                  });
          channel
              .closeFuture()
              .addListener(
                  _ -> {
                    peerFailure = connected[0] ? null : failure;
                    pollsUntilPeerCheck = connected[0] ? PEER_CHECK_POLLS : 1;
                  });
        });
  }

  @Override
  public void close() {
    closed = true;
    connection.close();
  }
}
