package org.tarnwell.server;

import org.jspecify.annotations.Nullable;

/**
 * The configuration file of the chain (docs/configuration.md). Paths are relative to the file.
 *
 * @param listen host:port, or a port alone for loopback
 */
public record ChainConfig(
    int version,
    String genesisFile,
    String keyFile,
    String dataDirectory,
    String listen,
    @Nullable TlsConfig tls,
    @Nullable ResourceLimits limits) {
  public static final int VERSION = 1;

  public ChainConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "version=" + version + " is unsupported; expected " + VERSION);
    }
  }

  /** Creates a configuration without TLS and with default limits. */
  public ChainConfig(
      int version, String genesisFile, String keyFile, String dataDirectory, String listen) {
    this(version, genesisFile, keyFile, dataDirectory, listen, null, null);
  }
}
