package org.tarnwell.client;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;

/**
 * The cached route and epochs of one ledger. At most one route query is in flight, and queries
 * start at least one poll interval apart, however many calls ask. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerDirectory {
  private static final int MAX_IDLE_BLOCKS = 10;

  /** Members admit about ten times as many from all clients together. */
  private static final int OVERLOAD_ESCALATIONS_PER_BLOCK = 64;

  private final int ledger;
  private final ChainClient chain;
  private final Scheduler scheduler;
  private final Timing timing;
  private final Map<Integer, ChainFact.Epoch> epochs = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<ChainFact.Epoch>> epochQueries =
      new ConcurrentHashMap<>();

  /** Calls without a timely valid answer. While there are any, the route is polled. */
  private final Set<LedgerCallTask<?>> waitingCalls = ConcurrentHashMap.newKeySet();

  private volatile @Nullable LedgerRoute route;
  private volatile @Nullable CompletableFuture<LedgerRoute> routeQuery;
  private volatile long lastQueryEndNs;
  private volatile boolean usesSuccessor;

  /** A moving average over the operator's verified answers. A lost update is harmless. */
  private volatile long answerLatencyNs;

  // Guarded by this.
  private long escalationWindowEndNs = System.nanoTime();
  private int escalationCount;

  LedgerDirectory(int ledger, ChainClient chain, Scheduler scheduler, Timing timing) {
    this.ledger = ledger;
    this.chain = chain;
    this.scheduler = scheduler;
    this.timing = timing;
    this.lastQueryEndNs = System.nanoTime() - timing.getPollIntervalNs();
  }

  int getLedger() {
    return ledger;
  }

  /** Returns the cached route, and refreshes it in the background once it is a block old. */
  @Nullable LedgerRoute findRoute() {
    if (System.nanoTime() - lastQueryEndNs > timing.blockNs()) {
      refreshRoute();
    }
    return route;
  }

  /** Returns whether the cache is so old that a call should briefly wait for the chain. */
  boolean isOutdated() {
    return System.nanoTime() - lastQueryEndNs > MAX_IDLE_BLOCKS * timing.blockNs();
  }

  void recordAnswerLatency(long latencyNs) {
    long averageNs = answerLatencyNs;
    long sampleNs = Math.min(latencyNs, timing.blockNs());
    answerLatencyNs = averageNs == 0 ? sampleNs : averageNs + (sampleNs - averageNs) / 8;
  }

  /**
   * Returns how long a call waits for the operator alone. If the operator answers all calls slowly
   * it is overloaded, and escalating would multiply its load. The limit is one block.
   */
  long getEscalationDelayNs() {
    return Math.clamp(4 * answerLatencyNs, timing.getEscalationDelayNs(), timing.blockNs());
  }

  /** Returns whether a call that the operator refused for overload may be escalated now. */
  synchronized boolean tryAcquireEscalation(long nowNs) {
    if (nowNs - escalationWindowEndNs >= 0) {
      escalationWindowEndNs = nowNs + timing.blockNs();
      escalationCount = 0;
    }
    return ++escalationCount <= OVERLOAD_ESCALATIONS_PER_BLOCK;
  }

  String getOperatorUrl(LedgerRoute currentRoute) {
    String successorUrl = currentRoute.successorUrl();
    return usesSuccessor && successorUrl != null ? successorUrl : currentRoute.operatorUrl();
  }

  /** Switches between the current and the pending operator, since a handover precedes its block. */
  void avoidOperator(String nodeUrl) {
    LedgerRoute currentRoute = route;
    if (currentRoute != null && currentRoute.successorUrl() != null) {
      usesSuccessor = nodeUrl.equals(currentRoute.operatorUrl());
    }
  }

  CompletableFuture<LedgerRoute> refreshRoute() {
    CompletableFuture<LedgerRoute> query = routeQuery;
    if (query != null) {
      return query;
    }
    synchronized (this) {
      query = routeQuery;
      if (query == null) {
        CompletableFuture<LedgerRoute> newQuery = scheduler.createFuture();
        routeQuery = newQuery;
        scheduler.scheduleTask(
            lastQueryEndNs + timing.getPollIntervalNs() - System.nanoTime(),
            () -> queryRoute(newQuery));
        return newQuery;
      }
      return query;
    }
  }

  void addWaitingCall(LedgerCallTask<?> call) {
    waitingCalls.add(call);
    refreshRoute();
  }

  void removeWaitingCall(LedgerCallTask<?> call) {
    waitingCalls.remove(call);
  }

  int getWaitingCount() {
    return waitingCalls.size();
  }

  @Nullable EpochRecord findEpoch(int epoch) {
    ChainFact.Epoch fact = epochs.get(epoch);
    return fact == null ? null : fact.epoch();
  }

  /**
   * Tries to cache an epoch that an untrusted answer names. Only numbers that the route has issued
   * are queried, so a node cannot direct unlimited queries at the chain.
   */
  CompletableFuture<?> resolveEpoch(int epoch) {
    CompletableFuture<?> routeReady =
        isIssued(epoch) ? CompletableFuture.completedFuture(true) : refreshRoute();
    return routeReady.thenCompose(
        _ -> {
          if (epochs.containsKey(epoch) || !isIssued(epoch)) {
            return CompletableFuture.completedFuture(epochs.get(epoch));
          }
          CompletableFuture<ChainFact.Epoch> query =
              epochQueries.computeIfAbsent(epoch, this::queryEpoch);
          query.whenComplete(
              (_, _) ->
                  scheduler.scheduleTask(
                      timing.getPollIntervalNs(), () -> epochQueries.remove(epoch, query)));
          return query;
        });
  }

  CompletableFuture<ChainFact.Epoch> queryEpoch(int epoch) {
    return chain.getEpoch(ledger, epoch).thenApply(this::storeEpoch);
  }

  private boolean isIssued(int epoch) {
    LedgerRoute currentRoute = route;
    return currentRoute != null && epoch > 0 && epoch < currentRoute.fact().ledger().nextEpoch();
  }

  private ChainFact.Epoch storeEpoch(ChainFact.Epoch fact) {
    return epochs.merge(
        fact.epoch().epoch(),
        fact,
        (old, fresh) -> fresh.chainHeight() >= old.chainHeight() ? fresh : old);
  }

  private void queryRoute(CompletableFuture<LedgerRoute> query) {
    (route == null ? fetchFirstRoute() : chain.getRoute(ledger))
        .thenApply(this::storeRoute)
        .whenComplete(
            (newRoute, failure) -> {
              lastQueryEndNs = System.nanoTime();
              routeQuery = null;
              if (failure == null) {
                query.complete(newRoute);
              } else {
                query.completeExceptionally(failure);
              }
              if (!waitingCalls.isEmpty()) {
                refreshRoute();
              }
            });
  }

  /** Uses the stored route, if there is one, when the chain is unavailable or slow. */
  private CompletableFuture<ChainFact.Route> fetchFirstRoute() {
    CompletableFuture<ChainFact.Route> result = scheduler.createFuture();
    Runnable useStoredRoute =
        () -> {
          ChainFact.Route stored = result.isDone() ? null : chain.findStoredRoute(ledger);
          if (stored != null) {
            result.complete(stored);
          }
        };
    scheduler.scheduleTask(timing.getEscalationDelayNs(), useStoredRoute);
    chain
        .getRoute(ledger)
        .whenComplete(
            (fact, failure) -> {
              if (failure == null) {
                result.complete(fact);
                return;
              }
              if (Scheduler.unwrapFailure(failure) instanceof ClientException exception
                  && exception.getCode().isRetryable()) {
                useStoredRoute.run();
              }
              result.completeExceptionally(failure);
            });
    return result;
  }

  private LedgerRoute storeRoute(ChainFact.Route fact) {
    LedgerRoute oldRoute = route;
    if (oldRoute != null && fact.chainHeight() < oldRoute.fact().chainHeight()) {
      return oldRoute;
    }
    fact.epochs().forEach(epoch -> storeEpoch(new ChainFact.Epoch(fact.chainHeight(), epoch)));
    // An epoch that left the route has an end now, and certificates past that end are void.
    epochs
        .values()
        .removeIf(
            cached ->
                cached.chainHeight() < fact.chainHeight()
                    && cached.epoch().state() != EpochRecord.State.ENDED
                    && cached.epoch().state() != EpochRecord.State.CANCELLED);
    LedgerRoute newRoute = LedgerRoute.createRoute(fact);
    route = newRoute;
    if (newRoute.successorUrl() == null) {
      usesSuccessor = false;
    }
    if (oldRoute != null
        && (oldRoute.fact().ledger().currentEpoch() != fact.ledger().currentEpoch()
            || !oldRoute.operatorUrl().equals(newRoute.operatorUrl()))) {
      answerLatencyNs = 0;
      waitingCalls.forEach(LedgerCallTask::onRouteChange);
    }
    return newRoute;
  }
}
