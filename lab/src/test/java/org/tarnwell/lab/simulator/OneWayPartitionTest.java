package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** The operator's messages to or from all nodes are held for 20 s. Wallets still reach it. */
class OneWayPartitionTest {
  @ParameterizedTest
  @CsvSource({
    "5,true,true",
    "5,true,false",
    "5,false,true",
    "3,true,true",
    "7,true,false",
    "7,false,false"
  })
  void costsTwoSecondsAndNoLedger(int quorumSize, boolean isInbound, boolean isBusy) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(12, quorumSize).withLinkLatency(20_000).withEncoding(false), 1);
    scenario.world.removeLatencyTail();
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<Integer> others = IntStream.range(1, 12).boxed().toList();
    scenario.faults.blockLinks(isInbound ? others : List.of(0), isInbound ? List.of(0) : others, 2);
    List<SimulatedRequest> requests = new ArrayList<>();
    // On an idle ledger only a credit arrives, which the partition hides from the operator.
    for (int index = 0; index < (isBusy ? 200 : 1); index++) {
      requests.add(index % 2 == 0 ? scenario.sendPayment(1, 0, 3) : scenario.payLocally());
      scenario.simulation.runBlocks(0.01);
    }
    scenario.simulation.runBlocks(3);

    assertThat(requests)
        .allMatch(request -> request.getState() == SimulatedRequest.State.COMPLETED);
    assertThat(requests.stream().mapToLong(SimulatedRequest::getWaitMicros).max().orElseThrow())
        .isLessThanOrEqualTo(2_000_000);
    assertThat(events).doesNotContain("accusation", "freeze");
    assertThat(scenario.getReplica(1).leader()).isZero();
    scenario.finishScenario();
  }
}
