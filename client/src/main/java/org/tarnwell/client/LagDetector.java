package org.tarnwell.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.update.Header;

/**
 * Lowers expiries for a ledger that commits far below the chain's height, because its nodes cannot
 * reach the chain. A stalled ledger lags too, but resumes at the chain's height, where a lower
 * expiry has passed. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LagDetector {
  private static final long LEADER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MEMBERS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** After a stall, a ledger that has the chain may first commit updates from before the stall. */
  private static final long CATCH_UP_NS = TimeUnit.SECONDS.toNanos(2);

  /** A node accepts a credential for a height that is at most this far above its own. */
  private static final int CREDENTIAL_LAG_BLOCKS = Credential.Reader.MAX_LIFETIME_BLOCKS / 3;

  private record Query(int ledger, long minChainHeight) {}

  private record Confirmation(long updateHeight, long timeNs) {}

  private final LedgerCaller caller;
  private final Map<Integer, Header> newestHeaders = new ConcurrentHashMap<>();
  private final Map<Integer, Confirmation> confirmations = new ConcurrentHashMap<>();
  private final Map<Query, CompletableFuture<Boolean>> checks = new ConcurrentHashMap<>();

  LagDetector(LedgerCaller caller) {
    this.caller = caller;
  }

  /** Records a header that the current members of its ledger have certified. */
  void observeHeader(Header header) {
    Header newest = newestHeaders.get(header.ledger());
    // Most answers repeat a header, and merge takes a lock that all of them share.
    if (newest == null || (newest.height() <= header.height() && !newest.equals(header))) {
      newestHeaders.merge(
          header.ledger(), header, (known, _) -> known.height() > header.height() ? known : header);
    }
  }

  /** Returns the chain height of the newest observed header of ledger, or fallback. */
  long getLedgerHeight(int ledger, long fallback) {
    Header header = newestHeaders.get(ledger);
    return header == null ? fallback : header.chainHeight();
  }

  /** Returns expiry, or the highest one that ledger accepts if it is proven to lag. */
  CompletableFuture<Long> limitExpiry(int ledger, long expiry, long deadlineNs) {
    return limitHeight(ledger, expiry, Limits.MAX_EXPIRY_BLOCKS, deadlineNs);
  }

  /** Returns whether an observed header of ledger shows that expiry is not too far. */
  boolean isExpiryAdmitted(int ledger, long expiry) {
    return isReached(new Query(ledger, expiry - Limits.MAX_EXPIRY_BLOCKS));
  }

  boolean hasHeader(int ledger) {
    return newestHeaders.containsKey(ledger);
  }

  /**
   * Repeats {@link #limitExpiry} until a stalled ledger resumes. Returns an expiry that is not
   * admitted if no head arrives by deadlineNs, or none rises. Blocks a virtual thread.
   */
  long awaitAdmittedExpiry(
      int ledger, Supplier<CompletableFuture<Long>> estimateExpiry, long deadlineNs)
      throws InterruptedException {
    Long firstLagTimeNs = null;
    while (true) {
      long usualExpiry = Scheduler.awaitResult(estimateExpiry.get());
      long expiry = Scheduler.awaitResult(limitExpiry(ledger, usualExpiry, deadlineNs));
      long nowNs = System.nanoTime();
      if (isExpiryAdmitted(ledger, usualExpiry) || nowNs - deadlineNs >= 0) {
        return expiry;
      }
      if (expiry == usualExpiry) {
        firstLagTimeNs = null;
      } else if (firstLagTimeNs == null) {
        firstLagTimeNs = nowNs;
      } else if (nowNs - firstLagTimeNs >= CATCH_UP_NS) {
        return expiry;
      }
      TimeUnit.NANOSECONDS.sleep(caller.getTiming().getStatementPollIntervalNs());
      try {
        // The check's own timeouts are too short for a slow network.
        Scheduler.awaitResult(caller.getHead(ledger, deadlineNs));
      } catch (ClientException _) {
        return expiry;
      }
    }
  }

  /** As {@link #limitCredentialHeight}, but checks for a lag without a refused credential. */
  CompletableFuture<Long> chooseCredentialHeight(int ledger, long chainHeight, long deadlineNs) {
    return limitHeight(ledger, chainHeight, CREDENTIAL_LAG_BLOCKS, deadlineNs);
  }

  private CompletableFuture<Long> limitHeight(
      int ledger, long height, int maxLagBlocks, long deadlineNs) {
    Query query = new Query(ledger, height - maxLagBlocks);
    if (isReached(query)) {
      return CompletableFuture.completedFuture(height);
    }
    return startCheck(query)
        .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
        .thenApply(
            isLagging ->
                isLagging ? Math.min(height, getLedgerHeight(ledger, 0) + maxLagBlocks) : height);
  }

  /** Returns the height from which a read credential's expiry is computed. */
  long limitCredentialHeight(int ledger, long chainHeight) {
    return getConfirmedHeight(ledger) == Long.MAX_VALUE
        ? chainHeight
        : Math.min(chainHeight, getLedgerHeight(ledger, 0) + CREDENTIAL_LAG_BLOCKS);
  }

  /** Handles EXPIRY_TOO_FAR for a credential. The refused call retries by itself. */
  void onCredentialRefused(int ledger) {
    Query query =
        new Query(ledger, caller.getClock().getVerifiedHeight(ledger) - CREDENTIAL_LAG_BLOCKS);
    if (!isReached(query)) {
      startCheck(query);
    }
  }

  private boolean isReached(Query query) {
    return getLedgerHeight(query.ledger, 0) >= query.minChainHeight;
  }

  /** Returns the update height of a lag that was confirmed within a block, or Long.MAX_VALUE. */
  private long getConfirmedHeight(int ledger) {
    Confirmation last = confirmations.get(ledger);
    return last != null && System.nanoTime() - last.timeNs < getObservationNs()
        ? last.updateHeight
        : Long.MAX_VALUE;
  }

  /** An idle ledger commits several updates in this time. */
  private long getObservationNs() {
    return Math.max(caller.getTiming().blockNs(), MEMBERS_TIMEOUT_NS);
  }

  /** Concurrent calls share a check. */
  private CompletableFuture<Boolean> startCheck(Query query) {
    CompletableFuture<Boolean> check = new CompletableFuture<>();
    CompletableFuture<Boolean> running = checks.putIfAbsent(query, check);
    if (running != null) {
      return running.copy();
    }
    Scheduler.forwardResult(
        caller
            .getScheduler()
            .runBlocking(() -> confirmLag(query))
            .whenComplete((_, _) -> checks.remove(query)),
        check);
    return check.copy();
  }

  /** One node could replay an old head, so only the rising heads of a majority confirm a lag. */
  private boolean confirmLag(Query query) throws InterruptedException {
    try {
      Scheduler.awaitResult(caller.getHead(query.ledger, System.nanoTime() + LEADER_TIMEOUT_NS));
    } catch (ClientException _) {
      // The members may still answer.
    }
    long firstHeight = getConfirmedHeight(query.ledger);
    long endNs = System.nanoTime() + getObservationNs();
    while (!isReached(query) && System.nanoTime() - endNs < 0) {
      try {
        caller.createHeadVote(query.ledger).awaitVerdict(System.nanoTime() + MEMBERS_TIMEOUT_NS);
      } catch (ClientException _) {
        return false;
      }
      Header head = newestHeaders.get(query.ledger);
      if (head == null || isReached(query)) {
        return false;
      }
      if (head.height() > firstHeight) {
        confirmations.put(query.ledger, new Confirmation(head.height(), System.nanoTime()));
        return true;
      }
      firstHeight = head.height();
      TimeUnit.NANOSECONDS.sleep(caller.getTiming().getStatementPollIntervalNs());
    }
    return false;
  }
}
