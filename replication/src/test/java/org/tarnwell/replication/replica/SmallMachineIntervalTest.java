package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallMachineIntervalTest {
  private static final long LATENCY_MICROS = 60_000;

  private final SmallMachineInterval interval = new SmallMachineInterval();

  @ParameterizedTest
  @CsvSource({
    "5, 1, 0, 0",
    "10, 1, 0, 30000",
    "20, 1, 0, 90000",
    "100, 1, 0, 90000",
    "20, 2, 0, 30000",
    "40, 8, 0, 0",
    "20, 1, 32, 45000",
    "20, 1, 64, 0",
    "20, 1, 4096, 0",
    "-2147483648, -1, 0, 0"
  })
  void intervalGrowsWithLoadPerCoreAndShrinksWithEntries(
      int loadPercent, int coreCount, int entryCount, long expectedMicros) {
    interval.addLoad(loadPercent, coreCount);
    assertThat(interval.computeMicros(entryCount, LATENCY_MICROS)).isEqualTo(expectedMicros);
  }

  @Test
  void highestLoadPerCoreAppliesUntilLoadsAreCleared() {
    interval.addLoad(20, 1);
    interval.addLoad(40, 8);
    assertThat(interval.computeMicros(0, LATENCY_MICROS)).isEqualTo(90_000);
    interval.clearLoads();
    assertThat(interval.computeMicros(0, LATENCY_MICROS)).isZero();
  }

  @Test
  void falseClaimsAndSlowVotesDelayByBoundedTime() {
    interval.addLoad(Integer.MAX_VALUE, 0);
    assertThat(interval.computeMicros(0, 10_000_000)).isEqualTo(100_000);
  }
}
