package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;

class ConvictionTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);
  private final UpdateId invalid = network.createHeader(0, 1).computeId();

  private List<Integer> listConvicted() {
    return IntStream.range(0, 12)
        .filter(id -> network.getOperator(id).convicted())
        .boxed()
        .toList();
  }

  @Test
  void convictsOnlyTheSignersOfAnInvalidUpdate() {
    network.commitTransactions(
        network.createVerdict(new FraudVerdict(invalid), 4),
        network.createVerdict(new FraudVerdict(invalid), 4, 5));
    assertThat(listConvicted()).containsExactly(4, 5);
    assertThat(network.getLedger(0).vacancy()).isNull();
    assertThat(network.listSeats(0)).hasSize(5).contains(1, 2, 3).doesNotContain(4, 5);
    assertThat(network.getVacancy(4).cause()).isEqualTo(Vacancy.Cause.FRAUD);
    assertThat(network.getCurrentEpoch(4).state()).isEqualTo(EpochRecord.State.ACTIVE);
  }

  @Test
  void sparesTheVotersOnAVerdictAgainstTheProposer() {
    network.submitInvalid(network.createVerdict(new FraudVerdict(invalid, true), 0, 5));
    network.commitTransactions(network.createVerdict(new FraudVerdict(invalid, true), 0));
    assertThat(listConvicted()).containsExactly(0);
  }

  @Test
  void convictsNobodyWithoutItsSignatureOrAMajority() {
    Transaction.InvalidUpdate valid = network.createVerdict(new FraudVerdict(invalid), 0, 5);
    network.submitInvalid(
        new Transaction.InvalidUpdate(valid.verdict(), valid.verdicts(), List.of()));
    network.submitInvalid(
        new Transaction.InvalidUpdate(
            valid.verdict(), valid.verdicts(), valid.attestations().subList(1, 2)));
    network.submitInvalid(
        new Transaction.InvalidUpdate(
            valid.verdict(), valid.verdicts().subList(0, 2), valid.attestations()));
    network.commitTransactions(network.createFreeze(0, 5, Verdict.FRAUD));
    assertThat(listConvicted()).isEmpty();
  }

  @Test
  void refusesVerdictsOfFormerAndProvisionalMembers() {
    network.commitTransactions(
        network.createFreeze(0, 5, Verdict.BLAMELESS),
        network.createOrder(0, 0, new AccountOrder.OpenLedger(1, 0, 3, 0)));
    network.submitInvalid(
        network.createVerdict(new FraudVerdict(new UpdateId(12, 1, 1, Hash.ZERO)), 0));
    network.createBlocks(Limits.ENDED_EPOCH_BLOCKS);
    network.submitInvalid(network.createVerdict(new FraudVerdict(invalid), 0));
  }

  @Test
  void convictsNobodyWithoutAConflict() {
    SignedAttestation vote = network.createAttestation(1, Attestation.Kind.VOTE, invalid);
    SignedAttestation otherMember =
        network.createAttestation(2, Attestation.Kind.VOTE, new UpdateId(0, 1, 1, Hash.ZERO));
    for (SignedAttestation second :
        List.of(
            vote,
            otherMember,
            new SignedAttestation(otherMember.attestation(), 1, otherMember.signature()),
            network.createAttestation(1, Attestation.Kind.COSIGN, invalid),
            network.createAttestation(
                1, Attestation.Kind.VOTE, network.createHeader(0, 2).computeId()))) {
      network.submitInvalid(new Transaction.Equivocation(vote, second));
    }
    assertThat(network.createBlock().operators()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void convictsASignerThatOmittedACertifiedUpdateEvenAfterTheWindow(int delayBlocks) {
    Header saved = network.createHeader(0, 1);
    Transaction certificate = new Transaction.AddCertificate(network.certifyHeader(saved));
    network.commitTransactions(
        new Transaction.Freeze(
            List.of(
                network.beginReport(0, 1).signReport(),
                network.beginReport(0, 2).withRecovered(true).signReport(),
                network.beginReport(0, 4).signReport())));
    network.createBlocks(delayBlocks);
    network.commitTransactions(certificate);
    assertThat(listConvicted()).containsExactly(1);
  }

  @Test
  void sparesASignerWhoseProofIsAboveTheCertificate() {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                5,
                report ->
                    report.withProof(
                        report.getMember() == 5
                            ? network.certifyHeader(network.createHeader(0, 1))
                            : network.lockHeader(network.createHeader(0, 2))))));
    assertThat(listConvicted()).isEmpty();
  }

  @Test
  void endsAForkWithSilentAccomplicesInOneBlockOfACongestedChain() {
    TestNetwork congested = new TestNetwork(100, 5, 50, 1);
    IntStream.range(6, 100)
        .forEach(ledger -> congested.submitValid(congested.createAnchor(ledger, 1, 100, 0, 1000)));
    Header first = congested.createHeader(0, 1);
    Block block =
        congested.commitTransactions(
            congested.createFreeze(
                congested.createReports(
                    0,
                    3,
                    report ->
                        report.withVotes(report.getMember() == 3 ? List.of() : List.of(first))),
                first),
            congested.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE),
            congested.createEquivocation(0, 1, 4, Attestation.Kind.VOTE),
            congested.createEquivocation(0, 1, 5, Attestation.Kind.VOTE));
    assertThat(block.transactions()).hasSize(50);
    assertThat(congested.getOutcome(0).verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(congested.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(congested.listMembers(0)).hasSize(5).contains(1, 2, 3).doesNotContain(0, 4, 5);
    assertThat(congested.reassignLedger(0)).isBetween(1, 3);
    assertThat(congested.getHeight()).isEqualTo(block.height() + 2);
  }
}
