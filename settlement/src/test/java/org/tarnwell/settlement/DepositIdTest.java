package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.wallet.Address;

/** An id deposits into a wallet once, whichever accounts sign it. */
class DepositIdTest {
  private static final UUID ID = new UUID(0, 7);

  private final TestNetwork network = TestNetwork.createNetwork(5);
  private final Address wallet = new Address(0, network.getKey(50));

  private Transaction createDeposit(int account, Address recipient, long amount) {
    return network.createOrder(
        account, ID.getLeastSignificantBits(), new AccountOrder.Deposit(recipient, amount));
  }

  @Test
  void appliesOneOfTwoQueuedDeposits() {
    Transaction first = createDeposit(1, wallet, 40);
    assertThat(network.chain.getDepositStatus(wallet, ID).appliedAt()).isZero();
    assertThat(network.commitTransactions(first, createDeposit(2, wallet, 40)).transactions())
        .containsExactly(first);
    assertThat(network.chain.getSummary().mempoolSize()).isZero();
    assertThat(network.getBalance(2)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
    assertThat(network.chain.getDepositStatus(wallet, ID))
        .isEqualTo(network.chain.getOrderStatus(network.getKey(1), ID));
  }

  @Test
  void refusesAnUnfundedRepeatFinallyOnlyWhileNoDepositIsQueued() {
    Transaction repeat = createDeposit(51, wallet, 40);
    assertThat(network.submitInvalid(repeat)).isEqualTo(ProblemCode.INVALID_TRANSACTION);
    network.submitValid(createDeposit(1, wallet, 40));
    assertThat(network.submitInvalid(repeat)).isEqualTo(ProblemCode.UNAVAILABLE);
    assertThat(network.submitInvalid(createDeposit(51, new Address(1, wallet.key()), 40)))
        .isEqualTo(ProblemCode.INVALID_TRANSACTION);
    network.createBlock();
    assertThat(network.submitInvalid(repeat)).isEqualTo(ProblemCode.CONFLICT);
  }

  @Test
  void conflictWithAQueuedDepositSaysThatItHasNotApplied() {
    network.submitValid(createDeposit(1, wallet, 40));
    assertThat(
            requireNonNull(network.chain.submitTransaction(createDeposit(1, wallet, 41))).detail())
        .contains("amount=40", "has not applied");
  }

  @Test
  void refusesOnlyTheSameWalletsIdAfterARestart() {
    network.commitTransactions(createDeposit(1, wallet, 40));
    network.chain = network.restoreChain();
    for (long amount : List.of(40L, 41L)) {
      assertThat(network.submitInvalid(createDeposit(2, wallet, amount)))
          .isEqualTo(ProblemCode.CONFLICT);
    }
    Transaction other = createDeposit(2, new Address(1, wallet.key()), 40);
    assertThat(network.commitTransactions(createDeposit(1, wallet, 40), other).transactions())
        .containsExactly(other);
  }

  @Test
  void refusesTheIdOfAnArchivedDeposit() {
    network.checksReplay = false;
    network.commitTransactions(createDeposit(1, wallet, 40));
    network.chain.archiveRecords();

    assertThat(network.submitInvalid(createDeposit(2, wallet, 40))).isEqualTo(ProblemCode.CONFLICT);
    assertThat(network.commitTransactions(createDeposit(1, wallet, 40)).transactions()).isEmpty();
    assertThat(network.chain.getDepositStatus(wallet, ID).account()).isEqualTo(network.getKey(1));
  }

  @Test
  void replaysAnEarlierReleasesBlockWithBothDeposits() {
    network.createBlock();
    ChainState state =
        ChainState.restoreState(
            Encoding.decodeValue(ChainState.Snapshot.class, network.chain.createSnapshot()),
            ChainArchive.createInMemory());
    TransactionExecutor executor =
        new TransactionExecutor(
            state, network.chainSigner, new Verifier(network.scheme, network.networkId));
    List<Transaction> deposits =
        List.of(createDeposit(1, wallet, 40), createDeposit(2, wallet, 40));
    deposits.forEach(deposit -> requireNonNull(executor.prepareEffect(deposit)).action().run());
    Block block = executor.finishBlock(0, deposits, List.of(), null);

    network.chain.replayBlock(new SignedBlock(block, network.chainSigner.signRecord(block)));

    assertThat(network.getBalance(2)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - 40);
    deposits.forEach(network::submitValid);
  }
}
