package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.settlement.TestNetwork.STAKE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.EndorsedConfiguration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;

class TakeoverTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);

  @Test
  void reassignsThirtyOneLedgersInOneBlockAsPredicted() {
    TestNetwork large = new TestNetwork(40, 7, 50, 1);
    List<TakeoverOutcome> expected = new ArrayList<>();
    for (int ledger = 0; ledger < 31; ledger++) {
      Transaction.Claim claim = large.createCompleteClaim(ledger, Verdict.UNRESPONSIVE);
      TakeoverOutcome predicted = large.predictOutcome(ledger, claim.reports());
      expected.add(
          new TakeoverOutcome(
              2,
              predicted.base(),
              predicted.verdict(),
              predicted.seed(),
              predicted.ranking(),
              predicted.retainedMembers()));
      large.submitValid(new Transaction.Freeze(claim.reports().subList(0, 4)));
      large.submitValid(claim);
    }
    Block block = large.createBlock();
    assertThat(block.transactions()).hasSize(31);
    assertThat(block.outcomes()).isEqualTo(expected);
    assertThat(block.ledgers())
        .hasSize(31)
        .allMatch(ledger -> ledger.currentEpoch() == 2 && ledger.stake() == STAKE);
  }

  @Test
  void splitsStakeAndForfeitsLiquidityOnFraudInOneTransaction() {
    Block block =
        network.commitTransactions(
            network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE),
            network.createCompleteClaim(0, Verdict.FRAUD));
    assertThat(block.transactions()).hasSize(1);
    assertThat(network.getOperator(0).convicted()).isTrue();
    assertThat(block.vaultEvents())
        .containsExactly(
            new VaultEvent(0, VaultEvent.Kind.FORFEIT_LIQUIDITY, 0, network.getKey(0), null));
    IntStream.rangeClosed(1, 5)
        .forEach(
            member ->
                assertThat(network.sumStakeEvents(StakeEvent.Kind.AWARDED, member))
                    .isEqualTo(STAKE / 5));
    assertThat(network.getLedger(0).vault().balance())
        .isEqualTo(TestNetwork.ALLOCATED + TestNetwork.LIQUIDITY);
  }

  @ParameterizedTest
  @CsvSource({"5,1", "5,2", "5,4", "4,0", "4,1", "4,3"})
  void costsOneBlockPerCrashedWinner(int reportCount, int crashedCount) {
    network.submitValid(
        new Transaction.Freeze(network.createReports(0, reportCount, Verdict.FRAUD)));
    network.countBlocksUntilClose(0);
    TakeoverOutcome outcome = network.getOutcome(0);
    while (network.getLedger(0).currentEpoch() == 1) {
      for (int rank = outcome.ranking().size() - 1; rank >= crashedCount; rank--) {
        assertThat(network.chain.submitTransaction(network.createClaim(0, rank)) == null)
            .isEqualTo(TakeoverRules.isTurnOpen(outcome, rank, network.follower.getHeight()));
      }
      network.createBlock();
    }
    assertThat(network.getCurrentEpoch(0).registeredAt())
        .isEqualTo(outcome.closedAt() + crashedCount);
    assertThat(network.getCurrentEpoch(0).operator())
        .isEqualTo(outcome.ranking().get(crashedCount));
  }

  @Test
  void prefersTheLowestQueuedRank() {
    network.commitTransactions(new Transaction.Freeze(network.createReports(0, 5, Verdict.FRAUD)));
    network.createBlocks(2);
    Transaction winner = network.createClaim(0, 0);
    assertThat(
            network
                .commitTransactions(network.createClaim(0, 1), winner, network.createClaim(0, 2))
                .transactions())
        .containsExactly(winner);
  }

  @Test
  void appliesTheReportsOfAFailedClaim() {
    List<SignedReport> reports = network.createReports(0, 5, Verdict.FRAUD);
    network.submitInvalid(
        new Transaction.Claim(
            reports, network.createConfiguration(0, 9, UpdateId.createOrigin(0))));
    assertThat(network.createBlock().outcomes()).hasSize(1);
    assertThat(network.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.FROZEN);
  }

  @Test
  void refusesInvalidConfigurations() {
    network.commitTransactions(new Transaction.Freeze(network.createReports(0, 5, Verdict.FRAUD)));
    Configuration valid = network.createClaim(0, 0).configuration().configuration();
    int winner = valid.operator();
    List<SignedAcceptance> members = valid.members();
    List<EndorsedConfiguration> invalid =
        List.of(
            network.endorseConfiguration(valid, 2),
            network.endorseConfiguration(
                new Configuration(0, 1, 2, winner, members.subList(0, 4), valid.base()), 3),
            network.endorseConfiguration(
                new Configuration(0, 1, 2, winner, members.reversed(), valid.base()), 3),
            network.endorseConfiguration(
                new Configuration(0, 1, 3, winner, members, valid.base()), 3),
            network.endorseConfiguration(
                new Configuration(0, 1, 2, winner, members, network.createHeader(0, 1).computeId()),
                3));
    for (EndorsedConfiguration configuration : invalid) {
      assertThat(network.submitInvalid(new Transaction.Claim(List.of(), configuration)))
          .isEqualTo(ProblemCode.INVALID_TRANSACTION);
    }
  }

  @Test
  void deposesAConvictedOperatorWhateverTheReportsSay() {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)),
        network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    assertThat(network.getOutcome(0).verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(network.getOutcome(0).ranking()).doesNotContain(0);
  }

  @Test
  void upgradesAClosedWindowOnConviction() {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS)));
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    network.submitInvalid(network.createClaim(0, 0));
    network.commitTransactions(network.createClaim(0, 1));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(STAKE);
  }

  @Test
  void deposesNobodyOnAMinorityVerdict() {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                5,
                report ->
                    report.withVerdict(
                        report.getMember() <= 2 ? Verdict.FRAUD : Verdict.BLAMELESS))));
    assertThat(network.getOutcome(0).ranking().getFirst()).isZero();
    network.commitTransactions(network.createClaim(0, 0));
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());
  }

  @Test
  void ranksABlamelessOperatorFirstTwicePerHundredBlocks() {
    for (int index = 0; index < 2; index++) {
      network.commitTransactions(network.createCompleteClaim(0, Verdict.BLAMELESS));
      assertThat(network.getCurrentEpoch(0).operator()).isZero();
    }
    List<SignedReport> reports = network.createReports(0, 5, Verdict.BLAMELESS);
    network.createBlocks(97);
    assertThat(network.predictOutcome(0, reports).ranking().getLast()).isZero();
    network.createBlock();
    assertThat(network.predictOutcome(0, reports).ranking().getFirst()).isZero();
  }

  @Test
  void excludesWithholdersAndMembersNamedAsNotVoting() {
    network.submitValid(
        new Transaction.Freeze(
            network.createReports(
                0,
                5,
                report ->
                    switch (report.getMember()) {
                      case 5 -> report.withSecret(null).withNotVoting(List.of(1, 1, 1));
                      case 4 -> report.withNotVoting(List.of(1));
                      default -> report.withVerdict(Verdict.FRAUD).withNotVoting(List.of(4));
                    })));
    network.countBlocksUntilClose(0);
    assertThat(network.getOutcome(0).retainedMembers()).containsExactly(1, 2, 3);
    assertThat(network.getOutcome(0).ranking()).containsExactlyInAnyOrder(1, 2, 3);
    network.commitTransactions(network.createClaim(0, 0));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.AWARDED, 5)).isZero();
  }

  @Test
  void ranksExcludedReportersWhenOnlyAMinorityIsInGoodStanding() {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0,
                5,
                report -> report.withVerdict(Verdict.FRAUD).withNotVoting(List.of(1, 2, 3, 4)))));
    assertThat(network.getOutcome(0).ranking()).startsWith(5).hasSize(5);
  }

  @Test
  void appendsAbsentMembersOnceAConvictionLeavesAMinorityRanked() {
    network.commitTransactions(
        new Transaction.Freeze(network.createReports(0, 3, Verdict.UNRESPONSIVE)));
    network.countBlocksUntilClose(0);
    network.createBlock();
    List<Integer> reporters = network.getOutcome(0).ranking();
    assertThat(reporters).containsExactlyInAnyOrder(1, 2, 3);

    network.commitTransactions(network.createEquivocation(0, 1, 1, Attestation.Kind.VOTE));
    network.createBlock();
    List<Integer> ranking = network.getOutcome(0).ranking();
    assertThat(ranking.subList(0, 3)).isEqualTo(reporters);
    assertThat(ranking.subList(3, ranking.size())).containsExactlyInAnyOrder(4, 5);
    network.commitTransactions(network.createClaim(0, 3));
    assertThat(network.getCurrentEpoch(0).operator()).isEqualTo(ranking.get(3));
  }

  @Test
  void convictsTheSignersOfAnUpdateThatReportsFoundInvalid() {
    UpdateId invalid = network.createHeader(0, 1).computeId();
    Transaction evidence =
        new Transaction.InvalidUpdate(
            new FraudVerdict(invalid),
            List.of(),
            List.of(network.createAttestation(5, Attestation.Kind.VOTE, invalid)));
    network.submitInvalid(evidence);
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(0, 3, report -> report.withInvalidUpdate(invalid))));
    network.commitTransactions(evidence);
    assertThat(network.getOperator(5).convicted()).isTrue();
    assertThat(network.predictOutcome(5, network.createReports(5, 5, Verdict.BLAMELESS)).verdict())
        .isEqualTo(Verdict.FRAUD);
  }

  @Test
  void convictsNobodyWithoutAConflict() {
    UpdateId update = network.createHeader(0, 1).computeId();
    SignedAttestation vote = network.createAttestation(1, Attestation.Kind.VOTE, update);
    SignedAttestation otherMember =
        network.createAttestation(2, Attestation.Kind.VOTE, new UpdateId(0, 1, 1, Hash.ZERO));
    for (SignedAttestation second :
        List.of(
            vote,
            otherMember,
            new SignedAttestation(otherMember.attestation(), 1, otherMember.signature()),
            network.createAttestation(1, Attestation.Kind.COSIGN, update),
            network.createAttestation(
                1, Attestation.Kind.VOTE, network.createHeader(0, 2).computeId()))) {
      network.submitInvalid(new Transaction.Equivocation(vote, second));
    }
    FraudVerdict verdict = new FraudVerdict(update);
    network.submitInvalid(
        new Transaction.InvalidUpdate(
            verdict, network.signByMembers(network.getCurrentEpoch(0), 2, verdict), List.of()));
    assertThat(network.createBlock().operators()).isEmpty();
  }
}
