package org.tarnwell.lab.simulator.coalition;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.replication.message.PeerMessage;

/**
 * What the coalition does to the messages and transactions of some types, for some time.
 *
 * @param types variants of {@link PeerMessage} and {@link Transaction}
 * @param periodMicros the delay, or the time between two values
 * @param seed fixes the mutation of ALTER
 */
public record Rule(
    Effect effect,
    List<Class<?>> types,
    Audience audience,
    long periodMicros,
    long startMicros,
    long endMicros,
    long seed) {
  /** All but IGNORE, ECHO and GENERATE apply to what the coalition sends. */
  public enum Effect {
    DROP,
    /** Drops what the audience sends to the coalition. */
    IGNORE,
    DELAY,
    /** Sends one value per period, and drops the others. */
    SAMPLE,
    /** Sends one value per period, and queues the others. */
    THROTTLE,
    /** Replaces each value by a copy in which the same field is changed in the same way. */
    ALTER,
    /** Adds a copy with a random mutation. */
    MUTATE,
    /** Adds a copy after the period. */
    REPLAY,
    /** Adds mutated copies at a high rate. */
    FLOOD,
    /** Has every accomplice sign each honest statement too, and submits them together. */
    ECHO,
    /** Creates one value per period from the parts of values that the coalition has seen. */
    GENERATE
  }

  private static final List<Class<?>> TYPES =
      Stream.of(PeerMessage.class, Transaction.class)
          .flatMap(type -> Records.listVariants(type).stream())
          .<Class<?>>map(Shape.RecordShape::getType)
          .toList();

  /** The types that commits and view changes need, which rules select more often. */
  private static final List<Class<?>> FREQUENT_TYPES =
      List.of(
          PeerMessage.Status.class,
          PeerMessage.Propose.class,
          PeerMessage.Echo.class,
          PeerMessage.Attest.class,
          PeerMessage.DirectPrevote.class,
          PeerMessage.Locked.class,
          PeerMessage.Certified.class,
          PeerMessage.Beacon.class,
          PeerMessage.ViewChange.class,
          PeerMessage.NewView.class);

  static Rule drawRule(SplittableRandom random, long nowMicros, double spanBlocks) {
    Effect effect = Effect.values()[random.nextInt(Effect.values().length)];
    int typePercent = new int[] {15, 15, 50, 100}[random.nextInt(4)];
    List<Class<?>> types =
        effect != Effect.ECHO && random.nextInt(3) == 0
            ? List.of(FREQUENT_TYPES.get(random.nextInt(FREQUENT_TYPES.size())))
            : TYPES.stream()
                .filter(_ -> effect == Effect.ECHO || random.nextInt(100) < typePercent)
                .toList();
    long startMicros =
        nowMicros
            + (random.nextBoolean()
                ? 0
                : EventLoop.convertBlocksToMicros(random.nextDouble(spanBlocks)));
    return new Rule(
        effect,
        types,
        Audience.drawAudience(random),
        effect == Effect.GENERATE
            ? Strategy.drawMicros(random, 0.005, 1)
            : Strategy.drawMicros(random, 0.01, 12),
        startMicros,
        random.nextBoolean()
            ? Long.MAX_VALUE
            : startMicros + EventLoop.convertBlocksToMicros(random.nextDouble(spanBlocks)),
        random.nextLong());
  }

  boolean isActive(long nowMicros) {
    return startMicros <= nowMicros && nowMicros < endMicros;
  }

  /** peer is the other node, or the chain's endpoint. */
  boolean matchesValue(Object value, int peer, long nowMicros) {
    return isActive(nowMicros)
        && types.contains(value.getClass())
        && (value instanceof Transaction || audience.containsNode(peer));
  }

  @Override
  public String toString() {
    return "%s %s periodMicros=%d startMicros=%d endMicros=%d types=%s"
        .formatted(
            effect,
            audience,
            periodMicros,
            startMicros,
            endMicros,
            types.stream().map(Class::getSimpleName).toList());
  }
}
