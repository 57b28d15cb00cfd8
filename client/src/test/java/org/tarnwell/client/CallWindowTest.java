package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.client.CallWindow.MIN_LIMIT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.CallWindow.Feedback;
import org.tarnwell.client.CallWindow.Permit;

class CallWindowTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final CallWindow window = new CallWindow(tasks::add);
  private final Queue<Permit> permits = new ArrayDeque<>();
  private final List<Long> grantedStartsNs = new ArrayList<>();

  @Test
  void queuesNothingBeforeARefusal() {
    acquirePermits(0, 100_000);
    assertThat(permits).hasSize(100_000);
  }

  @Test
  void refusalsOfOneRoundLowerTheLimitOnce() {
    acquirePermits(0, 1000);
    releasePermits(500, Feedback.OVERLOADED);
    acquirePermits(1000, 1000);
    assertThat(permits).hasSize(750);
  }

  @Test
  void refusedRequestGoesAheadOfNewerOnes() {
    acquirePermits(0, 1000);
    releasePermits(1, Feedback.OVERLOADED);
    acquirePermits(1000, 10);
    acquirePermits(0, 1);
    releasePermits(252, Feedback.NONE);
    assertThat(grantedStartsNs).containsExactly(0L, 1000L, 1001L);
  }

  @Test
  void limitStaysAboveItsMinimumAndRecovers() {
    acquirePermits(0, 10_000);
    for (int round = 0; round < 20; round++) {
      acquirePermits(0, 10_000);
      releasePermits(permits.size(), Feedback.OVERLOADED);
    }
    assertThat(permits).hasSize(MIN_LIMIT);
    releasePermits(1, Feedback.ANSWERED);
    releasePermits(permits.size(), Feedback.OVERLOADED);
    releasePermits(MIN_LIMIT, Feedback.ANSWERED);
    assertThat(permits).hasSizeBetween(MIN_LIMIT + 8, MIN_LIMIT + 16);
    for (int round = 0; round < 3; round++) {
      releasePermits(permits.size(), Feedback.ANSWERED);
    }
    int limit = permits.size();
    releasePermits(limit, Feedback.ANSWERED);
    assertThat(permits).hasSize(2 * limit);
  }

  @Test
  void limitDoublesAtOnceAfterAnOutage() {
    acquirePermits(0, MIN_LIMIT);
    for (int round = 0; round < 3; round++) {
      releasePermits(permits.size(), Feedback.OVERLOADED);
      acquirePermits(0, 10_000);
    }
    releasePermits(MIN_LIMIT, Feedback.ANSWERED);
    assertThat(permits).hasSize(2 * MIN_LIMIT);
  }

  @Test
  void unsignedRequestsWaitBehindAllSignedOnes() {
    acquirePermits(0, 1000);
    assertThat(window.isFull()).isFalse();
    releasePermits(1, Feedback.OVERLOADED);
    assertThat(window.isFull()).isTrue();
    window.queueUnsigned(() -> false, _ -> grantedStartsNs.add(-1L));
    acquirePermits(1000, 2);
    releasePermits(251, Feedback.NONE);
    assertThat(grantedStartsNs).containsExactly(1000L, 1001L);
    releasePermits(1, Feedback.NONE);
    assertThat(grantedStartsNs).containsExactly(1000L, 1001L, -1L);
  }

  @Test
  void backlogIsGrantedByConcurrentTasks() {
    acquirePermits(0, 1000);
    releasePermits(1, Feedback.OVERLOADED);
    List<Integer> queuedTaskCounts = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      window.queueUnsigned(() -> false, _ -> queuedTaskCounts.add(tasks.size()));
    }
    while (permits.size() > 1) {
      window.releasePermit(permits.remove(), Feedback.NONE);
    }
    releasePermits(1, Feedback.NONE);
    assertThat(queuedTaskCounts).hasSize(500);
    assertThat(queuedTaskCounts.getFirst()).isBetween(4, 8);
  }

  @Test
  void everyWaiterGetsOnePermit() {
    Random random = new Random(1);
    int acquiredCount = 0;
    int releasedCount = 0;
    for (int step = 0; step < 1000; step++) {
      int count = random.nextInt(100);
      acquirePermits(acquiredCount, count);
      acquiredCount += count;
      count = Math.min(permits.size(), random.nextInt(100));
      releasePermits(count, Feedback.values()[random.nextInt(Feedback.values().length)]);
      releasedCount += count;
    }
    for (; !permits.isEmpty(); releasedCount++) {
      releasePermits(1, Feedback.OVERLOADED);
    }
    assertThat(releasedCount).isEqualTo(acquiredCount);
    assertThat(grantedStartsNs).isNotEmpty().isSorted().doesNotHaveDuplicates();
  }

  private void acquirePermits(long firstStartNs, int count) {
    for (int index = 0; index < count; index++) {
      long startNs = firstStartNs + index;
      Permit permit =
          window.acquirePermit(
              startNs,
              granted -> {
                grantedStartsNs.add(startNs);
                permits.add(granted);
              });
      if (permit != null) {
        permits.add(permit);
      }
    }
  }

  private void releasePermits(int count, Feedback feedback) {
    for (int index = 0; index < count; index++) {
      window.releasePermit(permits.remove(), feedback);
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }
}
