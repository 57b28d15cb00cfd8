package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoarseTimersTest {
  private record Scheduled(Runnable task, long dueNs) {}

  @Test
  void taskThatThrowsDropsNoOtherTimer() throws InterruptedException {
    List<Runnable> precise = new ArrayList<>();
    CoarseTimers timers = new CoarseTimers((task, _) -> precise.add(task));
    long timeNs = System.nanoTime() + Duration.ofHours(1).toNanos();
    List<String> events = new ArrayList<>();
    timers.scheduleAt(
        timeNs,
        () -> {
          throw new IllegalStateException("first");
        });
    timers.scheduleAt(timeNs, () -> events.add("second"));
    assertThat(precise).hasSize(1);
    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> events.add(failure.getMessage()))
        .start(precise.getFirst())
        .join();
    assertThat(events).containsExactly("first", "second");
  }

  @Test
  void sharesPreciseTimersAndNeverFiresEarly() {
    List<Scheduled> precise = new ArrayList<>();
    CoarseTimers timers =
        new CoarseTimers(
            (task, delayNs) -> precise.add(new Scheduled(task, System.nanoTime() + delayNs)));
    long firstNs = System.nanoTime() + Duration.ofHours(1).toNanos();
    List<Long> fired = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      long timeNs = firstNs + index * 100_000L;
      CoarseTimers.Timer timer = timers.scheduleAt(timeNs, () -> fired.add(timeNs));
      if (index % 2 == 1) {
        timer.cancelTimer();
      }
    }
    assertThat(precise).hasSizeBetween(6, 7);
    for (Scheduled scheduled : precise) {
      scheduled.task().run();
      assertThat(fired).allMatch(timeNs -> timeNs <= scheduled.dueNs());
    }
    assertThat(fired).hasSize(500).allMatch(timeNs -> (timeNs - firstNs) % 200_000 == 0);
  }
}
