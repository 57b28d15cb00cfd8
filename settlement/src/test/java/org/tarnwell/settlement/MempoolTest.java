package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Address;

class MempoolTest {
  @Test
  void ordersAnchorsByHeadroomThenAmountAndKeepsTheNewest() {
    TestNetwork network = new TestNetwork(12, 5, 3, 1);
    network.commitTransactions(network.createAnchor(9, 1, 1000, 0, 1000));
    Transaction largeDebtor = network.createAnchor(1, 3, 900, 0, 1000);
    Transaction smallDebtor = network.createAnchor(2, 1, 400, 0, 1000);
    Transaction shortOfHeadroom = network.createAnchor(3, 1, 0, 20, 5);
    Block block =
        network.commitTransactions(
            network.createAnchor(4, 1, 100, 0, 4000),
            smallDebtor,
            network.createAnchor(1, 1, 5, 0, 1000),
            largeDebtor,
            network.createAnchor(1, 2, 6, 0, 1000),
            shortOfHeadroom);
    assertThat(block.transactions()).containsExactly(shortOfHeadroom, largeDebtor, smallDebtor);
  }

  @Test
  void givesAScarcePoolToTheLargestShareOfLiquidityRatherThanTheOldestOrLargestDraw() {
    TestNetwork network = new TestNetwork(12, 5, 10, 1);
    network.submitValid(network.createAnchor(0, 1, 0, 900, 9000));
    network.createBlocks(Mempool.AGING_BLOCKS + 1);
    network.commitTransactions(
        network.createAnchor(1, 1, 0, 300, 700), network.createAnchor(2, 1, 200, 0, 1000));
    assertThat(network.getLedger(1).vault().drawnFromPool()).isEqualTo(200);
    assertThat(network.getLedger(0).vault().drawnFromPool()).isZero();
  }

  @Test
  void anchorsLedgersThatAreBothDebtorAndCreditorFromAnEmptyPool() {
    TestNetwork network = new TestNetwork(12, 5, 10, 1);
    Block block =
        network.commitTransactions(
            network.createAnchor(0, 1, 100, 300, 1000), network.createAnchor(1, 1, 300, 100, 1000));
    assertThat(block.poolBalance()).isZero();
    assertThat(network.getLedger(0).vault().drawnFromPool()).isEqualTo(300);
    assertThat(network.getLedger(1).vault().drawnFromPool()).isEqualTo(100);
  }

  @Test
  void givesFreezesAndAnchorsSpaceWhileSpamFillsTheMempool() {
    TestNetwork network = new TestNetwork(200, 3, 10, 1);
    for (int index = 0; index < 2200; index++) {
      network.chain.submitTransaction(
          network.createOrder(index % 200, index, new AccountOrder.Pay(network.getKey(0), 1)));
    }
    assertThat(network.chain.getSummary().mempoolSize())
        .isEqualTo(Mempool.MAX_ENTRIES_PER_PRIORITY);
    assertThat(
            network.submitInvalid(
                network.createOrder(0, -1, new AccountOrder.Pay(network.getKey(0), 1))))
        .isEqualTo(ProblemCode.OVERLOADED);
    network.createBlocks(Mempool.AGING_BLOCKS);
    for (int ledger = 20; ledger < 30; ledger++) {
      network.submitValid(network.createAnchor(ledger + 10, 1, 5, 0, 1000));
      network.submitValid(network.createFreeze(ledger, 3, Verdict.BLAMELESS));
    }
    assertThat(network.createBlock().transactions())
        .hasSize(10)
        .hasOnlyElementsOfType(Transaction.Freeze.class);
    assertThat(network.createBlock().transactions())
        .filteredOn(Transaction.Anchor.class::isInstance)
        .hasSize(8);
  }

