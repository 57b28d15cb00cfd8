package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.UpdateId;

class LotteryTest {
  private static final int DRAW_COUNT = 20_000;

  /** Returns the ranking of one seeded lottery, in which withholder, unless 0, reveals nothing. */
  private static List<Integer> drawRanking(TestNetwork network, int drawIndex, int withholder) {
    EpochRecord epoch = network.getCurrentEpoch(0);
    List<Report> reports =
        network.listMembers(0).stream()
            .map(
                member ->
                    new Report(
                        0,
                        1,
                        member,
                        null,
                        List.of(),
                        null,
                        Verdict.FRAUD,
                        null,
                        List.of(),
                        false,
                        member == withholder
                            ? null
                            : Lottery.deriveSecret(network.getSigner(member), 0, drawIndex)))
            .toList();
    Hash seed =
        Lottery.computeSeed(
            epoch,
            reports,
            withholder == 0 ? null : Lottery.drawRandomness(network.chainSigner, 0, 1, drawIndex));
    return TakeoverRules.decideOutcome(
            network.follower, epoch, reports, UpdateId.createOrigin(0), seed, 1)
        .ranking();
  }

  @Test
  void drawsEveryPermutationWithEqualProbability() {
    TestNetwork network = TestNetwork.createNetwork(5);
    Map<List<Integer>, Integer> counts = new HashMap<>();
    for (int index = 0; index < DRAW_COUNT; index++) {
      counts.merge(drawRanking(network, index, 0), 1, Integer::sum);
    }
    double expectedCount = DRAW_COUNT / 120.0;
    double chiSquare =
        counts.values().stream()
            .mapToDouble(count -> Math.pow(count - expectedCount, 2) / expectedCount)
            .sum();
    System.out.printf("lottery: chiSquare=%.1f%n", chiSquare);
    assertThat(counts).hasSize(120);
    // The 99.9th percentile for 119 degrees of freedom.
    assertThat(chiSquare).isLessThan(172.4);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,1", "5,2", "7,2", "7,3"})
  void limitsWithholdingToOneBlindRedraw(int quorumSize, int colluderCount) {
    TestNetwork network = TestNetwork.createNetwork(quorumSize);
    int revealedWinCount = 0;
    int redrawnWinCount = 0;
    for (int index = 0; index < DRAW_COUNT; index++) {
      if (drawRanking(network, index, 0).getFirst() <= colluderCount) {
        revealedWinCount++;
      } else if (drawRanking(network, index, 1).getFirst() <= colluderCount) {
        redrawnWinCount++;
      }
    }
    double fairShare = (double) colluderCount / quorumSize;
    double expectedShare = fairShare + (1 - fairShare) * (colluderCount - 1) / (quorumSize - 1);
    double revealedShare = (double) revealedWinCount / DRAW_COUNT;
    double withholdingShare = (double) (revealedWinCount + redrawnWinCount) / DRAW_COUNT;
    System.out.printf(
        "lottery: members=%d colluders=%d revealing=%.3f withholding=%.3f expected=%.3f%n",
        quorumSize, colluderCount, revealedShare, withholdingShare, expectedShare);
    // The tolerance is four standard deviations.
    assertThat(revealedShare).isCloseTo(fairShare, within(0.014));
    assertThat(withholdingShare).isCloseTo(expectedShare, within(0.014));
  }

  @Test
  void seedsAnIncompleteLotteryWithTheCloseHeight() {
    Set<Hash> seeds = new HashSet<>();
    for (int delayBlocks = 0; delayBlocks < 2; delayBlocks++) {
      TestNetwork network = TestNetwork.createNetwork(5);
      network.createBlocks(delayBlocks);
      network.submitValid(new Transaction.Freeze(network.createReports(0, 4, Verdict.FRAUD)));
      network.countBlocksUntilClose(0);
      seeds.add(network.getOutcome(0).seed());
    }
    assertThat(seeds).hasSize(2);
  }

  @Test
  void drawsEligibleLessLoadedCandidatesFirstInAStableOrder() {
    PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    List<OperatorRecord> operators =
        IntStream.range(0, 22)
            .mapToObj(id -> new OperatorRecord(id, key, "", "", id == 20, id == 21 ? 0 : 1, id))
            .toList();
    List<Integer> ranking = SeatDraw.rankCandidates(Hash.ZERO, operators, Set.of());
    assertThat(ranking).hasSize(20).doesNotContain(20, 21);
    assertThat(ranking.subList(0, 10)).allMatch(id -> id < 10);
    assertThat(SeatDraw.rankCandidates(Hash.ZERO, operators.reversed(), Set.of(3)))
        .isEqualTo(ranking.stream().filter(id -> id != 3).toList());
  }
}
