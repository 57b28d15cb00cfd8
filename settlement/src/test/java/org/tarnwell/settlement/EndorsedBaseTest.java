package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome.BaseSource;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;

class EndorsedBaseTest {
  private final TestNetwork network = new TestNetwork(40, 5, 50, 1);
  private final Header first = network.createHeader(0, 1);
  private final Header second = network.createHeader(0, 2);

  private Transaction.Freeze createEndorsement(Header base) {
    return new Transaction.Freeze(List.of(), network.endorseBase(0, base));
  }

  private void commitReports(int reportCount) {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, reportCount, Verdict.BLAMELESS)));
  }

  @Test
  void closesInTheBlockOfTheEndorsementAtABaseThatOnlyOneReportLists() {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                3,
                report -> report.withVotes(report.getMember() == 1 ? List.of(first) : List.of()))));
    network.createBlocks(10);

    assertThat(network.commitTransactions(createEndorsement(first)).outcomes())
        .singleElement()
        .matches(outcome -> outcome.baseSource() == BaseSource.ENDORSEMENTS);
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(first.computeId());
  }

  @Test
  void endsAnEmptyEpochAtItsPredecessorsBaseWithoutRepeatingItsHandover() {
    network.commitTransactions(network.createRequest(0, 1, EpochRequest.Kind.RENEW));
    Header handover = network.createHandoverHeader(0, 2);
    network.commitTransactions(network.createHandover(0));

    network.commitTransactions(
        network.createFreeze(network.createReports(0, 5, Verdict.BLAMELESS), handover));

    assertThat(network.getCurrentEpoch(0).epoch()).isEqualTo(3);
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(handover.computeId());
  }

  @Test
  void ignoresTheEndorsementOfAnEarlierFreezeAtTheSameBase() {
    Transaction.Freeze earlier = network.createFreeze(0, 5, Verdict.BLAMELESS);
    network.commitTransactions(earlier);
    commitReports(4);

    network.commitTransactions(new Transaction.Freeze(List.of(), earlier.endorsedBase()));
    network.createBlocks(10);

    assertThat(network.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.FROZEN);
  }

  @Test
  void keepsTheFirstBaseWhileTheWindowAwaitsRemovals() {
    network.commitTransactions(
        network.createFreeze(network.createReports(0, 3, Verdict.BLAMELESS), first));
    network.chain = network.restoreChain();

    assertThat(network.commitTransactions(createEndorsement(second)).transactions()).isEmpty();
    network.countBlocksUntilClose(0);
    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  @Test
  void acceptsABaseBelowALockThatAppearsLate() {
    network.commitTransactions(
        network.createFreeze(
            network.createReports(
                0,
                5,
                report ->
                    report.withProof(network.lockHeader(report.getMember() == 5 ? second : first))),
            first));

    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABaseThatVoidsACertificate(boolean isReported) {
    if (!isReported) {
      network.commitTransactions(network.createAnchor(0, 2, 0, 0, TestNetwork.LIQUIDITY));
    }
    Header certified =
        isReported
            ? second
            : network.createAnchor(0, 2, 0, 0, TestNetwork.LIQUIDITY).certificate().header();
    Header conflicting = network.createHeader(0, 2, TestNetwork.IDLE_TOTALS, network.networkId, 0);
    List<SignedReport> reports =
        network.createReports(
            0,
            3,
            report ->
                isReported
                    ? report.withProof(network.certifyHeader(second))
                    : report.withVotes(List.of(first, certified)));

    network.commitTransactions(network.createFreeze(reports, first));
    network.createBlocks(10);
    assertThat(network.getLedger(0).takeover().reporters()).containsExactly(1, 2, 3);
    network.submitInvalid(createEndorsement(first));
    network.submitInvalid(createEndorsement(conflicting));

    assertThat(network.commitTransactions(createEndorsement(certified)).outcomes()).hasSize(1);
  }

  @Test
  void dropsAnEndorsedBaseThatALaterCertificateExceeds() {
    network.commitTransactions(
        network.createFreeze(
            network.createReports(0, 3, report -> report.withVotes(List.of(first, second))),
            first));
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(second)));
    network.createBlocks(10);
    assertThat(network.getLedger(0).takeover()).isNotNull();

    network.commitTransactions(createEndorsement(second));
    assertThat(network.getOutcome(0).base()).isEqualTo(second.computeId());
  }

  @Test
  void refusesInvalidEndorsements() {
    network.submitInvalid(createEndorsement(first));
    commitReports(3);
    EpochRecord epoch = network.getCurrentEpoch(0);
    EndorsedBase valid = network.endorseBase(0, first);
    List<EndorsedBase> invalid =
        new ArrayList<>(
            List.of(
                new EndorsedBase(valid.endorsement(), valid.signatures().subList(0, 2)),
                new EndorsedBase(
                    valid.endorsement(), Collections.nCopies(3, valid.signatures().getFirst())),
                new EndorsedBase(valid.endorsement(), network.endorseBase(0, second).signatures()),
                new EndorsedBase(
                    valid.endorsement(),
                    network.signByMembers(network.getCurrentEpoch(10), 3, valid.endorsement()))));
    for (Endorsement endorsement :
        List.of(
            new Endorsement(0, 1, new UpdateId(1, 1, 1, Hash.ZERO), 0),
            new Endorsement(0, 1, new UpdateId(0, 2, 1, Hash.ZERO), 0),
            new Endorsement(0, 1, new UpdateId(0, 1, 0, Hash.ZERO), 0),
            new Endorsement(0, 1, UpdateId.createOrigin(0), 2))) {
      invalid.add(new EndorsedBase(endorsement, network.signByMembers(epoch, 3, endorsement)));
    }

    invalid.forEach(endorsed -> network.submitInvalid(new Transaction.Freeze(List.of(), endorsed)));
    network.submitInvalid(
        new Transaction.Freeze(network.createReports(1, 3, Verdict.BLAMELESS), valid));
    assertThat(network.createBlock().transactions()).isEmpty();
  }

  @Test
  void mergesQueuedReportsWithALaterEndorsement() {
    List<SignedReport> reports = network.createReports(0, 5, Verdict.BLAMELESS);

    Block block =
        network.commitTransactions(
            new Transaction.Freeze(reports.subList(0, 3)),
            createEndorsement(first),
            new Transaction.Freeze(reports.subList(3, 5)));

    assertThat(block.transactions()).hasSize(1);
    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }
}
