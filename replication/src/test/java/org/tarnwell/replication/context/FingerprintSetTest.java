package org.tarnwell.replication.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FingerprintSetTest {
  private final FingerprintSet set = new FingerprintSet();

  private static LongStream drawValues(long seed, int count) {
    return new SplittableRandom(seed).longs(count);
  }

  @Test
  void keepsNearlyAllValuesWhileItGrowsAndContainsNoOther() {
    drawValues(1, 100_000).forEach(set::addValue);

    assertThat(drawValues(1, 100_000).filter(set::containsValue).count()).isGreaterThan(98_000);
    assertThat(drawValues(2, 100_000).filter(set::containsValue).count()).isZero();
    assertThat(set.containsValue(0)).isFalse();
  }

  @Test
  void floodEvictsOldValuesAndLeavesRoomForNewOnes() {
    int floodCount = 3 * FingerprintSet.MAX_SLOTS;
    drawValues(1, floodCount).forEach(set::addValue);

    assertThat(drawValues(1, floodCount).filter(set::containsValue).count())
        .isLessThanOrEqualTo(FingerprintSet.MAX_SLOTS);
    assertThat(set.addValue(7)).isTrue();
    assertThat(set.addValue(7)).isFalse();
  }
}
