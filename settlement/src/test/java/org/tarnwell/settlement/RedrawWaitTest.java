package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.settlement.Format1MigrationTest.Fixture;

/** A report window that stays open until a majority of the next seats is present. */
class RedrawWaitTest {
  private static final int SEED_COUNT = 100;

  /** Release 0.3.0 wrote these chains. In each, one block redraws 2 of 3 seats and resumes. */
  @ParameterizedTest
  @ValueSource(strings = {"second-stall", "two-vacated-seats"})
  void replaysAReleasedChainThatDidNotWait(String name) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format3/chain-" + name + ".bin.gz");
    assertThat(fixture.blocks())
        .flatMap(signed -> signed.block().outcomes())
        .anyMatch(outcome -> outcome.retainedMembers().size() == 1);
    for (int index = -1; index < fixture.snapshots().size(); index++) {
      TestNetwork network = Format1MigrationTest.createNetwork(fixture);
      Chain chain =
          index < 0
              ? Chain.createChain(
                  network.genesis,
                  network.chainSigner,
                  new Verifier(network.scheme, network.networkId))
              : Format1MigrationTest.restoreChain(network, fixture.snapshots().get(index));
      fixture.blocks().stream().skip(chain.getReader().getHeight()).forEach(chain::replayBlock);

      assertThat(chain.createSnapshot())
          .isEqualTo(
              Format1MigrationTest.restoreChain(network, fixture.snapshots().getLast())
                  .createSnapshot());
      assertThat(chain.createBlock(0).block().parent())
          .isEqualTo(Hashing.hashRecord(fixture.blocks().getLast().block()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void silentMinorityDelaysOncePerOperatorAndUnseatsNoHonestNewcomer(int quorumSize) {
    List<Integer> coalition = IntStream.range(11, 20).boxed().toList();
    long longestWaitBlocks = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      TestNetwork network = createRedrawnNetwork(20, quorumSize, seed);
      long frozenAt = network.chain.getReader().getHeight();
      Set<Removal> challenges = runUntilResumed(network, coalition);

      assertThat(challenges).extracting(Removal::member).doesNotHaveDuplicates();
      assertThat(challenges)
          .extracting(Removal::member)
          .filteredOn(member -> !coalition.contains(member))
          .isSubsetOf(network.listMembers(0));
      long silentCount =
          challenges.stream().map(Removal::member).filter(coalition::contains).count();
      long waitBlocks = network.getOutcome(0).closedAt() - frozenAt;
      assertThat(waitBlocks).isLessThanOrEqualTo(1 + Removals.WAIT_BLOCKS * silentCount);
      longestWaitBlocks = Math.max(longestWaitBlocks, waitBlocks);
    }
    assertThat(longestWaitBlocks).isGreaterThan(Removals.WAIT_BLOCKS);
  }

  /** The draws that replace the silent newcomers can seat the frozen epoch's members again. */
  @Test
  void stallThatRedrewTheQuorumDoesNotCountTowardsTheNextRedraw() {
    int reseatedCount = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      TestNetwork network = createRedrawnNetwork(10, 5, seed);
      boolean hasWaited = !runUntilResumed(network, List.of(7, 8, 9)).isEmpty();
      network.commitPresences(0);
      List<Integer> members = network.listMembers(0);
      if (hasWaited && members.stream().filter(member -> member <= 5).count() >= 4) {
        reseatedCount++;
      }

      network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
      assertThat(network.getLedger(0).takeover()).as("seed=%d", seed).isNull();
      assertThat(network.listMembers(0)).as("seed=%d", seed).isEqualTo(members);
    }
    assertThat(reseatedCount).isPositive();
  }

  private static TestNetwork createRedrawnNetwork(int operatorCount, int quorumSize, int seed) {
    TestNetwork network = new TestNetwork(operatorCount, quorumSize, 50, seed);
    network.commitTransactions(network.createFreeze(0, quorumSize, Verdict.BLAMELESS));
    network.commitTransactions(network.createFreeze(0, quorumSize, Verdict.BLAMELESS));
    return network;
  }

  /**
   * Returns the removals that were pending during the freeze. The coalition lets its own expire,
   * and then ends its absence at once, to be drawn again.
   */
  private static Set<Removal> runUntilResumed(TestNetwork network, List<Integer> coalition) {
    Set<Removal> challenges = new HashSet<>();
    for (int blockCount = 0; network.getLedger(0).takeover() != null; blockCount++) {
      assertThat(blockCount).isLessThanOrEqualTo(Removals.WAIT_BLOCKS * coalition.size());
      for (Removal removal : network.getLedger(0).removals()) {
        challenges.add(removal);
        if (!coalition.contains(removal.member())) {
          network.submitValid(network.createPresence(removal.member()));
        }
      }
      coalition.stream()
          .filter(member -> network.getOperator(member).absent())
          .forEach(member -> network.submitValid(network.createPresence(member)));
      network.createBlock();
    }
    return challenges;
  }
}
