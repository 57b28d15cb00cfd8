package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome.BaseSource;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;

class DeclarationTest {
  private final TestNetwork network = new TestNetwork(40, 5, 50, 1);
  private final Header first = network.createHeader(0, 1);

  private Block declareLost(Integer... operators) {
    return network.commitTransactions(network.createDeclaration(List.of(operators), false, true));
  }

  private void commitReports(SignedReport... reports) {
    network.commitTransactions(new Transaction.Freeze(List.of(reports)));
  }

  private SignedReport createReport(int member, Header... votes) {
    return network.beginReport(0, member).withVotes(List.of(votes)).signReport();
  }

  private void runUntilResumed() {
    for (int count = 0; network.getLedger(0).takeover() != null; count++) {
      assertThat(count).isLessThan(10);
      Recovery recovery = network.findRecovery(0);
      if (recovery != null) {
        network.submitValid(network.createSelection(0, recovery.floor()));
      }
      network.commitPresences(0);
    }
  }

  private Recovery runUntilRecovery() {
    for (int count = 0; network.findRecovery(0) == null; count++) {
      assertThat(count).isLessThan(10);
      network.commitPresences(0);
    }
    return requireNonNull(network.findRecovery(0));
  }

  private void resumeAt(Header base) {
    runUntilRecovery();
    network.submitValid(network.createSelection(0, base.computeId()));
    network.commitPresences(0);
    runUntilResumed();
  }

  @Test
  void freezesAnEpochWithoutAMajorityAndWaitsForEverySurvivor() {
    assertThat(declareLost(1, 2).lostMembers()).isEmpty();
    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(declareLost(3).lostMembers()).contains(new LostMembers(0, 1, List.of(1, 2, 3)));
    assertThat(network.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.FROZEN);

    commitReports(createReport(4));
    network.createBlocks(20);
    assertThat(network.getLedger(0).takeover()).isNotNull();
    commitReports(network.beginReport(0, 5).withProof(network.lockHeader(first)).signReport());
    runUntilResumed();

    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
    assertThat(network.getOutcome(0).baseSource()).isEqualTo(BaseSource.DECLARATION);
    assertThat(network.listMembers(0)).hasSize(5).contains(4, 5).doesNotContain(1, 2, 3);
  }

  @Test
  void takesTheBaseOnlyFromAMajorityOfTheNextQuorum() {
    Header forged = network.createHeader(0, 2);
    declareLost(1, 2, 3);
    commitReports(createReport(4, first, forged), createReport(5, first, forged));
    Recovery recovery = runUntilRecovery();
    for (int count = 0; count < 20; count++) {
      network.commitPresences(0);
    }
    assertThat(network.getLedger(0).takeover()).isNotNull();
    assertThat(recovery.ignoredNodes()).containsExactly(1, 2, 3);

    EpochRecord next = network.getNewestEpoch(0);
    List<SignedSelection> valid = network.selectBase(next, first.computeId(), recovery.startedAt());
    SignedSelection last = valid.getLast();
    for (List<SignedSelection> selections :
        List.of(
            List.<SignedSelection>of(),
            valid.subList(0, 2),
            List.of(valid.get(0), valid.get(1), valid.get(1)),
            List.of(
                valid.get(0),
                valid.get(1),
                new SignedSelection(last.selection(), last.member(), valid.get(0).signature())),
            List.of(
                valid.get(0),
                valid.get(1),
                network.selectBase(next, forged.computeId(), recovery.startedAt()).getLast()),
            network.selectBase(next, first.computeId(), recovery.startedAt() - 1),
            network.selectBase(
                network.getCurrentEpoch(0), first.computeId(), recovery.startedAt()))) {
      network.submitInvalid(new Transaction.SelectBase(selections));
    }
    network.commitTransactions(new Transaction.SelectBase(valid));

    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  @Test
  void certificateOverrulesALowerSelection() {
    declareLost(1, 2, 3);
    commitReports(createReport(4), createReport(5));
    runUntilRecovery();
    Transaction selection = network.createSelection(0, UpdateId.createOrigin(0));
    network.commitTransactions(
        selection, new Transaction.AddCertificate(network.certifyHeader(first)));

    network.submitInvalid(selection);
    runUntilResumed();
    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  /** A survivor can list a handover that never committed, and whose sibling did. */
  @Test
  void holdsTheChannelsAtASelectedHandover() {
    network.commitTransactions(network.createRequest(0, 4, EpochRequest.Kind.RENEW));
    Header handover = network.createHeader(0, 1, first.totals(), Hash.ZERO, 2);
    declareLost(1, 2, 3);
    commitReports(createReport(4, handover), createReport(5, handover));
    resumeAt(handover);

    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(network.follower.listVaultEvents(0, 1, network.getHeight()))
        .extracting(VaultEvent::kind)
        .contains(VaultEvent.Kind.BASE_DECLARED);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true", "3,false"})
  void recoversWithoutADeclarationOnlyIfAnIntactMajorityNeedsWitnesses(
      int lostCount, boolean isExpected) {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0, 5, report -> report.withRecovered(report.getMember() <= lostCount))));
    network.createBlocks(10);

    assertThat(network.findRecovery(0) != null).isEqualTo(isExpected);
  }

