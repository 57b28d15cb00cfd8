package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;

class LotteryTest {
  private static final int DRAW_COUNT = 20_000;

  private final TestNetwork network = TestNetwork.createNetwork(5);

  /** The secrets are fixed and known, so only the chain's randomness varies. */
  @Test
  void drawsEveryPermutationWithEqualProbability() {
    List<Integer> members = network.listMembers(0);
    List<Hash> secrets =
        members.stream()
            .map(member -> Lottery.deriveSecret(network.getSigner(member), 0, 1))
            .toList();
    Map<List<Integer>, Integer> counts = new HashMap<>();
    for (int height = 0; height < DRAW_COUNT; height++) {
      Hash seed =
          Lottery.computeSeed(
              0, 1, secrets, Lottery.drawRandomness(network.chainSigner, 0, 1, height));
      counts.merge(Lottery.shuffleOperators(seed, members), 1, Integer::sum);
    }
    double expectedCount = DRAW_COUNT / 120.0;
    double chiSquare =
        counts.values().stream()
            .mapToDouble(count -> Math.pow(count - expectedCount, 2) / expectedCount)
            .sum();
    assertThat(counts).hasSize(120);
    // The 99.9th percentile for 119 degrees of freedom.
    assertThat(chiSquare).isLessThan(172.4);
  }

  @Test
  void hidesTheRankingFromWhoeverKnowsEverySecret() {
    Set<Integer> winners = new HashSet<>();
    for (int delayBlocks = 0; delayBlocks < 30; delayBlocks++) {
      TestNetwork fork = TestNetwork.createNetwork(5);
      fork.checksReplay = false;
      fork.createBlocks(delayBlocks);
      fork.commitTransactions(fork.createFreeze(0, 5, Verdict.FRAUD));
      winners.add(fork.getVacancy(0).ranking().getFirst());
    }
    assertThat(winners).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
  }

  @Test
  void hidesTheSeedFromAChainThatLacksOneSecret() {
    Hash other = network.networkId;
    assertThat(Lottery.computeSeed(0, 1, List.of(other, Hash.ZERO), Hash.ZERO))
        .isNotEqualTo(Lottery.computeSeed(0, 1, List.of(other, other), Hash.ZERO));
  }
}
