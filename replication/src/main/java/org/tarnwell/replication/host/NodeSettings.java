package org.tarnwell.replication.host;

import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;

/**
 * The fixed inputs of a node.
 *
 * @param incarnation a random value that differs at every start
 * @param restored whether the data directory came from a backup, which implies amnesia
 * @param updatePeriodMicros if positive, updates and ticks fall on multiples of a period of the
 *     host's clock, so that the nodes of one machine handle their messages in bursts. That saves
 *     cache misses and syncs where nodes far outnumber cores, and elsewhere only adds latency
 *     (journal/dense-clusters.md).
 * @param failoverTimeoutMicros how long a member hears nothing from its leader before it suspects
 *     it
 */
public record NodeSettings(
    NetworkDescriptor network,
    Signer signer,
    Verifier verifier,
    long incarnation,
    boolean restored,
    CommitTuning tuning,
    long updatePeriodMicros,
    long failoverTimeoutMicros) {
  public static final long DEFAULT_FAILOVER_TIMEOUT_MICROS = 800_000;

  public NodeSettings(
      NetworkDescriptor network,
      Signer signer,
      Verifier verifier,
      long incarnation,
      boolean restored) {
    this(
        network,
        signer,
        verifier,
        incarnation,
        restored,
        CommitTuning.DEFAULTS,
        0,
        DEFAULT_FAILOVER_TIMEOUT_MICROS);
  }

  public NodeSettings withTuning(CommitTuning next) {
    return new NodeSettings(
        network,
        signer,
        verifier,
        incarnation,
        restored,
        next,
        updatePeriodMicros,
        failoverTimeoutMicros);
  }

  public NodeSettings withUpdatePeriod(long periodMicros) {
    return new NodeSettings(
        network,
        signer,
        verifier,
        incarnation,
        restored,
        tuning,
        periodMicros,
        failoverTimeoutMicros);
  }

  /** A timeoutMicros of 0 selects the default. */
  public NodeSettings withFailoverTimeout(long timeoutMicros) {
    return new NodeSettings(
        network,
        signer,
        verifier,
        incarnation,
        restored,
        tuning,
        updatePeriodMicros,
        timeoutMicros == 0 ? DEFAULT_FAILOVER_TIMEOUT_MICROS : timeoutMicros);
  }
}
