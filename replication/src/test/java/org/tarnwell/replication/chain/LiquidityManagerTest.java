package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.wallet.Address;

class LiquidityManagerTest {
  private final ChainFixture fixture = new ChainFixture();
  private final Ledger ledger = Ledger.createEmpty(0);
  private final List<LiquidityManager> managers =
      IntStream.range(0, ChainFixture.OPERATOR_COUNT)
          .mapToObj(
              id ->
                  new LiquidityManager(
                      fixture.createSettings(id), fixture.host, fixture.view, 0, id))
          .toList();

  private void depositFunds(long amount) {
    submitOrder(7, new AccountOrder.Deposit(new Address(0, fixture.getKey(7)), amount));
  }

  private void submitOrder(int account, AccountOrder.Instruction instruction) {
    long height = fixture.view.getHeight();
    OrderRequest order =
        new OrderRequest(
            fixture.getKey(account), new UUID(account, height), height + 1, instruction);
    fixture.submitValid(
        new Transaction.SubmitOrder(order, fixture.signers.get(account).signRecord(order)));
  }

  /** Each node also has a tick before the ledger has booked the new block. */
  private void runBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      fixture.createBlock();
      runTick();
      ledger
          .beginUpdate(
              fixture.getEpoch(0).epoch(), fixture.view.getHeight(), 1, Hash.ZERO, fixture.view)
          .finishUpdate(List.of(), 0);
      runTick();
    }
  }

  private void runTick() {
    managers.forEach(manager -> manager.topUpLiquidity(ledger));
  }

  @Test
  void topsUpOnceWhenTheRequirementExceedsTheOperatorsLiquidity() {
    depositFunds(10_000);
    runBlocks(3);
    assertThat(fixture.submitted).isEmpty();
    depositFunds(30_000);
    runBlocks(5);
    assertThat(ledger.getTotals().getHeadroom()).isEqualTo(2500);
    assertThat(fixture.getBalance(0)).isEqualTo(ChainFixture.ACCOUNT_BALANCE - 2000);
  }

  @Test
  void retriesSlowlyWhileTheAccountIsEmpty() {
    submitOrder(0, new AccountOrder.Pay(fixture.getKey(7), ChainFixture.ACCOUNT_BALANCE));
    depositFunds(40_000);
    runBlocks(LiquidityManager.RETRY_INTERVAL_BLOCKS);
    fixture.submitted.clear();
    runBlocks(3 * LiquidityManager.RETRY_INTERVAL_BLOCKS);
    assertThat(fixture.submitted).hasSize(3);
    assertThat(managers.getFirst().getMissingLiquidity()).isEqualTo(1500);
    submitOrder(7, new AccountOrder.Pay(fixture.getKey(0), 5000));
    runBlocks(LiquidityManager.RETRY_INTERVAL_BLOCKS + 1);
    assertThat(managers.getFirst().getMissingLiquidity()).isZero();
    assertThat(ledger.getTotals().getHeadroom()).isEqualTo(2500);
  }

  @Test
  void makesASuccessorPostItsOwnLiquidity() {
    depositFunds(8000);
    fixture.requestEpoch(0, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(4, _ -> true, _ -> true);
    runBlocks(3);
    assertThat(fixture.getEpoch(0).operator()).isNotZero();
    assertThat(ledger.getLiquidity(fixture.getKey(fixture.getEpoch(0).operator()))).isEqualTo(500);
  }

  @Test
  void postsAtMostItsBudgetOnALedgerThatAnotherOperatorOpened() {
    long budget = LiquidityManager.INHERITED_BUDGET_STAKES * ChainFixture.STAKE;
    fixture.requestEpoch(0, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(4, _ -> true, _ -> true);
    int successor = fixture.getEpoch(0).operator();
    for (int account = 0; account < ChainFixture.OPERATOR_COUNT; account++) {
      if (account != successor) {
        submitOrder(
            account, new AccountOrder.Deposit(new Address(0, fixture.getKey(7)), 5 * budget));
      }
    }
    runBlocks(5);

    assertThat(ledger.getLiquidity(fixture.getKey(successor))).isEqualTo(budget);
    assertThat(managers.get(successor).getMissingLiquidity()).isPositive();
  }

  @Test
  void topsUpWhileAResignationHasNoSuccessor() {
    fixture.requestEpoch(0, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(4, _ -> true, _ -> false);
    depositFunds(40_000);
    runBlocks(5);
    assertThat(fixture.getLedger(0).vacancy()).isNotNull();
    assertThat(ledger.getTotals().getHeadroom()).isEqualTo(2500);
  }
}
