package org.tarnwell.server.http;

import java.net.InetAddress;
import org.tarnwell.protocol.api.ProblemCode;

/** The connections and the token bucket of one client address. The burst is one second's worth. */
final class ClientQuota {

  final InetAddress address;
  private final int callsPerSecond;
  private double tokens;
  private long refilledNanos = System.nanoTime();
  int connectionCount;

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

  boolean isUnused() {
    refillTokens();
    return connectionCount == 0 && tokens >= callsPerSecond;
  }

  private void refillTokens() {
    long nowNanos = System.nanoTime();
    tokens = Math.min(callsPerSecond, tokens + (nowNanos - refilledNanos) * 1e-9 * callsPerSecond);
    refilledNanos = nowNanos;
  }
}
