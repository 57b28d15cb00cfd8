package org.tarnwell.lab.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedThreadTest {
  private final EventLoop loop = new EventLoop();
  private final SimulatedThread thread = new SimulatedThread(loop, () -> true);

  @Test
  void anEventWaitsForTheCostOfEarlierOnes() {
    List<Long> startTimes = new ArrayList<>();
    for (long costMicros : new long[] {300, 0, 50, 1}) {
      thread.submitEvent(
          () -> {
            startTimes.add(loop.getTimeMicros());
            thread.chargeTime(costMicros);
          });
    }
    loop.runFor(1000);

    assertThat(startTimes).containsExactly(0L, 300L, 300L, 350L);
  }

  @Test
  void loadFollowsTheBusyShareOfRecentTime() {
    for (int index = 0; index < 1000; index++) {
      thread.submitEvent(() -> thread.chargeTime(6000));
      loop.runFor(10_000);
    }
    assertThat(thread.getLoadPercent()).isEqualTo(60);

    loop.runFor(5_000_000);
    assertThat(thread.getLoadPercent()).isZero();
  }
}
