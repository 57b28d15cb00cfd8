package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingerTest {
  private static final long LATENCY_MICROS = 40_000;

  private final Linger linger = new Linger();

  @Test
  void idleQuorumDelaysNeitherEntriesNorReads() {
    linger.addLoad(25, 8);
    assertThat(linger.updateDueMicros(1000, 0, LATENCY_MICROS)).isEqualTo(1000);
    assertThat(linger.updateDueMicros(1000, 1, LATENCY_MICROS)).isEqualTo(1000);
  }

  @Test
  void delayCountsFromFirstEntryAndShrinksWithFurtherEntries() {
    linger.addLoad(53, 8);
    assertThat(linger.updateDueMicros(1000, 1, LATENCY_MICROS)).isEqualTo(41_000);
    assertThat(linger.updateDueMicros(9000, 9, LATENCY_MICROS)).isEqualTo(21_000);
    linger.onProposed();
    assertThat(linger.hasEntry()).isFalse();
    assertThat(linger.updateDueMicros(50_000, 1, LATENCY_MICROS)).isEqualTo(90_000);
  }

  @Test
  void readWaitsLongerButDelaysNoEntry() {
    linger.addLoad(39, 8);
    assertThat(linger.updateDueMicros(0, 0, LATENCY_MICROS)).isEqualTo(80_000);
    assertThat(linger.updateDueMicros(10_000, 1, LATENCY_MICROS)).isEqualTo(30_000);
  }

  @Test
  void lateEntryDelaysNoRead() {
    linger.addLoad(39, 8);
    assertThat(linger.updateDueMicros(0, 0, LATENCY_MICROS)).isEqualTo(80_000);
    assertThat(linger.updateDueMicros(75_000, 1, LATENCY_MICROS)).isEqualTo(80_000);
  }

  @ParameterizedTest
  @CsvSource({
    "6, 1, 0, 0",
    "10, 1, 20000, 40000",
    "14, 1, 40000, 80000",
    "53, 1, 40000, 80000",
    "81, 1, 80000, 80000",
    "13, 2, 0, 0",
    "20, 2, 20000, 40000",
    "25, 4, 0, 0",
    "14, 0, 40000, 80000",
    "-2147483648, -1, 0, 0"
  })
  void smallMachineDelaysUpdatesAtLowerLoad(
      int loadPercent, int coreCount, long expectedEntryMicros, long expectedReadMicros) {
    linger.addLoad(loadPercent, coreCount);
    assertThat(linger.updateDueMicros(0, 0, LATENCY_MICROS)).isEqualTo(expectedReadMicros);
    assertThat(linger.updateDueMicros(0, 1, LATENCY_MICROS)).isEqualTo(expectedEntryMicros);
  }

  @Test
  void longestDelayOfAnyParticipantAppliesUntilLoadsAreCleared() {
    linger.addLoad(14, 1);
    linger.addLoad(25, 8);
    assertThat(linger.updateDueMicros(0, 1, LATENCY_MICROS)).isEqualTo(40_000);
    linger.clearLoads();
    assertThat(linger.updateDueMicros(0, 1, LATENCY_MICROS)).isZero();
  }

  @Test
  void falseLoadAndSlowVotesDelayByBoundedTime() {
    linger.addLoad(Integer.MAX_VALUE, 8);
    assertThat(linger.updateDueMicros(0, 0, 10_000_000)).isEqualTo(120_000);
    assertThat(linger.updateDueMicros(0, 1, 10_000_000)).isEqualTo(120_000);
  }
}
