package org.tarnwell.lab.simulator.coalition;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tarnwell.protocol.update.Attestation;

/**
 * How the coalition's members attest the updates that they are shown, without executing them.
 *
 * @param signsForks whether they also attest a second update at one position
 */
public record VotingPolicy(List<Schedule> schedules, boolean signsForks) {
  /** The recipients of an attestation. */
  public enum Recipients {
    PROPOSER,
    OTHER_MEMBERS,
    EVERYONE
  }

  /**
   * One kind of attestation. A kind without a schedule is withheld. Echoes go with prevotes, to the
   * whole audience, and acknowledgements with votes, whether or not there is a lock.
   *
   * @param periodMicros 0 to attest at once; else the time per update, from the oldest on
   */
  public record Schedule(
      Attestation.Kind kind, Recipients recipients, Audience audience, long periodMicros) {}

  static VotingPolicy drawPolicy(SplittableRandom random, boolean avoidsEvidence) {
    return new VotingPolicy(
        Stream.of(Attestation.Kind.PREVOTE, Attestation.Kind.VOTE, Attestation.Kind.COSIGN)
            .filter(_ -> random.nextInt(4) != 0)
            .map(
                kind ->
                    new Schedule(
                        kind,
                        Recipients.values()[Math.min(random.nextInt(4), 2)],
                        random.nextBoolean() ? Audience.EVERYONE : Audience.drawAudience(random),
                        random.nextBoolean() ? 0 : Strategy.drawMicros(random, 0.1, 1.5)))
            .toList(),
        !avoidsEvidence);
  }
}
