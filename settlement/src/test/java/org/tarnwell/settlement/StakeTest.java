package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;

class StakeTest {
  private static final long STAKE = TestNetwork.STAKE;

  private final TestNetwork network = new TestNetwork(12, 5, 1, 1);

  private List<StakeRecord> listStakes(int operator) {
    return network.chain.getAccount(network.getKey(operator)).stakes();
  }

  /** The stake is seized in block 2, and the winner operates the ledger from block 5. */
  private void reassignForSilence() {
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    network.reassignLedger(0);
  }

  @Test
  void forfeitsStakeThirtyBlocksAfterTheSeizureAndBurnsMostOfIt() {
    assertThat(listStakes(0))
        .containsExactly(new StakeRecord(0, 1, 0, STAKE, StakeRecord.Status.POSTED, 0));
    reassignForSilence();
    assertThat(listStakes(0))
        .containsExactly(new StakeRecord(0, 1, 0, STAKE, StakeRecord.Status.SEIZED, 32));
    assertThat(network.getOperator(0).isEligible()).isFalse();
    network.createBlocks(26);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isZero();
    network.createBlock();
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
    assertThat(network.chain.getSummary().burned()).isEqualTo(STAKE * 4 / 5);
    network.submitInvalid(network.createRedeem(0, 1));
  }

