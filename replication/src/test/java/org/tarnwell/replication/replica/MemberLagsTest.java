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

  private long getLagMicros(long nowMicros) {
    return lags.getLagMicros(1, nowMicros);
  }

  @Test
  void countsALagThatTwoSignaturesShowUntilItExpires() {
    lags.onAttested(1, 1, 600_000);
    assertThat(getLagMicros(600_000)).isZero();
    lags.onAttested(1, 2, 900_000);
    assertThat(getLagMicros(900_000)).isEqualTo(500_000);
    assertThat(lags.getLagMicros(2, 900_000)).isZero();
    assertThat(getLagMicros(2_900_000)).isZero();
  }

  @Test
  void ignoresAMemberThatCatchesUpAfterAnOutage() {
    for (int height = 4; height <= 300; height++) {
      lags.onProposed(height, height * 100_000L);
    }
    lags.onAttested(1, 1, 30_000_000);
    lags.onAttested(1, 2, 30_000_000);
    assertThat(getLagMicros(30_000_000)).isZero();
  }

  @Test
  void ignoresRepeatsAndHeightsThatWereNotProposed() {
    lags.onAttested(1, 1, 150_000);
    lags.onAttested(1, 2, 250_000);
    lags.onAttested(1, 2, 900_000);
    lags.onAttested(1, 2, 950_000);
    lags.onAttested(1, 4, 990_000);
    assertThat(getLagMicros(1_000_000)).isEqualTo(50_000);
  }
}
