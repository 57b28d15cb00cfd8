package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;

class SeatTest {
  private final TestNetwork network = new TestNetwork(40, 5, 50, 1);

  private static void removeMembers(TestNetwork network, int... members) {
    IntStream.of(members)
        .forEach(
            member ->
                network.submitValid(network.createAccuse(0, member, Accusation.Kind.ABSENCE)));
    network.createBlocks(4);
  }

  @Test
  void replacesAnAbsentMemberAfterThreeBlocks() {
    network.commitTransactions(network.createAccuse(0, 5, Accusation.Kind.ABSENCE));
    network.createBlocks(2);
    assertThat(network.getLedger(0).isRemovalPending(5)).isTrue();
    assertThat(network.getLedger(0).pendingEpoch()).isZero();
    network.createBlock();
    assertThat(network.listSeats(0)).hasSize(5).contains(1, 2, 3, 4).doesNotContain(0, 5);
    assertThat(network.getOperator(5).isEligible()).isFalse();
    network.commitTransactions(network.createPresence(5));
    assertThat(network.getOperator(5).isEligible()).isTrue();
  }

  @Test
  void cancelsEveryRemovalOnOnePresenceThatCongestionDelays() {
    TestNetwork congested = new TestNetwork(12, 5, 1, 1);
    Transaction stale = congested.createPresence(5);
    congested.commitTransactions(congested.createAccuse(0, 5, Accusation.Kind.ABSENCE));
    congested.commitTransactions(congested.createAccuse(1, 5, Accusation.Kind.ABSENCE));
    assertThat(congested.commitTransactions(stale).transactions()).isEmpty();
    congested.submitValid(congested.createPresence(5));
    IntStream.range(6, 11)
        .forEach(
            ledger -> congested.submitValid(congested.createFreeze(ledger, 5, Verdict.BLAMELESS)));
    congested.createBlocks(6);
    assertThat(List.of(0, 1))
        .allMatch(
            ledger ->
                congested.getLedger(ledger).removals().isEmpty()
                    && congested.listSeats(ledger).contains(5));
    assertThat(
            congested
                .commitTransactions(congested.createAccuse(0, 5, Accusation.Kind.ABSENCE))
                .transactions())
        .isEmpty();
  }

  /** Nobody certified the lock, and every report names the last member as blocking it. */
  @ParameterizedTest
  @CsvSource({"5,3,1", "7,5,1", "7,4,1", "3,2,1", "5,4,1", "7,6,1"})
  void resumesWithTheDeadMembersReplaced(int quorumSize, int liveCount, int expectedBlocks) {
    TestNetwork stalled = new TestNetwork(40, quorumSize, 50, 1);
    Header locked = stalled.createHeader(0, 1);
    stalled.commitTransactions(
        stalled.createFreeze(
            stalled.createReports(
                0,
                liveCount,
                report ->
                    report
                        .withProof(stalled.lockHeader(locked))
                        .withNotVoting(List.of(quorumSize))),
            locked));
    assertThat(stalled.countBlocksUntilClose(0)).isEqualTo(expectedBlocks);
    assertThat(stalled.listMembers(0))
        .hasSize(quorumSize)
        .filteredOn(member -> member <= quorumSize)
        .isEqualTo(IntStream.rangeClosed(1, liveCount).boxed().toList());
  }

