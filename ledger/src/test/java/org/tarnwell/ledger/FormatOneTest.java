package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** Stored updates of format 1 must replay to the headers that their members signed. */
final class FormatOneTest {
  /** The heads that the last release of format 1 computes for {@link #runScenario}. */
  private static final List<String> EXPECTED_HEADS =
      List.of(
          "f9e301c43985cf971453d91b75f154c93f6c474c190380af195eda477ce3ea3b",
          "2bb5288d93be71b1023265b2015095b2002a5ca1bdc27422526a30f7019a4e04");

  private final TestChain chain = new TestChain();
  private final List<TestLedger> ledgers =
      List.of(new TestLedger(0, chain, 4, 10_000, 900), new TestLedger(1, chain, 4, 10_000, 900));

  private void runScenario() {
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 600; step++) {
      TestLedger ledger = ledgers.get(random.nextInt(2));
      TestLedger peer = ledgers.get(1 - ledger.id);
      Address wallet = ledger.getAddress(random.nextInt(12));
      Address operator = ledger.getOperatorAddress();
      long amount = random.nextLong(1, 500);
      ledger.offerEntry(
          switch (random.nextInt(8)) {
            case 0 -> ledger.createRequest(wallet, new Action.Open());
            case 1 -> ledger.createRequest(wallet, new Action.Withdraw(wallet.key(), amount));
            case 2 -> ledger.createRequest(operator, new Action.Enroll(wallet.key(), amount % 9));
            case 3 -> ledger.createRequest(operator, new Action.ReleaseLiquidity(amount / 9 + 1));
            case 4 -> ledger.createTransfer(random.nextInt(6), wallet, amount);
            case 5 ->
                ledger.createTransfer(
                    random.nextInt(6), peer.getAddress(random.nextInt(12)), amount);
            case 6 -> new Entry.Acknowledge(peer.id);
            default ->
                peer.headProofs.containsKey(ledger.id)
                    ? peer.createDelivery(ledger)
                    : new Entry.Acknowledge(peer.id);
          });
      if (step % 8 == 7) {
        chain.advanceBlocks(1);
        chain.anchorHeader(ledger.operator.getHead());
        chain.addEvent(ledger.id, VaultEvent.Kind.DEPOSIT, amount, wallet.key(), wallet.key());
      }
    }
  }

  @Test
  void reproducesTheReleasedHeadersAndContinuesInFormatTwo() {
    for (TestLedger ledger : ledgers) {
      ledger.clockMillis = 0;
      ledger.salt = null;
    }
    runScenario();
    assertThat(ledgers)
        .map(ledger -> ledger.operator.getHeadId().hash().toString())
        .isEqualTo(EXPECTED_HEADS);

    TestLedger ledger = ledgers.getFirst();
    ledger.restoreMember();
    ledger.clockMillis = 5;
    ledger.salt = Hash.ZERO;
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 1));
    assertThatThrownBy(() -> ledger.operator.beginUpdate(1, chain.getHeight(), 0, null, chain))
        .hasMessageContaining("salt");
  }
}
