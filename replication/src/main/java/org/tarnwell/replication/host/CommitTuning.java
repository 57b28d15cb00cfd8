package org.tarnwell.replication.host;

/**
 * Speed settings of the commit path. Nodes need not agree on them, and none affects safety.
 * journal/commit-speed.md has what each gains.
 *
 * @param unanimousPath whether updates are first tried in one round of prevotes from all members
 * @param sharedChecks whether a prevote covers only the member's share of the requests' signatures
 * @param deliveryTags whether a member sends MACs that spare the destinations' members its
 *     signature's check
 * @param minIntervalMicros the least time between two updates of a lightly loaded ledger
 * @param roundTripPercent the interval as a percentage of the unloaded commit latency
 * @param queueingPercent an addition to the interval, as a percentage of the commit latency that
 *     load adds
 */
public record CommitTuning(
    boolean unanimousPath,
    boolean sharedChecks,
    boolean deliveryTags,
    int minIntervalMicros,
    int roundTripPercent,
    int queueingPercent) {
  public static final CommitTuning DEFAULTS = new CommitTuning(true, true, true, 4000, 55, 70);
}
