package org.tarnwell.server.chain;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.settlement.Chain;

/** The routes of the chain (docs/api.md). Responses are signed and encoded once per block. */
public final class ChainApi {
  /** The longest that a long poll waits for a block. */
  public static final int MAX_WAIT_MS = 25_000;

  private static final int MAX_CACHE_BYTES = 16 << 20;

  /** Health changes between blocks. */
  private static final long MAX_OVERVIEW_AGE_NANOS = 200_000_000;

  private record CacheKey(String resource, WireFormat format) {}

  private record LongPoll(long fromHeight, Future<?> timeout) {}

  private final CoreLoop loop;
  private final BlockLog log;
  private final NodeMonitor monitor;
  private final OperatorAdmission admission;
  private final Signer signer;
  private final Map<CacheKey, byte[]> cache = new HashMap<>();
  private final Map<Exchange, LongPoll> longPolls = new LinkedHashMap<>();
  private long cacheBytes;
  private long cacheHeight;
  private long overviewNanos = System.nanoTime();

  ChainApi(
      CoreLoop loop,
      BlockLog log,
      NodeMonitor monitor,
      OperatorAdmission admission,
      Signer signer) {
    this.admission = admission;
    this.monitor = monitor;
    this.loop = loop;
    this.log = log;
    this.signer = signer;
  }

  void addRoutes(Router router) {
    Chain chain = log.getChain();
    router.addRoute("GET", "/v1/blocks", this::handleBlocks);
    router.addRoute("GET", "/v1/checkpoint", this::handleCheckpoint);
    router.addRoute("GET", "/v1/ledgers/{ledger}/extracts", this::handleExtracts);
    router.addRoute("POST", "/v1/transactions", this::handleTransaction);
    router.addRoute("GET", "/v1/overview", this::handleOverview);
    router.addRoute("GET", "/v1/operators/{operator}/reachability", this::handleReachability);
    router.addRoute(
        "GET",
        "/v1/capacity",
        exchange ->
            respondCached(exchange, "capacity", CapacityStatus.class, chain::getCapacityStatus));
    addFactRoute(router, "/v1/chain", _ -> chain.getSummary());
    addFactRoute(
        router, "/v1/ledgers/{ledger}", exchange -> chain.findRoute(parseLedger(exchange)));
    addFactRoute(
        router,
        "/v1/ledgers/{ledger}/epochs/{epoch}",
        exchange ->
            chain.findEpochFact(
                parseLedger(exchange), exchange.parsePathParameter("epoch", Integer::parseInt)));
    addFactRoute(
        router,
        "/v1/accounts/{key}",
        exchange -> chain.getAccount(exchange.parsePathParameter("key", PublicKey::parseHex)));
    addFactRoute(
        router,
        "/v1/accounts/{key}/orders/{id}",
        exchange ->
            chain.getOrderStatus(
                exchange.parsePathParameter("key", PublicKey::parseHex),
                exchange.parsePathParameter("id", UUID::fromString)));
    addFactRoute(
        router,
        "/v1/deposits/{address}/{id}",
        exchange ->
            chain.getDepositStatus(
                exchange.parsePathParameter("address", Address::parseAddress),
                exchange.parsePathParameter("id", UUID::fromString)));
    addFactRoute(
        router,
        "/v1/ledgers/{ledger}/payouts/{hash}/status",
        exchange ->
            chain.getPayoutStatus(
                parseLedger(exchange), exchange.parsePathParameter("hash", Hash::parseHex)));
    addFactRoute(
        router,
        "/v1/ledgers/{ledger}/payouts/{hash}",
        exchange ->
            chain.getPayout(
                parseLedger(exchange), exchange.parsePathParameter("hash", Hash::parseHex)));
  }

  /** Call it after each new block, within the same event. */
  void publishBlock() {
    clearCache();
    for (Map.Entry<Exchange, LongPoll> entry : List.copyOf(longPolls.entrySet())) {
      if (entry.getValue().fromHeight() <= log.getHeight()) {
        entry.getValue().timeout().cancel(false);
        respondPage(entry.getKey(), entry.getValue().fromHeight());
      }
    }
  }

  private void handleOverview(Exchange exchange) {
    if (System.nanoTime() - overviewNanos > MAX_OVERVIEW_AGE_NANOS) {
      overviewNanos = System.nanoTime();
      for (WireFormat format : WireFormat.values()) {
        cache.remove(new CacheKey("overview", format));
      }
    }
    respondCached(exchange, "overview", Overview.class, () -> log.createOverview(monitor));
  }

