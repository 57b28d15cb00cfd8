package org.tarnwell.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.chain.CheckpointIndex;

/**
 * The configuration file of the chain (docs/configuration.md). Paths are relative to the file.
 *
 * @param listen host:port, or a port alone for loopback
 * @param certificateAuthorityFile a PEM certificate, trusted for the nodes' API URLs
 * @param lostOperators a setting of release 0.3, which is refused with its replacement
 */
public record ChainConfig(
    int version,
    String genesisFile,
    String keyFile,
    String dataDirectory,
    String listen,
    @Nullable TlsConfig tls,
    @Nullable ResourceLimits limits,
    @Nullable String certificateAuthorityFile,
    @Nullable List<Integer> lostOperators,
    @Nullable String journalDirectory,
    @Nullable EtcdConfig journalEtcd,
    @Nullable Integer checkpointIntervalBlocks) {
  public static final int VERSION = 1;

  private static final String DEFAULT_JOURNAL_DIRECTORY = "journal";

  public ChainConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "version=" + version + " is unsupported; expected " + VERSION);
    }
    if (dataDirectory.isBlank()) {
      throw new IllegalArgumentException("data_directory must not be empty");
    }
    if (checkpointIntervalBlocks != null && checkpointIntervalBlocks < 1) {
      throw new IllegalArgumentException(
          "checkpoint_interval_blocks=" + checkpointIntervalBlocks + " must be at least 1");
    }
    if (journalDirectory != null && journalEtcd != null) {
      throw new IllegalArgumentException("journal_directory and journal_etcd exclude each other");
    }
    if (journalDirectory != null && journalDirectory.isBlank()) {
      throw new IllegalArgumentException("journal_directory must not be empty");
    }
    String journal = Objects.requireNonNullElse(journalDirectory, DEFAULT_JOURNAL_DIRECTORY);
    if (journalEtcd == null
        && Path.of(journal).normalize().startsWith(Path.of(dataDirectory).normalize())) {
      throw new IllegalArgumentException(
          "journal_directory=%s must be outside data_directory=%s"
              .formatted(journal, dataDirectory));
    }
  }

  /** Creates a configuration without TLS and with default limits. */
  public ChainConfig(
      int version, String genesisFile, String keyFile, String dataDirectory, String listen) {
    this(
        version,
        genesisFile,
        keyFile,
        dataDirectory,
        listen,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public CheckpointIndex.Schedule getCheckpointSchedule() {
    CheckpointIndex.Schedule defaults = CheckpointIndex.Schedule.DEFAULT;
    return checkpointIntervalBlocks == null
        ? defaults
        : new CheckpointIndex.Schedule(checkpointIntervalBlocks, defaults.maxEpochCount());
  }

  /** Applies only without journalEtcd. */
  public String getJournalDirectory() {
    return Objects.requireNonNullElse(journalDirectory, DEFAULT_JOURNAL_DIRECTORY);
  }
}
