package org.tarnwell.replication.call;

import java.util.ArrayList;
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
 * rate waits briefly, apart from those to other destinations, and the clients take turns
 * (journal/flow-control.md).
 */
final class DebitLimiter {
  static final long MAX_WAIT_MICROS = 1_000_000;

  /** A client's request is admitted unless an earlier one has waited for this long. */
  private static final long MAX_ADMITTING_WAIT_MICROS = MAX_WAIT_MICROS / 2;

  /** The allowance accumulates for one poll interval, since no timer releases a request. */
  private static final double BURST_SECONDS = 0.25;

  private static final int MIN_BURST_DEBITS = 4;

  /** A new leader inherits the backlog, and has this long to set a rate of its own. */
  static final long HANDOVER_MICROS = 1_000_000;

  /** For all destinations together. One client gets half of it. */
  static final int MAX_WAITING_WEIGHT = 8 * Limits.MAX_UPDATE_ENTRIES;

  private record Waiter(SignedRequest signed, long arrivalMicros) {}

  /** A token bucket, and the requests that wait for it. */
  private static final class Bucket {
    final FairQueue<Object, Waiter> waiters = new FairQueue<>();
    int destinationLeader;
    int debitsPerSecond;
    long expiryMicros;
    long refilledAtMicros;

    /** Negative after a request with more rows than tokens. */
    double tokenCount = MIN_BURST_DEBITS;

    /** Whether another bucket's request has taken tokens since the last of this one's waiters. */
    boolean hasLent;

    void refillTokens(long nowMicros) {
      tokenCount =
          Math.min(
              tokenCount + (nowMicros - refilledAtMicros) / 1e6 * debitsPerSecond, getBurstSize());
      refilledAtMicros = nowMicros;
    }

    boolean hasToken(long nowMicros) {
      refillTokens(nowMicros);
      return tokenCount >= 1 || nowMicros >= expiryMicros;
    }

    /**
     * The waiters take every token, so a request from another bucket's queue must borrow. It takes
     * turns with them.
     */
    boolean canBorrow(long nowMicros) {
      refillTokens(nowMicros);
      return nowMicros >= expiryMicros
          || (tokenCount > -getBurstSize() && (!hasLent || waiters.isEmpty()));
    }

    private double getBurstSize() {
      return Math.max(MIN_BURST_DEBITS, BURST_SECONDS * debitsPerSecond);
    }

    boolean isBlocking(long nowMicros) {
      return !waiters.isEmpty() || !hasToken(nowMicros);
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
  boolean isRefusing(Object client, SignedRequest signed, long nowMicros) {
    for (Bucket bucket : listBuckets(signed)) {
      if (nowMicros < bucket.expiryMicros && bucket.isBlocking(nowMicros)) {
        Waiter oldest = bucket.waiters.findFirst(client);
        long ownWeight = (bucket.waiters.getCount(client) + 1L) * signed.request().getWeight();
        if (ownWeight > MAX_WAITING_WEIGHT - waitingWeight
            || (oldest != null && nowMicros - oldest.arrivalMicros() > MAX_ADMITTING_WAIT_MICROS)) {
          return true;
        }
      }
    }
    return false;
  }

  void addRequest(Object client, SignedRequest signed, long nowMicros) {
    if (isRefusing(client, signed, nowMicros)) {
      onRefused.accept(signed);
      return;
    }
    List<Bucket> limits = listBuckets(signed);
    for (Bucket bucket : limits) {
      if (bucket.isBlocking(nowMicros)) {
        int weight = signed.request().getWeight();
        bucket.waiters.addValue(client, new Waiter(signed, nowMicros), weight);
        waitingWeight += weight;
        return;
      }
    }
    releaseRequest(signed, limits);
  }

  /**
   * Releases the requests that their rates now allow. One that cannot borrow from a second
   * destination is refused, or that destination could stop the first one's queue.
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
      while (!bucket.waiters.isEmpty() && bucket.hasToken(nowMicros)) {
        SignedRequest signed = bucket.waiters.removeNext().signed();
        waitingWeight -= signed.request().getWeight();
        List<Bucket> limits = listBuckets(signed);
        if (limits.stream().allMatch(limit -> limit.equals(bucket) || limit.canBorrow(nowMicros))) {
          limits.forEach(limit -> limit.hasLent = !limit.equals(bucket));
          releaseRequest(signed, limits);
        } else {
          onRefused.accept(signed);
        }
      }
    }
    buckets.values().removeIf(bucket -> nowMicros >= bucket.expiryMicros);
  }

  /** Refuses the requests that have waited for MAX_WAIT_MICROS. */
  void expireRequests(long nowMicros) {
    for (Bucket bucket : buckets.values()) {
      for (Waiter overdue :
          bucket.waiters.removeMatching(
              waiter -> nowMicros - waiter.arrivalMicros() >= MAX_WAIT_MICROS)) {
        waitingWeight -= overdue.signed().request().getWeight();
        onRefused.accept(overdue.signed());
      }
    }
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

  void clearRequests() {
    buckets.clear();
    waitingWeight = 0;
  }
}
