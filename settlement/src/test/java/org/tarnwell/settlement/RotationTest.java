package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.settlement.TestNetwork.STAKE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EndorsedConfiguration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

class RotationTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);
  private final Header handover = network.createHeader(0, 1, TestNetwork.IDLE_TOTALS, Hash.ZERO, 2);

  private void registerRotation(int operator) {
    network.commitTransactions(
        new Transaction.Rotation(network.createConfiguration(0, operator, null)));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.REGISTERED);
  }

  @Test
  void needsTheOperatorsSignatureOnlyForANewOperator() {
    network.commitTransactions(createUnsignedRotation(0));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.REGISTERED);
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    assertThat(network.chain.submitTransaction(createUnsignedRotation(9)))
        .isNotNull()
        .extracting(Answer.Problem::detail)
        .asString()
        .contains("lacks the signature");
  }

  private Transaction createUnsignedRotation(int operator) {
    EndorsedConfiguration signed = network.createConfiguration(0, operator, null);
    return new Transaction.Rotation(
        new EndorsedConfiguration(signed.configuration(), signed.endorsements(), null));
  }

  @Test
  void unbondsAResigningOperatorAfterTheHandover() {
    registerRotation(9);
    assertThat(network.getBalance(9)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - STAKE);
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    assertThat(network.getEpoch(0, 1).end()).isEqualTo(handover.computeId());
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(handover.computeId());
    assertThat(network.getOperator(9).stakedLedgerCount()).isEqualTo(2);
    network.createBlocks(29);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
    network.createBlock();
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE + STAKE);
  }

  @Test
  void forfeitsUnbondingStakeOnConviction() {
    registerRotation(9);
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
  }

  @Test
  void endsAFrozenEpochAtItsCertifiedHandover() {
    registerRotation(0);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.UNRESPONSIVE)));
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.getLedger(0).stake()).isEqualTo(STAKE);
  }

  @Test
  void activatesOnAVotedHandoverAndFreezesAtOnceOnFraud() {
    registerRotation(0);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0, 5, report -> report.withVotes(List.of(handover)).withVerdict(Verdict.FRAUD))));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.FROZEN);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 1, Verdict.BLAMELESS)));
    network.createBlocks(15);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.BLAMELESS)));
    assertThat(network.countBlocksUntilClose(0)).isEqualTo(3);
    assertThat(network.getOutcome(0).base()).isEqualTo(handover.computeId());
    network.commitTransactions(network.createClaim(0, 0));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
  }

  @Test
  void cancelsOnAnyOtherBaseAndNeverReusesTheNumber() {
    registerRotation(9);
    QuorumProof.Certificate certificate = network.certifyHeader(handover);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(network.getBalance(9)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
    network.submitInvalid(new Transaction.AddCertificate(certificate));
    network.commitTransactions(network.createClaim(0, 0));
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(3);
  }

  @Test
  void paysNothingOnACertificateOfARegisteredEpoch() {
    registerRotation(0);
    Header header =
        new Header(
            0,
            2,
            2,
            Hash.ZERO,
            1,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            TestNetwork.IDLE_TOTALS,
            0);
    assertThat(network.submitInvalid(new Transaction.Anchor(network.certifyHeader(header))))
        .isEqualTo(ProblemCode.UNAVAILABLE);
  }

  @Test
  void formsANewLedgerAndRedrawsSilentMembers() {
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(12), 3000)));
    network.commitTransactions(
        network.createOrder(12, 1, new AccountOrder.OpenLedger(1, 100, 5, 2000)),
        network.createOrder(
            12, 0, new AccountOrder.RegisterOperator("127.0.0.1:1", "http://127.0.0.1:2")));
    List<Integer> drawn = network.listMembers(12);
    drawn.subList(1, 5).forEach(this::acceptSeat);
    network.createBlocks(2);
    assertThat(network.listMembers(12)).isEqualTo(drawn);
    assertThat(network.getOperator(12).isEligible()).isFalse();
    network.createBlock();
    assertThat(network.listMembers(12))
        .hasSize(5)
        .containsAll(drawn.subList(1, 5))
        .doesNotContain(drawn.getFirst(), 12);
    network.listMembers(12).forEach(this::acceptSeat);
    Block block = network.createBlock();
    assertThat(block.transactions()).hasSize(1);
    assertThat(network.getCurrentEpoch(12).isLiveAt(block.height())).isTrue();
    assertThat(network.getOperator(12).isEligible()).isTrue();
    assertThat(network.getLedger(12).vault().balance()).isEqualTo(2000);
  }

  private void acceptSeat(int member) {
    network.submitValid(
        new Transaction.AcceptSeat(Lottery.acceptSeat(network.getSigner(member), member, 12, 1)));
  }
}
