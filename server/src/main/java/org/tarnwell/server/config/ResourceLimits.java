package org.tarnwell.server.config;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Optional limits of a process. An absent value selects the default (docs/configuration.md). */
public record ResourceLimits(
    @Nullable Integer maxConnections,
    @Nullable Integer maxConnectionsPerAddress,
    @Nullable Integer callsPerSecondPerAddress,
    @Nullable Integer maxPendingCalls,
    @Nullable Integer idleTimeoutMs,
    @Nullable Integer memtableMib,
    @Nullable Integer blockCacheMib,
    @Nullable Integer verifierThreads,
    @Nullable Integer peerThreads) {
  public static final ResourceLimits DEFAULTS =
      new ResourceLimits(null, null, null, null, null, null, null, null, null);

  public ResourceLimits {
    requireMinimum("max_connections", maxConnections, 1);
    requireMinimum("max_connections_per_address", maxConnectionsPerAddress, 1);
    requireMinimum("calls_per_second_per_address", callsPerSecondPerAddress, 1);
    requireMinimum("max_pending_calls", maxPendingCalls, 1);
    requireMinimum("idle_timeout_ms", idleTimeoutMs, 1);
    requireMinimum("memtable_mib", memtableMib, 1);
    requireMinimum("block_cache_mib", blockCacheMib, 1);
    requireMinimum("verifier_threads", verifierThreads, 0);
    requireMinimum("peer_threads", peerThreads, 0);
  }

  private static void requireMinimum(String name, @Nullable Integer value, int minimum) {
    if (value != null && value < minimum) {
      throw new IllegalArgumentException(name + "=" + value + " must be at least " + minimum);
    }
  }

  public int getMaxConnections() {
    return Objects.requireNonNullElse(maxConnections, 8192);
  }

  public int getMaxConnectionsPerAddress() {
    return Objects.requireNonNullElse(maxConnectionsPerAddress, 4096);
  }

  public int getCallsPerSecondPerAddress() {
    return Objects.requireNonNullElse(callsPerSecondPerAddress, 50_000);
  }

  public int getMaxPendingCalls() {
    return Objects.requireNonNullElse(maxPendingCalls, 32_768);
  }

  /**
   * Returns how many submissions, calls for a credit, or short reads count as one pending call.
   * With 2, one gateway's share allows 100,000 a second at 200 ms each.
   */
  public int getSubmissionsPerCall() {
    return maxPendingCalls == null && Runtime.getRuntime().availableProcessors() >= 16 ? 2 : 1;
  }

  public int getIdleTimeoutMs() {
    return Objects.requireNonNullElse(idleTimeoutMs, 120_000);
  }

  public int getMemtableMib() {
    return Objects.requireNonNullElse(memtableMib, 8);
  }

  public int getBlockCacheMib() {
    return Objects.requireNonNullElse(blockCacheMib, 8);
  }

  /** Returns 0 if the core thread serves the peer sockets itself. */
  public int getPeerThreads() {
    return Objects.requireNonNullElse(
        peerThreads, Math.min(2, Runtime.getRuntime().availableProcessors() / 4));
  }

  /** Returns 0 if the core thread checks every signature itself. */
  public int getVerifierThreads() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Objects.requireNonNullElse(
        verifierThreads, Math.min(Math.max(8, coreCount / 2), coreCount - 1));
  }
}
