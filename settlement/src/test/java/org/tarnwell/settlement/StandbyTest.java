package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Attestation;

/** Operator 0 has forfeited its stake, and ledger 1 has the members 2, 3 and 4. */
class StandbyTest {
  private static TestNetwork deposeOperator(int operatorCount) {
    TestNetwork network = new TestNetwork(operatorCount, 3, 50, 1);
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    network.reassignLedger(0);
    network.createBlocks(Stakes.HOLD_BLOCKS + 1);
    for (int ledger = 0; ledger < operatorCount; ledger++) {
      if (network.getLedger(ledger).pendingEpoch() != 0) {
        network.commitTransactions(network.createHandover(ledger));
      }
    }
    assertThat(network.getOperator(0).seatCount()).isZero();
    return network;
  }

  /** The ledger's operator takes the first seat, and the second has no candidate. */
  private static void removeMembers(TestNetwork network) {
    network.commitTransactions(network.createAccuse(1, 4, Accusation.Kind.ABSENCE));
    network.createBlocks(4);
    network.commitTransactions(network.createHandover(1));
    network.commitTransactions(network.createAccuse(1, 3, Accusation.Kind.ABSENCE));
    network.createBlocks(4);
  }

  private static Transaction createPayment(TestNetwork network, long amount) {
    return network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(50), amount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seatsAnOperatorThatOffersAndBacksTheSeatWithItsAccount(boolean isFrozen) {
    TestNetwork network = deposeOperator(5);
    removeMembers(network);
    assertThat(network.listSeats(1)).containsExactly(1, 2, 3);
    if (isFrozen) {
      network.submitValid(network.createFreeze(1, 2, Verdict.BLAMELESS));
    }

    network.commitTransactions(network.createPresence(0));
    network.submitInvalid(createPayment(network, TestNetwork.ACCOUNT_BALANCE));
    network.createBlocks(4);

    assertThat(network.listSeats(1)).containsExactly(0, 1, 2);
    network.submitInvalid(createPayment(network, TestNetwork.ACCOUNT_BALANCE));
  }

  /** Standby 0 reaches the chain, but does not vote. */
  @Test
  void redrawRetainsNoStandby() {
    TestNetwork network = deposeOperator(4);
    network.commitTransactions(network.createAccuse(1, 3, Accusation.Kind.ABSENCE));
    network.createBlocks(4);
    network.commitTransactions(network.createPresence(0));
    network.commitTransactions(network.createPresence(3));
    network.commitTransactions(network.createHandover(1));
    assertThat(network.listMembers(1)).contains(0);

    for (int stall = 0; stall < 2; stall++) {
      network.commitTransactions(network.createFreeze(1, 3, Verdict.BLAMELESS));
      network.createBlocks(4);
    }

    assertThat(network.listSeats(1)).containsExactly(1, 2, 3);
  }

  @Test
  void burnsAStakeOfAStandbyThatCheats() {
    TestNetwork network = deposeOperator(5);
    removeMembers(network);
    network.commitTransactions(network.createPresence(0));
    network.commitTransactions(network.createHandover(1));

    network.commitTransactions(
        network.createEquivocation(
            1, network.getCurrentEpoch(1).epoch(), 0, Attestation.Kind.VOTE));

    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - TestNetwork.STAKE);
  }

  @Test
  void seatsNobodyWhoseOfferIsOldOrWhoseAccountLacksAStake() {
    TestNetwork network = deposeOperator(5);
    Transaction oldOffer = network.createPresence(0);
    assertThat(network.commitTransactions(oldOffer).transactions()).isEmpty();
    removeMembers(network);
    assertThat(network.commitTransactions(oldOffer).transactions()).isEmpty();

    network.commitTransactions(
        createPayment(network, TestNetwork.ACCOUNT_BALANCE - TestNetwork.STAKE + 1));
    network.commitTransactions(network.createPresence(0));

    assertThat(network.listSeats(1)).containsExactly(1, 2, 3);
  }

  @Test
  void prefersAnOperatorWithAStake() {
    TestNetwork network = deposeOperator(6);
    network.commitTransactions(network.createAccuse(1, 4, Accusation.Kind.ABSENCE));
    for (int block = 0; block < 5; block++) {
      network.commitTransactions(network.createPresence(0));
    }

    assertThat(network.listSeats(1)).containsExactly(2, 3, 5);
  }
}
