package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Attestation;

class WitnessesTest {
  private static WitnessSet getNewestSet(TestNetwork network, int ledger) {
    return network.follower.blocks.stream()
        .flatMap(block -> block.witnessSets().stream())
        .filter(witnessSet -> witnessSet.ledger() == ledger)
        .toList()
        .getLast();
  }

  @ParameterizedTest
  @CsvSource({"5,15,6,11,11", "7,21,9,16,15"})
  void takesThreeDisjointQuorums(
      int quorumSize, int witnessCount, int maxFaultyCount, int writeThreshold, int readThreshold) {
    EpochRecord epoch = TestNetwork.createNetwork(quorumSize).getCurrentEpoch(0);
    List<List<Integer>> quorums =
        IntStream.of(100, 200, 300, 400)
            .mapToObj(start -> IntStream.range(start, start + quorumSize).boxed().toList())
            .toList();

    WitnessSet selected = WitnessSelection.selectWitnesses(epoch, 1, quorums, Set.of());

    assertThat(selected.witnesses()).hasSize(witnessCount).allMatch(id -> id < 400);
    assertThat(
            List.of(selected.maxFaultyCount(), selected.writeThreshold(), selected.readThreshold()))
        .containsExactly(maxFaultyCount, writeThreshold, readThreshold);
  }

