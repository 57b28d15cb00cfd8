package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures how long after a proposal each member's first signature of it reaches the leader. A
 * quorum commits without its slowest member, so the commit latency does not show that one's queue.
 * Only signatures that arrive count, so a dead member has no lag.
 */
final class MemberLags {
  /** A member that is further behind has had an outage, since pacing prevents such a queue. */
  private static final int MAX_PROPOSAL_COUNT = 256;

  private static final long SAMPLE_LIFETIME_MICROS = 2_000_000;

  /** lagMicros is the lesser of the member's last two lags, because one pause is no queue. */
  private record Sample(long height, long timeMicros, long lastLagMicros, long lagMicros) {}

  private final NavigableMap<Long, Long> proposedAtMicros = new TreeMap<>();
  private final Map<Integer, Sample> samples = new HashMap<>();

  void onProposed(long height, long nowMicros) {
    proposedAtMicros.put(height, nowMicros);
    if (proposedAtMicros.size() > MAX_PROPOSAL_COUNT) {
      proposedAtMicros.pollFirstEntry();
    }
  }

  void onAttested(int member, long height, long nowMicros) {
    Long startMicros = proposedAtMicros.get(height);
    Sample previous = samples.get(member);
    if (startMicros != null && (previous == null || height > previous.height())) {
      long lagMicros = nowMicros - startMicros;
      long previousMicros = previous == null ? 0 : previous.lastLagMicros();
      samples.put(
          member, new Sample(height, nowMicros, lagMicros, Math.min(lagMicros, previousMicros)));
    }
  }

  /** Returns the recent lag of member, or 0. */
  long getLagMicros(int member, long nowMicros) {
    Sample sample = samples.get(member);
    return sample != null && nowMicros - sample.timeMicros() < SAMPLE_LIFETIME_MICROS
        ? sample.lagMicros()
        : 0;
  }
}
