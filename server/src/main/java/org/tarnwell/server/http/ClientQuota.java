package org.tarnwell.server.http;

import java.net.InetAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.tarnwell.protocol.api.ProblemCode;

/**
 * The connections, the unsent output and the token bucket of one client address. The burst is one
 * second's worth.
 */
final class ClientQuota {
  /** For a listener as a whole, and so also for one address. */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  /** An address's unsent bytes are measured whenever this many more were written to it. */
  private static final long UNSENT_CHECK_BYTES = 8 << 20;

  private record Backlog(HttpConnection connection, long unsentBytes) {}

  final InetAddress address;
  final Set<HttpConnection> connections = new HashSet<>();
  private final int callsPerSecond;
  private double tokens;
  private long refilledNanos = System.nanoTime();
  private long uncheckedBytes;

  ClientQuota(InetAddress address, int callsPerSecond) {
    this.address = address;
    this.callsPerSecond = callsPerSecond;
    this.tokens = callsPerSecond;
  }

  /** A batch may overdraw the bucket, so that one larger than the burst is not refused forever. */
  void chargeCalls(int count) {
    refillTokens();
    if (tokens < 1 && count > 0) {
      throw new ApiException(
          ProblemCode.OVERLOADED, "this address exceeds calls_per_second=" + callsPerSecond);
    }
    tokens -= count;
  }

  /** Call it before a write of byteCount to one of the connections. */
  void chargeOutput(long byteCount) {
    if (uncheckedBytes >= UNSENT_CHECK_BYTES) {
      uncheckedBytes = 0;
      limitUnsentBytes(MAX_UNSENT_BYTES);
    }
    uncheckedBytes += byteCount;
  }

  /** If the addresses together exceed the limit, cuts each back to an equal share. */
  static void shareUnsentLimit(Collection<ClientQuota> quotas) {
    LongSummaryStatistics unsent =
        quotas.stream()
            .mapToLong(ClientQuota::sumUnsentBytes)
            .filter(byteCount -> byteCount > 0)
            .summaryStatistics();
    if (unsent.getSum() > MAX_UNSENT_BYTES) {
      quotas.forEach(quota -> quota.limitUnsentBytes(MAX_UNSENT_BYTES / unsent.getCount()));
    }
  }

  private long sumUnsentBytes() {
    return connections.stream().mapToLong(HttpConnection::getUnsentBytes).sum();
  }

  /** Keeps the connections with the fewest unsent bytes that fit in maxBytes. */
  private void limitUnsentBytes(long maxBytes) {
    List<Backlog> backlogs =
        connections.stream()
            .map(connection -> new Backlog(connection, connection.getUnsentBytes()))
            .sorted(Comparator.comparingLong(Backlog::unsentBytes))
            .toList();
    long totalBytes = 0;
    for (Backlog backlog : backlogs) {
      totalBytes += backlog.unsentBytes();
      if (totalBytes > maxBytes) {
        backlog.connection().abortConnection();
      }
    }
  }

  boolean isUnused() {
    refillTokens();
    return connections.isEmpty() && tokens >= callsPerSecond;
  }

  private void refillTokens() {
    long nowNanos = System.nanoTime();
    tokens = Math.min(callsPerSecond, tokens + (nowNanos - refilledNanos) * 1e-9 * callsPerSecond);
    refilledNanos = nowNanos;
  }
}
