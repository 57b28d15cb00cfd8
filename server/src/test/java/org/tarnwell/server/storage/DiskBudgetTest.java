package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.server.config.ResourceLimits;

/** The levels and the forecast that follow from a store's size and its disk's free space. */
class DiskBudgetTest {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;

  @Test
  void backfillPausesFirstAndOwnLedgersLast() {
    DiskBudget budget = DiskBudget.computeBudget(ResourceLimits.DEFAULTS, 1000 * GIB, 200 * GIB, 0);

    assertThat(budget.selectLevel(101 * GIB, DiskLevel.NORMAL)).isEqualTo(DiskLevel.NORMAL);
    assertThat(budget.selectLevel(100 * GIB, DiskLevel.NORMAL))
        .isEqualTo(DiskLevel.BACKFILL_PAUSED);
    assertThat(budget.selectLevel(50 * GIB, DiskLevel.NORMAL)).isEqualTo(DiskLevel.SEATS_PAUSED);
    assertThat(budget.selectLevel(288 * MIB, DiskLevel.NORMAL)).isEqualTo(DiskLevel.SEATS_PAUSED);
    assertThat(budget.selectLevel(287 * MIB, DiskLevel.NORMAL)).isEqualTo(DiskLevel.FULL);
  }

  @Test
  void levelEndsOnlyWithHalfAReserveMore() {
    DiskBudget budget = new DiskBudget(100, 1000, 1000);

    assertThat(budget.selectLevel(1599, DiskLevel.SEATS_PAUSED)).isEqualTo(DiskLevel.SEATS_PAUSED);
    assertThat(budget.selectLevel(1600, DiskLevel.SEATS_PAUSED))
        .isEqualTo(DiskLevel.BACKFILL_PAUSED);
    assertThat(budget.selectLevel(2600, DiskLevel.FULL)).isEqualTo(DiskLevel.NORMAL);
  }

  @Test
  void forecastUsesTheGrowthOfTheLastDay() {
    GrowthRate growth = new GrowthRate();
    long hourNanos = Duration.ofHours(1).toNanos();
    assertThat(growth.estimateSeconds(0, 0, GIB)).isNull();
    for (int hour = 1; hour < 48; hour++) {
      growth.addSample(hour * hourNanos, 100 * GIB + hour * MIB);
    }

    assertThat(growth.estimateSeconds(48 * hourNanos, 100 * GIB + 48 * MIB, 10 * MIB))
        .isEqualTo(Duration.ofHours(10).toSeconds());
    assertThat(growth.estimateSeconds(49 * hourNanos, GIB, 10 * MIB)).isNull();
  }
}
