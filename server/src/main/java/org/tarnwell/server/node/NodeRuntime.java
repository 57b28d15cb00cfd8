package org.tarnwell.server.node;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.call.DenialCheck;
import org.tarnwell.replication.call.ReadAuthorizer;
import org.tarnwell.replication.host.CheckpointSource;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeFactory;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.admin.AdminListeners;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.http.MetricsPage;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.http.ServerCertificate;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.runtime.HeapUsage;
import org.tarnwell.server.runtime.LoadMeter;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.StallMeter;
import org.tarnwell.server.runtime.TenuredHeapLimiter;
import org.tarnwell.server.storage.RocksStore;

/**
 * Connects a node's state machine to its store, peers, chain and API. Confined to the core loop.
 */
public final class NodeRuntime implements NodeHost, PeerTransport.Listener, AutoCloseable {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private static final Workers WORKERS = new ForkJoinWorkers(CORE_COUNT);

  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int STOP_TIMEOUT_MS = 2000;
  private static final int MIN_HEAP_CHECK_PERIOD_S = 300;

  /** Lets the last messages and answers reach their sockets. */
  private static final int STOP_FLUSH_MS = 20;

  private final CoreLoop loop;
  private final RocksStore store;
  private final Path dataDirectory;
  private final PeerTransport transport;
  private final SignatureVerifier verifier;
  private final BackgroundExecutor background;
  private final OffloadExecutor offloads;
  private final CredentialCache credentials;
  private final TransactionSubmitter submitter;
  private final AccountReader accountReader;
  private final CheckpointSource checkpointSource;
  private final NodeEvents node;
  private final ReadAuthorizer authorizer;
  private final ChainFollower follower;
  private final ApiServer api;
  private final CallDispatcher dispatcher;
  private final CallAdmission calls;
  private final Router adminRouter;

  private final NodeCondition condition;
  private final LoadMeter loadMeter;
  private final StallMeter stallMeter = new StallMeter();

  /** Garbage within the initial heap costs no further memory. */
  private final TenuredHeapLimiter heapLimiter =
      new TenuredHeapLimiter(Runtime.getRuntime().totalMemory() * 3 / 4);