  @Test
  void paysNothingOutUntilTheLedgerHasAnotherOperator() {
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.CENSORSHIP));
    network.commitTransactions(network.createRedeem(0, 1));
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    network.createBlocks(40);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
    network.reassignLedger(0);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE + STAKE);
  }

  @Test
  void returnsStakeOnATimelyRedemptionThatCongestionDelays() {
    reassignForSilence();
    network.createBlocks(26);
    network.submitValid(network.createRedeem(0, 1));
    IntStream.rangeClosed(1, 3)
        .forEach(ledger -> network.submitValid(network.createFreeze(ledger, 5, Verdict.BLAMELESS)));
    network.createBlocks(4);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE + STAKE);
  }

  @Test
  void forfeitsRedeemedStakeAndLiquidityOnLateEvidence() {
    reassignForSilence();
    network.commitTransactions(network.createRedeem(0, 1));
    Block block =
        network.commitTransactions(
            network.createVerdict(new FraudVerdict(new UpdateId(0, 1, 1, Hash.ZERO)), 0));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
    assertThat(block.vaultEvents())
        .containsExactly(
            new VaultEvent(0, VaultEvent.Kind.FORFEIT_LIQUIDITY, 0, network.getKey(0), null));
    assertThat(network.getLedger(0).vault().balance())
        .isEqualTo(TestNetwork.ALLOCATED + TestNetwork.LIQUIDITY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsAResigningOperatorsStakeAfterThirtyBlocksUnlessItIsConvicted(boolean isConvicted) {
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    int winner = network.reassignLedger(0);
    assertThat(network.getBalance(winner)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - STAKE);
    assertThat(network.getOperator(winner).stakedLedgerCount()).isEqualTo(2);
    network.createBlocks(29);
    assertThat(listStakes(0))
        .containsExactly(
            new StakeRecord(0, 1, 0, STAKE, StakeRecord.Status.UNBONDING, network.getHeight() + 1));
    if (isConvicted) {
      network.submitValid(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    }
    network.createBlock();
    assertThat(network.getBalance(0))
        .isEqualTo(TestNetwork.ACCOUNT_BALANCE + (isConvicted ? 0 : STAKE));
    assertThat(listStakes(0)).isEmpty();
  }

  @Test
  void waivesStakeAfterEveryTurnAndBuildsItUpFromIncome() {
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    network.drawRanking(0);
    int winner = network.getVacancy(0).ranking().getFirst();
    network.commitTransactions(
        network.createOrder(
            winner, 0, new AccountOrder.Pay(network.getKey(50), TestNetwork.ACCOUNT_BALANCE)));
    network.commitTransactions(network.createSucceed(0, 0, true));
    assertThat(network.getVacancy(0).hasSuccessor()).isFalse();
    network.createBlocks(3);
    assertThat(network.reassignLedger(0)).isEqualTo(winner);
    long award = STAKE / 5 / 5;
    assertThat(network.getLedger(0).stake()).isEqualTo(award);
    assertThat(network.getOperator(winner).stakedLedgerCount()).isEqualTo(1);

    network.commitTransactions(network.createWithdrawal(0, 200, winner, STAKE));
    assertThat(network.getLedger(0).stake()).isEqualTo(STAKE);
    assertThat(network.getBalance(winner)).isEqualTo(award);
  }

  @Test
  void redrawsNoSeatForTheForfeitureOfAWaivedStake() {
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    network.drawRanking(0);
    network.commitTransactions(
        network.createOrder(
            network.getVacancy(0).ranking().getFirst(),
            0,
            new AccountOrder.Pay(network.getKey(50), TestNetwork.ACCOUNT_BALANCE)));
    network.createBlocks(4);
    int understaked = network.reassignLedger(0);
    List<Integer> seats = network.listSeats(0);
    network.commitTransactions(
        network.createEquivocation(0, 1, understaked, Attestation.Kind.VOTE));
    network.reassignLedger(0);
    assertThat(network.listSeats(0)).isEqualTo(seats);
  }

  private static TestNetwork returnRedeemedStake() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    network.reassignLedger(0);
    network.commitTransactions(network.createRedeem(0, 1));
    network.createBlocks(Stakes.HOLD_BLOCKS);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE + STAKE);
    return network;
  }

  @Test
  void locksARedeemedStakeUntilTheLastSeatIsHandedOver() {
    TestNetwork network = returnRedeemedStake();
    PublicKey recipient = network.getKey(50);
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.Pay(recipient, TestNetwork.ACCOUNT_BALANCE)));
    for (int ledger = 0; ledger < 12; ledger++) {
      if (network.listSeats(ledger).contains(0)) {
        network.submitInvalid(network.createOrder(0, 1, new AccountOrder.Pay(recipient, 1)));
        network.submitInvalid(network.createOrder(0, 2, new AccountOrder.AddLiquidity(1, 1)));
        network.commitTransactions(network.createAccuse(ledger, 0, Accusation.Kind.ABSENCE));
        network.createBlocks(4);
        assertThat(network.getBalance(0)).isEqualTo(STAKE);
      }
    }
    network.submitInvalid(network.createOrder(0, 1, new AccountOrder.Pay(recipient, 1)));
    for (int ledger = 0; ledger < 12; ledger++) {
      if (network.getLedger(ledger).pendingEpoch() != 0) {
        network.commitTransactions(network.createHandover(ledger));
      }
    }

    assertThat(network.getOperator(0).seatCount()).isZero();
    network.commitTransactions(network.createOrder(0, 1, new AccountOrder.Pay(recipient, STAKE)));
    assertThat(network.getBalance(0)).isZero();
  }

  @Test
  void burnsAStakeFromTheAccountOfARedeemedOperatorThatCheatsInItsSeat() {
    TestNetwork network = returnRedeemedStake();
    network.commitTransactions(network.createEquivocation(11, 1, 0, Attestation.Kind.VOTE));
    network.createBlocks(2);

    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
  }

  @Test
  void burnsTheBackingStakeWhateverAnOrderOfTheSameBlockMoves() {
    TestNetwork network = returnRedeemedStake();
    long burned = network.chain.getSummary().burned();
    network.commitTransactions(
        network.createOrder(
            0, 0, new AccountOrder.Pay(network.getKey(50), TestNetwork.ACCOUNT_BALANCE)),
        network.createEquivocation(11, 1, 0, Attestation.Kind.VOTE));

    assertThat(network.chain.getSummary().burned()).isEqualTo(burned + STAKE);
  }
}
