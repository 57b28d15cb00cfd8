package org.tarnwell.protocol.update;

/** The signature counts of a quorum. */
public record Thresholds(int memberCount, int majority, int voteThreshold, int agreementThreshold) {
  public static Thresholds forMemberCount(int memberCount) {
    int maxFaulty = memberCount / 2;
    int voteThreshold = (memberCount + maxFaulty) / 2 + 1;
    return new Thresholds(
        memberCount, maxFaulty + 1, voteThreshold, memberCount + maxFaulty + 1 - voteThreshold);
  }
}
