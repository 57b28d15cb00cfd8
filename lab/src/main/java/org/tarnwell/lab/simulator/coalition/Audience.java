package org.tarnwell.lab.simulator.coalition;

import java.util.SplittableRandom;

/**
 * A fixed pseudo-random subset of the nodes.
 *
 * @param percent the probability that a node belongs to it
 */
public record Audience(long seed, int percent) {
  public static final Audience EVERYONE = new Audience(0, 100);

  static Audience drawAudience(SplittableRandom random) {
    return random.nextBoolean()
        ? EVERYONE
        : new Audience(random.nextLong(), random.nextInt(30, 80));
  }

  boolean containsNode(int node) {
    return percent == 100 || new SplittableRandom(seed + node).nextInt(100) < percent;
  }
}