  /** Member 5 is restarting, and its removal is published. Two reports name it falsely. */
  @Test
  void minorityNeitherShortensARemovalNorDelaysTheNextEpoch() {
    network.commitTransactions(network.createAccuse(0, 5, Accusation.Kind.ABSENCE));
    Header locked = network.createHeader(0, 1);
    network.commitTransactions(
        network.createFreeze(
            network.createReports(
                0,
                4,
                report ->
                    report
                        .withProof(network.lockHeader(locked))
                        .withNotVoting(report.getMember() <= 2 ? List.of(5) : List.of())),
            locked));

    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    network.createBlock();
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void blockingMemberKeepsItsSeatByAPresenceInTheNextBlock() {
    network.commitTransactions(
        network.createFreeze(
            network.createReports(0, 4, report -> report.withNotVoting(List.of(5))), null));
    assertThat(network.getLedger(0).takeover()).isNotNull();

    network.commitTransactions(network.createPresence(5));

    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  /** Operator 6 is the only candidate, and a freeze of ledger 6 has found member 4 absent. */
  @Test
  void seatWithoutACandidateStaysWithTheMemberThatWasPresentLast() {
    TestNetwork small = new TestNetwork(7, 5, 50, 1);
    small.commitTransactions(small.createFreeze(6, 4, Verdict.BLAMELESS));
    small.createBlocks(Removals.WAIT_BLOCKS);
    assertThat(small.getOperator(4).absent()).isTrue();

    small.commitTransactions(small.createFreeze(0, 3, Verdict.BLAMELESS));
    small.createBlock();

    assertThat(small.listSeats(0)).containsExactly(1, 2, 3, 5, 6);
  }

  @Test
  void keepsTheSeatOfAMemberThatAFreezeLeftOut() {
    network.commitTransactions(network.createFreeze(0, 4, Verdict.BLAMELESS));
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    network.createBlocks(2);
    network.commitTransactions(network.createPresence(5));
    network.createBlocks(5);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void resumesAtOnceIfFraudExplainsAFreezeThatOneMemberMisses() {
    Header locked = network.createHeader(0, 1);
    network.commitTransactions(
        network.createFreeze(
            network.createReports(
                0,
                4,
                report -> report.withVerdict(Verdict.FRAUD).withProof(network.lockHeader(locked))),
            locked));
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    network.createBlocks(2);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  /** Member 5 is restarting, and member 4 withholds its report in order to shorten 5's wait. */
  @Test
  void givesARestartingMemberThreeBlocksUnlessTheWithholderGivesUpItsSeat() {
    network.commitTransactions(network.createFreeze(0, 3, Verdict.BLAMELESS));
    network.commitTransactions(network.createPresence(4));
    network.createBlock();
    network.commitTransactions(network.createPresence(5));
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void shortensNoEarlierRemovalInTheBlockThatLeavesOutARunningMember() {
    network.commitTransactions(network.createAccuse(0, 5, Accusation.Kind.ABSENCE));
    network.commitTransactions(network.createFreeze(0, 3, Verdict.BLAMELESS));
    network.commitTransactions(network.createPresence(4));
    network.commitTransactions(network.createPresence(5));
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
    assertThat(network.getLedger(0).takeover()).isNull();
  }

  @Test
  void keepsADrawThroughAFreeze() {
    removeMembers(network, 5);
    List<Integer> drawn = network.listSeats(0);
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(3);
    assertThat(network.listMembers(0)).isEqualTo(drawn);
  }

  @ParameterizedTest
  @CsvSource({"false,99,2", "false,100,0", "true,0,3"})
  void redrawsTheWholeQuorumOnASecondContestedStall(
      boolean isRecovered, int gapBlocks, int expectedStallCount) {
    int redrawnAtStall = 0;
    for (int stall = 1; stall <= 3 && redrawnAtStall == 0; stall++) {
      network.commitTransactions(
          network.createFreeze(
              network.createReports(
                  0, 5, report -> report.withRecovered(isRecovered && report.getMember() == 1)),
              null));
      if (!network.getLedger(0).removals().isEmpty()) {
        network.commitPresences(0);
      }
      redrawnAtStall = network.listMembers(0).equals(List.of(1, 2, 3, 4, 5)) ? 0 : stall;
      network.createBlocks(gapBlocks);
    }
    assertThat(redrawnAtStall).isEqualTo(expectedStallCount);
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());
  }

  @Test
  void countsASecondStallWhoseDisputeOutlastsThePeriod() {
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    network.createBlocks(90);
    List<Header> votes = List.of(network.createHeader(0, 1));
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                0, 4, report -> report.withVotes(report.getMember() == 1 ? votes : List.of()))));
    network.createBlocks(29);
    assertThat(listChallengedMembers(network)).isEmpty();
    network.commitTransactions(new Transaction.Freeze(List.of(), network.endorseBase(0, null)));
    assertThat(listChallengedMembers(network)).hasSizeGreaterThanOrEqualTo(3);
    assertThat(network.commitPresences(0).outcomes()).hasSize(1);
    assertThat(network.listMembers(0)).filteredOn(member -> member <= 5).hasSizeLessThan(3);
  }

  @Test
  void keepsTheWinnersAndTheDeposedOperatorsSeatsUntilTheForfeiture() {
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    int winner = network.reassignLedger(0);
    network.createBlocks(26);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
    assertThat(network.listSeats(39)).contains(0);
    network.createBlock();
    assertThat(network.listSeats(0))
        .hasSize(5)
        .doesNotContain(winner, 0)
        .filteredOn(member -> member <= 5)
        .hasSize(4);
    assertThat(network.listSeats(39)).hasSize(5).doesNotContain(0);
  }

  @Test
  void redrawsTheWholeQuorumAfterARedeemedTakeover() {
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    network.submitValid(network.createRedeem(0, 1));
    network.reassignLedger(0);
    network.createBlocks(30);
    assertThat(network.listSeats(0))
        .hasSize(5)
        .filteredOn(member -> member <= 5)
        .hasSizeLessThan(3);
    assertThat(network.listSeats(39)).contains(0);
  }

  @Test
  void vacatesOnlyTheResigningOperatorsSeats() {
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    network.reassignLedger(0);
    assertThat(network.listSeats(39)).hasSize(5).doesNotContain(0);
    network.createBlocks(40);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void presenceKeepsTheVacanciesOfAnOperatorWithoutAStake() {
    TestNetwork small = new TestNetwork(7, 5, 50, 1);
    removeMembers(small, 5);
    small.commitTransactions(small.createRequest(4, 4, EpochRequest.Kind.RESIGN));
    small.reassignLedger(4);
    small.commitTransactions(small.createDeclaration(List.of(4), false, true));
    assertThat(small.listSeats(0)).contains(4);

    small.commitTransactions(small.createPresence(4));
    small.commitTransactions(small.createPresence(5));
    small.createBlock();
    assertThat(small.listSeats(0)).contains(5).doesNotContain(4);
  }

  @Test
  void shrinksOnlyWithoutCandidatesAndBelowTheVoteThresholdThenGrowsBack() {
    TestNetwork small = new TestNetwork(6, 5, 50, 1);
    removeMembers(small, 5);
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
    removeMembers(small, 4);
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3);
    small.commitTransactions(small.createPresence(4));
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3);
    small.commitTransactions(small.createPresence(5));
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void seatsTheOperatorOnlyWhileNobodyElseCanCompleteTheQuorum() {
    TestNetwork small = new TestNetwork(4, 3, 50, 1);
    removeMembers(small, 3);
    assertThat(small.listSeats(0)).containsExactly(0, 1, 2);
    small.commitTransactions(small.createPresence(3));
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3);
  }

