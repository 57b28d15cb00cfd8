package org.tarnwell.server.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockClockTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void slewsThroughAStepOfTheWallClockAndBack() {
    BlockClock clock = new BlockClock();
    assertThat(clock.createTimestamp(HOUR_MILLIS, 0)).isEqualTo(HOUR_MILLIS);
    assertThat(clock.createTimestamp(5 * HOUR_MILLIS, 10_000)).isEqualTo(HOUR_MILLIS + 11_000);
    assertThat(clock.createTimestamp(0, 20_000)).isEqualTo(HOUR_MILLIS + 20_000);
    assertThat(clock.createTimestamp(HOUR_MILLIS + 30_007, 30_000)).isEqualTo(HOUR_MILLIS + 30_007);
  }

  @Test
  void startsNoEarlierThanTheStoredTip() {
    BlockClock clock = new BlockClock();
    clock.recordTimestamp(2 * HOUR_MILLIS);
    assertThat(clock.createTimestamp(HOUR_MILLIS, 0)).isEqualTo(2 * HOUR_MILLIS);
  }
}
