package org.tarnwell.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.protocol.update.Attestation.Kind.COSIGN;
import static org.tarnwell.replication.consensus.SigningRulesTest.createLock;
import static org.tarnwell.replication.consensus.SigningRulesTest.listHeights;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.chain.WitnessSet;

/** Member 1 of 5 holds a lock at height 3. Operators 5 to 19 are the witnesses. */
class LockRulesTest {
  private static final int FIRST_WITNESS = 5;
  private static final WitnessSet WITNESSES =
      new WitnessSet(0, 1, 1, IntStream.range(FIRST_WITNESS, 20).boxed().toList(), 6, 11, 11);

  private final MemoryLog log = new MemoryLog();
  private SigningRules rules = SigningRulesTest.createRules(log, 1, EpochState.INITIAL);

  LockRulesTest() {
    rules.takeReady();
    log.appendUpdates(4, 0);
    rules.applyProof(createLock(log.getHeader(3)));
  }

  private void acknowledgeAsMembers(int memberCount, long height) {
    IntStream.rangeClosed(1, memberCount)
        .forEach(member -> rules.applyMemberAcknowledgement(member, height));
  }

  private void acknowledgeAsWitnesses(int firstWitness, int witnessCount, long height) {
    IntStream.range(firstWitness, firstWitness + witnessCount)
        .forEach(witness -> rules.applyWitnessAcknowledgement(witness, height));
  }

  @Test
  void acknowledgesALockOnceWhichItStoresFirstAndAgainAfterARestart() {
    Ready ready = rules.takeReady();
    EpochState stored = Objects.requireNonNull(ready.state());
    assertThat(ready.lockedHeight()).isEqualTo(3);
    assertThat(ready.needsSync()).isTrue();
    assertThat(stored.proof()).isEqualTo(createLock(log.getHeader(3)));
    assertThat(rules.takeReady().lockedHeight()).isZero();
    rules = SigningRulesTest.createRules(log, 1, stored);
    assertThat(rules.takeReady().lockedHeight()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgesNothingAfter(SigningRulesTest.Stop stop) {
    stop.action.accept(rules);
    assertThat(rules.takeReady().lockedHeight()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "false,5,0,true",
    "false,4,15,false",
    "true,5,0,true",
    "true,4,11,true",
    "true,4,10,false",
    "true,3,15,false"
  })
  void cosignsAfterAllMembersOrAVoteThresholdAndAWriteQuorum(
      boolean hasWitnesses, int memberCount, int witnessCount, boolean expected) {
    if (hasWitnesses) {
      rules.applyWitnessSet(WITNESSES);
    }
    acknowledgeAsMembers(memberCount, 3);
    acknowledgeAsWitnesses(FIRST_WITNESS, witnessCount, 3);
    assertThat(listHeights(rules.takeReady(), COSIGN)).isEqualTo(listHeights(1, expected ? 3 : 0));
  }

  @Test
  void cosignsOnlyThroughTheAcknowledgedHeightAndItsOwnLock() {
    rules.applyWitnessSet(WITNESSES);
    acknowledgeAsMembers(4, Long.MAX_VALUE);
    acknowledgeAsWitnesses(FIRST_WITNESS, 11, 2);
    acknowledgeAsWitnesses(FIRST_WITNESS, 10, Long.MAX_VALUE);
    assertThat(listHeights(rules.takeReady(), COSIGN)).containsExactly(1L, 2L);
    acknowledgeAsMembers(5, Long.MAX_VALUE);
    assertThat(listHeights(rules.takeReady(), COSIGN)).containsExactly(3L);
  }

  @Test
  void countsAnAcknowledgementOnlyInItsSendersRole() {
    rules.applyWitnessSet(WITNESSES);
    acknowledgeAsMembers(4, 3);
    rules.applyMemberAcknowledgement(0, 3);
    rules.applyMemberAcknowledgement(FIRST_WITNESS + 1, 3);
    acknowledgeAsWitnesses(0, FIRST_WITNESS + 10, 3);
    assertThat(listHeights(rules.takeReady(), COSIGN)).isEmpty();
  }
}
