package org.tarnwell.replication.detection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.replication.detection.DetectorFixture.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTimerTest {
  private DetectorFixture fixture = new DetectorFixture(10 * SECOND);
  private int epoch = 1;
  private int view;
  private boolean isFrozen;
  private boolean isCommitting = true;
  private boolean hasWork;
  private long workMicros;
  private long headHeight;
  private long certifiedHeight;
  private long chainHeight;
  private int blocksPerTick = 1;

  private void runSeconds(int secondCount) {
    long tickMicros = fixture.timeouts.getTickMicros();
    for (long count = secondCount * SECOND / tickMicros; count > 0; count--) {
      fixture.runFor(tickMicros, () -> {});
      if (isCommitting) {
        headHeight++;
        certifiedHeight++;
        fixture.progress.onCommitted(epoch);
      }
      chainHeight += blocksPerTick;
      fixture.progress.onTick(
          new ProgressTimer.Observation(
              epoch,
              view,
              true,
              isFrozen,
              headHeight,
              certifiedHeight,
              headHeight == certifiedHeight,
              chainHeight,
              fixture.timeouts.getBlocksMicros(1)),
          elapsedMicros -> hasWork ? workMicros += elapsedMicros : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,4,12", "2,4,12", "10,10,20"})
  void waitingWorkLeadsToASuspicionAndThenAStall(
      int blockSeconds, int overdueSeconds, int stallSeconds) {
    fixture = new DetectorFixture(blockSeconds * SECOND);
    hasWork = true;
    runSeconds(overdueSeconds);
    assertThat(fixture.progress.isWorkNeglected()).isFalse();
    runSeconds(1);
    assertThat(fixture.progress.isWorkNeglected()).isTrue();
    runSeconds(stallSeconds - overdueSeconds - 2);
    assertThat(fixture.progress.isStalled()).isFalse();
    runSeconds(1);
    assertThat(fixture.progress.isStalled()).isTrue();
  }

  @Test
  void neitherViewsNorRotationsPostponeTheStall() {
    hasWork = true;
    for (int second = 0; second < 20; second++) {
      view++;
      epoch += second % 2;
      runSeconds(1);
      assertThat(fixture.progress.isWorkNeglected()).isFalse();
    }
    assertThat(fixture.progress.isStalled()).isTrue();
  }

  @Test
  void epochAfterAFreezeGetsAWholeStallTimeout() {
    hasWork = true;
    runSeconds(20);
    isFrozen = true;
    runSeconds(10);
    isFrozen = false;
    epoch++;
    runSeconds(9);
    assertThat(fixture.progress.isStalled()).isFalse();
    runSeconds(1);
    assertThat(fixture.progress.isStalled()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,false"})
  void workWaitsInANewEpochUnlessItsFirstUpdateLacksVotes(int uncommittedCount, boolean expected) {
    hasWork = true;
    runSeconds(8);
    epoch++;
    isCommitting = false;
    headHeight += uncommittedCount;
    runSeconds(4);
    assertThat(fixture.progress.isWorkNeglected()).isEqualTo(expected);
  }

  @Test
  void oldUncommittedUpdateIsAStallAlthoughEarlierOnesCommit() {
    headHeight = 30;
    runSeconds(10);
    assertThat(fixture.progress.isStalled()).isFalse();
    runSeconds(1);
    assertThat(fixture.progress.isStalled()).isTrue();
    assertThat(fixture.progress.isLeaderIdle()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,false"})
  void leaderIsIdleOnlyIfNoUpdateLacksVotes(int uncommittedCount, boolean expected) {
    runSeconds(1);
    isCommitting = false;
    headHeight += uncommittedCount;
    runSeconds(7);
    assertThat(fixture.progress.isLeaderIdle()).isEqualTo(expected);
  }

  @Test
  void nothingIsAStallWhileTheChainIsDown() {
    runSeconds(1);
    isCommitting = false;
    blocksPerTick = 0;
    runSeconds(60);
    assertThat(fixture.progress.isStalled()).isFalse();
    blocksPerTick = 1;
    runSeconds(1);
    assertThat(fixture.progress.isStalled()).isTrue();
  }
}
