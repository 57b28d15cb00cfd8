package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

class ReportWindowTest {
  /** Longer than every timeout of the chain. */
  private static final int WAIT_BLOCKS = 100;

  /** Two dead members look the same as two slow ones behind two liars. */
  @ParameterizedTest
  @CsvSource({"3,2,0", "5,3,0", "5,4,0", "7,4,0", "7,6,0", "3,3,1", "5,5,1", "5,4,4", "7,7,3"})
  void closesOnNoTimeoutWhileAnIntactReportIsMissing(
      int quorumSize, int reportCount, int recoveredCount) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                reportCount,
                report -> report.withRecovered(report.getMember() <= recoveredCount))));
    network.createBlocks(WAIT_BLOCKS);
    assertThat(network.getLedger(0).takeover()).isNotNull();

    Header locked = network.createHeader(0, 1);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0, quorumSize, report -> report.withProof(network.lockHeader(locked)))));
    network.createBlocks(Bases.CERTIFICATE_BLOCKS);
    network.commitPresences(0);
    assertThat(network.getOutcome(0).base()).isEqualTo(locked.computeId());
  }

  @Test
  void waitsForTheReportsOfConvictedMembers() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(
        network.createEquivocation(0, 1, 4, Attestation.Kind.VOTE),
        network.createEquivocation(0, 1, 5, Attestation.Kind.VOTE),
        new Transaction.Freeze(network.createReports(0, 3, Verdict.BLAMELESS)));
    network.createBlocks(WAIT_BLOCKS);
    assertThat(network.getLedger(0).takeover()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void closesWithoutEndorsementsThreeBlocksAfterTheLastIntactReport(int quorumSize) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    List<Header> votes = List.of(network.createHeader(0, 1));
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                quorumSize,
                report -> report.withVotes(report.getMember() == 1 ? votes : List.of()))));

    assertThat(network.countBlocksUntilClose(0)).isEqualTo(3);
    assertThat(network.getOutcome(0).baseSource())
        .isEqualTo(TakeoverOutcome.BaseSource.ALL_REPORTS);
    assertThat(network.getOutcome(0).base().height()).isZero();
  }

  @Test
  void keepsHiddenHeadWhenAHolderAddsItsCertificate() {
    TestNetwork network = TestNetwork.createNetwork(3);
    Header saved = network.createHeader(0, 1);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                3,
                report -> report.withVotes(report.getMember() == 1 ? List.of(saved) : List.of()))));
    network.createBlocks(Bases.CERTIFICATE_BLOCKS - 1);

    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(saved)));
    assertThat(network.getOperator(2).convicted()).isTrue();
    network.commitPresences(0);
    assertThat(network.getOutcome(0).base()).isEqualTo(saved.computeId());
  }

  @Test
  void extendsTheHighestLockByTheMajorityChain() {
    TestNetwork network = TestNetwork.createNetwork(5);
    List<Header> headers =
        IntStream.rangeClosed(1, 4).mapToObj(height -> network.createHeader(0, height)).toList();
    network.commitTransactions(
        new Transaction.Freeze(
            List.of(
                network.beginReport(0, 1).withVotes(headers).signReport(),
                network
                    .beginReport(0, 2)
                    .withProof(network.lockHeader(headers.get(1)))
                    .withVotes(headers.subList(2, 4))
                    .signReport(),
                network
                    .beginReport(0, 3)
                    .withProof(network.certifyHeader(headers.get(0)))
                    .withVotes(headers.subList(1, 3))
                    .signReport(),
                network.beginReport(0, 4).signReport(),
                network.beginReport(0, 5).signReport())));
    network.countBlocksUntilClose(0);
    assertThat(network.getOutcome(0).base()).isEqualTo(headers.get(2).computeId());
  }

  @Test
  void countsTheLastAnchorAsACertificate() {
    TestNetwork network = TestNetwork.createNetwork(5);
    Transaction.Anchor anchor = network.createAnchor(0, 9, 10, 0, 1000);
    network.commitTransactions(anchor);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)));
    network.createBlocks(Bases.CERTIFICATE_BLOCKS);
    network.commitPresences(0);

    assertThat(network.getOutcome(0).base()).isEqualTo(anchor.certificate().header().computeId());
  }

  @Test
  void staysOpenWhileATimelyCertificateIsQueued() {
    TestNetwork network = new TestNetwork(40, 5, 1, 1);
    Header saved = network.createHeader(0, 1);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                5,
                report -> report.withVotes(report.getMember() <= 2 ? List.of(saved) : List.of()))));
    network.createBlocks(2);
    network.submitValid(new Transaction.AddCertificate(network.certifyHeader(saved)));
    for (int ledger = 6; ledger <= 8; ledger++) {
      network.submitValid(network.createEquivocation(ledger, 1, ledger, Attestation.Kind.PROPOSE));
    }

    assertThat(network.countBlocksUntilClose(0)).isEqualTo(4);
    assertThat(network.getOutcome(0).base()).isEqualTo(saved.computeId());
  }

  @Test
  void defersDeadlinesForOneBlockAfterARestart() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(network.createFreeze(0, 3, Verdict.BLAMELESS));
    network.chain = network.restoreChain();
    assertThat(network.countBlocksUntilClose(0)).isEqualTo(2);
  }

  @Test
  void mergesTheReportsOfSeveralSubmittersIntoOneTransaction() {
    TestNetwork network = TestNetwork.createNetwork(5);
    List<SignedReport> reports = network.createReports(0, 5, Verdict.BLAMELESS);
    Block block =
        network.commitTransactions(
            new Transaction.Freeze(reports.subList(0, 3)),
            new Transaction.Freeze(reports.subList(1, 4)),
            new Transaction.Freeze(reports.subList(4, 5)));
    assertThat(block.transactions()).containsExactly(new Transaction.Freeze(reports));
  }

  @Test
  void countsAReportWithAWrongSecretButRanksItsMemberAsAWithholder() {
    TestNetwork network = TestNetwork.createNetwork(5);
    List<SignedReport> reports = new ArrayList<>(network.createReports(0, 4, Verdict.FRAUD));
    reports.add(network.beginReport(0, 5).withSecret(Hash.ZERO).signReport());
    network.commitTransactions(network.createFreeze(reports, null));
    assertThat(network.getVacancy(0).ranking()).containsExactlyInAnyOrder(1, 2, 3, 4);
  }

  /** Three reports leave the window open, and five close it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsAnUnsignedReportOutOfBlocksAfterAFreeze(int reportCount) {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(network.createFreeze(0, reportCount, Verdict.BLAMELESS));
    SignedReport valid = network.beginReport(0, 4).signReport();
    SignedReport forged =
        new SignedReport(network.beginReport(0, 5).signReport().report(), valid.signature());

    network.chain.submitTransaction(new Transaction.Freeze(List.of(forged)));
    network.chain.submitTransaction(new Transaction.Freeze(List.of(valid, forged)));
    assertThat(network.createBlock().transactions()).isEmpty();
  }

  @Test
  void refusesInvalidFreezes() {
    TestNetwork network = TestNetwork.createNetwork(5);
    List<SignedReport> valid = network.createReports(0, 2, Verdict.FRAUD);
    Header header = network.createHeader(0, 1);
    List<SignedReport> thirdReports =
        List.of(
            valid.getFirst(),
            network.beginReport(0, 9).signReport(),
            network.beginReport(1, 3).signReport(),
            network.beginReport(0, 3).withVotes(Collections.nCopies(33, header)).signReport(),
            network
                .beginReport(0, 3)
                .withProof(new QuorumProof.Lock(header, network.certifyHeader(header).signatures()))
                .signReport(),
            new SignedReport(
                network.beginReport(0, 3).signReport().report(), valid.getFirst().signature()));
    for (SignedReport third : thirdReports) {
      assertThat(
              network.chain.submitTransaction(
                  new Transaction.Freeze(List.of(valid.get(0), valid.get(1), third))))
          .as("%s", third)
          .isNotNull();
    }
    assertThat(network.chain.submitTransaction(new Transaction.Freeze(List.of()))).isNotNull();
    assertThat(network.createBlock().transactions()).isEmpty();
  }
}
