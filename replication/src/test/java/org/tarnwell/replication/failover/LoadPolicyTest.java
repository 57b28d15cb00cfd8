package org.tarnwell.replication.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.Capacity;

class LoadPolicyTest {
  private static final long POLL_MICROS = 200_000;
  private static final double RATE = 1000;
  private static final Capacity QUEUED = new Capacity(true, 1, 70, 20_000, true, 0, 0);
  private static final Capacity DRAINED = new Capacity(true, 1, 100, 20_000, false, 0, 0);
  private static final Capacity LARGE = new Capacity(true, 4, 30, 20_000, false, 0, 0);

  private long hostMicros;
  private final RunClock clock = new RunClock(() -> hostMicros, POLL_MICROS, () -> 0);
  private final LoadPolicy policy = new LoadPolicy(clock);

  private static Capacity createStalling(int coreCount, int stallPercent, boolean isBusy) {
    return new Capacity(true, coreCount, 50, isBusy ? 20_000 : 0, false, stallPercent, 0);
  }

  private static LoadPolicy.Sample createSample(Capacity own, double rate, int memberStallPercent) {
    return new LoadPolicy.Sample(
        own, rate, own.stallPercent(), List.of(createStalling(1, memberStallPercent, true)));
  }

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
    LoadPolicy.Sample sample = createSample(own, own.isBusy() ? RATE : 10, 0);
    return pollFor(
        durationMicros, () -> policy.pollTransfer(sample, sample.isSlowerThan(successor)));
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
    Capacity successor = new Capacity(isWarm, coreCount, loadPercent, nanos, hasQueue, 0, 0);
    assertThat(pollTransfer(60_000_000, QUEUED, successor)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "true,  30, 10, 8, 10, true",
    "true,  29, 10, 8,  0, false",
    "true,  50, 40, 8,  0, false",
    "true,  50, 10, 8, 31, false",
    "true,  50, 10, 4, 10, false",
    "true,  60, 10, 4, 10, true",
    "false, 44, 10, 8, 10, false",
    "false, 45, 10, 1, 10, true"
  })
  void stallMovesTheLeadOnlyToAPeerThatRunsMore(
      boolean isBusy,
      int ownStallPercent,
      int medianStallPercent,
      int peerCoreCount,
      int peerStallPercent,
      boolean expected) {
    Capacity peer = createStalling(peerCoreCount, peerStallPercent, isBusy);
    Capacity own = createStalling(8, ownStallPercent, isBusy);
    LoadPolicy.Sample sample = createSample(own, isBusy ? RATE : 10, medianStallPercent);
    assertThat(sample.isSlowerThan(peer)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"-9 0 40 41 42, false", "0 0 40 41, false", "1 2 3 999 999, true"})
  void minorityCannotDecideWhetherTheLeaderStalls(String claims, boolean expected) {
    List<Capacity> members =
        Arrays.stream(claims.split(" "))
            .map(claim -> createStalling(1, Integer.parseInt(claim), true))
            .toList();
    assertThat(new LoadPolicy.Sample(createStalling(1, 50, true), RATE, 50, members).isStalling())
        .isEqualTo(expected);
  }

  @Test
  void onlyAHotLedgerLeavesAStallingLeaderAtOnceAndOnlyIfItIsSevere() {
    assertThat(pollTransfer(2_800_000, createStalling(1, 30, true), LARGE)).isFalse();
    assertThat(pollTransfer(POLL_MICROS, createStalling(1, 30, true), LARGE)).isTrue();
    assertThat(pollTransfer(POLL_MICROS, createStalling(1, 35, true), LARGE)).isTrue();
    assertThat(pollTransfer(2_800_000, createStalling(1, 40, false), LARGE)).isFalse();
    assertThat(pollTransfer(POLL_MICROS, createStalling(1, 40, false), LARGE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,1000,false", "0,2000,false", "0,400,true", "40,400,false"})
  void leadReturnsIfTheLoadFellAndTheNodeDoesNotStall(
      int stallPercent, double rate, boolean expected) {
    assertThat(pollTransfer(3_000_000, QUEUED, LARGE)).isTrue();
    LoadPolicy.Sample sample = createSample(createStalling(1, stallPercent, true), rate, 0);
    assertThat(policy.canReturn(sample)).isEqualTo(expected);
  }

  @Test
  void pastDipOfTheRateReturnsNoLead() {
    assertThat(pollTransfer(3_000_000, QUEUED, LARGE)).isTrue();
    assertThat(policy.canReturn(createSample(DRAINED, RATE / 3, 0))).isTrue();
    assertThat(policy.canReturn(createSample(DRAINED, RATE, 0))).isFalse();
  }
}