  @Test
  void includesANewOrderInABlockThatAnchorsWouldFill() {
    TestNetwork network = new TestNetwork(12, 5, 5, 1);
    for (int ledger = 0; ledger < 12; ledger++) {
      network.submitValid(network.createAnchor(ledger, 1, 100, 0, 1000));
    }
    Transaction order = network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(50), 1));
    assertThat(network.commitTransactions(order).transactions()).hasSize(5).contains(order);
  }

  @ParameterizedTest
  @CsvSource({"1", "5"})
  void starvesNothingUnderContinuousLargeAnchors(int blockCapacity) {
    TestNetwork network = new TestNetwork(12, 5, blockCapacity, 1);
    network.submitValid(network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(50), 1)));
    network.submitValid(network.createAnchor(0, 1, 1, 0, 1000));
    for (int height = 1; height <= 12; height++) {
      for (int ledger = 1; ledger <= blockCapacity; ledger++) {
        network.submitValid(network.createAnchor(ledger, height, 100L * height, 0, 1000));
      }
      network.createBlock();
    }
    assertThat(network.getBalance(50)).isEqualTo(1);
    assertThat(network.getLedger(0).vault().paidToPool()).isEqualTo(1);
  }

  @Test
  void verifiesEachSignatureOnce() {
    TestNetwork network = TestNetwork.createNetwork(5);
    Transaction freeze = network.createFreeze(0, 5, Verdict.BLAMELESS);
    network.commitTransactions(freeze, freeze, freeze);
    assertThat(network.commitTransactions(freeze).transactions()).isEmpty();
    assertThat(network.scheme.getVerificationCount()).isEqualTo(5 + 3);
  }

  @Test
  void acceptsTheLargestFreezeAndRefusesOversizedTransactions() {
    TestNetwork network = TestNetwork.createNetwork(7);
    List<Header> headers =
        IntStream.rangeClosed(1, 33)
            .mapToObj(
                height ->
                    network.createHeader(
                        0, height, TestNetwork.IDLE_TOTALS, Hash.ZERO, height == 33 ? 9 : 0))
            .toList();
    List<SignedReport> reports =
        network.createReports(
            0,
            7,
            report ->
                report
                    .withProof(network.lockHeader(headers.getFirst()))
                    .withVotes(headers.subList(1, 33)));
    network.submitValid(new Transaction.Freeze(reports));
    assertThat(
            network.submitInvalid(
                new Transaction.Freeze(Collections.nCopies(30, reports.getFirst()))))
        .isEqualTo(ProblemCode.TOO_LARGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {137, 2100})
  void appliesADepositInTheNextBlockWhileSmallAccountsFillTheMempool(int accountCount) {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.checksReplay = false;
    for (int index = 0; index < accountCount; index++) {
      network.submitValid(
          network.createOrder(0, index, new AccountOrder.Pay(network.getKey(1000 + index), 2)));
      if (index % 50 == 49 || index == accountCount - 1) {
        network.createBlock();
      }
    }
    for (int index = 0; index < 2100; index++) {
      int account = 1000 + index % accountCount;
      network.chain.submitTransaction(
          network.createOrder(account, index, new AccountOrder.Pay(network.getKey(account), 1)));
    }
    assertThat(network.chain.getSummary().mempoolSize())
        .isEqualTo(Mempool.MAX_ENTRIES_PER_PRIORITY);
    Transaction deposit =
        network.createOrder(1, 0, new AccountOrder.Deposit(new Address(0, network.getKey(1)), 100));
    assertThat(network.commitTransactions(deposit).transactions()).contains(deposit);
  }

  @ParameterizedTest
  @CsvSource({"1,50", "8,5"})
  void paysAnotherLedgersWithdrawalInTheNextBlockDuringAFlood(
      int floodedLedgerCount, int blockCapacity) {
    TestNetwork network = new TestNetwork(12, 5, blockCapacity, 1);
    for (int index = 1; index <= 2400; index++) {
      network.chain.submitTransaction(
          network.createWithdrawal(index % floodedLedgerCount, index, 50, 1));
    }
    network.createBlock();
    Transaction withdrawal = network.createWithdrawal(11, 1, 51, 70);
    assertThat(network.commitTransactions(withdrawal).transactions()).contains(withdrawal);
  }
}
