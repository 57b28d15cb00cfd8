package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemberLagsTest {
  private final MemberLags lags = new MemberLags();

  MemberLagsTest() {
    for (int height = 1; height <= 3; height++) {
      lags.onProposed(height, height * 100_000L);
    }
  }

  private long getMaxLagMicros(long nowMicros) {
    return lags.getMaxLagMicros(nowMicros, _ -> true);
  }

  @Test
  void countsALagThatTwoSignaturesShowUntilItExpires() {
    lags.onAttested(1, 1, 600_000);
    assertThat(getMaxLagMicros(600_000)).isZero();
    lags.onAttested(1, 2, 900_000);
    assertThat(getMaxLagMicros(900_000)).isEqualTo(500_000);
    assertThat(lags.getMaxLagMicros(900_000, member -> member != 1)).isZero();
    assertThat(getMaxLagMicros(2_900_000)).isZero();
  }

  @Test
  void ignoresRepeatsAndHeightsThatWereNotProposed() {
    lags.onAttested(1, 1, 150_000);
    lags.onAttested(1, 2, 250_000);
    lags.onAttested(1, 2, 900_000);
    lags.onAttested(1, 2, 950_000);
    lags.onAttested(1, 4, 990_000);
    assertThat(getMaxLagMicros(1_000_000)).isEqualTo(50_000);
  }
}
