package org.tarnwell.lab.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.replication.message.PeerMessage;

class SimulatedNetworkTest {
  @ParameterizedTest
  @CsvSource({"0, 3300", "1, 3000"})
  void completedCallsRaiseOnlyTheirOwnLedgersMessageLimit(int callLedger, int expectedLimit) {
    SimulatedNetwork network =
        new World(Topology.createTopology(5), new SplittableRandom(1), false).getNetwork();
    for (int count = 0; count < 100; count++) {
      network.countCompletedCall(callLedger);
    }
    PeerMessage message = new PeerMessage.FetchUpdates(0, 1);
    for (int count = 0; count < expectedLimit; count++) {
      network.sendMessage(0, 1, message);
    }
    assertThatThrownBy(() -> network.sendMessage(0, 1, message))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("more than 3000 messages");
  }
}
