package org.tarnwell.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.tarnwell.replication.message.PeerMessage.ChannelRate;

/** A destination with 700 sources, which obey their limits, and 25 updates a second. */
class SourceRatesTest {
  private static final int SOURCE_COUNT = 700;
  private static final int UPDATES_PER_SECOND = 25;

  private final Map<Integer, Integer> limits = new HashMap<>();
  private final double[] unsentCounts = new double[SOURCE_COUNT];
  private int messageCount;
  private long nowMicros;
  private final SourceRates rates =
      new SourceRates(
          (source, rate) -> {
            limits.put(source, rate);
            messageCount++;
          });

  @Test
  void noLimitIsSentWithoutCongestion() {
    runSeconds(3, false, 1000, _ -> 100);
    assertThat(messageCount).isZero();
  }

  @Test
  void onlyTheLargestSourcesAreLimitedAndTheInflowIsTheTarget() {
    IntUnaryOperator demand = source -> 7000 / (source + 1);
    runSeconds(4, true, 30_000, demand);
    messageCount = 0;

    assertThat(runSeconds(5, true, 30_000, demand)).isBetween(27_000.0, 33_000.0);
    assertThat(limits.values().stream().filter(rate -> rate != ChannelRate.UNLIMITED))
        .hasSizeLessThan(60);
    assertThat(messageCount).isLessThan(5 * 60);
  }

  @Test
  void equalSourcesGetEqualSharesInAboutOneMessageASecond() {
    runSeconds(4, true, 21_000, _ -> 100);
    messageCount = 0;

    assertThat(runSeconds(5, true, 21_000, _ -> 100)).isBetween(19_000.0, 23_000.0);
    assertThat(limits.values()).hasSize(SOURCE_COUNT).allMatch(rate -> Math.abs(rate - 30) <= 3);
    assertThat(messageCount).isBetween(3 * SOURCE_COUNT, 5 * SOURCE_COUNT);
  }

  @Test
  void limitsEndOnceTheDemandHasFallen() {
    runSeconds(2, true, 21_000, _ -> 100);
    runSeconds(4, false, 30_000, _ -> 5);
    assertThat(limits.values()).hasSize(SOURCE_COUNT).containsOnly(ChannelRate.UNLIMITED);
  }

  /** Returns the inflow per second. */
  private double runSeconds(
      int seconds, boolean isCongested, int totalRate, IntUnaryOperator demand) {
    long arrivalCount = 0;
    for (int update = 0; update < seconds * UPDATES_PER_SECOND; update++) {
      for (int source = 0; source < SOURCE_COUNT; source++) {
        int rate = Math.min(demand.applyAsInt(source), limits.getOrDefault(source, 1 << 30));
        unsentCounts[source] += (double) rate / UPDATES_PER_SECOND;
        int count = (int) unsentCounts[source];
        unsentCounts[source] -= count;
        arrivalCount += count;
        rates.recordArrivals(source, count);
      }
      nowMicros += 1_000_000 / UPDATES_PER_SECOND;
      rates.updateRates(nowMicros, isCongested, totalRate);
    }
    return (double) arrivalCount / seconds;
  }
}
