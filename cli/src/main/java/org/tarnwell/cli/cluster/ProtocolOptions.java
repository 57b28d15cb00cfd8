package org.tarnwell.cli.cluster;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.settlement.SeatDraw;
import picocli.CommandLine.Option;

/** The protocol's settings for a new network. */
public final class ProtocolOptions {
  private static final int DEFAULT_QUORUM_SIZE = 5;
  private static final int MAX_OPERATORS = 1000;
  private static final Duration MIN_BLOCK_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_BLOCK_INTERVAL = Duration.ofHours(1);

  @Option(
      names = "--quorum-size",
      paramLabel = "N",
      description = "Members per ledger: 3, 5 or 7. Default: 5.")
  private @Nullable Integer quorumSize;

  @Option(
      names = "--block-interval",
      paramLabel = "DURATION",
      description = "The time between blocks. Default: 10s.")
  private @Nullable Duration blockInterval;

  @Option(
      names = "--silence-blocks",
      paramLabel = "N",
      description = "The blocks of silence after which an operator loses its ledger. Default: 30.")
  private @Nullable Integer silenceBlocks;

  boolean hasAnyValue() {
    return quorumSize != null || blockInterval != null || silenceBlocks != null;
  }

  /** Validates the options. An error message names operatorOption as the source of the count. */
  public ClusterSpec createSpec(String operatorOption, int operatorCount) {
    int memberCount = Objects.requireNonNullElse(quorumSize, DEFAULT_QUORUM_SIZE);
    Duration interval =
        Objects.requireNonNullElse(
            blockInterval, Duration.ofMillis(ClusterSpec.DEFAULT_BLOCK_INTERVAL_MS));
    if (!SeatDraw.isValidQuorumSize(memberCount)) {
      throw new UsageException("--quorum-size " + memberCount + " must be 3, 5 or 7");
    }
    if (operatorCount <= memberCount || operatorCount > MAX_OPERATORS) {
      throw new UsageException(
          "%s %d must be within %d..%d: each ledger needs its operator and --quorum-size %d others"
              .formatted(
                  operatorOption, operatorCount, memberCount + 1, MAX_OPERATORS, memberCount));
    }
    if (interval.compareTo(MIN_BLOCK_INTERVAL) < 0 || interval.compareTo(MAX_BLOCK_INTERVAL) > 0) {
      throw new UsageException("--block-interval must be within 100ms..1h");
    }
    if (silenceBlocks != null && silenceBlocks < 1) {
      throw new UsageException("--silence-blocks " + silenceBlocks + " must be at least 1");
    }
    ClusterSpec spec =
        ClusterSpec.createSpec(operatorCount, memberCount)
            .withBlockIntervalMs((int) interval.toMillis());
    return silenceBlocks == null ? spec : spec.withSilenceBlocks(silenceBlocks);
  }
}
