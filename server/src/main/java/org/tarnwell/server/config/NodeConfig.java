package org.tarnwell.server.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of a node (docs/configuration.md). Paths are relative to the file.
 *
 * @param peerListen host:port, or a port alone for loopback; likewise the other listeners
 * @param apiTls serves the wallet API and the admin listener over TLS
 * @param updatePeriodMs for a machine with far more nodes than cores (docs/configuration.md)
 * @param failoverTimeoutMs how long a leader may be silent before this node suspects it
 * @param lostOperators a setting of release 0.3, which is refused with its replacement
 * @param archiveDirectory takes the store's new archive files, as on a cheaper volume
 */
public record NodeConfig(
    int version,
    String networkFile,
    String keyFile,
    String dataDirectory,
    String peerListen,
    String apiListen,
    @Nullable String adminListen,
    @Nullable String adminTokenFile,
    @Nullable TlsConfig apiTls,
    @Nullable ResourceLimits limits,
    @Nullable Integer updatePeriodMs,
    @Nullable Integer failoverTimeoutMs,
    @Nullable List<Integer> lostOperators,
    @Nullable String archiveDirectory) {
  public static final int VERSION = 1;
  public static final int MAX_UPDATE_PERIOD_MS = 250;
  private static final int MIN_FAILOVER_TIMEOUT_MS = 50;
  private static final int MAX_FAILOVER_TIMEOUT_MS = 60_000;

  public NodeConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "version=" + version + " is unsupported; expected " + VERSION);
    }
    if (dataDirectory.isBlank()) {
      throw new IllegalArgumentException("data_directory must not be empty");
    }
    if (archiveDirectory != null && archiveDirectory.isBlank()) {
      throw new IllegalArgumentException("archive_directory must not be empty");
    }
    if (updatePeriodMs != null && (updatePeriodMs < 1 || updatePeriodMs > MAX_UPDATE_PERIOD_MS)) {
      throw new IllegalArgumentException(
          "update_period_ms=" + updatePeriodMs + " must be within 1.." + MAX_UPDATE_PERIOD_MS);
    }
    if (failoverTimeoutMs != null
        && (failoverTimeoutMs < MIN_FAILOVER_TIMEOUT_MS
            || failoverTimeoutMs > MAX_FAILOVER_TIMEOUT_MS)) {
      throw new IllegalArgumentException(
          "failover_timeout_ms=%d must be within %d..%d"
              .formatted(failoverTimeoutMs, MIN_FAILOVER_TIMEOUT_MS, MAX_FAILOVER_TIMEOUT_MS));
    }
    if (adminListen != null && adminTokenFile == null) {
      throw new IllegalArgumentException("admin_listen requires admin_token_file");
    }
  }

  /** Creates a configuration with the default failover timeout. */
  public NodeConfig(
      int version,
      String networkFile,
      String keyFile,
      String dataDirectory,
      String peerListen,
      String apiListen,
      @Nullable String adminListen,
      @Nullable String adminTokenFile,
      @Nullable TlsConfig apiTls,
      @Nullable ResourceLimits limits,
      @Nullable Integer updatePeriodMs) {
    this(
        version,
        networkFile,
        keyFile,
        dataDirectory,
        peerListen,
        apiListen,
        adminListen,
        adminTokenFile,
        apiTls,
        limits,
        updatePeriodMs,
        null,
        null,
        null);
  }

  /** Creates a configuration without TLS and with default limits. */
  public NodeConfig(
      int version,
      String networkFile,
      String keyFile,
      String dataDirectory,
      String peerListen,
      String apiListen,
      @Nullable String adminListen,
      @Nullable String adminTokenFile) {
    this(
        version,
        networkFile,
        keyFile,
        dataDirectory,
        peerListen,
        apiListen,
        adminListen,
        adminTokenFile,
        null,
        null,
        null);
  }
}