  @Test
  void supersedesAPendingEpochWhoseNewcomerNeverAppearsAndAcceptsEitherHandover() {
    removeMembers(network, 5);
    int newcomer = network.listSeats(0).getLast();
    Transaction handover = network.createHandover(0);
    removeMembers(network, newcomer);
    List<Integer> seats = network.listSeats(0);
    assertThat(seats).hasSize(5).doesNotContain(5, newcomer);

    network.commitTransactions(handover);
    assertThat(network.getLedger(0).currentEpoch()).isEqualTo(2);
    assertThat(network.getEpoch(0, 3).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(network.getEpoch(0, 4).listMembers()).isEqualTo(seats);
  }

  @Test
  void drawsIndependentlyOfAnythingKnownBeforeTheVacancy() {
    Map<Integer, Integer> drawCounts = new HashMap<>();
    for (int delayBlocks = 0; delayBlocks < 120; delayBlocks++) {
      TestNetwork fork = TestNetwork.createNetwork(5);
      fork.checksReplay = false;
      fork.createBlocks(delayBlocks);
      removeMembers(fork, 5);
      drawCounts.merge(fork.listSeats(0).getLast(), 1, Integer::sum);
    }
    assertThat(drawCounts).containsOnlyKeys(6, 7, 8, 9, 10, 11);
    assertThat(drawCounts.values()).allMatch(count -> count >= 8 && count <= 32);
  }

  @Test
  void drawsNoOperatorWhoseStakeCountsOnlyFromTheSameBlock() {
    TestNetwork small = new TestNetwork(6, 5, 50, 1);
    small.commitTransactions(small.createOrder(0, 0, new AccountOrder.Pay(small.getKey(6), 3000)));
    small.commitTransactions(
        small.createOrder(6, 0, new AccountOrder.RegisterOperator("a:1", "http://a")));
    small.commitTransactions(small.createOrder(6, 1, new AccountOrder.OpenLedger(0, 0, 3, 0)));
    small.listMembers(6).forEach(member -> small.submitValid(small.createAcceptance(6, 1, member)));
    small.commitTransactions(small.createEquivocation(0, 1, 5, Attestation.Kind.VOTE));
    assertThat(small.listSeats(0)).containsExactly(0, 1, 2, 3, 4);
    small.createBlock();
    assertThat(small.listSeats(0)).containsExactly(1, 2, 3, 4, 6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesAnIndispensableNewcomerThatDoesNotProveItsPresence(boolean isRunning) {
    TestNetwork network = TestNetwork.createNetwork(3);
    network.commitTransactions(network.createFreeze(0, 2, Verdict.BLAMELESS));
    network.countBlocksUntilClose(0);
    int newcomer =
        network.listMembers(0).stream().filter(member -> member > 3).findFirst().orElseThrow();
    if (isRunning) {
      network.submitValid(network.createPresence(newcomer));
    }
    network.createBlocks(Removals.WAIT_BLOCKS);

    assertThat(network.getOperator(newcomer).absent()).isEqualTo(!isRunning);
    assertThat(network.listSeats(0).contains(newcomer)).isEqualTo(isRunning);
  }

  /** Only the two operators that the chain draws first, and member 1, are down. */
  @Test
  void freezeResumesWithARunningMajority() {
    TestNetwork small = TestNetwork.createNetwork(3);
    small.commitTransactions(small.createRequest(2, 2, EpochRequest.Kind.RESIGN));
    small.reassignLedger(2);
    List<SignedReport> reports = small.createReports(0, 3, Verdict.BLAMELESS);
    small.commitTransactions(small.createFreeze(reports.subList(1, 3), null));
    small.createBlock();
    List<Integer> down = listChallengedMembers(small);
    assertThat(down).hasSize(2).doesNotContain(1, 2, 3);

    runBlocksWithout(small, down);
    assertThat(small.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(small.listMembers(0))
        .contains(3)
        .doesNotContain(1)
        .doesNotContainAnyElementsOf(down);
  }

  @Test
  void wholeRedrawReplacesOnlyTheDrawnOperatorsThatAreDown() {
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    List<Integer> drawn = listChallengedMembers(network);
    List<Integer> down = drawn.subList(0, 3);

    runBlocksWithout(network, down);
    assertThat(network.getCurrentEpoch(0).state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(network.listMembers(0))
        .filteredOn(drawn::contains)
        .isEqualTo(drawn.subList(3, drawn.size()));
  }

  /** Release 0.3.0 signed such blocks. */
  @Test
  void replaysABlockThatRedrawsAndResumesAtOnce() {
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    ChainState state =
        ChainState.restoreState(
            Encoding.decodeValue(ChainState.Snapshot.class, network.chain.createSnapshot()),
            ChainArchive.createInMemory());
    state.blockVersion = 3;
    state.replayedOutcomeLedgers = List.of(0);
    TransactionExecutor executor =
        new TransactionExecutor(
            state,
            network.chainSigner,
            new Verifier(new HashSignatureScheme(), network.chainSigner.getNetworkId()));
    Transaction freeze = new Transaction.Freeze(network.createReports(0, 5, Verdict.BLAMELESS));
    Objects.requireNonNull(executor.prepareEffect(freeze)).action().run();
    Block block = executor.finishBlock(0, List.of(freeze), List.of(), null);

    network.chain.replayBlock(new SignedBlock(block, network.chainSigner.signRecord(block)));
    EpochRecord resumed = Objects.requireNonNull(network.chain.getReader().findEpoch(0, 3));
    assertThat(resumed.state()).isEqualTo(EpochRecord.State.ACTIVE);
    assertThat(resumed.listMembers()).filteredOn(member -> member <= 5).hasSizeLessThan(3);
  }

  private static List<Integer> listChallengedMembers(TestNetwork network) {
    return network.getLedger(0).removals().stream().map(Removal::member).toList();
  }

  private static void runBlocksWithout(TestNetwork network, List<Integer> down) {
    for (int index = 0; index < 20; index++) {
      listChallengedMembers(network).stream()
          .filter(member -> !down.contains(member))
          .forEach(member -> network.submitValid(network.createPresence(member)));
      network.createBlock();
    }
  }

  @Test
  void successorLeavesItsOwnLedgersQuorum() {
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    int successor = network.reassignLedger(0);
    assertThat(successor).isPositive();
    network.createBlocks(100);

    expectFailure(
        "operator-in-own-quorum", () -> assertThat(network.listSeats(0)).doesNotContain(successor));
  }
}
