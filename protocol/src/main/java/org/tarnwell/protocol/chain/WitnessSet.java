package org.tarnwell.protocol.chain;

import java.util.List;

/**
 * The operators that store an epoch's highest lock while one of its members is late or down. Any
 * writeThreshold and readThreshold of them share more than maxFaultyCount.
 *
 * @param assignedAt the height of the block that published it; above the epoch's registeredAt only
 *     if an earlier format registered the epoch
 * @param witnesses operator ids in ascending order; empty for a quorum that needs every vote, and
 *     for an unwitnessed epoch, whose writeThreshold is 0 and whose readThreshold is unreachable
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
    int readThreshold) {
  /** Returns a set with which a vote threshold commits alone, and only reports end a freeze. */
  public static WitnessSet createUnwitnessed(EpochRecord epoch, long assignedAt) {
    return new WitnessSet(epoch.ledger(), epoch.epoch(), assignedAt, List.of(), 0, 0, 1);
  }

  public boolean isUnwitnessed() {
    return writeThreshold == 0;
  }
}
