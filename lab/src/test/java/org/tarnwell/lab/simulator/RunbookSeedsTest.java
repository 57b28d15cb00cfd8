package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunbookSeedsTest {
  private static final int SEED_COUNT = 30;

  @Test
  void randomRecoveriesLoseOnlyWhatNoRunningNodeHolds() throws InterruptedException {
    SeedRunner.Summary summary =
        new SeedRunner(SeedKind.RUNBOOK, 5, _ -> {}).runSeeds(1, SEED_COUNT, 2);

    assertThat(summary.failures()).isEmpty();
    // The other points are too rare for so few seeds.
    assertThat(summary.coveragePoints())
        .extractingByKeys(
            "STORE_SALVAGED", "DECLARED_WITHOUT_FORCE", "BASE_LOWERED", "PAYMENT_VOIDED")
        .doesNotContain(0);
  }

  @Test
  void selectionSurvivesASnapshotAboveItsFloor() throws InterruptedException {
    assertThat(new SeedRunner(SeedKind.RUNBOOK, 1, _ -> {}).runSeeds(51_005_735, 1, 1).failures())
        .isEmpty();
  }

  @Test
  void baseThatIsLoweredBesideAFrozenPeerKeepsTheirChannelOpen() throws InterruptedException {
    assertThat(new SeedRunner(SeedKind.RUNBOOK, 1, _ -> {}).runSeeds(51_001_511, 1, 1).failures())
        .isEmpty();
  }
}
