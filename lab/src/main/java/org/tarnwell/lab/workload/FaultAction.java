package org.tarnwell.lab.workload;

import java.util.Locale;

/** The actions of a fault schedule. The lowercase name is the value of the key "action". */
public enum FaultAction {
  KILL,
  STOP,
  /** The parser replaces it with one STOP for each target. */
  ROLLING_RESTART,
  THROTTLE_CPU,
  PAUSE,
  ISOLATE,
  PARTITION,
  PARTITION_INBOUND,
  PARTITION_OUTBOUND,
  DELAY,
  WIPE_DISK,
  ROLLBACK_DISK,
  CORRUPT_DISK,
  RESIGN,
  SPAM_CHAIN,
  EQUIVOCATE,
  FORGE_TRANSFER,
  INFLATE_BALANCE,
  STEAL_RESERVES,
  CENSOR,
  WITHHOLD_OUTBOUND,
  SERVE_STALE,
  DOUBLE_VOTE,
  FALSE_ACCUSATION,
  FALSE_REPORT,
  WITHHOLD_REVEAL,
  CRASH_AFTER_WIN;

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the target deviates from the protocol, and so may lose its stake. */
  public boolean isByzantine() {
    return switch (this) {
      case EQUIVOCATE,
          FORGE_TRANSFER,
          INFLATE_BALANCE,
          STEAL_RESERVES,
          CENSOR,
          WITHHOLD_OUTBOUND,
          SERVE_STALE,
          DOUBLE_VOTE,
          FALSE_ACCUSATION,
          FALSE_REPORT,
          WITHHOLD_REVEAL ->
          true;
      default -> false;
    };
  }

  /** Returns whether the target's process is down for the duration. */
  public boolean isKilling() {
    return this == KILL
        || this == STOP
        || this == WIPE_DISK
        || this == ROLLBACK_DISK
        || this == CORRUPT_DISK;
  }

  /** Returns whether the target may be unreachable for other operators for the duration. */
  public boolean isDisconnecting() {
    return isKilling()
        || this == PAUSE
        || this == ISOLATE
        || isPartition()
        || this == CRASH_AFTER_WIN;
  }

  /** Returns whether only messages between the targets and the other operators are dropped. */
  public boolean isPartition() {
    return this == PARTITION || this == PARTITION_INBOUND || this == PARTITION_OUTBOUND;
  }

  /** The chain is trusted: it may crash or be unreachable, but never lies or loses data. */
  public boolean isApplicableToChain() {
    return this == KILL || this == STOP || this == PAUSE || this == ISOLATE || this == DELAY;
  }
}
