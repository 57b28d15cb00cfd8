package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Attestation;

/** One operator in 14 dies, and a block has as many slots: 50 of 700, at a tenth of the size. */
class MassRecoveryTest {
  private static final int OPERATOR_COUNT = 70;
  private static final List<Integer> DEAD_OPERATORS = List.of(13, 27, 41, 55, 69);

  private final TestNetwork network = new TestNetwork(OPERATOR_COUNT, 5, DEAD_OPERATORS.size(), 1);

  private List<Integer> listLedgersWithDeadSeat() {
    return IntStream.range(0, OPERATOR_COUNT)
        .filter(ledger -> network.listSeats(ledger).stream().anyMatch(DEAD_OPERATORS::contains))
        .boxed()
        .toList();
  }

  /** Returns the transactions of the block after every quorum has accused its dead member. */
  private List<Transaction> commitAccusations() {
    for (int ledger : listLedgersWithDeadSeat()) {
      network.listMembers(ledger).stream()
          .filter(DEAD_OPERATORS::contains)
          .forEach(
              member ->
                  network.submitValid(
                      network.createAccuse(ledger, member, Accusation.Kind.ABSENCE)));
    }
    return network.createBlock().transactions();
  }

  private void submitHandovers() {
    List<Integer> ledgers = listLedgersWithDeadSeat();
    commitAccusations();
    network.createBlocks(Removals.WAIT_BLOCKS);
    ledgers.forEach(ledger -> network.submitValid(network.createHandover(ledger)));
  }

  @Test
  void oneAccusationPerDeadOperatorReplacesAllItsSeats() {
    assertThat(listLedgersWithDeadSeat()).hasSize(25);

    assertThat(commitAccusations()).hasSize(DEAD_OPERATORS.size());
    assertThat(network.chain.getSummary().mempoolSize()).isZero();
    network.createBlocks(Removals.WAIT_BLOCKS - 1);
    assertThat(listLedgersWithDeadSeat()).hasSize(25);
    network.createBlock();
    assertThat(listLedgersWithDeadSeat()).isEmpty();
  }

  @Test
  void onePresenceKeepsAllSeats() {
    commitAccusations();
    network.commitTransactions(network.createPresence(13));
    network.createBlocks(Removals.WAIT_BLOCKS);

    assertThat(listLedgersWithDeadSeat()).containsExactly(8, 9, 10, 11, 12);
  }

  @Test
  void freezePrecedesTheHandoversOfOtherLedgers() {
    submitHandovers();
    Transaction freeze = network.createFreeze(0, 5, Verdict.BLAMELESS);

    assertThat(network.commitTransactions(freeze).transactions()).hasSize(5).startsWith(freeze);
  }

  @Test
  void ledgersWithADeadMinorityResumeInTwoFullBlocks() {
    submitHandovers();
    List<Integer> ledgers = List.of(0, 14, 28, 42, 56);
    for (int ledger : ledgers) {
      network.submitValid(network.createAccuse(ledger, ledger, Accusation.Kind.MISSING_VOTES));
    }
    network.createBlock();
    ledgers.forEach(
        ledger -> network.submitValid(network.createFreeze(ledger, 3, Verdict.BLAMELESS)));
    network.createBlock();

    assertThat(ledgers).allMatch(ledger -> network.getLedger(ledger).currentEpoch() > 1);
  }

  @Test
  void handoverPrecedesTheFreezeOfItsOwnLedger() {
    submitHandovers();
    Transaction handover = network.createHandover(68);
    Transaction freeze = network.createFreeze(68, 3, Verdict.BLAMELESS);

    assertThat(network.commitTransactions(freeze).transactions())
        .startsWith(handover)
        .doesNotContain(freeze);
  }

  @Test
  void handoverOfAConvictedOperatorPrecedesTheOthers() {
    submitHandovers();
    Transaction handover = network.createHandover(68);
    Transaction evidence = network.createEquivocation(68, 1, 68, Attestation.Kind.PROPOSE);

    assertThat(network.commitTransactions(evidence).transactions()).contains(evidence, handover);
  }
}
