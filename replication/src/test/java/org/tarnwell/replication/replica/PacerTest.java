package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  @ParameterizedTest
  @CsvSource({
    "50, 7, 1000000, 0",
    "60, 3, 1000000, 17000",
    "70, 3, 1000000, 34000",
    "2147483647, 7, 1000000, 102000",
    "-2147483648, 7, 1000000, 0",
    "100, 7, 2000, 8000",
    "100, 7, 0, 0"
  })
  void saturatedIntervalNeedsBothLoadAndQueueing(
      int loadPercent, int memberCount, long queueingMicros, long expectedMicros) {
    assertThat(Pacer.computeSaturatedMicros(loadPercent, memberCount, queueingMicros))
        .isEqualTo(expectedMicros);
  }
}
