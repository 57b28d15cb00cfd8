package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;

/** Report windows with fewer than a majority of reports from intact, unconvicted members. */
class AwaitedReportsTest {
  /** Longer than {@code dispute_blocks}. */
  private static final int WAIT_BLOCKS = 50;

  private static void commitReports(TestNetwork network, int reportCount, int recoveredCount) {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                reportCount,
                report -> report.withRecovered(report.getMember() <= recoveredCount))));
  }

  private static void assertWindowWaitsForLock(TestNetwork network, int lastMember) {
    Header locked = network.createHeader(0, 1);
    network.createBlocks(WAIT_BLOCKS);
    assertThat(network.chain.getReader().findLedger(0).takeover()).isNotNull();

    network.submitValid(
        new Transaction.Freeze(
            List.of(
                network
                    .beginReport(0, lastMember)
                    .withProof(network.lockHeader(locked))
                    .signReport())));
    network.countBlocksUntilClose(0);
    assertThat(network.getOutcome(0).base()).isEqualTo(locked.computeId());
  }

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "5,2", "5,4", "7,3"})
  void waitsForTheLastMember(int quorumSize, int recoveredCount) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    commitReports(network, quorumSize - 1, recoveredCount);
    assertWindowWaitsForLock(network, quorumSize);
  }

  @Test
  void doesNotCountTheReportOfAConvictedMember() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.submitValid(network.createEquivocation(0, 1, 1, Attestation.Kind.VOTE));
    commitReports(network, 3, 0);
    assertWindowWaitsForLock(network, 5);
  }

  @Test
  void doesNotWaitForALostOperator() {
    TestNetwork network = TestNetwork.createNetwork(5);
    commitReports(network, 3, 1);
    network.chain.configureLostOperators(Set.of(4));
    network.createBlocks(WAIT_BLOCKS);
    assertThat(network.chain.getReader().findLedger(0).takeover()).isNotNull();

    network.chain.configureLostOperators(Set.of(4, 5));
    assertThat(network.countBlocksUntilClose(0)).isOne();
  }

  /** The released chain closed such a window, as the override does. */
  @Test
  void replaysAWindowThatClosedWithoutWaiting() {
    TestNetwork network = TestNetwork.createNetwork(3);
    Chain replica = network.restoreChain();
    network.chain.configureLostOperators(Set.of(3));
    network.submitValid(
        new Transaction.Freeze(network.createReports(0, 2, report -> report.withRecovered(true))));
    for (int count = 0; count < 10; count++) {
      SignedBlock signed = network.chain.createBlock(1_000_000L + count);
      replica.replayBlock(signed);
    }
    assertThat(replica.getReader().findLedger(0).currentEpoch()).isEqualTo(2);
    assertThat(replica.createSnapshot()).isEqualTo(network.chain.createSnapshot());
  }
}
