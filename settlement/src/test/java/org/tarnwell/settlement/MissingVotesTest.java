package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;

/** Ledger 0 has the members 1 to 5, and a freeze with 3 reports lacks those of 4 and 5. */
class MissingVotesTest {
  private final TestNetwork network = new TestNetwork(40, 5, 50, 1);

  private Transaction.Accuse createMissingVotes(int... signers) {
    long expiry = network.getHeight() + 2;
    return new Transaction.Accuse(
        IntStream.of(signers)
            .mapToObj(
                signer ->
                    network.createAccusation(0, signer, 0, Accusation.Kind.MISSING_VOTES, expiry))
            .toList());
  }

  private Transaction createFreeze() {
    return network.createFreeze(0, 3, Verdict.BLAMELESS);
  }

  private List<Integer> listRemovals(int ledger) {
    return network.getLedger(ledger).removals().stream().map(Removal::member).toList();
  }

  @Test
  void freezeEndsInItsFirstBlockAfterPublishedRemovals() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    assertThat(listRemovals(0)).containsExactly(4, 5);
    assertThat(listRemovals(1)).isEmpty();
    assertThat(network.getLedger(0).vacancy()).isNull();

    network.commitTransactions(createFreeze());

    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.listMembers(0)).hasSize(5).contains(1, 2, 3).doesNotContain(4, 5);
  }

  @Test
  void presenceInTheBlockOfTheFreezeKeepsEverySeat() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    network.commitTransactions(createFreeze(), network.createPresence(4));

    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void removalsInTheBlockOfTheFreezeWaitForAnother() {
    network.commitTransactions(createMissingVotes(1, 2, 3), createFreeze());

    assertThat(network.getLedger(0).takeover()).isNotNull();
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  /** Member 5 restarts, and a coalition omits the running member 4 twice. */
  @Test
  void freezeAfterAPresenceShortensNoOtherRemoval() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    network.commitTransactions(network.createPresence(4));
    network.commitTransactions(createFreeze());
    network.commitTransactions(network.createPresence(4));

    assertThat(network.getLedger(0).takeover()).isNull();
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void seatLastsAsLongAsAfterAnAbsenceWithoutAFreeze() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    network.commitTransactions(network.createPresence(4));
    network.createBlocks(4);
    assertThat(network.listSeats(0)).containsExactly(1, 2, 3, 4, 5);

    network.createBlock();

    assertThat(network.listSeats(0)).contains(1, 2, 3, 4).doesNotContain(5);
  }

  @Test
  void freezeGivesANonReporterItsOwnDeadline() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    long requestedAt = network.getHeight();
    network.commitTransactions(network.createFreeze(0, 4, Verdict.BLAMELESS));

    assertThat(network.getLedger(0).removals())
        .containsExactly(new Removal(5, requestedAt, network.getHeight() + Removals.WAIT_BLOCKS));
  }

  @Test
  void repeatTakesNoSlotDuringTheCooldown() {
    network.commitTransactions(createMissingVotes(1, 2, 3));
    network.commitPresences(0);

    for (int count = 0; count < Removals.COOLDOWN_BLOCKS; count++) {
      network.chain.submitTransaction(createMissingVotes(1, 2, 3));
      assertThat(network.createBlock().transactions()).isEmpty();
    }
    assertThat(network.commitTransactions(createMissingVotes(1, 2, 3)).transactions()).hasSize(1);
  }

  @Test
  void mempoolMergesTheSigners() {
    network.commitTransactions(createMissingVotes(1, 2, 3), createMissingVotes(1, 2, 4));

    assertThat(listRemovals(0)).containsExactly(5);
  }

  @Test
  void needsAMajorityOfItsOwnKind() {
    long expiry = network.getHeight() + 2;
    Transaction mixed =
        new Transaction.Accuse(
            List.of(
                network.createAccusation(0, 1, 0, Accusation.Kind.SILENCE, expiry),
                network.createAccusation(0, 2, 0, Accusation.Kind.SILENCE, expiry),
                network.createAccusation(0, 3, 0, Accusation.Kind.MISSING_VOTES, expiry)));

    assertThat(network.submitInvalid(mixed)).isNotNull();
    assertThat(network.submitInvalid(createMissingVotes(1, 2))).isNotNull();
    assertThat(network.createBlock().transactions()).isEmpty();
  }
}
