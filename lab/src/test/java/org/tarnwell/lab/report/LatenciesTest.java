package org.tarnwell.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  @Test
  void countsFailuresAsInfinitelySlowAcrossShards() {
    Latencies fast = new Latencies(3);
    Latencies slow = new Latencies(3);
    IntStream.rangeClosed(1, 99)
        .forEach(milliseconds -> (milliseconds < 10 ? fast : slow).addSample(milliseconds * 1000L));
    slow.addSample(-1);
    Latencies merged = Latencies.mergeAll(Stream.of(fast, slow).map(Latencies::encodeLatencies));
    assertThat(merged.getFiniteFraction()).isEqualTo(0.99);
    assertThat(merged.getQuantileMs(0.5)).isCloseTo(50, withinPercentage(0.1));
    assertThat(merged.getQuantileMs(0.99)).isCloseTo(99, withinPercentage(0.1));
    assertThat(merged.getQuantileMs(0.999)).isNull();
  }
}
