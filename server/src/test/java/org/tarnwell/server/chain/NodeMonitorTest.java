package org.tarnwell.server.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth.LedgerHealth;

class NodeMonitorTest {
  @ParameterizedTest
  @CsvSource({
    "SERVING SERVING SERVING SERVING SERVING, SERVING",
    "STALLED SERVING STALLED SERVING SERVING, SERVING",
    "SERVING STALLED STALLED SERVING STALLED, STALLED",
    "SERVING DEGRADED SERVING, DEGRADED",
    "SERVING SERVING, STALLED"
  })
  void takesTheBestHealthThatAMajorityOfFiveReports(String reported, Health expected) {
    List<LedgerHealth> reports =
        Stream.of(reported.split(" "))
            .map(name -> new LedgerHealth(0, 1, Health.valueOf(name), 0, 0, 5, 9))
            .toList();
    assertThat(NodeMonitor.combineReports(0, 1, 5, reports).health()).isEqualTo(expected);
  }
}
