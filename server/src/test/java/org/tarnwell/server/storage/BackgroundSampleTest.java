package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundSampleTest {
  @Test
  void returnsTheLastSampleWhileAMeasurementBlocks() {
    Semaphore permits = new Semaphore(1);
    AtomicInteger sampleCount = new AtomicInteger();
    BackgroundSample<Integer> sample =
        new BackgroundSample<>(
            () -> {
              permits.acquireUninterruptibly();
              return sampleCount.incrementAndGet();
            });

    assertThat(List.of(sample.pollSample(), sample.pollSample())).containsExactly(1, 1);

    permits.release();
    while (sample.pollSample() == 1) {
      Thread.yield();
    }
    assertThat(sample.pollSample()).isEqualTo(2);
    permits.release();
  }
}
