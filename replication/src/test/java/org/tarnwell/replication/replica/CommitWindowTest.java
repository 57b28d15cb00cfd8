package org.tarnwell.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with unlimited work, and a quorum that executes updates in order at a fixed rate. */
class CommitWindowTest {
  private static final long ROUND_TRIP_MICROS = 40_000;
  private static final long SECOND_MICROS = 1_000_000;

  private record Commit(long height, long proposedAtMicros, long certifiedAtMicros, int count) {}

  private record Throughput(double itemsPerSecond, long maxDelayMicros) {}

  private final CommitWindow window = new CommitWindow();
  private final Deque<Commit> uncommitted = new ArrayDeque<>();
  private long nowMicros;
  private long busyUntilMicros;
  private long height;

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 500, 2000})
  void saturatedQuorumStaysBusyWithABoundedDelay(int itemMicros) {
    commitUpdate(1, ROUND_TRIP_MICROS);
    runSaturated(100, itemMicros, () -> 0);
    Throughput throughput = runSaturated(100, itemMicros, () -> 0);
    assertThat(throughput.itemsPerSecond() * itemMicros).isGreaterThan(0.95 * SECOND_MICROS);
    assertThat(throughput.maxDelayMicros()).isLessThan(itemMicros <= 100 ? 450_000 : SECOND_MICROS);
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, 400_000, 700_000})
  void constantDelayLeavesTheThroughput(long delayMicros) {
    commitUpdate(1, ROUND_TRIP_MICROS);
    runSaturated(20, 100, () -> 0);
    runSaturated(15, 100, () -> delayMicros);
    assertThat(runSaturated(20, 100, () -> delayMicros).itemsPerSecond()).isGreaterThan(8000);
  }

  @Test
  void randomDelayLeavesMostOfTheThroughput() {
    SplittableRandom random = new SplittableRandom(1);
    commitUpdate(1, ROUND_TRIP_MICROS);
    runSaturated(20, 100, () -> 0);
    assertThat(runSaturated(100, 100, () -> random.nextLong(400_000)).itemsPerSecond())
        .isGreaterThan(7500);
  }

  @Test
  void slowExecutionLimitsAWindowThatNoDelayHasShrunk() {
    window.setExecutionCost(5_000_000);
    commitUpdate(1, 0);
    assertThat(window.getSize()).isEqualTo(60);
  }

  @Test
  void oneSlowFirstExecutionLimitsTheWindowOnlyUntilTheNext() {
    window.setExecutionCost(50_000_000);
    commitUpdate(1, 100_000);
    assertThat(window.getSize()).isEqualTo(CommitWindow.MIN_SIZE);
    window.setExecutionCost(50_000);
    assertThat(window.getSize()).isEqualTo(6000);
  }

  @Test
  void shrunkWindowIgnoresARisingLimitAndRecoversWithOneFastCommit() {
    commitUpdate(10, 0);
    commitUpdate(10, 1_500_000);
    commitUpdate(10, 1_500_000);
    commitUpdate(10, 1_500_000);
    window.setExecutionCost(1000);
    assertThat(window.getSize()).isBetween(100, 150);
    commitUpdate(100, 20_000);
    assertThat(window.getSize()).isGreaterThan(800);
  }

  @Test
  void onePauseOfAMemberKeepsTheWindow() {
    commitUpdate(10, ROUND_TRIP_MICROS);
    int size = window.getSize();
    for (int index = 1; index <= 12; index++) {
      window.onProposed(height + index, 10, 0, nowMicros + index * 100_000);
    }
    for (int index = 1; index <= 12; index++) {
      window.onCertified(height + index, nowMicros + 5 * SECOND_MICROS);
    }
    assertThat(window.getSize()).isEqualTo(size);
  }

  @Test
  void delayThatOtherLedgersCauseLeavesRoomForHundredsOfItems() {
    commitUpdate(10, 0);
    for (int index = 0; index < 100; index++) {
      commitUpdate(10, 350_000);
      assertThat(window.getSize()).isGreaterThan(500);
    }
  }

  @Test
  void inflowFallsFromAboveTheRateToZeroAsTheBacklogGrows() {
    window.setExecutionCost(100_000);
    assertThat(window.computeInflowRate(0)).isCloseTo(15_000, within(10.0));
    assertThat(window.computeInflowRate(3000)).isZero();
    window.onProposed(1, 500, 3000, 0);
    assertThat(window.computeInflowRate(0)).isCloseTo(10_000, within(10.0));
    window.onProposed(2, 0, 6000, 0);
    assertThat(window.computeInflowRate(0)).isZero();
  }

  @Test
  void oneLargeDeliveryLeavesRoomForFurtherUpdates() {
    window.onProposed(1, 0, 2 * window.getSize(), 0);
    window.onProposed(2, 0, 1, 0);
    assertThat(window.isFull()).isFalse();
    window.onProposed(3, 0, 1, 0);
    assertThat(window.isFull()).isTrue();
  }

  @Test
  void noUpdateOverlapsAFullWindowAfterACommitOfSeconds() {
    commitUpdate(1, 2 * SECOND_MICROS);
    window.onProposed(2, 0, window.getSize(), nowMicros);
    assertThat(window.isFull()).isTrue();
  }

  @Test
  void creditsLeaveRoomForSomeRequests() {
    window.setExecutionCost(100_000);
    assertThat(window.getRequestLimit(1_000_000)).isEqualTo(window.getRequestLimit(0) / 4);
  }

  private void commitUpdate(int count, long latencyMicros) {
    window.onProposed(++height, count, 0, nowMicros);
    nowMicros += latencyMicros;
    window.onCertified(height, nowMicros);
  }

  /** extraDelay adds to each commit's latency, and occupies no machine. */
  private Throughput runSaturated(int seconds, int itemMicros, LongSupplier extraDelay) {
    long startMicros = nowMicros;
    long itemCount = 0;
    long maxDelayMicros = 0;
    while (nowMicros < startMicros + seconds * SECOND_MICROS) {
      while (!window.isFull() && uncommitted.size() < LeaderSession.MAX_UPDATES_IN_FLIGHT) {
        int count = window.getRequestLimit(0);
        window.onProposed(++height, count, 0, nowMicros);
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + (long) count * itemMicros;
        long certifiedAtMicros = busyUntilMicros + ROUND_TRIP_MICROS + extraDelay.getAsLong();
        uncommitted.add(new Commit(height, nowMicros, certifiedAtMicros, count));
      }
      Commit commit = uncommitted.remove();
      nowMicros = Math.max(nowMicros, commit.certifiedAtMicros());
      window.onCertified(commit.height(), nowMicros);
      itemCount += commit.count();
      maxDelayMicros =
          Math.max(maxDelayMicros, nowMicros - commit.proposedAtMicros() - ROUND_TRIP_MICROS);
    }
    return new Throughput(1e6 * itemCount / (nowMicros - startMicros), maxDelayMicros);
  }
}
