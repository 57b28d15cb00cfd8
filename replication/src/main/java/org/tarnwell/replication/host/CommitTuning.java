package org.tarnwell.replication.host;

/**
 * Speed settings of the commit path. Nodes need not agree on them, and none affects safety.
 * journal/commit-speed.md has what each gains.
 *
 * @param unanimousPath whether updates are first tried on unverified prevotes from all members
 * @param designatedCosigners whether prevotes go only to a majority, which then co-signs
 * @param sharedChecks whether a prevote covers only the member's share of the entries' signatures
 * @param minIntervalMicros the least time between two updates of a lightly loaded ledger
 * @param roundTripPercent the interval as a percentage of the unloaded commit latency
 * @param queueingPercent the interval as a percentage of the commit latency that load adds
 */
public record CommitTuning(
    boolean unanimousPath,
    boolean designatedCosigners,
    boolean sharedChecks,
    int minIntervalMicros,
    int roundTripPercent,
    int queueingPercent) {
  public static final CommitTuning DEFAULTS = new CommitTuning(true, true, true, 4000, 20, 200);
}
