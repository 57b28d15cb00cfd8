package org.tarnwell.server.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import org.tarnwell.protocol.api.ProblemCode;

/** The connections and the token bucket of one client address. The burst is one second's worth. */
final class ClientQuota {
  private static final int IPV6_PREFIX_BYTES = 8;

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

  /** Returns the address that limits apply to. One IPv6 host commonly controls a whole /64. */
  static InetAddress getClientAddress(InetAddress remote) {
    byte[] bytes = remote.getAddress();
    Arrays.fill(bytes, Math.min(IPV6_PREFIX_BYTES, bytes.length), bytes.length, (byte) 0);
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException exception) {
      throw new IllegalStateException("address has length=" + bytes.length, exception);
    }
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
