package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.NodeUrlPolicy;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.server.admin.AdminListeners;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.http.MetricsPage;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.http.ServerCertificate;
import org.tarnwell.server.journal.BlockJournal;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.TenuredHeapLimiter;
import org.tarnwell.server.storage.DurableFiles;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisOperator;

/** Produces a block per interval and serves the chain's API. Confined to the core loop. */
public final class ChainRuntime {
  /** The JSON form of a transaction is several times its binary limit. */
  private static final int MAX_BODY_BYTES = 8 * Limits.MAX_TRANSACTION_BYTES;

  /** In the data directory, it lets the chain sign block 1 before the nodes have started. */
  public static final String NEW_NETWORK_FILE = "new-network";

  /** In the data directory, it marks a restored store, which the genesis file may predate. */
  private static final String RESTORED_FILE = "restored";

  /** What a wallet reads from the chain to pay. */
  private static final Pattern ROUTE_PATH =
      Pattern.compile("/v1/(chain|ledgers/[0-9]+(/epochs/[0-9]+)?)");

  private static final long INDEX_SLICE_NANOS = 10_000_000;

  private final CoreLoop loop;
  private final RocksStore store;
  private final BlockLog log;
  private final NodeMonitor monitor;
  private final ChainApi api;
  private final AdminTransactions adminTransactions;
  private final Router router = new Router();
  private final TenuredHeapLimiter heapLimiter = new TenuredHeapLimiter(64 << 20);
  private final HttpListener listener;
  private final long intervalNanos;
  private final Router adminRouter;
  private final Path dataDirectory;
  private final @Nullable ServerCertificate certificate;
  private @Nullable BlockRecovery recovery;
  private long deadlineNanos;
  private long transactionCount;

  public ChainRuntime(
      CoreLoop loop, Path configFile, ChainConfig config, RocksStore store, BlockJournal journal)
      throws IOException {
    Genesis genesis =
        ConfigFiles.readJson(Genesis.class, configFile.resolveSibling(config.genesisFile()));
    Signer signer =
        ConfigFiles.readSigner(configFile.resolveSibling(config.keyFile()), genesis.networkId());
    this.loop = loop;
    this.store = store;
    this.log =
        new BlockLog(
            store,
            journal,
            genesis,
            signer,
            new BlockLog.Options(
                new UptimeClock(UptimeClock.UPTIME_FILE),
                Ed25519.SCHEME,
                config.getCheckpointSchedule()));
    HttpConnector connector =
        new HttpConnector(
            loop,
            config.certificateAuthorityFile() == null
                ? null
                : Files.readString(configFile.resolveSibling(config.certificateAuthorityFile())),
            // Operators choose their addresses, and must not aim the chain at its private network.
            NodeUrlPolicy.createAddressFilter(
                genesis.operators().stream()
                    .map(GenesisOperator::apiUrl)
                    .findFirst()
                    .orElse("http://127.0.0.1")));
    this.monitor = new NodeMonitor(loop, connector);
    this.dataDirectory = configFile.resolveSibling(config.dataDirectory());
    this.certificate = ServerCertificate.watchFiles(loop, configFile, config.tls());
    this.api =
        new ChainApi(
            loop,
            log,
            monitor,
            new OperatorAdmission(log.getChain(), genesis.operators().size(), dataDirectory),
            signer);
    this.listener =
        new HttpListener(
            loop,
            new HttpListener.Settings(
                config.listen(),
                certificate,
                Objects.requireNonNullElse(config.limits(), ResourceLimits.DEFAULTS),
                DescriptorBudget.API_CONNECTIONS,
                MAX_BODY_BYTES,
                true),
            this::handleExchange);
    this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(genesis.blockIntervalMs());

    api.addRoutes(router);
    router.addRoute("GET", "/health", this::handleHealth);
    router.addRoute("GET", "/ready", this::handleHealth);
    router.addRoute("GET", "/metrics", this::handleMetrics);
    router.setFallback(StaticFiles::serveFile);
    this.adminRouter = new AdminListeners(loop, store, dataDirectory).getRouter();
    adminRouter.addRoute("POST", "/admin/v1/skip-wait", this::handleSkipWait);
    this.adminTransactions = new AdminTransactions(log.getChain());
    HolderClient holders = new HolderClient(connector, log.getChain());
    BaseAdministration bases = new BaseAdministration(loop, holders, log, adminTransactions);
    FreezeAdministration freezes =
        new FreezeAdministration(log.getChain(), monitor, adminTransactions, holders);
    router.addRoute("GET", "/v1/blocked-ledgers", new BlockedLedgersRoute(freezes)::handleRequest);
    adminRouter.addRoute(
        "GET", "/admin/v1/blocked-ledgers", requireRecovered(freezes::handleStatus));
    adminRouter.addRoute(
        "POST", "/admin/v1/declare-lost", requireRecovered(freezes::handleDeclaration));
    adminRouter.addRoute(
        "POST", "/admin/v1/declare-base", requireRecovered(bases::handleDeclaration));
    adminRouter.addRoute(
        "POST", "/admin/v1/approve-repair", requireRecovered(bases::handleApproval));
    CapacityAdministration capacity = new CapacityAdministration(log.getChain(), adminTransactions);
    adminRouter.addRoute("GET", "/admin/v1/capacity", requireRecovered(capacity::handleStatus));
    adminRouter.addRoute(
        "POST", "/admin/v1/set-capacity", requireRecovered(capacity::handleChange));
    if (Files.exists(dataDirectory.resolve(RESTORED_FILE))) {
      log.markRestored();
    }
    this.recovery =
        new BlockRecovery(
            loop,
            connector,
            log,
            new JournalReplay(log, journal, signer),
            Files.exists(dataDirectory.resolve(NEW_NETWORK_FILE)),
            this::startProducing);
    loop.deferEvent(this::indexBlocks);
    loop.deferEvent(recovery::startRound);
    Log.logInfo("chain_started", "height=" + log.getHeight() + " listen=" + config.listen());
  }

