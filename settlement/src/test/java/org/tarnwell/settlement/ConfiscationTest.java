package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;

/** Members 4 and 5 of ledger 0 withhold their reports, and the others cannot endorse. */
class ConfiscationTest {
  private static final int SILENCE_BLOCKS = 30;

  private final TestNetwork network = new TestNetwork(40, 5, 50, 1);

  private void freezeLedger() {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.BLAMELESS)));
    network.commitPresences(0);
  }

  @Test
  void seizesAfterSilenceBlocksAndForfeitsUnlessTheMemberReports() {
    freezeLedger();
    network.createBlocks(SILENCE_BLOCKS - 2);
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());
    assertThat(network.createBlock().stakeEvents())
        .containsExactly(
            new StakeEvent(4, 1, 4, StakeEvent.Kind.SEIZED, TestNetwork.STAKE),
            new StakeEvent(5, 1, 5, StakeEvent.Kind.SEIZED, TestNetwork.STAKE));
    long seizedAt = network.getHeight();
    network.commitTransactions(network.createRedeem(4, 1), network.createRedeem(5, 1));
    for (int ledger : List.of(4, 5)) {
      network.drawRanking(ledger);
      int rank = network.getVacancy(ledger).ranking().indexOf(8);
      IntStream.range(0, rank)
          .forEach(index -> network.submitValid(network.createSucceed(ledger, index, false)));
      network.createBlock();
      network.commitTransactions(network.createSucceed(ledger, rank, true));
      network.commitTransactions(network.createHandover(ledger));
    }
    network.createBlocks((int) (seizedAt + Stakes.HOLD_BLOCKS - 1 - network.getHeight()));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 5)).isZero();

    network.commitTransactions(
        new Transaction.Freeze(List.of(network.beginReport(0, 4).signReport())));
    network.createBlocks(50);

    assertThat(network.sumStakeEvents(StakeEvent.Kind.RETURNED, 4)).isEqualTo(TestNetwork.STAKE);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 5)).isEqualTo(TestNetwork.STAKE);
    assertThat(network.getLedger(0).takeover()).isNotNull();
  }

  @Test
  void returnsNoStakeToAWithholderThatResigns() {
    freezeLedger();
    network.commitTransactions(network.createRequest(5, 5, EpochRequest.Kind.RESIGN));
    network.reassignLedger(5);
    network.createBlocks(SILENCE_BLOCKS + Stakes.HOLD_BLOCKS);

    assertThat(network.sumStakeEvents(StakeEvent.Kind.RETURNED, 5)).isZero();
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 5)).isEqualTo(TestNetwork.STAKE);
  }

  @Test
  void seizesNothingFromAMemberThatReportedALostDisk() {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, report -> report.withRecovered(true))));
    network.createBlocks(2 * SILENCE_BLOCKS);

    assertThat(network.getLedger(0).takeover()).isNotNull();
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());
  }
}
