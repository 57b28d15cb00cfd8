package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Succession;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.replication.storage.Table;

class TransactionSubmitterTest {
  private final ChainFixture fixture = new ChainFixture();

  @Test
  void reassignsAVacatedLedgerInFourBlocksAndRedeemsOnReturn() {
    fixture.submitAccusations(0, 0, Accusation.Kind.SILENCE);
    fixture.runSubmitters(4, id -> id != 0, _ -> true);
    assertThat(fixture.getEpoch(0).operator()).isBetween(1, 5);
    assertThat(fixture.getEpoch(0).members()).allMatch(Seat::hasCommitment);

    fixture.runSubmitters(30, _ -> true, _ -> true);
    assertThat(fixture.getBalance(0)).isEqualTo(ChainFixture.ACCOUNT_BALANCE + ChainFixture.STAKE);
    fixture.submitted.clear();
    fixture.runSubmitters(1, _ -> true, _ -> true);
    assertThat(fixture.submitted).isEmpty();
  }

  @Test
  void keepsTheSeatOfARunningMemberAndEndsAnAbsence() {
    fixture.submitAccusations(0, 4, Accusation.Kind.ABSENCE);
    fixture.submitAccusations(0, 5, Accusation.Kind.ABSENCE);
    fixture.runSubmitters(5, id -> id != 5, _ -> true);
    assertThat(fixture.getEpoch(0).listMembers()).contains(4).doesNotContain(5);
    assertThat(fixture.view.listOperators()).filteredOn(OperatorRecord::absent).hasSize(1);
    fixture.runSubmitters(1, _ -> true, _ -> true);
    assertThat(fixture.view.listOperators()).noneMatch(OperatorRecord::absent);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void passesToTheOnlyMemberWithCapacityInOneBlock(int capable) {
    fixture.submitAccusations(0, 0, Accusation.Kind.SILENCE);
    fixture.runSubmitters(5, id -> id != 0, id -> id == capable);
    assertThat(fixture.getEpoch(0).operator()).isEqualTo(capable);
  }

  @Test
  void takesADeposedOperatorsLedgerButNoResignationWithoutCapacity() {
    fixture.submitAccusations(0, 0, Accusation.Kind.SILENCE);
    fixture.requestEpoch(1, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(6, _ -> true, _ -> false);
    assertThat(fixture.getEpoch(0).operator()).isNotZero();
    assertThat(fixture.getEpoch(1).operator()).isEqualTo(1);
  }

  @Test
  void postsAtMostTwoMoreStakesForResignations() {
    IntStream.range(0, 5).forEach(ledger -> fixture.requestEpoch(ledger, EpochRequest.Kind.RESIGN));
    fixture.runSubmitters(15, _ -> true, id -> id == 5);
    assertThat(fixture.getBalance(5))
        .isEqualTo(ChainFixture.ACCOUNT_BALANCE - 2 * ChainFixture.STAKE);
  }

  @Test
  void leavesADeposedOperatorsLedgerToOthersOnceItOperatesThree() {
    IntStream.range(0, 2).forEach(ledger -> fixture.requestEpoch(ledger, EpochRequest.Kind.RESIGN));
    fixture.runSubmitters(8, _ -> true, id -> id == 5);
    fixture.submitAccusations(2, 2, Accusation.Kind.SILENCE);
    fixture.runSubmitters(3, id -> id != 2, id -> id == 5);
    assertThat(Objects.requireNonNull(fixture.view.findLedger(2)).vacancy().passed()).contains(5);
  }

  /**
   * Operators 0 to 2 are the members of 22 deposed operators, and have 8 ledgers after taking 7.
   */
  private static ChainFixture createVacancies(long accountBalance) {
    ChainFixture network =
        new ChainFixture(
            26,
            ledger -> IntStream.range(0, 4).filter(id -> id != ledger).limit(3),
            accountBalance);
    IntStream.range(4, 26)
        .forEach(ledger -> network.submitAccusations(ledger, ledger, Accusation.Kind.SILENCE));
    return network;
  }

  private static long countSuccessions(ChainFixture network) {
    return IntStream.range(4, 26).filter(ledger -> network.getEpoch(ledger).operator() < 3).count();
  }

  /** The ninth ledger needs 9 * 22 stakes after 7 are posted, and the tenth 10 * 22 after 8. */
  @ParameterizedTest
  @CsvSource({
    "204,true,7",
    "205,true,8",
    "227,true,8",
    "228,true,9",
    "1000,true,22",
    "1000,false,7"
  })
  void exceedsEightLedgersOnlyWithAReserveAndCapacity(
      long stakeCount, boolean hasCapacity, long expectedCount) {
    ChainFixture network = createVacancies(stakeCount * ChainFixture.STAKE);
    // The first forfeiture, after 30 blocks, would add awards to the account.
    network.runSubmitters(28, id -> id == 0, _ -> hasCapacity);
    assertThat(countSuccessions(network)).isEqualTo(expectedCount);
  }

  @Test
  void exceedsEightLedgersOnlyTwoBlocksAfterTheLastTurn() {
    ChainFixture network = createVacancies(1000 * ChainFixture.STAKE);
    for (int index = 0; index < 20 && countSuccessions(network) < 7; index++) {
      network.runSubmitters(1, id -> id == 0, _ -> true);
    }
    network.runSubmitters(2, id -> id == 0, _ -> true);
    assertThat(countSuccessions(network)).isEqualTo(7);
    network.runSubmitters(1, id -> id == 0, _ -> true);
    assertThat(countSuccessions(network)).isEqualTo(8);
  }

  @Test
  void wellFundedMembersFillEveryVacancy() {
    ChainFixture network = createVacancies(1000 * ChainFixture.STAKE);
    network.runSubmitters(30, id -> id < 4, _ -> true);
    assertThat(countSuccessions(network)).isEqualTo(22);
  }

  @Test
  void everyDeposedOperatorHasASuccessor() {
    ChainFixture network = createVacancies(ChainFixture.ACCOUNT_BALANCE);
    network.runSubmitters(30, id -> id < 4, _ -> true);
    long successionCount = countSuccessions(network);
    assertThat(successionCount).isGreaterThanOrEqualTo(21);

    expectFailure("vacancy-without-candidate", () -> assertThat(successionCount).isEqualTo(22));
  }

  @Test
  void vacancyEndsAlthoughEveryOtherOperatorHasResigned() {
    ChainFixture network =
        new ChainFixture(6, ledger -> IntStream.range(0, 6).filter(id -> id != ledger));
    IntStream.range(1, 6).forEach(ledger -> network.requestEpoch(ledger, EpochRequest.Kind.RESIGN));
    network.submitAccusations(0, 0, Accusation.Kind.SILENCE);
    network.runSubmitters(1, _ -> false, _ -> true);
    network.runSubmitters(30, _ -> true, id -> id != 0);
    Vacancy vacancy = Objects.requireNonNull(network.view.findLedger(0)).vacancy();

    expectFailure("vacancy-without-candidate", () -> assertThat(vacancy).isNull());
  }

  /** Operator 0 resigns under 0.3.0, which writes no row for that. Nobody can take its seats. */
  private static ChainFixture resignBeforeUpgrade(int blockCount) {
    ChainFixture network =
        new ChainFixture(6, ledger -> IntStream.range(0, 6).filter(id -> id != ledger));
    network.requestEpoch(0, EpochRequest.Kind.RESIGN);
    network.runSubmitters(blockCount, _ -> true, id -> id == 3);
    network.store.deleteKey(Table.BLOCK.createKey(ChainView.RESIGNATION_ROWS, 0));
    network.view = new ChainView(network.store, network.createSettings(0));
    return network;
  }

  /** Operator 1 resigns, and only operator 0 has capacity. Returns who then operates ledger 1. */
  private static int offerLedger(ChainFixture network) {
    network.runSubmitters(8, _ -> true, id -> id == 3);
    assertThat(network.getEpoch(0).operator()).isEqualTo(3);
    network.requestEpoch(1, EpochRequest.Kind.RESIGN);
    network.runSubmitters(8, _ -> true, id -> id == 0);
    return network.getEpoch(1).operator();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 50})
  void resignationFromBeforeTheUpgradeCounts(int blockCount) {
    assertThat(offerLedger(resignBeforeUpgrade(blockCount))).isEqualTo(1);
  }

  @Test
  void resignationFromBeforeTheKeptBlocksCounts() {
    ChainFixture network = resignBeforeUpgrade(50);
    for (long height = 1; height < network.view.getHeight(); height++) {
      network.store.deleteKey(ChainView.createBlockKey(height));
    }

    assertThat(offerLedger(network)).isEqualTo(1);
  }

  @Test
  void resignationOfAnInheritedLedgerDoesNotCountAfterADeposition() {
    fixture.requestEpoch(0, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(8, _ -> true, id -> id == 5);
    assertThat(fixture.getEpoch(0).operator()).isEqualTo(5);
    fixture.requestEpoch(0, EpochRequest.Kind.RESIGN);
    fixture.runSubmitters(8, _ -> true, id -> id == 4);
    assertThat(fixture.getEpoch(0).operator()).isEqualTo(4);
    fixture.submitAccusations(5, 5, Accusation.Kind.SILENCE);
    fixture.runSubmitters(8, _ -> true, _ -> true);

    assertThat(fixture.view.findOperator(5).stakedLedgerCount()).isZero();
    assertThat(fixture.view.hasResigned(5)).isFalse();
    assertThat(fixture.view.hasResigned(0)).isTrue();
  }

  @Test
  void resignedOperatorPassesItsTurnAlsoAsTheLastResort() {
    fixture.requestEpoch(5, EpochRequest.Kind.RESIGN);
    fixture.submitAccusations(0, 0, Accusation.Kind.SILENCE);
    fixture.runSubmitters(1, _ -> false, _ -> true);
    fixture.runSubmitters(12, id -> id == 5, _ -> true);

    assertThat(fixture.getEpoch(0).operator()).isNotEqualTo(5);
    assertThat(fixture.submitted)
        .filteredOn(Transaction.Succeed.class::isInstance)
        .map(transaction -> ((Transaction.Succeed) transaction).succession())
        .filteredOn(succession -> succession.operator() == 5)
        .isNotEmpty()
        .noneMatch(Succession::accepts);
  }
}