  private void handleReachability(Exchange exchange) {
    int operator = exchange.parsePathParameter("operator", Integer::parseInt);
    Reachability reachability = monitor.findReachability(operator);
    if (reachability == null) {
      throw new ApiException(
          ProblemCode.NOT_FOUND, "operator=" + operator + " holds no stake and no seat");
    }
    exchange.sendResponse(200, Reachability.class, reachability);
  }

  /** Returns the query parameter "from", whose default is 1. */
  public static long parseFromHeight(Exchange exchange) {
    long fromHeight = exchange.parseQueryParameter("from", Long::parseLong).orElse(1L);
    if (fromHeight < 1) {
      throw new ApiException(ProblemCode.MALFORMED, "from=" + fromHeight + " must be at least 1");
    }
    return fromHeight;
  }

  private void handleBlocks(Exchange exchange) {
    long fromHeight = parseFromHeight(exchange);
    if (exchange.parseQueryFlag("wait") && fromHeight > log.getHeight()) {
      LongPoll poll =
          new LongPoll(
              fromHeight,
              loop.scheduleEvent(
                  MAX_WAIT_MS, TimeUnit.MILLISECONDS, () -> respondPage(exchange, fromHeight)));
      longPolls.put(exchange, poll);
      exchange.setCloseHandler(
          () -> {
            poll.timeout().cancel(false);
            longPolls.remove(exchange);
          });
    } else {
      respondPage(exchange, fromHeight);
    }
  }

  private void respondPage(Exchange exchange, long fromHeight) {
    longPolls.remove(exchange);
    respondCached(
        exchange, "blocks " + fromHeight, BlockPage.class, () -> log.readPage(fromHeight));
  }

  private void handleCheckpoint(Exchange exchange) {
    long fromHeight = parseFromHeight(exchange);
    respondCached(
        exchange,
        "checkpoint " + fromHeight,
        SignedCheckpoint.class,
        () -> requireFound(exchange, log.getCheckpoints().findCheckpoint(fromHeight)));
  }

  private void handleExtracts(Exchange exchange) {
    int ledger = parseLedger(exchange);
    long fromHeight = parseFromHeight(exchange);
    requireFound(exchange, log.getChain().getReader().findLedger(ledger));
    respondCached(
        exchange,
        "extracts " + ledger + " " + fromHeight,
        SignedExtractPage.class,
        () -> requireFound(exchange, log.getCheckpoints().findExtracts(ledger, fromHeight)));
  }

  private <T> T requireFound(Exchange exchange, @Nullable T value) {
    if (value == null) {
      throw new ApiException(
          ProblemCode.NOT_FOUND,
          "no record for path=" + exchange.getPath() + " at height=" + log.getHeight());
    }
    return value;
  }

  private void handleTransaction(Exchange exchange) {
    Transaction transaction = exchange.parseBody(Transaction.class);
    admission.checkTransaction(transaction);
    Answer.Problem problem = log.getChain().submitTransaction(transaction);
    if (problem == null) {
      exchange.respondEmpty(202);
    } else {
      exchange.respondProblem(problem);
    }
  }

  private void addFactRoute(
      Router router, String template, Function<Exchange, @Nullable ChainFact> lookup) {
    router.addRoute(
        "GET",
        template,
        exchange ->
            respondCached(
                exchange,
                exchange.getPath(),
                SignedFact.class,
                () -> {
                  ChainFact fact = requireFound(exchange, lookup.apply(exchange));
                  return new SignedFact(fact, signer.signRecord((Record) fact));
                }));
  }

  private <T> void respondCached(
      Exchange exchange, String resource, Class<T> type, Supplier<T> supplier) {
    // A recovery adds blocks without publishing them.
    if (cacheHeight != log.getHeight()) {
      cacheHeight = log.getHeight();
      clearCache();
    }
    WireFormat format = exchange.getResponseFormat();
    CacheKey key = new CacheKey(resource, format);
    byte[] content = cache.get(key);
    if (content == null) {
      content = format.encodeValue(type, supplier.get());
      if (cacheBytes > MAX_CACHE_BYTES) {
        clearCache();
      }
      cache.put(key, content);
      cacheBytes += content.length + resource.length() + 128;
    }
    exchange.respondBytes(200, format.getMediaType(), content);
  }

  private void clearCache() {
    cache.clear();
    cacheBytes = 0;
  }

  private static int parseLedger(Exchange exchange) {
    return exchange.parsePathParameter("ledger", Integer::parseInt);
  }
}
