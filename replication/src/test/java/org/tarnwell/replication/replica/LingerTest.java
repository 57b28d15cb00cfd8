package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
  private static final long LATENCY_MICROS = 40_000;

  private final Linger linger = new Linger();

  @Test
  void idleQuorumDelaysNeitherEntriesNorReads() {
    linger.setLoadPercent(25);
    assertThat(linger.updateDueMicros(1000, 0, LATENCY_MICROS)).isEqualTo(1000);
    assertThat(linger.updateDueMicros(1000, 1, LATENCY_MICROS)).isEqualTo(1000);
  }

  @Test
  void delayCountsFromFirstEntryAndShrinksWithFurtherEntries() {
    linger.setLoadPercent(53);
    assertThat(linger.updateDueMicros(1000, 1, LATENCY_MICROS)).isEqualTo(41_000);
    assertThat(linger.updateDueMicros(9000, 9, LATENCY_MICROS)).isEqualTo(21_000);
    linger.onProposed();
    assertThat(linger.hasEntry()).isFalse();
    assertThat(linger.updateDueMicros(50_000, 1, LATENCY_MICROS)).isEqualTo(90_000);
  }

  @Test
  void readWaitsLongerButDelaysNoEntry() {
    linger.setLoadPercent(39);
    assertThat(linger.updateDueMicros(0, 0, LATENCY_MICROS)).isEqualTo(80_000);
    assertThat(linger.updateDueMicros(10_000, 1, LATENCY_MICROS)).isEqualTo(30_000);
  }

  @Test
  void lateEntryDelaysNoRead() {
    linger.setLoadPercent(39);
    assertThat(linger.updateDueMicros(0, 0, LATENCY_MICROS)).isEqualTo(80_000);
    assertThat(linger.updateDueMicros(75_000, 1, LATENCY_MICROS)).isEqualTo(80_000);
  }

  @Test
  void falseLoadAndSlowVotesDelayByBoundedTime() {
    linger.setLoadPercent(Integer.MAX_VALUE);
    assertThat(linger.updateDueMicros(0, 0, 10_000_000)).isEqualTo(120_000);
    assertThat(linger.updateDueMicros(0, 1, 10_000_000)).isEqualTo(120_000);
  }
}
