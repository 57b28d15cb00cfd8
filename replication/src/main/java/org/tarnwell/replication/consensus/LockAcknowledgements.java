package org.tarnwell.replication.consensus;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Thresholds;

/**
 * The highest lock that each member and witness of an epoch has acknowledged. Locks form one chain,
 * so a height identifies one and covers the lower ones.
 */
final class LockAcknowledgements {

  private final Thresholds thresholds;
  private final Map<Integer, Long> memberHeights = new HashMap<>();
  private final Map<Integer, Long> witnessHeights = new HashMap<>();
  private @Nullable WitnessSet witnessSet;

  LockAcknowledgements(EpochRecord record) {
    thresholds = record.getThresholds();
    record.listMembers().forEach(member -> memberHeights.put(member, 0L));
  }

  void setWitnessSet(WitnessSet set) {
    witnessSet = set;
    set.witnesses().forEach(witness -> witnessHeights.putIfAbsent(witness, 0L));
  }

  /** Ignores a peer that is no member. */
  void addMemberHeight(int peer, long height) {
    memberHeights.computeIfPresent(peer, (_, previous) -> Math.max(previous, height));
  }

  /** Ignores a peer that is no witness. */
  void addWitnessHeight(int peer, long height) {
    witnessHeights.computeIfPresent(peer, (_, previous) -> Math.max(previous, height));
  }

  long getMemberHeight(int member) {
    return memberHeights.getOrDefault(member, 0L);
  }

  long getWitnessHeight(int witness) {
    return witnessHeights.getOrDefault(witness, 0L);
  }

  /** Returns the height that a write quorum of witnesses has acknowledged. */
  private long computeWitnessedHeight() {
    if (witnessSet == null) {
      return 0;
    }
    return witnessSet.isUnwitnessed()
        ? Long.MAX_VALUE
        : computeQuorumHeight(witnessHeights.values(), witnessSet.writeThreshold());
  }

  /** Returns the height through which every freeze finds a lock. */
  long computeAcknowledgedHeight() {
    return Math.max(
        computeQuorumHeight(memberHeights.values(), thresholds.memberCount()),
        Math.min(
            computeQuorumHeight(memberHeights.values(), thresholds.voteThreshold()),
            computeWitnessedHeight()));
  }

  /** Returns the greatest height that threshold of heights reach, or 0. */
  private static long computeQuorumHeight(Collection<Long> heights, int threshold) {
    return heights.stream()
        .sorted(Comparator.reverseOrder())
        .skip(threshold - 1)
        .findFirst()
        .orElse(0L);
  }
}
