package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  @ParameterizedTest
  @CsvSource({
    "200, 20, 0, 0.1", // Mostly idle.
    "200, 60, 120, 0.9", // Throttled by a cgroup.
    "800, 40, 0, 0.8", // Stopped or blocked for 600 ms.
    "400, 300, 200, 1"
  })
  void convergesToTheShareOfTimeThatWasNotIdle(
      long elapsedMs, long runMs, long waitMs, double expected) {
    LoadMeter.Sample sample =
        new LoadMeter.Sample(elapsedMs * 1_000_000, runMs * 1_000_000, waitMs * 1_000_000);
    double load = 0.5;
    for (int count = 0; count < 50; count++) {
      load = LoadMeter.computeLoad(load, new LoadMeter.Sample(0, 0, 0), sample);
    }
    assertThat(load).isCloseTo(expected, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({
    "200, 200, 0, 0", // Busy with its own work, which a peer can cause.
    "800, 40, 0, 0", // Stopped or blocked.
    "200, 20, 180, 0.9"
  })
  void countsOnlyTheRunQueueAsAWaitForACore(
      long elapsedMs, long runMs, long waitMs, double expected) {
    LoadMeter.Sample sample =
        new LoadMeter.Sample(elapsedMs * 1_000_000, runMs * 1_000_000, waitMs * 1_000_000);
    double cpuWait = 0.5;
    for (int count = 0; count < 50; count++) {
      cpuWait = LoadMeter.computeCpuWait(cpuWait, new LoadMeter.Sample(0, 0, 0), sample);
    }
    assertThat(cpuWait).isCloseTo(expected, within(0.01));
  }
}
