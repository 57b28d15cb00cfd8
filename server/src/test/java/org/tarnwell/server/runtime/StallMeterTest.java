package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallMeterTest {
  @Test
  void ignoresATimeSliceAndCountsAllOfALongStall() {
    assertThat(StallMeter.estimateStallNanos(4_000_000)).isZero();
    assertThat(StallMeter.estimateStallNanos(40_000_000)).isEqualTo(50_000_000);
  }

  @Test
  void averagesTheStealOfTheAllowedCoresThatAreOnline() {
    BitSet cores =
        StallMeter.parseAllowedCores(List.of("Cpus_allowed:\t1d", "Cpus_allowed_list:\t0,2-4"));
    List<String> statLines =
        List.of(
            "cpu  4 4 4 4 4 4 4 1020 0 0",
            "cpu0 1 1 1 1 1 1 1 10 0 0",
            "cpu1 1 1 1 1 1 1 1 980 0 0",
            "cpu3 1 1 1 1 1 1 1 30 0 0",
            "intr 1 2 3 4 5 6 7 8 9");

    assertThat(cores.stream()).containsExactly(0, 2, 3, 4);
    assertThat(StallMeter.parseStealNanos(statLines, cores)).isEqualTo(200_000_000);
    assertThat(StallMeter.parseStealNanos(List.of(), cores)).isZero();
  }
}
