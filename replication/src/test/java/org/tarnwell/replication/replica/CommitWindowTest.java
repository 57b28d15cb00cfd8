package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with unlimited work, and a quorum that executes updates in order at a fixed rate. */
class CommitWindowTest {
  private static final long ROUND_TRIP_MICROS = 40_000;

  private record Commit(long height, long proposedAtMicros, long certifiedAtMicros, int count) {}

  private final CommitWindow window = new CommitWindow();

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 500, 2000})
  void saturatedQuorumStaysBusyWithABoundedDelay(int itemMicros) {
    Deque<Commit> uncommitted = new ArrayDeque<>();
    long nowMicros = 0;
    long busyUntilMicros = 0;
    long height = 0;
    long itemCount = 0;
    long maxDelayMicros = 0;
    while (nowMicros < 200_000_000) {
      while (!window.isFull() && uncommitted.size() < 12) {
        int count = window.getRequestLimit(0);
        window.onProposed(++height, count);
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + (long) count * itemMicros;
        uncommitted.add(new Commit(height, nowMicros, busyUntilMicros + ROUND_TRIP_MICROS, count));
      }
      Commit commit = uncommitted.remove();
      nowMicros = commit.certifiedAtMicros();
      long delayMicros = nowMicros - commit.proposedAtMicros() - ROUND_TRIP_MICROS;
      window.onCertified(commit.height(), delayMicros);
      if (nowMicros > 100_000_000) {
        itemCount += commit.count();
        maxDelayMicros = Math.max(maxDelayMicros, delayMicros);
      }
    }
    assertThat(itemCount * itemMicros).isGreaterThan(95_000_000);
    assertThat(maxDelayMicros).isLessThan(itemMicros <= 100 ? 300_000 : 1_000_000);
  }

  @Test
  void slowExecutionLimitsAWindowThatNoDelayHasShrunk() {
    window.setExecutionCost(5_000_000);
    window.onProposed(1, 1);
    window.onCertified(1, 0);
    assertThat(window.getSize()).isEqualTo(60);
  }

  @Test
  void oneSlowFirstExecutionLimitsTheWindowOnlyUntilTheNext() {
    window.setExecutionCost(50_000_000);
    window.onProposed(1, 1);
    window.onCertified(1, 100_000);
    assertThat(window.getSize()).isEqualTo(CommitWindow.MIN_SIZE);
    window.setExecutionCost(50_000);
    assertThat(window.getSize()).isEqualTo(6000);
  }

  @Test
  void shrunkWindowIgnoresARisingLimitAndRecoversWithOneFastCommit() {
    for (int height = 1; height <= 2; height++) {
      window.onProposed(height, 10);
      window.onCertified(height, 1_500_000);
    }
    window.setExecutionCost(1000);
    assertThat(window.getSize()).isEqualTo(102);
    window.onProposed(3, 102);
    window.onCertified(3, 20_000);
    assertThat(window.getSize()).isBetween(800, 1024);
  }

  @Test
  void onePauseOfAMemberKeepsTheWindow() {
    for (int height = 1; height <= 12; height++) {
      window.onProposed(height, 10);
    }
    for (int height = 1; height <= 12; height++) {
      window.onCertified(height, 5_000_000);
    }
    assertThat(window.getSize()).isEqualTo(CommitWindow.MAX_SIZE);
  }

  @Test
  void delayThatOtherLedgersCauseLeavesRoomForHundredsOfItems() {
    for (int height = 1; height <= 100; height++) {
      window.onProposed(height, 10);
      window.onCertified(height, 300_000);
    }
    assertThat(window.getSize()).isBetween(500, 600);
  }

  @Test
  void sourcesPauseOnlyForCreditsThatTakeLong() {
    window.setExecutionCost(100_000);
    assertThat(window.computePauseMicros(1400)).isZero();
    assertThat(window.computePauseMicros(3000)).isEqualTo(600_000);
  }

  @Test
  void creditsLeaveRoomForSomeRequests() {
    assertThat(window.getRequestLimit(1_000_000)).isEqualTo(window.getRequestLimit(0) / 4);
  }
}
