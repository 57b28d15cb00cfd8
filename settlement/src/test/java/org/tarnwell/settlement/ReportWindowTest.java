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
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

class ReportWindowTest {
  @ParameterizedTest
  @CsvSource({
    "3,3,0,0", "5,5,0,0", "7,7,0,0", "5,4,0,0", "7,6,0,0", "3,2,0,3", "7,5,0,3", "5,3,0,3",
    "7,4,0,3", "5,5,1,0", "5,5,2,3", "5,4,1,3", "3,3,2,3"
  })
  void closesAgreeingReportsAfterTheirWindow(
      int quorumSize, int reportCount, int recoveredCount, int expectedBlocks) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    network.submitValid(
        new Transaction.Freeze(
            network.createReports(
                0,
                reportCount,
                report -> report.withRecovered(report.getMember() <= recoveredCount))));
    assertThat(network.countBlocksUntilClose(0)).isEqualTo(1 + expectedBlocks);
  }

  @Test
  void keepsHiddenHeadWhenAHolderAddsItsCertificate() {
    TestNetwork network = TestNetwork.createNetwork(3);
    Header saved = network.createHeader(0, 1);
    network.commitTransactions(
        new Transaction.Freeze(
            List.of(
                network.beginReport(0, 1).withVotes(List.of(saved)).signReport(),
                network.beginReport(0, 2).signReport())));
    network.createBlocks(29);
    assertThat(network.getLedger(0).removals()).isEmpty();
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(saved)));
    assertThat(network.getLedger(0).removals()).hasSizeGreaterThanOrEqualTo(2);
    assertThat(network.commitPresences(0).outcomes()).hasSize(1);
    assertThat(network.getOutcome(0).base()).isEqualTo(saved.computeId());
  }

  @ParameterizedTest
  @CsvSource({"false,30", "true,6"})
  void keepsADisputedWindowOpenUntilDisputeBlocksPassOrAReportDecidesIt(
      boolean hasLastReport, int expectedBlocks) {
    TestNetwork network = TestNetwork.createNetwork(5);
    List<Header> votes = List.of(network.createHeader(0, 1));
    List<SignedReport> reports =
        network.createReports(
            0, 5, report -> report.withVotes(report.getMember() == 1 ? votes : List.of()));
    long frozenAt =
        network.commitTransactions(new Transaction.Freeze(reports.subList(0, 4))).height();
    network.createBlocks(5);
    if (hasLastReport) {
      network.submitValid(new Transaction.Freeze(reports.subList(4, 5)));
    }
    network.countBlocksUntilClose(0);
    assertThat(network.getOutcome(0).closedAt()).isEqualTo(frozenAt + expectedBlocks);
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
    assertThat(network.getOutcome(0).base()).isEqualTo(headers.get(2).computeId());
  }

  @Test
  void countsTheLastAnchorAsACertificate() {
    TestNetwork network = TestNetwork.createNetwork(5);
    Transaction.Anchor anchor = network.createAnchor(0, 9, 10, 0, 1000);
    network.commitTransactions(anchor);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)));
    network.commitPresences(0);

    assertThat(network.getOutcome(0).base()).isEqualTo(anchor.certificate().header().computeId());
  }

  @Test
  void staysOpenWhileATimelyReportIsQueued() {
    TestNetwork network = new TestNetwork(12, 5, 1, 1);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.BLAMELESS)));
    network.createBlocks(2);
    Header locked = network.createHeader(0, 1);
    network.submitValid(
        new Transaction.Freeze(
            List.of(network.beginReport(0, 5).withProof(network.lockHeader(locked)).signReport())));
    for (int ledger = 6; ledger <= 8; ledger++) {
      network.submitValid(network.createEquivocation(ledger, 1, ledger, Attestation.Kind.PROPOSE));
    }
    assertThat(network.countBlocksUntilClose(0)).isEqualTo(4);
    assertThat(network.getOutcome(0).base()).isEqualTo(locked.computeId());
  }

  @Test
  void defersDeadlinesForOneBlockAfterARestart() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.BLAMELESS)));
    network.createBlocks(2);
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
    network.commitTransactions(new Transaction.Freeze(reports));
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
