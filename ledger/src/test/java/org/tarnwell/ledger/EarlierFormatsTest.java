package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** Stored updates and snapshots of formats 1 to 4 must match the headers that members signed. */
final class EarlierFormatsTest {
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

  /** The hashes are those that releases 0.2.0 to 0.4.0 compute for the heads and the snapshots. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, f9e301c43985cf971453d91b75f154c93f6c474c190380af195eda477ce3ea3b, 165df1faabf0bb3c3532a50dd0db6690b71deed171af777bf6d738b81052e599",
    "1, 1, 2bb5288d93be71b1023265b2015095b2002a5ca1bdc27422526a30f7019a4e04, 8534a34faf38a0cb7f8a154eea2b950a37bdd73c9fd6f0f8fd93a811c1df6756",
    "2, 0, 2eb98e7ad6f11f86e592dce1ba8ea56bc04bd7b9098e264351a3c5e9aee1cca5, 0637708ad42f420b19bd86cf21175e31d03f168a115b3d64e2cf2cc65507dce3",
    "2, 1, 392eed0f621d006f6fd36757d4825283a975a6c77b59be61bdc4afd8edd3a3b0, 909f1725a22101f3a0d99e759727dd469107d23805ba0c2a473e7689a35a2ed6",
    "3, 0, 90015e967bf63c1d5f930b23f96531ce7d3d2618d29ed9d03f248d225b52c757, 654d4ff17680682970e16670849ab863610b0048d0dff3c9e523680324bf441a",
    "3, 1, b6f2d7bd5cb33d0b81a06bdf5bcc335f6a1e5489d98ff90b05b8789dca9d208c, f9629a69ccab629d91ec474a4a123af2792938e7bbf2fdfb7b26e1f41b9c9c96",
    "4, 0, 01145732287588d3fae72e09a41ba6caaaedab59b2964609daca74273c53a765, 046cfd7fa0494fd1f94d910ac4efea3cc7e4d3abbedf89f80cfb695b4803f3f8",
    "4, 1, 8d8f437419834d0009b836dced99e3fee902a07d650d1dbf4bc67e0ba3bf4ab6, 9c17210f23f940a8ffb0d90189691fae05381240eade969d196614f419bc4aa7"
  })
  void reproducesTheReleasedStateAndContinuesInTheNewestFormat(
      int format, int ledgerId, String headHash, String snapshotHash) {
    for (TestLedger ledger : ledgers) {
      ledger.format = format;
      if (format == 1) {
        ledger.clockMillis = 0;
        ledger.salt = null;
      }
    }
    runScenario();
    TestLedger ledger = ledgers.get(ledgerId);
    assertThat(ledger.operator.getHeadId().hash()).hasToString(headHash);
    assertThat(ledger.operator.createSnapshot())
        .map(chunk -> Hashing.hashBytes(chunk.getArray()).toString())
        .containsExactly(snapshotHash);
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, 1 - ledgerId);

    ledger.restoreMember();
    assertThat(ledger.member.getState().hasFormatThreeRules()).isEqualTo(format >= 3);
    ledger.format = LedgerState.NEWEST_FORMAT;
    ledger.clockMillis += 5;
    ledger.salt = Hash.ZERO;
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 1));
    ledger.applyEntries();
    ledger.restoreMember();
    assertThat(ledger.member.getState().hasFormatFiveRules()).isTrue();
    assertThatThrownBy(() -> ledger.operator.beginUpdate(1, chain.getHeight(), 0, null, chain))
        .hasMessageContaining("salt");
  }
}
