package org.tarnwell.protocol.chain;

import java.util.List;

/**
 * The operators that store an epoch's highest lock while one of its members is late or down. Any
 * writeThreshold and readThreshold of them share more than maxFaultyCount.
 *
 * @param assignedAt the height of the block that published it; above the epoch's registeredAt only
 *     if an earlier format registered the epoch
 * @param witnesses operator ids in ascending order; empty for a quorum that needs every vote
 * @param maxFaultyCount how many witnesses can be Byzantine while each of the quorums that they
 *     were taken from has an honest majority
 */
public record WitnessSet(
    int ledger,
    int epoch,
    long assignedAt,
    List<Integer> witnesses,
    int maxFaultyCount,
    int writeThreshold,
    int readThreshold) {}
