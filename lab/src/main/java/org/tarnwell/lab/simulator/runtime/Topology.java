package org.tarnwell.lab.simulator.runtime;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.replication.host.CommitTuning;
import org.tarnwell.replication.host.NodeSettings;

/**
 * The size and timing of a simulated network. Ledger i has the operators after i, cyclically, as
 * its members.
 *
 * @param quorumSize the quorum size of ledger 0, which most faults aim at
 * @param otherQuorumSize the quorum size of every other ledger
 * @param liquidity each ledger's initial headroom
 * @param encodeMessages whether peer messages pass through their wire encoding, which is slower
 */
public record Topology(
    int operatorCount,
    int quorumSize,
    int otherQuorumSize,
    int blockCapacity,
    long liquidity,
    long linkLatencyMicros,
    long syncLatencyMicros,
    long verifyLatencyMicros,
    boolean encodeMessages,
    CommitTuning tuning,
    long failoverTimeoutMicros,
    int silenceBlocks) {
  public static final int WALLETS_PER_LEDGER = 3;
  public static final long OPENING_BALANCE = 10_000;
  public static final long AMPLE_LIQUIDITY = 1_000_000;
  public static final int DEFAULT_SILENCE_BLOCKS =
      NetworkParameters.createDefaults(0).silenceBlocks();

  /** Five times the default timeout. Leaders still send beacons at the default rate. */
  public static final long LONG_FAILOVER_TIMEOUT_MICROS = 4_000_000;

  /** Returns a network with three spare operators, a fast network and ample liquidity. */
  public static Topology createTopology(int quorumSize) {
    return createTopology(quorumSize + 4, quorumSize);
  }

  public static Topology createTopology(int operatorCount, int quorumSize) {
    return new Topology(
        operatorCount,
        quorumSize,
        quorumSize,
        50,
        AMPLE_LIQUIDITY,
        500,
        1000,
        100,
        true,
        CommitTuning.DEFAULTS,
        NodeSettings.DEFAULT_FAILOVER_TIMEOUT_MICROS,
        DEFAULT_SILENCE_BLOCKS);
  }

  public static Topology drawTopology(SplittableRandom random) {
    int quorumSize = new int[] {3, 3, 5, 5, 5, 7}[random.nextInt(6)];
    return new Topology(
        quorumSize + random.nextInt(3, 6),
        quorumSize,
        random.nextInt(4) == 0 ? Math.min(quorumSize, 5) : 3,
        random.nextInt(4) == 0 ? random.nextInt(4, 8) : 50,
        random.nextInt(4) == 0 ? random.nextLong(1500) : AMPLE_LIQUIDITY,
        200L << random.nextInt(8),
        200L << random.nextInt(8),
        50L << random.nextInt(11),
        random.nextInt(16) == 0,
        random.nextInt(4) != 0
            ? CommitTuning.DEFAULTS
            : new CommitTuning(0, random.nextInt(2) * 10, 0),
        random.nextInt(3) == 0
            ? NodeSettings.DEFAULT_FAILOVER_TIMEOUT_MICROS
            : random.nextLong(2_000_000, LONG_FAILOVER_TIMEOUT_MICROS),
        random.nextInt(4) == 0 ? DEFAULT_SILENCE_BLOCKS : random.nextInt(3, 8));
  }

  public Topology withBlockCapacity(int capacity) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        capacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withOtherQuorumSize(int size) {
    return new Topology(
        operatorCount,
        quorumSize,
        size,
        blockCapacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withLiquidity(long amount) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        amount,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withLinkLatency(long latencyMicros) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        liquidity,
        latencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withVerifyLatency(long latencyMicros) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        latencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withEncoding(boolean isEnabled) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        isEnabled,
        tuning,
        failoverTimeoutMicros,
        silenceBlocks);
  }

  public Topology withFailoverTimeout(long timeoutMicros) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        timeoutMicros,
        silenceBlocks);
  }

  public Topology withSilenceBlocks(int blockCount) {
    return new Topology(
        operatorCount,
        quorumSize,
        otherQuorumSize,
        blockCapacity,
        liquidity,
        linkLatencyMicros,
        syncLatencyMicros,
        verifyLatencyMicros,
        encodeMessages,
        tuning,
        failoverTimeoutMicros,
        blockCount);
  }

  /** The longest period, for a share of the topologies that vary the commit settings. */
  long getUpdatePeriodMicros() {
    return tuning.roundTripPercent() == 0 ? Long.MAX_VALUE : 0;
  }

  List<Integer> listGenesisMembers(int ledger) {
    return IntStream.rangeClosed(1, ledger == 0 ? quorumSize : otherQuorumSize)
        .mapToObj(offset -> (ledger + offset) % operatorCount)
        .toList();
  }
}