  /** After an upgrade that is every block, so it runs in slices beside the chain's other work. */
  private void indexBlocks() {
    long endNanos = System.nanoTime() + INDEX_SLICE_NANOS;
    while (log.indexNextBlock()) {
      if (System.nanoTime() - endNanos > 0) {
        loop.runAfter(1, TimeUnit.MILLISECONDS, this::indexBlocks);
        return;
      }
    }
    Log.logInfo("checkpoints_indexed", "height=" + log.getHeight());
  }

  /** Until the log is known to be current, a fact or a tip height could be false. */
  private void handleExchange(Exchange exchange) {
    if (recovery != null
        && !List.of("/health", "/metrics").contains(exchange.getPath())
        && !(recovery.servesRoutes() && ROUTE_PATH.matcher(exchange.getPath()).matches())) {
      throw new ApiException(ProblemCode.UNAVAILABLE, recovery.getStatus());
    }
    router.dispatchExchange(exchange);
  }

  private Consumer<Exchange> requireRecovered(Consumer<Exchange> handler) {
    return exchange -> {
      if (recovery != null) {
        throw new ApiException(ProblemCode.UNAVAILABLE, recovery.getStatus());
      }
      handler.accept(exchange);
    };
  }

  private void handleSkipWait(Exchange exchange) {
    if (recovery == null) {
      throw new ApiException(ProblemCode.NOT_FOUND, "the chain waits for no node");
    }
    recovery.skipWait(
        exchange
            .parseQueryParameter(
                "operators", text -> Stream.of(text.split(",", -1)).map(Integer::valueOf).toList())
            .orElse(List.of()),
        exchange.parseQueryFlag("clocks"));
    exchange.respondEmpty(202);
  }

  private void startProducing() {
    log.startSigning();
    try {
      DurableFiles.deletePath(dataDirectory.resolve(NEW_NETWORK_FILE));
      DurableFiles.deletePath(dataDirectory.resolve(RESTORED_FILE));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    recovery = null;
    monitor.updateParticipants(log.listParticipants());
    deadlineNanos = System.nanoTime();
    scheduleBlock();
    Log.logInfo("chain_serving", "height=" + log.getHeight());
  }

  /** Returns "METHOD template" for each route. */
  public List<String> listRoutes() {
    return Stream.concat(router.listRoutes().stream(), adminRouter.listRoutes().stream()).toList();
  }

  /**
   * Keeps a fixed rate through small delays, but never shortens an interval to catch up after a
   * pause.
   */
  private void scheduleBlock() {
    long nowNanos = System.nanoTime();
    deadlineNanos =
        (nowNanos - deadlineNanos > intervalNanos / 20 ? nowNanos : deadlineNanos) + intervalNanos;
    loop.runAfter(deadlineNanos - nowNanos, TimeUnit.NANOSECONDS, this::produceBlock);
  }

  private void produceBlock() {
    Block block = log.appendBlock().block();
    transactionCount += block.transactions().size();
    api.publishBlock();
    adminTransactions.onBlock(block);
    monitor.updateParticipants(log.listParticipants());
    scheduleBlock();
    // Readers of old blocks leave much garbage. Deferred, so that the new block goes out first.
    loop.runAfter(intervalNanos / 10, TimeUnit.NANOSECONDS, heapLimiter::collectIfNeeded);
  }

  private void handleHealth(Exchange exchange) {
    if (exchange.parseQueryParameter("node_key", PublicKey::parseHex).isPresent()) {
      throw new ApiException(ProblemCode.NOT_FOUND, "this is a chain, which has no node_key");
    }
    exchange.sendResponse(200, Liveness.class, new Liveness(log.getHeight()));
  }

  private void handleMetrics(Exchange exchange) {
    ChainFact.Summary summary = log.getChain().getSummary();
    MetricsPage page = new MetricsPage(listener, store, dataDirectory);
    page.addProblem("certificate_expiry", certificate != null && certificate.isExpiryNear());
    page.addGauge("chain_height", "Newest block", summary.chainHeight());
    page.addGauge(
        "chain_mempool_transactions", "Transactions waiting for a block", summary.mempoolSize());
    page.addGauge(
        "chain_recovering",
        "1 while the chain waits for the nodes' blocks",
        recovery == null ? 0 : 1);
    page.addGauge("chain_ledgers", "Ledgers", summary.ledgerCount());
    page.addGauge("chain_operators", "Registered operators", summary.operatorCount());
    page.addGauge("chain_pool_balance", "Clearing pool, in minor units", summary.poolBalance());
    page.addCounter(
        "chain_transactions", "Transactions included since the process started", transactionCount);
    page.respondTo(exchange);
  }
}
