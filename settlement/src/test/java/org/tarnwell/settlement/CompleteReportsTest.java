package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Transaction;

class CompleteReportsTest {
  @Test
  void closesADisputeAfterThreeBlocksOnceNoReportIsMissing() {
    TestNetwork network = TestNetwork.createNetwork(3);
    network.submitValid(
        new Transaction.Freeze(
            List.of(
                network
                    .beginReport(0, 1)
                    .withVotes(List.of(network.createHeader(0, 1)))
                    .signReport(),
                network.beginReport(0, 2).signReport(),
                network.beginReport(0, 3).withRecovered(true).signReport())));
    assertThat(network.countBlocksUntilClose(0)).isEqualTo(1 + Freezes.CONSISTENT_WINDOW_BLOCKS);
  }
}