  private final Map<Integer, Long> leaderChanges = new HashMap<>();
  private boolean hasLoadedState;
  private boolean stopping;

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
    this.background = new BackgroundExecutor(loop, store, CORE_COUNT);
    this.offloads = new OffloadExecutor(loop, CORE_COUNT);
    this.credentials = new CredentialCache(loop, settings.verifier(), verifier);
    this.loadMeter = new LoadMeter(loop);
    HttpConnector connector =
        new HttpConnector(loop, settings.network().certificateAuthority(), _ -> true);
    this.submitter = new TransactionSubmitter(connector, settings.network().chainUrl());
    this.checkpointSource = new CheckpointReader(connector, settings.network().chainUrl());
    this.accountReader = new AccountReader(connector, settings);
    this.node = factory.createNode(settings, store, this);
    this.authorizer =
        new ReadAuthorizer(node, new DenialCheck(settings.signer(), UUID.randomUUID()));
    this.follower = new ChainFollower(loop, connector, settings.network().chainUrl(), node, store);
    transport.startListening(config.peerListen());
    ServerCertificate tls = ServerCertificate.watchFiles(loop, configFile, config.apiTls());
    this.api =
        new ApiServer(
            loop,
            new HttpListener.Settings(
                config.apiListen(),
                tls,
                limits,
                DescriptorBudget.API_CONNECTIONS,
                MAX_BODY_BYTES,
                true),
            limits.getPeerThreads());
    // After the listener, so that on one loop a request is parsed and started within one turn.
    this.dispatcher = new CallDispatcher(loop, this::handleCall, verifier::isBacklogged);
    this.calls = new CallAdmission(api.getLoop(), loop, dispatcher, limits);
    this.condition =
        new NodeCondition(
            node,
            store,
            follower,
            transport,
            new ReachabilityCheck(
                loop, connector, settings.network(), () -> node.getStatus().operator()),
            tls);
    loop.setStopHandler(this::beginStop);
    new WalletApi(api.getLoop(), calls).addRoutes(api.getRouter());
    new NodeApi(
            calls,
            node,
            condition,
            () -> stopping ? "this node is stopping" : condition.findUnreadyReason())
        .addRoutes(api.getRouter());
    api.getRouter()
        .addRoute(
            "GET",
            "/metrics",
            exchange -> calls.submitQuery(exchange, () -> readMetrics(exchange)));
    AdminListeners admin = new AdminListeners(loop, store, dataDirectory);
    adminRouter = admin.getRouter();
    adminRouter.addRoute(
        "GET",
        "/admin/v1/status",
        exchange -> exchange.respondJson(200, condition.createAdminStatus()));
    adminRouter.addRoute("POST", "/admin/v1/ledgers/{ledger}/resign", this::handleResign);
    if (config.adminListen() != null) {
      admin.addListener(
          config.adminListen(),
          tls,
          configFile.resolveSibling(Objects.requireNonNull(config.adminTokenFile())));
    }
  }

  /**
   * Starts the state machine, and returns once all that it wrote is durable. onFirstTip runs when
   * the node first holds the chain's newest block.
   */
  public void startNode(Iterable<Update> genesis, Runnable onFirstTip) {
    node.startNode(genesis);
    updateHostedLedgers();
    store.syncBlocking();
    follower.startPolling(onFirstTip);
    scheduleHeapCheck();
  }

  /** Rare, and at random times, so that pauses touch few payments and no two members at once. */
  private void scheduleHeapCheck() {
    loop.runAfter(
        ThreadLocalRandom.current().nextInt(MIN_HEAP_CHECK_PERIOD_S, 2 * MIN_HEAP_CHECK_PERIOD_S),
        TimeUnit.SECONDS,
        () -> {
          heapLimiter.collectIfNeeded();
          scheduleHeapCheck();
        });
  }

  /** Runs event on the state machine's thread. Thread-safe. */
  public void postEvent(Runnable event) {
    loop.postEvent(event);
  }

  /** Returns "METHOD template" for each route of both listeners. */
  public List<String> listRoutes() {
    return Stream.concat(api.getRouter().listRoutes().stream(), adminRouter.listRoutes().stream())
        .toList();
  }

  private void handleCall(
      InetAddress client, LedgerCall call, @Nullable UUID fingerprint, Consumer<Answer> reply) {
    authorizer.handleCall(
        client,
        call,
        (reader, callback) ->
            credentials.verifyReader(
                call.ledger(), reader, Objects.requireNonNull(fingerprint), callback),
        reply);
  }

  private void handleResign(Exchange exchange) {
    int ledger = WalletApi.parseLedger(exchange);
    if (!node.resignLedger(ledger)) {
      throw new ApiException(
          ProblemCode.NOT_OPERATOR, "this node does not operate ledger=" + ledger);
    }
    store.syncWrites(() -> exchange.respondEmpty(202));
  }

  /** Keeps serving while the node transfers its leads. */
  private void beginStop() {
    if (!stopping) {
      stopping = true;
      Log.logInfo("node_stopping", "");
      loop.runAfter(STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS, loop::stopLoop);
      node.prepareStop(() -> loop.runAfter(STOP_FLUSH_MS, TimeUnit.MILLISECONDS, loop::stopLoop));
    }
  }

  /** Returns the task that adds the samples of the API loop, and responds. */
  private Runnable readMetrics(Exchange exchange) {
    MetricsPage page = new MetricsPage(store, dataDirectory);
    NodeMetrics.addStatus(page, node.getStatus(), leaderChanges);
    NodeMetrics.addProblems(page, condition.listProblems().keySet());
    page.addGauge(
        "core_load_percent",
        "Recent share of time that the core thread ran or was kept from running",
        getLoadPercent());
    NodeMetrics.addDiskUsage(page, store.measureUsage());
    NodeMetrics.addPeers(page, transport.getStatistics());
    page.addGauge("chain_connected", "1 while the chain answers", follower.isConnected() ? 1 : 0);
    page.addCounter(
        "signature_checks", "Signatures checked in batches", verifier.getCompletedChecks());
    page.addCounter(
        "delegation_cache_hits",
        "Delegations accepted without a check",
        verifier.getDelegationHitCount());
    page.addCounter(
        "credential_checks", "Signatures of credentials checked", credentials.getCheckCount());
    return () -> {
      page.addListener(api.getListener());
      NodeMetrics.addCalls(page, calls);
      page.respondTo(exchange);
    };
  }

  @Override
  public long getTimeMicros() {
    return System.nanoTime() / 1000;
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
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
    if (follower.findFork() == null) {
      submitter.submitTransaction(transaction);
    }
  }

  @Override
  public CheckpointSource getCheckpointSource() {
    return checkpointSource;
  }

  @Override
  public void fetchAccount(PublicKey key, Consumer<ChainFact.Account> callback) {
    accountReader.fetchAccount(key, callback);
  }

  @Override
  public void syncStore(Runnable callback) {
    store.syncWrites(callback);
  }

  @Override
  public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
    verifier.verifyChecks(checks, callback);
  }

  @Override
  public <T> void runInBackground(Function<Store, T> task, Consumer<T> callback) {
    background.runTask(task, callback);
  }

  @Override
  public boolean shouldOffload(int itemCount) {
    return offloads.shouldOffload(itemCount);
  }

  @Override
  public OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
    return offloads.offloadTask(task, callback);
  }

  @Override
  public void updatePeer(OperatorRecord operator) {
    transport.updatePeer(operator);
    transport.connectPeer(operator.id());
  }

  @Override
  public void updateParticipants(BitSet participants) {
    transport.updateParticipants(participants);
    loop.deferEvent(this::updateHostedLedgers);
  }

  private void updateHostedLedgers() {
    List<NodeStatus.ReplicaStatus> replicas = node.getStatus().replicas();
    calls.setHostedLedgers(
        replicas.stream().map(NodeStatus.ReplicaStatus::ledger).collect(Collectors.toSet()));
    if (!hasLoadedState && !replicas.isEmpty()) {
      hasLoadedState = true;
      // Otherwise the first collections under load would copy all loaded wallets.
      System.gc();
    }
  }

  @Override
  public void logEvent(String event, int ledger, String detail) {
    if (event.equals("leader_change")) {
      leaderChanges.merge(ledger, 1L, Long::sum);
    }
    Log.logLedgerEvent(event, ledger, detail);
  }

  @Override
  public int getLoadPercent() {
    return loadMeter.getLoadPercent();
  }

  @Override
  public int getCpuWaitPercent() {
    return loadMeter.getCpuWaitPercent();
  }

  @Override
  public boolean isHeapLow() {
    return HeapUsage.isLow();
  }

  @Override
  public boolean isHeapExhausted() {
    return HeapUsage.isExhausted();
  }

  @Override
  public EncodedBody encodeBody(UpdateBody body) {
    return Objects.requireNonNullElseGet(transport.findEncodedBody(body), body::encodeBody);
  }

  @Override
  public Workers getWorkers() {
    return WORKERS;
  }

  @Override
  public long getStalledMicros() {
    return stallMeter.getStalledMicros();
  }

  @Override
  public int getCoreCount() {
    return CORE_COUNT;
  }

  @Override
  public long getCallDelayMicros() {
    return dispatcher.getDelayNanos() / 1000;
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
    background.close();
    offloads.close();
    stallMeter.close();
    verifier.close();
    transport.close();
    api.close();
  }
}
