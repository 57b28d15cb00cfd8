package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;

class VacancyTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);

  private void deposeOperator() {
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
  }

  @Test
  void reassignsASilentOperatorsLedgerWithoutAFreeze() {
    deposeOperator();
    assertThat(network.getVacancy(0).cause()).isEqualTo(Vacancy.Cause.SILENCE);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.SEIZED, 0)).isEqualTo(TestNetwork.STAKE);
    network.listMembers(0).forEach(member -> network.submitValid(network.createReveal(0, member)));
    assertThat(network.createBlock().transactions()).hasSize(1);
    List<Integer> ranking = network.getVacancy(0).ranking();
    assertThat(ranking).containsExactlyInAnyOrder(1, 2, 3, 4, 5);

    assertThat(network.reassignLedger(0)).isEqualTo(ranking.getFirst());
    assertThat(network.getLedger(0).vacancy()).isNull();
    assertThat(network.getLedger(0).stake()).isEqualTo(TestNetwork.STAKE);
    assertThat(network.follower.blocks)
        .flatMap(Block::epochs)
        .noneMatch(epoch -> epoch.state() == EpochRecord.State.FROZEN);
  }

  @Test
  void refusesAccusationsThatAreNoCurrentMajority() {
    long expiry = network.getHeight() + 3;
    SignedAccusation first = network.createAccusation(0, 1, 0, Accusation.Kind.SILENCE, expiry);
    SignedAccusation second = network.createAccusation(0, 2, 0, Accusation.Kind.CENSORSHIP, expiry);
    SignedAccusation third = network.createAccusation(0, 3, 0, Accusation.Kind.SILENCE, expiry);
    for (SignedAccusation invalid :
        List.of(
            first,
            network.createAccusation(0, 9, 0, Accusation.Kind.SILENCE, expiry),
            network.createAccusation(1, 3, 0, Accusation.Kind.SILENCE, expiry),
            network.createAccusation(0, 3, 4, Accusation.Kind.SILENCE, expiry),
            network.createAccusation(0, 3, 0, Accusation.Kind.STALL, expiry),
            network.createAccusation(0, 3, 0, Accusation.Kind.ABSENCE, expiry),
            network.createAccusation(0, 3, 0, Accusation.Kind.SILENCE, expiry + 1),
            network.createAccusation(0, 3, 0, Accusation.Kind.SILENCE, network.getHeight() - 1),
            new SignedAccusation(third.accusation(), first.signature()))) {
      network.submitInvalid(new Transaction.Accuse(List.of(first, second, invalid)));
    }
    network.submitInvalid(new Transaction.Accuse(List.of(first, second)));
    network.submitInvalid(network.createAccuse(0, 5, Accusation.Kind.SILENCE));
    network.commitTransactions(new Transaction.Accuse(List.of(first, second, third)));
    assertThat(network.getVacancy(0).cause()).isEqualTo(Vacancy.Cause.SILENCE);
  }

  @Test
  void reassignsThirtyOneFrozenLedgersWithOneBlockPerStep() {
    TestNetwork large = new TestNetwork(40, 7, 50, 1);
    List<IntFunction<Transaction>> steps =
        List.of(
            ledger -> large.createFreeze(ledger, 7, Verdict.FRAUD),
            ledger -> large.createSucceed(ledger, 0, true),
            large::createHandover);
    for (IntFunction<Transaction> step : steps) {
      IntStream.range(0, 31).mapToObj(step).forEach(large::submitValid);
      assertThat(large.createBlock().ledgers())
          .hasSize(31)
          .allMatch(ledger -> ledger.takeover() == null);
    }
    assertThat(IntStream.range(0, 31))
        .allMatch(
            ledger ->
                large.getCurrentEpoch(ledger).operator() != ledger
                    && large.getLedger(ledger).stake() == TestNetwork.STAKE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void costsOneBlockPerCrashedWinner(int crashedCount) {
    deposeOperator();
    network.drawRanking(0);
    Vacancy vacancy = network.getVacancy(0);
    while (!network.getVacancy(0).hasSuccessor()) {
      for (int rank = 4; rank >= crashedCount; rank--) {
        assertThat(network.chain.submitTransaction(network.createSucceed(0, rank, true)) == null)
            .isEqualTo(vacancy.isTurnOpen(vacancy.ranking().get(rank), network.getHeight()));
      }
      network.createBlock();
    }
    assertThat(network.getNewestEpoch(0).registeredAt())
        .isEqualTo(vacancy.rankedAt() + crashedCount);
    assertThat(network.getNewestEpoch(0).operator()).isEqualTo(vacancy.ranking().get(crashedCount));
  }

  @Test
  void prefersTheLowestQueuedRank() {
    deposeOperator();
    network.drawRanking(0);
    network.createBlocks(2);
    Transaction winner = network.createSucceed(0, 0, true);
    assertThat(
            network
                .commitTransactions(
                    network.createSucceed(0, 1, true), winner, network.createSucceed(0, 2, true))
                .transactions())
        .containsExactly(winner);
  }

  @Test
  void skipsTheTurnsOfMembersThatPassOrLackTheStake() {
    deposeOperator();
    network.commitTransactions(
        Stream.concat(
                network.listMembers(0).stream().map(member -> network.createReveal(0, member)),
                network.listMembers(0).stream()
                    .map(
                        member ->
                            network.createOrder(
                                member,
                                0,
                                new AccountOrder.Pay(
                                    network.getKey(50), TestNetwork.ACCOUNT_BALANCE))))
            .toArray(Transaction[]::new));
    network.commitTransactions(
        network.createSucceed(0, 0, true),
        network.createSucceed(0, 1, false),
        network.createSucceed(0, 2, false));
    Vacancy vacancy = network.getVacancy(0);
    assertThat(vacancy.passed())
        .containsExactlyInAnyOrderElementsOf(vacancy.ranking().subList(0, 3));
    assertThat(vacancy.isTurnOpen(vacancy.ranking().get(4), network.getHeight())).isTrue();
  }

  @Test
  void ranksAWithholderOnlyAfterEveryTurnAndAwardsItNothing() {
    deposeOperator();
    network.submitInvalid(new Transaction.Reveal(0, 1, List.of(new RevealedSecret(5, Hash.ZERO))));
    IntStream.rangeClosed(1, 4)
        .forEach(member -> network.submitValid(network.createReveal(0, member)));
    network.createBlock();
    assertThat(network.getVacancy(0).rankedAt()).isZero();
    network.createBlock();
    assertThat(network.getVacancy(0).ranking()).containsExactlyInAnyOrder(1, 2, 3, 4);
    network.createBlocks(4);
    assertThat(network.getVacancy(0).ranking()).hasSize(5).endsWith(5);
    network.reassignLedger(0);
    network.createBlocks(30);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.AWARDED, 5)).isZero();
    assertThat(network.sumStakeEvents(StakeEvent.Kind.AWARDED, 4))
        .isEqualTo(TestNetwork.STAKE / 5 / 4);
  }

  @Test
  void waitsForNoMemberWithoutACommitment() {
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    network.commitTransactions(
        network.createAcceptance(0, 2, 1), network.createAcceptance(0, 2, 2));
    assertThat(network.follower.blocks.getLast().transactions()).hasSize(1);
    deposeOperator();
    network.commitTransactions(network.createReveal(0, 1), network.createReveal(0, 2));
    assertThat(network.getVacancy(0).ranking()).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
  }

  @Test
  void resumesAFrozenLedgerUnderItsChosenSuccessor() {
    deposeOperator();
    network.drawRanking(0);
    network.commitTransactions(network.createSucceed(0, 0, true));
    int successor = network.getVacancy(0).successor();
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    assertThat(network.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(network.getCurrentEpoch(0).operator()).isEqualTo(successor);
    assertThat(network.getLedger(0).stake()).isEqualTo(TestNetwork.STAKE);
  }

  @Test
  void vacatesAgainIfTheSuccessorIsConvictedBeforeTheHandover() {
    deposeOperator();
    network.drawRanking(0);
    network.commitTransactions(network.createSucceed(0, 0, true));
    int successor = network.getVacancy(0).successor();
    network.commitTransactions(network.createEquivocation(0, 1, successor, Attestation.Kind.VOTE));
    network.commitTransactions(network.createHandover(0));
    assertThat(network.getVacancy(0).cause()).isEqualTo(Vacancy.Cause.FRAUD);
    assertThat(network.reassignLedger(0)).isNotIn(0, successor);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, successor))
        .isEqualTo(TestNetwork.STAKE);
  }

  @Test
  void deposesNobodyOnAMinorityVerdictHoweverOftenTheLedgerFreezes() {
    for (int index = 0; index < 4; index++) {
      int lastAccuser = network.listMembers(0).get(1);
      network.commitTransactions(
          network.createFreeze(
              network.createReports(
                  0,
                  5,
                  report ->
                      report.withVerdict(
                          report.getMember() <= lastAccuser ? Verdict.FRAUD : Verdict.BLAMELESS)),
              null));
    }
    assertThat(network.getCurrentEpoch(0).epoch()).isEqualTo(5);
    assertThat(network.getCurrentEpoch(0).operator()).isZero();
    assertThat(network.follower.blocks).allMatch(block -> block.stakeEvents().isEmpty());
  }

  @Test
  void acceptsAResignationOnlyFromTheOperator() {
    network.submitInvalid(network.createRequest(0, 1, EpochRequest.Kind.RESIGN));
    Transaction resignation = network.createRequest(0, 0, EpochRequest.Kind.RESIGN);
    network.commitTransactions(resignation);
    network.reassignLedger(0);
    assertThat(network.commitTransactions(resignation).transactions()).isEmpty();
  }
}