  /** Member 5 omits an update that its declared peers report, so the base may void a commit. */
  @Test
  void holdsTheChannelsIfADeclaredWithholdersReportDidNotCount() {
    network.commitTransactions(network.createDeclaration(List.of(1, 2, 3), true, true));
    commitReports(createReport(1, first), createReport(2, first), createReport(3, first));
    commitReports(createReport(4, first), createReport(5));
    runUntilResumed();

    assertThat(network.getOutcome(0).base()).isEqualTo(UpdateId.createOrigin(0));
    assertThat(network.getOutcome(0).baseSource()).isEqualTo(BaseSource.DECLARATION);
    assertThat(network.follower.listVaultEvents(0, 1, network.getHeight()))
        .contains(VaultEvent.createBaseDeclared(0, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesSurvivorsOnlyIfEveryCommitHasAnIntactVoter(boolean hasSurvivors) {
    List<Integer> lostMembers = hasSurvivors ? List.of(1, 2, 3) : List.of(1, 2, 3, 4);
    network.commitTransactions(network.createDeclaration(lostMembers, false, true));
    commitReports(createReport(5, first));
    if (hasSurvivors) {
      commitReports(createReport(4, first));
    }
    runUntilResumed();

    assertThat(network.follower.listVaultEvents(0, 1, network.getHeight()))
        .contains(VaultEvent.createBaseDeclared(0, hasSurvivors));
  }

  @Test
  void needsForceIfAConvictedSurvivorCanVoidACommit() {
    commitReports(createReport(3), createReport(4, first), createReport(5, first));
    network.commitTransactions(network.createEquivocation(3, 1, 3, Attestation.Kind.PROPOSE));
    assertThat(network.submitInvalid(network.createDeclaration(List.of(1, 2), false, false)))
        .isEqualTo(ProblemCode.CONFLICT);
  }

  @Test
  void takesCertificatesForThreeBlocks() {
    declareLost(1, 2, 3);
    commitReports(createReport(4), createReport(5));
    network.createBlocks(Bases.CERTIFICATE_BLOCKS - 1);
    network.commitTransactions(new Transaction.AddCertificate(network.certifyHeader(first)));
    runUntilResumed();

    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  @Test
  void prefersAnEndorsedBase() {
    declareLost(1, 2);
    commitReports(createReport(3, first), createReport(4), createReport(5));
    network.commitTransactions(new Transaction.Freeze(List.of(), network.endorseBase(0, first)));

    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
  }

  @Test
  void takesNothingFromMembersThatLostOnlyTheirData() {
    List<SignedReport> reports =
        network.createReports(
            0,
            5,
            report ->
                report.getMember() <= 3
                    ? report.withRecovered(true)
                    : report.withVotes(List.of(first)));
    network.commitTransactions(new Transaction.Freeze(reports));
    Transaction declaration = network.createDeclaration(List.of(1, 2, 3), false, true);
    network.commitTransactions(declaration);
    resumeAt(first);
    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
    assertThat(network.listMembers(0)).containsExactly(1, 2, 3, 4, 5);
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());

    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(0, 5, report -> report.withRecovered(report.getMember() <= 3))));
    assertThat(network.commitTransactions(declaration).transactions()).isEmpty();
  }

  @Test
  void needsForceIfTooManyMembersLostTheirData() {
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(0, 5, report -> report.withRecovered(report.getMember() <= 4))));

