package org.tarnwell.replication.call;

import java.util.Map;

/**
 * How requests have reached a replica since its start.
 *
 * @param directCount the submissions from clients, including repeats and refused ones
 * @param forwardedCount the proposed requests that a member forwarded, except MultiTransfers
 * @param forwardCountsByMember the messages with requests that each member has forwarded
 * @param followerArrivalMicros the time of the last submission while this node did not lead, or
 *     Long.MIN_VALUE
 */
public record ArrivalCounts(
    long directCount,
    long forwardedCount,
    Map<Integer, Long> forwardCountsByMember,
    long followerArrivalMicros) {}
