package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Address;

class ClearingTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);

  @Test
  void paysDrawsAfterTheBlocksPaymentsAndAgainAtTheSameHeight() {
    Transaction creditor = network.createAnchor(0, 1, 0, 900, 10);
    network.commitTransactions(
        creditor,
        network.createAnchor(1, 1, 300, 0, 1000),
        network.createAnchor(2, 1, 200, 0, 1000));
    assertThat(network.getLedger(0).vault().drawnFromPool()).isEqualTo(500);
    assertThat(network.commitTransactions(creditor).transactions()).isEmpty();
    Block block = network.commitTransactions(creditor, network.createAnchor(1, 2, 800, 0, 1000));
    assertThat(block.vaultEvents())
        .containsExactly(new VaultEvent(0, VaultEvent.Kind.DRAW, 400, null, null));
    assertThat(block.poolBalance()).isEqualTo(100);
    assertThat(
            network
                .commitTransactions(creditor, network.createAnchor(1, 1, 0, 100, 1000))
                .transactions())
        .isEmpty();
  }

  @Test
  void paysAWithdrawalOnceAndKeepsItsUpdate() {
    Transaction.Withdrawal withdrawal = network.createWithdrawal(0, 4, 50, 70);
    network.commitTransactions(withdrawal, withdrawal);
    network.commitTransactions(
        withdrawal, new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)));
    assertThat(network.getBalance(50)).isEqualTo(70);
    assertThat(network.chain.getPayout(0, withdrawal.proof().result().computeHash()).paid())
        .isTrue();
    network.createBlocks(Bases.CERTIFICATE_BLOCKS);
    network.commitPresences(0);

    assertThat(network.getOutcome(0).base().height()).isEqualTo(4);
  }

  @Test
  void refusesPayoutsBeyondTheBase() {
    List<Transaction> payouts =
        List.of(network.createWithdrawal(0, 1, 50, 70), network.createAnchor(0, 1, 70, 0, 1000));
    network.commitTransactions(network.createFreeze(0, 5, Verdict.FRAUD));

    payouts.forEach(network::submitInvalid);
    assertThat(network.getLedger(0).vault().balance())
        .isEqualTo(TestNetwork.ALLOCATED + TestNetwork.LIQUIDITY);
  }

  @Test
  void paysNothingOnTheOperatorsSignatureOrAnUnlinkedEntry() {
    ResultProof valid = network.createWithdrawal(0, 1, 0, 70).proof();
    network.submitInvalid(
        new Transaction.Withdrawal(
            new ResultProof(
                network.createWithdrawal(0, 1, 0, 9000).proof().result(),
                valid.path(),
                valid.header())));
    Header header = valid.header().getHeader();
    Signature signature =
        network.createAttestation(0, Attestation.Kind.COSIGN, header.computeId()).signature();
    QuorumProof.Certificate forged =
        new QuorumProof.Certificate(
            header,
            Stream.of(1, 2, 3).map(member -> new NodeSignature(member, signature)).toList());
    assertThat(
            network.submitInvalid(
                new Transaction.Withdrawal(
                    new ResultProof(
                        valid.result(), valid.path(), new HeaderProof(List.of(), forged)))))
        .isEqualTo(ProblemCode.BAD_SIGNATURE);
  }

  @Test
  void appliesEachOrderOnceAndRefusesBadAmounts() {
    Transaction deposit =
        network.createOrder(1, 0, new AccountOrder.Deposit(new Address(0, network.getKey(50)), 40));
    network.submitValid(deposit);
    assertThat(
            network.submitInvalid(network.createOrder(1, 0, new AccountOrder.AddLiquidity(0, 1))))
        .isEqualTo(ProblemCode.CONFLICT);
    assertThat(network.createBlock().vaultEvents())
        .containsExactly(
            new VaultEvent(
                0,
                VaultEvent.Kind.DEPOSIT,
                40,
                network.getKey(1),
                network.getKey(50),
                new UUID(0, 0)));
    assertThat(network.commitTransactions(deposit).transactions()).isEmpty();
    for (long amount :
        new long[] {0, -1, Long.MIN_VALUE, TestNetwork.ACCOUNT_BALANCE, Long.MAX_VALUE}) {
      network.submitInvalid(
          network.createOrder(1, 1, new AccountOrder.Pay(network.getKey(2), amount)));
    }
    assertThat(network.getBalance(1)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - 40);
  }

  @Test
  void appliesEqualOrdersWithDifferentIdsAndEachIdOnceForEver() {
    AccountOrder.Pay pay = new AccountOrder.Pay(network.getKey(50), 100);
    Transaction expired = network.createOrder(1, 3, pay);
    long appliedAt =
        network
            .commitTransactions(network.createOrder(1, 1, pay), network.createOrder(1, 2, pay))
            .height();
    network.createBlocks(100);
    network.submitInvalid(expired);
    assertThat(
            network.submitInvalid(
                network.createOrder(1, 1, new AccountOrder.Pay(network.getKey(50), 101))))
        .isEqualTo(ProblemCode.CONFLICT);
    network.commitTransactions(network.createOrder(1, 1, pay));
    assertThat(network.getBalance(50)).isEqualTo(200);
    assertThat(network.chain.getOrderStatus(network.getKey(1), new UUID(0, 1)))
        .isEqualTo(
            new ChainFact.OrderStatus(
                network.getHeight(), network.getKey(1), new UUID(0, 1), appliedAt, pay));
    assertThat(network.chain.getOrderStatus(network.getKey(1), new UUID(0, 3)).appliedAt())
        .isZero();
  }

  @Test
  void paysOnAnEndedEpochsCertificateForThirtyBlocksAndThenOnlyOnACurrentMajority() {
    Transaction timely = network.createWithdrawal(0, 4, 50, 70);
    Transaction.Withdrawal late = network.createWithdrawal(0, 5, 51, 70);
    Transaction anchor = network.createAnchor(0, 6, 500, 0, 1000);
    Transaction.ApprovePayout formerApproval = network.createApproval(0, late, 1);
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RENEW));
    network.commitTransactions(network.createHandover(0));
    network.createBlocks(Limits.ENDED_EPOCH_BLOCKS - 1);
    network.commitTransactions(timely);
    assertThat(network.getBalance(50)).isEqualTo(70);
    Stream.of(late, anchor, formerApproval, network.createApproval(0, late, 0))
        .forEach(network::submitInvalid);

    network.commitTransactions(
        network.createApproval(0, late, 1),
        network.createApproval(0, late, 4),
        network.createApproval(0, late, 4));
    assertThat(network.getBalance(51)).isZero();
    network.commitTransactions(network.createApproval(0, late, 2));
    network.commitTransactions(
        late,
        network.createApproval(0, late, 1),
        network.createApproval(0, late, 2),
        network.createApproval(0, late, 3));
    assertThat(network.getBalance(51)).isEqualTo(70);
  }
}
