package org.tarnwell.lab.simulator.coalition;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.EventLoop;

/**
 * What one seed's coalition does, as a combination of independent policies. A null policy leaves
 * that role to the production code.
 *
 * @param avoidsEvidence whether it signs no invalid or conflicting update, and so stays unconvicted
 * @param replaysCertificates whether it shows the chain its oldest unused certificate every block
 * @param suspicionPeriodMicros how often it asks for a view that it would lead; 0 for never
 */
public record Strategy(
    boolean avoidsEvidence,
    boolean replaysCertificates,
    long suspicionPeriodMicros,
    @Nullable VotingPolicy voting,
    @Nullable LeadingPolicy leading,
    List<Rule> rules) {
  /** Departs from the protocol only as far as a script does. */
  public static final Strategy NONE = new Strategy(true, false, 0, null, null, List.of());

  /** spanBlocks is the time within which the policies start. */
  public static Strategy drawStrategy(SplittableRandom random, long nowMicros, double spanBlocks) {
    boolean avoidsEvidence = random.nextInt(5) < 3;
    LeadingPolicy leading =
        random.nextInt(4) == 0
            ? null
            : LeadingPolicy.drawPolicy(random, avoidsEvidence, spanBlocks);
    return new Strategy(
        avoidsEvidence,
        random.nextInt(4) == 0,
        random.nextBoolean() ? 0 : drawMicros(random, 0.05, 3),
        random.nextBoolean() ? null : VotingPolicy.drawPolicy(random, avoidsEvidence),
        leading,
        Stream.generate(() -> Rule.drawRule(random, nowMicros, spanBlocks))
            .limit(random.nextInt(random.nextBoolean() ? 3 : 7))
            .toList());
  }

  /** Returns a duration whose logarithm is uniform, so that every time scale is equally likely. */
  static long drawMicros(SplittableRandom random, double minBlocks, double maxBlocks) {
    return EventLoop.convertBlocksToMicros(
        minBlocks * StrictMath.pow(maxBlocks / minBlocks, random.nextDouble()));
  }
}
