package org.tarnwell.replication.host;

/**
 * Speed settings of the commit path. Nodes need not agree on them, and none affects safety.
 * journal/commit-speed.md has what each gains.
 *
 * @param minIntervalMicros the least time between two updates of a lightly loaded ledger
 * @param roundTripPercent the interval of idle machines, as a percentage of the unloaded commit
 *     latency
 * @param queueingPercent an addition to the interval, as a percentage of the commit latency that
 *     load adds
 */
public record CommitTuning(int minIntervalMicros, int roundTripPercent, int queueingPercent) {
  public static final CommitTuning DEFAULTS = new CommitTuning(4000, 40, 70);
}