  @Test
  void computesTheSameFaultBoundAsAnExhaustiveSearch() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<Integer> operators =
          new ArrayList<>(IntStream.range(0, 7 + random.nextInt(6)).boxed().toList());
      List<List<Integer>> quorums = new ArrayList<>();
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        Collections.shuffle(operators, random);
        quorums.add(List.copyOf(operators.subList(0, 3 + 2 * random.nextInt(3))));
      }
      int expected =
          IntStream.range(0, 1 << operators.size())
              .filter(
                  subset ->
                      quorums.stream()
                          .allMatch(
                              quorum ->
                                  2 * quorum.stream().filter(id -> (subset >> id & 1) == 1).count()
                                      < quorum.size()))
              .map(Integer::bitCount)
              .max()
              .orElseThrow();

      assertThat(WitnessSelection.computeMaxFaultyCount(new TreeSet<>(operators), quorums))
          .as("%s", quorums)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"6,5", "8,5", "8,7", "14,7", "100,5"})
  void givesEveryGenesisEpochIntersectingQuorumsThatSurviveOneFailure(
      int operatorCount, int quorumSize) {
    assertThat(
            new TestNetwork(operatorCount, quorumSize, 50, 1)
                .follower
                .blocks
                .getFirst()
                .witnessSets())
        .hasSize(operatorCount)
        .allSatisfy(
            selected -> {
              int witnessCount = selected.witnesses().size();
              assertThat(witnessCount).isGreaterThanOrEqualTo(Math.min(15, operatorCount));
              assertThat(selected.writeThreshold() + selected.readThreshold())
                  .isEqualTo(witnessCount + selected.maxFaultyCount() + 1);
              assertThat(Math.max(selected.writeThreshold(), selected.readThreshold()))
                  .isLessThan(witnessCount);
            });
  }

  @Test
  void givesAQuorumOfThreeNoWitnessesAndUnreachableThresholds() {
    assertThat(getNewestSet(TestNetwork.createNetwork(3), 0))
        .isEqualTo(new WitnessSet(0, 1, 1, List.of(), 0, 1, 1));
  }

  @Test
  void drawsTheSameOutsidersAfterARenewal() {
    TestNetwork network = new TestNetwork(100, 5, 50, 1);
    List<Integer> witnesses = getNewestSet(network, 0).witnesses();
    assertThat(witnesses)
        .doesNotContainAnyElementsOf(network.listMembers(0))
        .isNotEqualTo(getNewestSet(network, 50).witnesses());

    assertThat(
            network
                .commitTransactions(network.createRequest(0, 1, EpochRequest.Kind.RENEW))
                .witnessSets())
        .singleElement()
        .matches(renewed -> renewed.epoch() == 2 && renewed.witnesses().equals(witnesses));
    assertThat(network.commitTransactions(network.createHandover(0)).witnessSets()).isEmpty();
  }

  @Test
  void assignsWitnessesToANewLedgerWhenItsQuorumHasFormed() {
    TestNetwork network = TestNetwork.createNetwork(5);
    assertThat(
            network
                .commitTransactions(
                    network.createOrder(0, 1, new AccountOrder.OpenLedger(0, 0, 5, 0)))
                .witnessSets())
        .isEmpty();
    network
        .listMembers(12)
        .forEach(member -> network.submitValid(network.createAcceptance(12, 1, member)));
    network.createBlock();

    assertThat(getNewestSet(network, 12).assignedAt())
        .isEqualTo(network.getCurrentEpoch(12).registeredAt());
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,true"})
  void renewsAnEpochWhoseFailedWitnessesExceedHalfTheReadTolerance(
      int excessCount, boolean isRenewed) {
    TestNetwork network = new TestNetwork(100, 5, 50, 1);
    network.checksReplay = false;
    WitnessSet assigned = getNewestSet(network, 0);
    int readTolerance = assigned.witnesses().size() - assigned.readThreshold();
    List<Integer> failed =
        assigned.witnesses().stream()
            .filter(id -> id != 0)
            .limit(readTolerance / 2 + excessCount)
            .toList();
    failed.forEach(
        id -> network.submitValid(network.createEquivocation(id, 1, id, Attestation.Kind.PROPOSE)));
    network.createBlocks(Witnesses.MIN_AGE_BLOCKS - 1);
    assertThat(network.getLedger(0).pendingEpoch()).isZero();

    network.createBlocks(10);

    assertThat(network.getLedger(0).pendingEpoch() != 0).isEqualTo(isRenewed);
    assertThat(Collections.disjoint(getNewestSet(network, 0).witnesses(), failed))
        .isEqualTo(isRenewed);
  }

  /** Among 8 operators, a write tolerates one unavailable witness and a read three. */
  @Test
  void renewsAnEpochWhoseFailedWitnessesExceedHalfTheWriteTolerance() {
    TestNetwork network = new TestNetwork(8, 5, 50, 1);
    network.commitTransactions(network.createEquivocation(7, 1, 7, Attestation.Kind.PROPOSE));
    for (int ledger = 2; ledger <= 6; ledger++) {
      network.commitTransactions(network.createHandover(ledger));
    }
    network.createBlocks(Witnesses.MIN_AGE_BLOCKS);

    assertThat(getNewestSet(network, 0).witnesses()).containsExactly(0, 1, 2, 3, 4, 5, 6);
  }

  @ParameterizedTest
  @CsvSource({"3,3,false", "5,3,false", "5,4,true", "7,5,false", "7,6,true"})
  void omitsTheWitnessesOfOneEpochIfAVoteThresholdNamesASeatedMember(
      int quorumSize, int namingCount, boolean isUnwitnessed) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    List<Integer> members = network.listMembers(0);
    List<Integer> named = List.of(members.getLast());
    network.commitTransactions(
        network.createFreeze(
            network.createReports(
                0,
                quorumSize,
                report ->
                    members.indexOf(report.getMember()) < namingCount
                        ? report.withNotVoting(named)
                        : report),
            null));
    assertThat(getNewestSet(network, 0).epoch()).isEqualTo(2);
    assertThat(getNewestSet(network, 0).isUnwitnessed()).isEqualTo(isUnwitnessed);

    network.createBlocks(Witnesses.MIN_AGE_BLOCKS + 1);

    assertThat(getNewestSet(network, 0).epoch()).isEqualTo(isUnwitnessed ? 3 : 2);
    assertThat(getNewestSet(network, 0).isUnwitnessed()).isFalse();
  }

  @Test
  void renewsNoEpochEarlyIfNoBetterWitnessesExist() {
    TestNetwork network = new TestNetwork(8, 5, 50, 1);
    network.commitTransactions(
        network.createEquivocation(6, 1, 6, Attestation.Kind.PROPOSE),
        network.createEquivocation(7, 1, 7, Attestation.Kind.PROPOSE));
    network.createBlocks(2 * Witnesses.MIN_AGE_BLOCKS);

    assertThat(network.getLedger(0).pendingEpoch()).isZero();
  }

  @Test
  void renewsEveryEpochAtItsMaximumAgeInAThirdOfEachBlock() {
    TestNetwork network = new TestNetwork(12, 5, 12, 1);
    network.checksReplay = false;
    network.createBlocks(Witnesses.MAX_AGE_BLOCKS - 1);
    assertThat(network.follower.blocks.stream().skip(1))
        .allMatch(block -> block.epochs().isEmpty());

    assertThat(IntStream.range(0, 4).map(_ -> network.createBlock().witnessSets().size()))
        .containsExactly(4, 4, 4, 0);
  }

  @Test
  void replacesAResignedWitnessAtOnce() {
    TestNetwork network = new TestNetwork(9, 5, 50, 1);
    assertThat(getNewestSet(network, 0).witnesses()).contains(8);
    network.commitTransactions(network.createRequest(8, 8, EpochRequest.Kind.RESIGN));
    network.reassignLedger(8);
    for (int block = 0; block < 6; block++) {
      network.commitTransactions(
          IntStream.range(0, 9)
              .filter(ledger -> network.getLedger(ledger).pendingEpoch() != 0)
              .mapToObj(network::createHandover)
              .toArray(Transaction[]::new));
    }

    assertThat(IntStream.range(0, 9))
        .allSatisfy(
            ledger -> {
              assertThat(getNewestSet(network, ledger).witnesses()).hasSize(8).doesNotContain(8);
              assertThat(network.getLedger(ledger).pendingEpoch()).isZero();
            });
  }
}
