package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

/**
 * The cached route and epochs of one ledger. At most one route query is in flight, and queries
 * start at least one poll interval apart, however many calls ask. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerDirectory {
  /** The members of an older route may be former ones, so a call first waits for the chain. */
  private static final int MAX_ROUTE_AGE_BLOCKS = 2;

  private static final long MIN_ROUTE_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** Covers a stall that begins with the newest certificate, and the freeze that follows it. */
  private static final int FREEZE_WATCH_BLOCKS = 6;

  /** A member admits as many per tick from all clients together. */
  private static final int MAX_ESCALATIONS = 64;

  private static final int TICKS_PER_BLOCK = 10;

  private final int ledger;
  private final ChainClient chain;
  private final RouteRelay relay;
  private final Scheduler scheduler;
  private final Timing timing;
  private final Map<Integer, ChainFact.Epoch> epochs = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<ChainFact.Epoch>> epochQueries =
      new ConcurrentHashMap<>();

  private final LeaderTracker leaderTracker;
  private final LedgerWindows windows;
  private final QueueingDelay queueingDelay = new QueueingDelay();

  /** Calls that failed or were escalated. While there are any, the route is polled. */
  private final AtomicInteger retryingCount = new AtomicInteger();

  private final AtomicBoolean isFetchingEpochs = new AtomicBoolean();

  private volatile @Nullable LedgerRoute route;
  private volatile @Nullable CompletableFuture<LedgerRoute> routeQuery;
  private volatile long lastQueryStartNs;
  private volatile long lastQueryEndNs;
  private volatile QuorumProof.@Nullable Certificate newestCertificate;

  // Guarded by this.
  private long escalationWindowEndNs = System.nanoTime();
  private int escalationCount;
  private long overloadEndNs = System.nanoTime();
  private int remainingWatchBlocks;
  private QuorumProof.@Nullable Certificate submittedCertificate;

  LedgerDirectory(
      int ledger, ChainClient chain, Scheduler scheduler, Timing timing, NodeUrlPolicy urlPolicy) {
    this.relay = new RouteRelay(chain, scheduler, urlPolicy);
    this.ledger = ledger;
    this.chain = chain;
    this.scheduler = scheduler;
    this.timing = timing;
    this.leaderTracker =
        new LeaderTracker(
            (task, delayNs) -> scheduler.scheduleTask(delayNs, task), System::nanoTime);
    this.windows = new LedgerWindows(task -> scheduler.scheduleTask(0, task), timing);
    this.lastQueryEndNs = System.nanoTime() - timing.getPollIntervalNs();
  }

  int getLedger() {
    return ledger;
  }

  /** Returns the cached route, and refreshes it in the background once it is a block old. */
  @Nullable LedgerRoute findRoute() {
    return findRoute(System.nanoTime());
  }

  /** As above, for a caller that has just read the clock. */
  @Nullable LedgerRoute findRoute(long nowNs) {
    if (nowNs - lastQueryEndNs > timing.blockNs()) {
      refreshRoute();
    }
    return route;
  }

  /**
   * Returns how long a call must wait for the query that {@link #findRoute} has started, or 0. The
   * wait counts from the query's start, since payments go on without the chain.
   */
  long computeRouteWaitNs(long nowNs) {
    return nowNs - lastQueryEndNs > MAX_ROUTE_AGE_BLOCKS * timing.blockNs()
        ? Math.max(
            0,
            lastQueryStartNs - nowNs + Math.max(MIN_ROUTE_WAIT_NS, timing.getEscalationDelayNs()))
        : 0;
  }

  LeaderTracker getLeaderTracker() {
    return leaderTracker;
  }

  QueueingDelay getQueueingDelay() {
    return queueingDelay;
  }

  LedgerWindows getWindows() {
    return windows;
  }

  /**
   * Returns how long a call waits for the leader alone. If the leader answers all calls slowly it
   * is overloaded, and escalating would multiply its load. The limit is one block.
   */
  long getEscalationDelayNs() {
    return Math.clamp(
        4 * leaderTracker.getLatencyNs(), timing.getEscalationDelayNs(), timing.blockNs());
  }

  synchronized void recordOverload() {
    overloadEndNs = System.nanoTime() + timing.getOverloadPeriodNs();
  }

  /**
   * Returns whether a call may be escalated now. Each escalation costs every member a call, so they
   * are limited per tick, and for longer once the leader has claimed overload.
   */
  synchronized boolean tryAcquireEscalation(long nowNs) {
    if (nowNs - escalationWindowEndNs >= 0) {
      boolean isOverloaded = nowNs - overloadEndNs < 0;
      escalationWindowEndNs =
          nowNs
              + (isOverloaded ? timing.getOverloadPeriodNs() : timing.blockNs() / TICKS_PER_BLOCK);
      escalationCount = 0;
    }
    return ++escalationCount <= MAX_ESCALATIONS;
  }

  /** Keeps the newest verified certificate, which a takeover must not drop. */
  void recordCertificate(QuorumProof.Certificate certificate) {
    if (isNewest(certificate)) {
      synchronized (this) {
        if (isNewest(certificate)) {
          newestCertificate = certificate;
          if (remainingWatchBlocks == 0) {
            scheduler.scheduleTask(timing.blockNs(), this::watchForFreeze);
          }
          remainingWatchBlocks = FREEZE_WATCH_BLOCKS;
        }
      }
      submitCertificateIfFrozen();
    }
  }

  /** Keeps the route current for a while after the client's last call. */
  private synchronized void watchForFreeze() {
    if (System.nanoTime() - lastQueryEndNs > timing.blockNs() / 2) {
      refreshRoute();
    }
    if (--remainingWatchBlocks > 0) {
      scheduler.scheduleTask(timing.blockNs(), this::watchForFreeze);
    }
  }

  private boolean isNewest(QuorumProof.Certificate certificate) {
    QuorumProof.Certificate newest = newestCertificate;
    Header header = certificate.header();
    return newest == null
        || header.epoch() > newest.header().epoch()
        || (header.epoch() == newest.header().epoch()
            && header.height() > newest.header().height());
  }

  /** The members that signed the certificate may all be dead or dishonest. */
  private void submitCertificateIfFrozen() {
    LedgerRoute currentRoute = route;
    QuorumProof.Certificate certificate = newestCertificate;
    if (currentRoute == null
        || !currentRoute.isFrozen()
        || certificate == null
        || certificate.header().epoch() != currentRoute.getCurrentEpoch().epoch()) {
      return;
    }
    synchronized (this) {
      if (certificate.equals(submittedCertificate)) {
        return;
      }
      submittedCertificate = certificate;
    }
    chain
        .submitTransaction(new Transaction.AddCertificate(certificate))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Scheduler.unwrapFailure(failure) instanceof ClientException exception
                  && exception.getCode().isRetryable()) {
                synchronized (this) {
                  submittedCertificate = null;
                }
              }
            });
  }

  /** Returns the cached route, or else the result of the query in flight or of a new one. */
  synchronized CompletableFuture<LedgerRoute> getRoute() {
    // A query stores its route before it ends. The next one would wait a poll interval.
    CompletableFuture<LedgerRoute> query = routeQuery;
    LedgerRoute cached = route;
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : query != null ? query : refreshRoute();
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
        lastQueryStartNs = System.nanoTime();
        routeQuery = newQuery;
        scheduler.scheduleTask(
            lastQueryEndNs + timing.getPollIntervalNs() - System.nanoTime(),
            () -> queryRoute(newQuery));
        return newQuery;
      }
      return query;
    }
  }

  /** As {@link #refreshRoute}, but asks the participants for blocks if the chain is down. */
  void refreshOrRelayRoute() {
    retryingCount.incrementAndGet();
    refreshRoute().whenComplete((_, _) -> removeRetryingCall());
  }

  void addRetryingCall() {
    retryingCount.incrementAndGet();
    refreshRoute();
  }

  void removeRetryingCall() {
    retryingCount.decrementAndGet();
  }

  int getRetryingCount() {
    return retryingCount.get();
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
    ChainFact.Epoch stored = chain.findStoredEpoch(ledger, epoch);
    if (stored != null) {
      return CompletableFuture.completedFuture(storeEpoch(stored));
    }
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
    fact.epoch()
        .streamEpochsSinceStart()
        .forEach(
            number ->
                epochs.computeIfPresent(
                    number,
                    (_, cached) -> cached.epoch().isOutdatedBy(fact.epoch()) ? null : cached));
    return epochs.merge(
        fact.epoch().epoch(),
        fact,
        (old, fresh) -> fresh.chainHeight() >= old.chainHeight() ? fresh : old);
  }

  private void queryRoute(CompletableFuture<LedgerRoute> query) {
    LedgerRoute cached = route;
    (cached == null ? fetchFirstRoute() : fetchNextRoute(cached))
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
              if (retryingCount.get() > 0) {
                refreshRoute();
              }
            });
  }

  /** Also asks the participants, if calls are retrying and the chain fails or is slow. */
  private CompletableFuture<ChainFact.Route> fetchNextRoute(LedgerRoute cached) {
    CompletableFuture<ChainFact.Route> result = scheduler.createFuture();
    chain
        .getRoute(ledger)
        .whenComplete(
            (fact, failure) -> {
              if (failure == null) {
                result.complete(fact);
              } else if (retryingCount.get() == 0) {
                result.completeExceptionally(failure);
              } else {
                // A silent participant must not delay the next query.
                relayRoute(cached, result)
                    .orTimeout(timing.getEscalationDelayNs(), TimeUnit.NANOSECONDS)
                    .whenComplete((_, _) -> result.completeExceptionally(failure));
              }
            });
    relayWhileUnanswered(cached, result);
    return result;
  }

  private void relayWhileUnanswered(LedgerRoute cached, CompletableFuture<ChainFact.Route> result) {
    scheduler.scheduleTask(
        timing.getPollIntervalNs(),
        () -> {
          if (!result.isDone()) {
            if (retryingCount.get() > 0) {
              relayRoute(cached, result);
            }
            relayWhileUnanswered(cached, result);
          }
        });
  }

  private CompletableFuture<?> relayRoute(
      LedgerRoute cached, CompletableFuture<ChainFact.Route> result) {
    return relay
        .advanceRoute(cached, System.nanoTime() + timing.getEscalationDelayNs() / 2)
        .thenAccept(
            update -> {
              update
                  .closedEpochs()
                  .forEach(
                      epoch ->
                          storeEpoch(new ChainFact.Epoch(update.route().chainHeight(), epoch)));
              result.complete(update.route());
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
                cached.chainHeight() < fact.chainHeight() && !ChainClient.isClosed(cached.epoch()));
    LedgerRoute newRoute = LedgerRoute.createRoute(fact);
    // A call that finds a route must also find a leader.
    leaderTracker.setParticipants(fact.ledger().currentEpoch(), newRoute.participants());
    route = newRoute;
    submitCertificateIfFrozen();
    if (isFetchingEpochs.compareAndSet(false, true)) {
      prefetchClosedEpochs(fact.ledger().nextEpoch());
    }
    return newRoute;
  }

  /**
   * Fetches the missing epochs below endEpoch, which old proofs need and only the chain serves.
   * After a failure, the next route query goes on.
   */
  private void prefetchClosedEpochs(int endEpoch) {
    List<Integer> missingEpochs =
        IntStream.iterate(endEpoch - 1, epoch -> epoch > 0, epoch -> epoch - 1)
            .filter(epoch -> !epochs.containsKey(epoch) && !chain.hasStoredEpoch(ledger, epoch))
            .limit(ChainClient.MAX_EPOCH_QUERIES)
            .boxed()
            .toList();
    if (missingEpochs.isEmpty()) {
      isFetchingEpochs.set(false);
      return;
    }
    CompletableFuture.allOf(
            missingEpochs.stream().map(this::queryEpoch).toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                prefetchClosedEpochs(missingEpochs.getLast());
              } else {
                isFetchingEpochs.set(false);
              }
            });
  }
}
