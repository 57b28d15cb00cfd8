package org.tarnwell.lab.simulator.coalition;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.tarnwell.lab.simulator.runtime.EventLoop;

/**
 * How the coalition proposes while one of its nodes leads a ledger.
 *
 * @param periodMicros the time between two updates
 * @param depth the number of uncertified updates that it keeps in flight
 * @param paddingCount the number of empty updates that follow an honest request, at full speed
 * @param certificateInterval it publishes a certificate only this many updates after the last one
 * @param chainLagBlocks how far its headers stay behind the chain
 * @param events what it does once, in this order, eventPeriodMicros apart
 */
public record LeadingPolicy(
    long periodMicros,
    int depth,
    int paddingCount,
    int certificateInterval,
    int chainLagBlocks,
    long clockOffsetMillis,
    Audience audience,
    Set<Omission> omissions,
    boolean requestsLock,
    List<Event> events,
    long eventPeriodMicros) {
  /** A duty that the leader never performs. */
  public enum Omission {
    REQUESTS,
    READS,
    INBOUND_DELIVERIES,
    OUTBOUND_DELIVERIES,
    ACKNOWLEDGEMENTS,
    HANDOVER
  }

  /** A single departure from the steady policy. */
  public enum Event {
    /** Keeps all later certificates to itself. */
    HIDE_CERTIFICATES,
    /** Sends one update to a new subset of the participants. */
    PARTIAL_UPDATE,
    /** Sends a child of its head in the pending epoch to a subset, once there is such an epoch. */
    PREMATURE_UPDATE,
    /** Fills channels with credits that are refunded, up to every size limit. */
    BULK_TRANSFERS,
    STOP,
    /** Continues with a second history for a subset of the participants. */
    FORK,
    /** Stops, and sends invalid children of its head to a subset until the epoch ends. */
    INVALID_UPDATES
  }

  /** A bulk costs as much time as tens of other seeds. */
  private static final int BULK_RATIO = 60;

  static LeadingPolicy drawPolicy(
      SplittableRandom random, boolean avoidsEvidence, double spanBlocks) {
    boolean isBulk = random.nextInt(BULK_RATIO) == 0;
    int paddingCount = random.nextInt(5) == 0 ? random.nextInt(20, 260) : 0;
    Set<Omission> omissions = EnumSet.noneOf(Omission.class);
    int omissionPercent = new int[] {0, 15, 40}[random.nextInt(3)];
    Arrays.stream(Omission.values())
        .filter(_ -> random.nextInt(100) < omissionPercent)
        .forEach(omissions::add);
    List<Event> events =
        Arrays.stream(Event.values())
            .filter(
                event ->
                    switch (event) {
                      case BULK_TRANSFERS -> isBulk;
                      case FORK -> !avoidsEvidence && random.nextInt(3) == 0;
                      case INVALID_UPDATES -> !avoidsEvidence && random.nextInt(3) != 0;
                      default -> !isBulk && random.nextInt(5) == 0;
                    })
            .toList();
    return new LeadingPolicy(
        random.nextInt(8) == 0
            ? EventLoop.convertBlocksToMicros(random.nextDouble(0.5, 2))
            : Strategy.drawMicros(random, 0.02, 0.5),
        random.nextInt(5) == 0 ? random.nextInt(2, 80) : 0,
        paddingCount,
        random.nextBoolean()
            ? Math.max(1, paddingCount)
            : random.nextInt(4) == 0 ? random.nextInt(2, 80) : 1,
        random.nextInt(8) == 0 ? random.nextInt(1, 6) : 0,
        random.nextInt(8) == 0
            ? (random.nextInt(4) == 0 ? -1 : 1) * Strategy.drawMicros(random, 1, 1000) / 1000
            : 0,
        random.nextInt(5) == 0 ? Audience.drawAudience(random) : Audience.EVERYONE,
        omissions,
        random.nextBoolean(),
        events,
        Strategy.drawMicros(random, 0.01, spanBlocks / 2));
  }
}
