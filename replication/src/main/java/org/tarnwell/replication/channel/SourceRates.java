package org.tarnwell.replication.channel;

import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.replication.message.PeerMessage.ChannelRate;

/**
 * Divides the inflow that a destination can commit among its sources, max-min fairly. Only sources
 * near their share get a limit, so the small ones cost no message (journal/flow-control.md).
 */
public final class SourceRates {
  /** Sends a source's leader its limit, or {@link ChannelRate#UNLIMITED}. */
  public interface Sender {
    void sendRate(int source, int debitsPerSecond);
  }

  /** A source gets one message in this time, unless its limit falls by half. */
  static final long PERIOD_MICROS = 200_000;

  private static final long MIN_INTERVAL_MICROS = 10_000;

  /** Arrivals are averaged over this time, since a source sends once per commit. */
  private static final double TIME_CONSTANT_MICROS = 400_000;

  /** A source that has stayed below half of its share for this long has no backlog left. */
  static final long RELEASE_MICROS = 2_000_000;

  /** An unchanged limit is repeated this often, since it expires and a leader may change. */
  private static final long REPEAT_MICROS = ChannelRate.LIFETIME_MICROS / 4;

  /** A limit that changes by less than this fraction counts as unchanged. */
  private static final double MIN_CHANGE = 0.1;

  private static final double IDLE_RATE = 0.1;

  private static final class Source {
    int arrivalCount;
    double arrivalRate;
    int sentRate = ChannelRate.UNLIMITED;
    long sentAtMicros;
    long limitedUntilMicros = Long.MIN_VALUE;

    boolean isIdle() {
      return sentRate == ChannelRate.UNLIMITED && arrivalRate < IDLE_RATE;
    }

    boolean needsMessage(int rate, long nowMicros) {
      long ageMicros = nowMicros - sentAtMicros;
      return rate < sentRate / 2
          || (ageMicros >= PERIOD_MICROS && Math.abs(rate - sentRate) > MIN_CHANGE * sentRate)
          || (ageMicros >= REPEAT_MICROS && sentRate != ChannelRate.UNLIMITED);
    }
  }

  private final Sender sender;
  private final Map<Integer, Source> sources = new TreeMap<>();
  private long updatedAtMicros;
  private int limitedCount;

  public SourceRates(Sender sender) {
    this.sender = sender;
  }

  void recordArrivals(int source, int messageCount) {
    sources.computeIfAbsent(source, _ -> new Source()).arrivalCount += messageCount;
  }

  /**
   * Limits the sources to totalRate messages per second, from the first call with isCongested until
   * none needs its share.
   */
  public void updateRates(long nowMicros, boolean isCongested, double totalRate) {
    long elapsedMicros = nowMicros - updatedAtMicros;
    if (elapsedMicros < (isCongested || limitedCount > 0 ? MIN_INTERVAL_MICROS : PERIOD_MICROS)) {
      return;
    }
    updatedAtMicros = nowMicros;
    double weight = -Math.expm1(-elapsedMicros / TIME_CONSTANT_MICROS);
    double latestRate = 0;
    double averageRate = 0;
    for (Source source : sources.values()) {
      latestRate += 1e6 * source.arrivalCount / Math.max(elapsedMicros, PERIOD_MICROS / 2);
      source.arrivalRate +=
          weight * (1e6 * source.arrivalCount / elapsedMicros - source.arrivalRate);
      source.arrivalCount = 0;
      averageRate += source.arrivalRate;
    }
    if (isCongested && limitedCount == 0 && latestRate > averageRate) {
      // The averages have yet to follow the burst that has caused the congestion.
      for (Source source : sources.values()) {
        source.arrivalRate *= latestRate / averageRate;
      }
    }
    sources.values().removeIf(Source::isIdle);
    if (isCongested || limitedCount > 0) {
      sendShare(nowMicros, computeShare(totalRate));
    }
  }

  /**
   * Returns the limit at which the sources' recent rates add up to totalRate. If they add up to
   * less, the limited sources divide the rest.
   */
  private double computeShare(double totalRate) {
    double[] rates =
        sources.values().stream().mapToDouble(source -> source.arrivalRate).sorted().toArray();
    double remainingRate = totalRate;
    double largestRate = 0;
    for (int index = 0; index < rates.length; index++) {
      double share = remainingRate / (rates.length - index);
      if (rates[index] >= share) {
        return share;
      }
      largestRate = rates[index];
      remainingRate -= largestRate;
    }
    return largestRate + remainingRate / Math.max(1, limitedCount);
  }

  private void sendShare(long nowMicros, double share) {
    limitedCount = 0;
    sources.forEach(
        (ledger, source) -> {
          if (source.arrivalRate > Math.max(share, ChannelRate.MIN_DEBITS_PER_SECOND) / 2) {
            source.limitedUntilMicros = nowMicros + RELEASE_MICROS;
          }
          boolean isLimited = source.limitedUntilMicros > nowMicros;
          int rate = isLimited ? (int) Math.ceil(share) : ChannelRate.UNLIMITED;
          if (source.needsMessage(rate, nowMicros)) {
            source.sentRate = rate;
            source.sentAtMicros = nowMicros;
            sender.sendRate(ledger, rate);
          }
          limitedCount += source.sentRate == ChannelRate.UNLIMITED ? 0 : 1;
        });
  }
}
