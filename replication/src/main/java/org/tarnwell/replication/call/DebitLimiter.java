package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage.ChannelRate;

/**
 * Keeps a source's debits within the rates that their destinations have set. A request above its
 * rate waits briefly, apart from those to other destinations (journal/flow-control.md).
 */
final class DebitLimiter {
  static final long MAX_WAIT_MICROS = 1_000_000;

  /** A request is admitted if it would wait for less than this at the present rate. */
  private static final double MAX_EXPECTED_WAIT_SECONDS = 0.5;

  /** The allowance accumulates for one poll interval, since no timer releases a request. */
  private static final double BURST_SECONDS = 0.25;

  private static final int MIN_BURST_DEBITS = 4;

  /** A new leader inherits the backlog, and has this long to set a rate of its own. */
  static final long HANDOVER_MICROS = 1_000_000;

  /** For all destinations together. */
  static final int MAX_WAITING_WEIGHT = 4 * Limits.MAX_UPDATE_ENTRIES;

  private record Waiter(SignedRequest signed, long deadlineMicros) {}

  /** A token bucket, and the requests that wait for it. */
  private static final class Bucket {
    final Deque<Waiter> waiters = new ArrayDeque<>();
    int waitingWeight;
    int destinationLeader;
    int debitsPerSecond;
    long expiryMicros;
    long refilledAtMicros;

    /** Negative after a request with more rows than tokens. */
    double tokenCount = MIN_BURST_DEBITS;

    void refillTokens(long nowMicros) {
      tokenCount =
          Math.min(
              tokenCount + (nowMicros - refilledAtMicros) / 1e6 * debitsPerSecond,
              Math.max(MIN_BURST_DEBITS, BURST_SECONDS * debitsPerSecond));
      refilledAtMicros = nowMicros;
    }

    boolean hasToken(long nowMicros) {
      refillTokens(nowMicros);
      return tokenCount >= 1 || nowMicros >= expiryMicros;
    }
  }

  private final IntUnaryOperator leaderOfLedger;
  private final Consumer<SignedRequest> onReleased;
  private final Consumer<SignedRequest> onRefused;
  private final Map<Integer, Bucket> buckets = new TreeMap<>();
  private int waitingWeight;

  /** Each added request goes to one of the callbacks, unless {@link #clearRequests} drops it. */
  DebitLimiter(
      IntUnaryOperator leaderOfLedger,
      Consumer<SignedRequest> onReleased,
      Consumer<SignedRequest> onRefused) {
    this.leaderOfLedger = leaderOfLedger;
    this.onReleased = onReleased;
    this.onRefused = onRefused;
  }

  /**
   * Ignores a sender that does not lead destination. The rate ends soon after the sender's lead.
   */
  void setRate(int sender, int destination, int debitsPerSecond, long nowMicros) {
    if (sender != leaderOfLedger.applyAsInt(destination)) {
      return;
    }
    Bucket bucket = buckets.computeIfAbsent(destination, _ -> new Bucket());
    bucket.refillTokens(nowMicros);
    bucket.destinationLeader = sender;
    bucket.debitsPerSecond = Math.max(ChannelRate.MIN_DEBITS_PER_SECOND, debitsPerSecond);
    bucket.expiryMicros =
        nowMicros + (debitsPerSecond == ChannelRate.UNLIMITED ? 0 : ChannelRate.LIFETIME_MICROS);
  }

  /** Returns whether {@link #addRequest} would refuse signed at once. */
  boolean isRefusing(SignedRequest signed, long nowMicros) {
    return !buckets.isEmpty()
        && listBuckets(signed).stream().anyMatch(bucket -> isFull(bucket, nowMicros));
  }

  private boolean isFull(Bucket bucket, long nowMicros) {
    if (nowMicros >= bucket.expiryMicros) {
      return false;
    }
    bucket.refillTokens(nowMicros);
    double missingCount = bucket.waitingWeight + 1 - bucket.tokenCount;
    return missingCount > MAX_EXPECTED_WAIT_SECONDS * bucket.debitsPerSecond
        || (missingCount > 0 && waitingWeight >= MAX_WAITING_WEIGHT);
  }

  void addRequest(SignedRequest signed, long nowMicros) {
    List<Bucket> limits = listBuckets(signed);
    Bucket blocking = null;
    for (Bucket bucket : limits) {
      if (isFull(bucket, nowMicros)) {
        onRefused.accept(signed);
        return;
      }
      if (!bucket.waiters.isEmpty() || !bucket.hasToken(nowMicros)) {
        blocking = bucket;
      }
    }
    if (blocking == null) {
      releaseRequest(signed, limits);
    } else {
      blocking.waiters.add(new Waiter(signed, nowMicros + MAX_WAIT_MICROS));
      addWaitingWeight(blocking, signed.request().getWeight());
    }
  }

  /**
   * Releases the requests that their rates now allow, and refuses the overdue ones. A request that
   * a second destination blocks is refused too, or that one could stop the first one's queue.
   */
  void releaseDueRequests(long nowMicros) {
    if (buckets.isEmpty()) {
      return;
    }
    for (Map.Entry<Integer, Bucket> entry : buckets.entrySet()) {
      Bucket bucket = entry.getValue();
      if (bucket.destinationLeader != leaderOfLedger.applyAsInt(entry.getKey())) {
        bucket.expiryMicros = Math.min(bucket.expiryMicros, nowMicros + HANDOVER_MICROS);
      }
      while (!bucket.waiters.isEmpty()
          && (bucket.hasToken(nowMicros)
              || bucket.waiters.getFirst().deadlineMicros() <= nowMicros)) {
        SignedRequest signed = bucket.waiters.removeFirst().signed();
        addWaitingWeight(bucket, -signed.request().getWeight());
        List<Bucket> limits = listBuckets(signed);
        if (limits.stream().allMatch(limit -> limit.hasToken(nowMicros))) {
          releaseRequest(signed, limits);
        } else {
          onRefused.accept(signed);
        }
      }
    }
    buckets.values().removeIf(bucket -> nowMicros >= bucket.expiryMicros);
  }

  /** Returns the bucket of each debit of signed that has a limit. */
  private List<Bucket> listBuckets(SignedRequest signed) {
    if (buckets.isEmpty()) {
      return List.of();
    }
    List<Bucket> limits = new ArrayList<>(1);
    for (Address recipient : signed.request().action().listRecipients()) {
      Bucket bucket = buckets.get(recipient.ledger());
      if (bucket != null) {
        limits.add(bucket);
      }
    }
    return limits;
  }

  private void releaseRequest(SignedRequest signed, List<Bucket> limits) {
    limits.forEach(bucket -> bucket.tokenCount--);
    onReleased.accept(signed);
  }

  private void addWaitingWeight(Bucket bucket, int weight) {
    bucket.waitingWeight += weight;
    waitingWeight += weight;
  }

  void clearRequests() {
    for (Bucket bucket : buckets.values()) {
      bucket.waiters.clear();
      addWaitingWeight(bucket, -bucket.waitingWeight);
    }
  }
}
