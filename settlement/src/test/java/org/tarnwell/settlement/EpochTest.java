package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;

class EpochTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);
  private final Header handover = network.createHeader(0, 1, TestNetwork.IDLE_TOTALS, Hash.ZERO, 2);

  private void renewEpoch() {
    network.commitTransactions(network.createRequest(0, 3, EpochRequest.Kind.RENEW));
    assertThat(network.getNewestEpoch(0).state()).isEqualTo(EpochRecord.State.REGISTERED);
  }

  @Test
  void renewsWithTheSameSeatsAtALimitedRate() {
    network.submitInvalid(network.createRequest(0, 9, EpochRequest.Kind.RENEW));
    Transaction first = network.createRequest(0, 3, EpochRequest.Kind.RENEW);
    renewEpoch();
    assertThat(network.listSeats(0)).isEqualTo(network.listMembers(0));
    assertThat(network.commitTransactions(first).transactions()).isEmpty();
    network.commitTransactions(network.createHandover(0));
    assertThat(network.submitInvalid(network.createRequest(0, 3, EpochRequest.Kind.RENEW)))
        .isEqualTo(ProblemCode.UNAVAILABLE);
    network.createBlocks(2);
    renewEpoch();
  }

  @Test
  void endsAFrozenEpochAtItsCertifiedHandover() {
    renewEpoch();
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(0, 3, report -> report.withVotes(List.of(handover)))));
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    assertThat(network.getEpoch(0, 1).end()).isEqualTo(handover.computeId());
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.getLedger(0).stake()).isEqualTo(TestNetwork.STAKE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void activatesOnAVotedHandoverAndKeepsTheVerdict(boolean isEndorsed) {
    renewEpoch();
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0, 5, report -> report.withVotes(List.of(handover)).withVerdict(Verdict.FRAUD)),
            isEndorsed ? network.endorseBase(0, handover) : null));
    network.createBlocks(isEndorsed ? 0 : Bases.CERTIFICATE_BLOCKS);
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(handover.computeId());
    assertThat(network.getVacancy(0).cause()).isEqualTo(Vacancy.Cause.FRAUD);
  }

  @Test
  void cancelsOnAnyOtherBaseAndNeverReusesTheNumber() {
    renewEpoch();
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(3);
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(handover)));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
  }

  @Test
  void paysNothingOnACertificateOfARegisteredEpoch() {
    renewEpoch();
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
        network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(12), 3110)));
    network.commitTransactions(
        network.createOrder(
            12, 0, new AccountOrder.RegisterOperator("127.0.0.1:1", "http://127.0.0.1:2")));
    network.submitInvalid(network.createOrder(12, 1, new AccountOrder.OpenLedger(1, 100, 5, 2001)));
    network.commitTransactions(
        network.createOrder(12, 1, new AccountOrder.OpenLedger(1, 100, 5, 2000)));
    assertThat(network.chain.getSummary().burned()).isEqualTo(110);
    List<Integer> drawn = network.listMembers(12);
    drawn
        .subList(1, 5)
        .forEach(member -> network.submitValid(network.createAcceptance(12, 1, member)));
    network.createBlocks(2);
    assertThat(network.listMembers(12)).isEqualTo(drawn);
    assertThat(network.getOperator(12).isEligible()).isFalse();
    network.createBlock();
    assertThat(network.listMembers(12))
        .hasSize(5)
        .containsAll(drawn.subList(1, 5))
        .doesNotContain(drawn.getFirst(), 12);

    network
        .listMembers(12)
        .forEach(member -> network.submitValid(network.createAcceptance(12, 1, member)));
    Block block = network.createBlock();
    assertThat(block.transactions()).hasSize(1);
    assertThat(network.getCurrentEpoch(12).isLiveAt(block.height())).isTrue();
    assertThat(network.getLedger(12).pendingEpoch()).isZero();
    assertThat(network.getOperator(12).isEligible()).isTrue();
    assertThat(network.getLedger(12).vault().balance()).isEqualTo(2000);
  }

  @ParameterizedTest
  @CsvSource({"5,4,ACTIVE", "5,3,ACTIVE", "5,2,FORMING", "3,2,ACTIVE", "3,1,FORMING"})
  void formsWithAMajorityIfNoCandidateCanReplaceTheRest(
      int quorumSize, int acceptedCount, EpochRecord.State expectedState) {
    TestNetwork small = new TestNetwork(quorumSize + 1, quorumSize, 50, 1);
    int ledger = quorumSize + 1;
    small.commitTransactions(
        small.createOrder(0, 0, new AccountOrder.OpenLedger(1, 100, quorumSize, 100)));
    for (int age = 1; age <= 2 * Formation.ACCEPTANCE_BLOCKS; age++) {
      for (int member = 1; member <= acceptedCount; member++) {
        small.submitValid(small.createAcceptance(ledger, 1, member));
      }
      small.createBlock();
      assertThat(small.getCurrentEpoch(ledger).state())
          .as("age=%d", age)
          .isEqualTo(age < Formation.ACCEPTANCE_BLOCKS ? EpochRecord.State.FORMING : expectedState);
    }
    assertThat(small.listMembers(ledger)).hasSize(quorumSize);
  }

  @Test
  void repeatedAcceptancesFormNoLedgerWhileCandidatesExist() {
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.OpenLedger(1, 100, 5, 100)));
    List<Integer> running = network.listMembers(12).subList(0, 4);
    for (int age = 1; age <= 3 * Formation.ACCEPTANCE_BLOCKS; age++) {
      running.forEach(member -> network.submitValid(network.createAcceptance(12, 1, member)));
      network.createBlock();
    }
    assertThat(network.getCurrentEpoch(12).state()).isEqualTo(EpochRecord.State.FORMING);
  }
}
