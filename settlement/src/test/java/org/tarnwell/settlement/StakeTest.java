package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.settlement.TestNetwork.STAKE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

class StakeTest {
  private final TestNetwork network = new TestNetwork(12, 5, 1, 1);

  @Test
  void forfeitsStakeAfterThirtyBlocksOfSilence() {
    network.commitTransactions(network.createCompleteClaim(0, Verdict.UNRESPONSIVE));
    assertThat(network.getOperator(0).isEligible()).isFalse();
    network.createBlocks(29);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isZero();
    network.createBlock();
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
    network.submitInvalid(network.createRedeem(0, 1));
  }

  @Test
  void returnsStakeOnATimelyRedemptionThatCongestionDelays() {
    network.commitTransactions(network.createCompleteClaim(0, Verdict.UNRESPONSIVE));
    network.createBlocks(29);
    network.submitValid(network.createRedeem(0, 1));
    for (int ledger = 1; ledger <= 3; ledger++) {
      network.submitValid(network.createCompleteClaim(ledger, Verdict.BLAMELESS));
    }
    network.createBlocks(4);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE + STAKE);
    assertThat(network.getCurrentEpoch(0).operator()).isNotZero();
  }

  @Test
  void forfeitsRedeemedStakeOnLateEvidence() {
    network.commitTransactions(network.createCompleteClaim(0, Verdict.UNRESPONSIVE));
    network.commitTransactions(network.createRedeem(0, 1));
    FraudVerdict verdict = new FraudVerdict(new UpdateId(0, 1, 1, Hash.ZERO));
    network.commitTransactions(
        new Transaction.InvalidUpdate(
            verdict, network.signByMembers(network.getEpoch(0, 1), 3, verdict), List.of()));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
  }

  @Test
  void waivesStakeAfterEveryTurnAndBuildsItUpFromIncome() {
    network.commitTransactions(new Transaction.Freeze(network.createReports(0, 5, Verdict.FRAUD)));
    int winner = network.getOutcome(0).ranking().getFirst();
    network.commitTransactions(
        network.createOrder(
            winner, 0, new AccountOrder.Pay(network.getKey(50), TestNetwork.ACCOUNT_BALANCE)));
    for (int index = 0; index < 3; index++) {
      network.submitInvalid(network.createClaim(0, 0));
      network.createBlock();
    }
    network.commitTransactions(network.createClaim(0, 0));
    assertThat(network.getLedger(0).stake()).isEqualTo(STAKE / 5);
    network.commitTransactions(network.createWithdrawal(0, 1, winner, STAKE));
    assertThat(network.getLedger(0).stake()).isEqualTo(STAKE);
    assertThat(network.getBalance(winner)).isEqualTo(STAKE / 5);
  }
}
