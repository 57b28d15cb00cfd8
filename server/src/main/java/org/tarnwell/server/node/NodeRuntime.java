package org.tarnwell.server.node;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeFactory;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.NodeConfig;
import org.tarnwell.server.ResourceLimits;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.Health;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.http.MetricsPage;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.RocksStore;

/**
 * Connects a node's state machine to its store, peers, chain and API. Confined to the core loop.
 */
public final class NodeRuntime implements NodeHost, PeerTransport.Listener, AutoCloseable {
  private static final int MAX_BODY_BYTES = 1 << 20;

  private final CoreLoop loop;
  private final RocksStore store;
  private final Path dataDirectory;
  private final PeerTransport transport;
  private final SignatureVerifier verifier;
  private final TransactionSubmitter submitter;
  private final NodeEvents node;
  private final ChainFollower follower;
  private final CallQueue calls;
  private final HttpListener api;
  private final Router apiRouter = new Router();
  private final Router adminRouter = new Router();

  /** Once set, an operator that registers later does not make this node unready. */
  private boolean meshDialed;

  /** Binds every listener, but accepts nothing before the loop runs. */
  @SuppressWarnings("NullAway.Init")
  public NodeRuntime(
      CoreLoop loop,
      Path configFile,
      NodeConfig config,
      NodeSettings settings,
      RocksStore store,
      NodeFactory factory)
      throws IOException {
    ResourceLimits limits = Objects.requireNonNullElse(config.limits(), ResourceLimits.DEFAULTS);
    this.loop = loop;
    this.store = store;
    this.dataDirectory = configFile.resolveSibling(config.dataDirectory());
    this.transport =
        new PeerTransport(
            loop, limits.getPeerThreads(), settings.signer(), settings.verifier(), this);
    this.verifier = new SignatureVerifier(loop, settings.verifier(), limits.getVerifierThreads());
    this.submitter = new TransactionSubmitter(loop, settings.network().chainUrl());
    this.node = factory.createNode(settings, store, this);
    this.follower = new ChainFollower(loop, settings.network().chainUrl(), node);
    transport.startListening(config.peerListen());
    SslContext tls = HttpListener.loadTls(configFile, config.apiTls());
    this.api =
        new HttpListener(
            loop,
            new HttpListener.Settings(config.apiListen(), tls, limits, MAX_BODY_BYTES, true),
            apiRouter);
    // After the listener, so that a request is parsed and started within one turn.
    this.calls = new CallQueue(loop, node, verifier::isBacklogged, limits.getMaxPendingCalls());
    new WalletApi(loop, calls).addRoutes(apiRouter);
    apiRouter.addRoute(
        "GET", "/health", exchange -> exchange.respondJson(200, new Health(node.getChainHeight())));
    apiRouter.addRoute("GET", "/ready", this::handleReady);
    apiRouter.addRoute("GET", "/metrics", this::handleMetrics);
    if (config.adminListen() != null) {
      Path tokenFile = configFile.resolveSibling(Objects.requireNonNull(config.adminTokenFile()));
      new AdminApi(tokenFile, node, store, dataDirectory).addRoutes(adminRouter);
      var _ =
          new HttpListener(
              loop,
              new HttpListener.Settings(config.adminListen(), tls, limits, MAX_BODY_BYTES, false),
              adminRouter);
    }
  }

  /** Starts the state machine, and returns once all that it wrote is durable. */
  public void startNode(List<Update> genesis) {
    node.startNode(genesis);
    store.syncBlocking();
    follower.pollBlocks();
  }

  /** Runs event on the state machine's thread. Thread-safe. */
  public void postEvent(Runnable event) {
    loop.postEvent(event);
  }

  /** Returns "METHOD template" for each route of both listeners. */
  public List<String> listRoutes() {
    return Stream.concat(apiRouter.listRoutes().stream(), adminRouter.listRoutes().stream())
        .toList();
  }

  private void handleReady(Exchange exchange) {
    NodeStatus status = node.getStatus();
    if (status.chainHeight() == 0) {
      throw new ApiException(ProblemCode.UNAVAILABLE, "no block has been received from the chain");
    }
    if (!meshDialed && transport.getPendingDialCount() > 0) {
      throw new ApiException(
          ProblemCode.UNAVAILABLE, "still dialing peerCount=" + transport.getPendingDialCount());
    }
    meshDialed = true;
    for (NodeStatus.ReplicaStatus replica : status.replicas()) {
      if (replica.role() == NodeStatus.Role.OPERATOR
          && replica.phase() != NodeStatus.Phase.SERVING) {
        throw new ApiException(
            ProblemCode.UNAVAILABLE,
            "ledger=" + replica.ledger() + " has phase=" + replica.phase());
      }
    }
    exchange.respondJson(200, new Health(status.chainHeight()));
  }

  private void handleMetrics(Exchange exchange) {
    MetricsPage page = new MetricsPage(api, store);
    NodeMetrics.addStatus(page, node.getStatus());
    NodeMetrics.addCalls(page, calls);
    NodeMetrics.addPeers(page, transport.getStatistics());
    page.addGauge(
        "disk_free_bytes",
        "Usable space of the data directory's file system",
        dataDirectory.toFile().getUsableSpace());
    page.addGauge(
        "disk_size_bytes",
        "Size of the data directory's file system",
        dataDirectory.toFile().getTotalSpace());
    page.addGauge("chain_connected", "1 while the chain answers", follower.isConnected() ? 1 : 0);
    page.addCounter(
        "signature_checks", "Signatures checked in batches", verifier.getCompletedChecks());
    page.respondTo(exchange);
  }

  @Override
  public long getTimeMicros() {
    return System.nanoTime() / 1000;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    if (delayMicros <= 0) {
      loop.deferEvent(task);
    } else {
      loop.runAfter(delayMicros, TimeUnit.MICROSECONDS, task);
    }
  }

  @Override
  public void sendMessage(int peer, PeerMessage message) {
    transport.sendMessage(peer, message);
  }

  @Override
  public void submitTransaction(Transaction transaction) {
    submitter.submitTransaction(transaction);
  }

  @Override
  public void syncStore(Runnable callback) {
    store.syncWrites(callback);
  }

  @Override
  public void verifySignatures(List<SignatureCheck> checks, Consumer<BitSet> callback) {
    verifier.verifyChecks(checks, callback);
  }

  @Override
  public void updatePeer(OperatorRecord operator) {
    transport.updatePeer(operator);
    transport.connectPeer(operator.id());
  }

  @Override
  public void updateParticipants(BitSet participants) {
    transport.updateParticipants(participants);
  }

  @Override
  public void logEvent(String event, int ledger, String detail) {
    Log.logLedgerEvent(event, ledger, detail);
  }

  @Override
  public void onPeerMessage(int peer, PeerMessage message) {
    node.onPeerMessage(peer, message);
  }

  @Override
  public void onPeerReset(int peer) {
    node.onPeerReset(peer);
  }

  @Override
  public void close() {
    verifier.close();
    transport.close();
  }
}