    assertThat(network.submitInvalid(network.createDeclaration(List.of(1, 2, 3, 4), false, false)))
        .isEqualTo(ProblemCode.CONFLICT);
  }

  @Test
  void keepsAMemberThatReturnsLostOnlyInTheFrozenEpoch() {
    declareLost(1, 2, 3);
    network.commitTransactions(
        network.createPresence(1), network.createPresence(2), network.createPresence(3));
    commitReports(createReport(4), createReport(5));
    runUntilResumed();

    // Ledger 37 has the members 38, 39, 0, 1 and 2.
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(37, 5, Verdict.BLAMELESS).stream()
                .filter(signed -> !Set.of(1, 2).contains(signed.report().member()))
                .toList()));
    network.createBlocks(20);
    assertThat(network.getLedger(37).takeover()).isNotNull();
  }

  @Test
  void freezesAPendingEpochOfLostMembersWhenItsHandoverArrives() {
    network.commitTransactions(network.createRequest(0, 4, EpochRequest.Kind.RENEW));
    Transaction handover = network.createHandover(0);
    declareLost(1, 2, 3);

    assertThat(network.commitTransactions(handover).lostMembers())
        .containsExactly(new LostMembers(0, 2, List.of(1, 2, 3)));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.FROZEN);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,2", "7,3"})
  void needsForceUnlessAMajoritySurvives(int quorumSize, int maxLostCount) {
    TestNetwork sized = new TestNetwork(40, quorumSize, 50, 1);
    sized.commitTransactions(
        sized.createDeclaration(
            IntStream.rangeClosed(1, maxLostCount).boxed().toList(), false, false));
    List<Integer> next = List.of(maxLostCount + 1);

    assertThat(sized.chain.submitTransaction(sized.createDeclaration(next, false, false)))
        .matches(problem -> problem.code() == ProblemCode.CONFLICT)
        .matches(problem -> problem.detail().contains("can lose completed payments: ledger=0 "));
    assertThat(sized.commitTransactions(sized.createDeclaration(next, false, true)).transactions())
        .hasSize(1);
  }

  /** Ledger 0 has the members 1 to 5, and ledger 1 the members 2 to 6. */
  @Test
  void endsTheWaitOfOneLedgerWithoutRiskingAnother() {
    commitReports(
        createReport(1, first),
        network.beginReport(0, 2).withRecovered(true).signReport(),
        createReport(4, first),
        createReport(5, first));
    commitReports(
        IntStream.rangeClosed(2, 5)
            .mapToObj(id -> network.beginReport(1, id).withRecovered(true).signReport())
            .toArray(SignedReport[]::new));
    network.commitTransactions(network.createDeclaration(List.of(4, 5), false, true));
    assertThat(network.submitInvalid(network.createDeclaration(List.of(2, 3), false, false)))
        .isEqualTo(ProblemCode.CONFLICT);
    assertThat(
            network.submitInvalid(network.chain.createLedgerDeclaration(1, List.of(2, 3), false)))
        .isEqualTo(ProblemCode.CONFLICT);

    Block block =
        network.commitTransactions(network.chain.createLedgerDeclaration(0, List.of(2, 3), false));
    resumeAt(first);

    assertThat(block.lostMembers()).containsExactly(new LostMembers(0, 1, List.of(2, 3)));
    assertThat(network.getOutcome(0).base()).isEqualTo(first.computeId());
    assertThat(network.getLedger(1).takeover()).isNotNull();
  }

  @Test
  void resumesAtTheLastAnchorWithoutAnySurvivor() {
    Transaction.Anchor anchor = network.createAnchor(0, 9, 10, 0, 1000);
    network.commitTransactions(anchor);
    network.commitTransactions(network.createDeclaration(List.of(1, 2, 3, 4, 5), false, true));
    runUntilResumed();

    assertThat(network.getOutcome(0).base()).isEqualTo(anchor.certificate().header().computeId());
  }

  @ParameterizedTest
  @CsvSource({"false,false,FORFEITED", "false,true,RETURNED", "true,true,FORFEITED"})
  void seizesAStakeThatOnlyAnOperatorThatWithheldNothingRedeems(
      boolean isWithheld, boolean redeems, StakeEvent.Kind expectedKind) {
    network.commitTransactions(network.createDeclaration(List.of(1), isWithheld, false));
    assertThat(network.sumStakeEvents(StakeEvent.Kind.SEIZED, 1)).isEqualTo(TestNetwork.STAKE);
    if (redeems) {
      network.chain.submitTransaction(network.createRedeem(1, 1));
    }
    network.reassignLedger(1);
    network.createBlocks(Stakes.HOLD_BLOCKS);

    assertThat(network.sumStakeEvents(expectedKind, 1)).isEqualTo(TestNetwork.STAKE);
  }

  @Test
  void appliesNoResubmittedDeclarationToAnOperatorThatReturned() {
    Transaction declaration = network.createDeclaration(List.of(1), false, false);
    network.commitTransactions(declaration);
    assertThat(network.commitTransactions(declaration).transactions()).isEmpty();
    network.commitTransactions(network.createPresence(1));

    network.submitInvalid(declaration);
    assertThat(network.getOperator(1).absent()).isFalse();
  }

  @Test
  void refusesInvalidDeclarations() {
    Transaction.DeclareLost valid = network.createDeclaration(List.of(1), false, false);
    assertThat(
            network.submitInvalid(
                new Transaction.DeclareLost(
                    valid.declaration(), network.getSigner(2).signRecord(valid.declaration()))))
        .isEqualTo(ProblemCode.BAD_SIGNATURE);
    for (List<Integer> operators :
        List.of(List.<Integer>of(), List.of(2, 1), List.of(1, 1), List.of(-1), List.of(40))) {
      LossDeclaration declaration =
          new LossDeclaration(operators, List.of(), null, false, true, network.getHeight());
      network.submitInvalid(
          new Transaction.DeclareLost(declaration, network.chainSigner.signRecord(declaration)));
    }
    network.createBlocks(Declarations.EXPIRY_BLOCKS + 1);
    network.submitInvalid(valid);
  }
}
