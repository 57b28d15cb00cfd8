package org.tarnwell.replication.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.Capacity;

class LoadPolicyTest {
  private static final long POLL_MICROS = 200_000;
  private static final double RATE = 1000;
  private static final Capacity QUEUED = new Capacity(true, 1, 70, 20_000, true);
  private static final Capacity DRAINED = new Capacity(true, 1, 100, 20_000, false);
  private static final Capacity LARGE = new Capacity(true, 4, 30, 20_000, false);

  private long hostMicros;
  private final RunClock clock = new RunClock(() -> hostMicros, POLL_MICROS);
  private final LoadPolicy policy = new LoadPolicy(clock);

  /** Polls for durationMicros, and returns whether any poll returned true. */
  private boolean pollFor(long durationMicros, BooleanSupplier poll) {
    for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += POLL_MICROS) {
      hostMicros += POLL_MICROS;
      clock.onTimer();
      if (poll.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private boolean pollTransfer(long durationMicros, Capacity own, Capacity successor) {
    return pollFor(durationMicros, () -> policy.pollTransfer(own, successor, RATE));
  }

  @Test
  void neitherABusyThreadNorABriefQueueMovesTheLead() {
    for (int round = 0; round < 10; round++) {
      assertThat(pollTransfer(10_000_000, DRAINED, LARGE)).isFalse();
      assertThat(pollTransfer(2_800_000, QUEUED, LARGE)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true,  1,  0, 20000, false, false",
    "true,  1, 30,  2000, false, false",
    "true,  2, 30, 20000, false, true",
    "true,  2, 50, 20000, false, false",
    "true,  2, 30, 40000, false, false",
    "true,  8, 70,     0, false, true",
    "false, 8,  0, 20000, false, false",
    "true,  8,  0, 20000, true,  false"
  })
  void lastingQueueMovesTheLeadOnlyToAClearlyLargerPeer(
      boolean isWarm,
      int coreCount,
      int loadPercent,
      int nanos,
      boolean hasQueue,
      boolean expected) {
    Capacity successor = new Capacity(isWarm, coreCount, loadPercent, nanos, hasQueue);
    assertThat(pollTransfer(60_000_000, QUEUED, successor)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false,1000,false", "true,2000,false", "true,1000,true", "false,400,true"})
  void leadReturnsIfTheTransferDidNotHelpOrTheLoadFell(
      boolean hasQueue, double rate, boolean expected) {
    assertThat(pollTransfer(3_000_000, QUEUED, LARGE)).isTrue();
    Capacity leader = hasQueue ? QUEUED : DRAINED;
    assertThat(pollFor(5_800_000, () -> policy.pollReturn(DRAINED, leader, rate))).isFalse();
    assertThat(pollFor(60_000_000, () -> policy.pollReturn(DRAINED, leader, rate)))
        .isEqualTo(expected);
  }

  @Test
  void transferThatDidNotHelpIsNotRepeatedSoon() {
    assertThat(pollTransfer(3_000_000, QUEUED, LARGE)).isTrue();
    assertThat(pollFor(6_000_000, () -> policy.pollReturn(DRAINED, QUEUED, RATE))).isTrue();
    policy.onLeadGained();
    assertThat(pollTransfer(LoadPolicy.FAILED_TRANSFER_MICROS - POLL_MICROS, QUEUED, LARGE))
        .isFalse();
    assertThat(pollTransfer(POLL_MICROS, QUEUED, LARGE)).isTrue();
  }
}
