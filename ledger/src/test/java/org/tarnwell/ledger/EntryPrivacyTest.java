package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;

final class EntryPrivacyTest {
  /** Returns ledger 0 after a payment from wallet 0 to wallet 1. */
  private static TestLedger payOnce(long openingBalance, Hash salt) {
    TestLedger ledger = new TestLedger(0, new TestChain(), 2, openingBalance, 200);
    ledger.salt = salt;
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 10));
    return ledger;
  }

  @Test
  void redactedEntryProvesThePaymentUnderTheSamePath() {
    TestLedger ledger = new TestLedger(0, new TestChain(), 2, 1000, 200);
    UpdateBuilder builder = ledger.beginUpdate();
    builder.addEntry(ledger.createTransfer(0, ledger.getAddress(1), 10));
    Execution execution = ledger.finishUpdate(builder);

    for (int index = 0; index < 2; index++) {
      ResultProof proof = TestLedger.createProof(execution, index).redact();
      assertThat(proof.path().computeRoot(proof.result().computeHash()))
          .isEqualTo(execution.header().resultsRoot());
      assertThat(Json.writeString(proof.result()))
          .contains("\"amount\":\"10\"")
          .doesNotContain("balance", "\"sequence", "previous", "salt");
    }
  }

  /** The payer knows every input but the salt, so the right guess must not reproduce any hash. */
  @Test
  void rightGuessOfTheBalanceIsUnconfirmableWithoutTheSalt() {
    TestLedger real = payOnce(1000, Hashing.hashBytes(new byte[1]));
    TestLedger guess = payOnce(1000, Hashing.hashBytes(new byte[2]));
    PublicKey payee = real.getAddress(1).key();

    assertThat(real.results.get(1).redact()).isNotEqualTo(guess.results.get(1).redact());
    assertThat(real.operator.findWallet(payee)).isNotEqualTo(guess.operator.findWallet(payee));
  }

  /** The payer may be the payee's sibling in the state tree, and sees its own entry's salt. */
  @Test
  void payerLearnsNeitherThePayeesHeadNorItsSalt() {
    TestLedger ledger = payOnce(1000, Hashing.hashBytes(new byte[1]));
    Result.WalletEntry debit = (Result.WalletEntry) ledger.results.get(0);
    Result.WalletEntry credit = (Result.WalletEntry) ledger.results.get(1);
    Result.RedactedEntry shown = (Result.RedactedEntry) credit.redact();

    assertThat(ledger.operator.findWallet(credit.wallet()).head())
        .isEqualTo(credit.computeLinkHash())
        .isNotIn(shown.commitment(), shown.computeHash());
    assertThat(credit.salt()).isNotEqualTo(debit.salt());
  }

  @Test
  void genesisSaltHidesAnOpeningBalance() {
    List<Entry.OpeningBalance> wallets =
        List.of(new Entry.OpeningBalance(PublicKey.wrapArray(new byte[PublicKey.LENGTH]), 1000));
    assertThat(
            Stream.of(null, Hash.ZERO, Hashing.hashBytes(new byte[1]))
                .map(salt -> GenesisUpdates.createUpdates(0, wallets, salt).getFirst())
                .map(update -> update.header().stateRoot()))
        .doesNotHaveDuplicates();
  }

  @Test
  void upgradeSaltsEveryUntouchedWalletOnceAndMarksLaterEntries() {
    TestLedger ledger = new TestLedger(0, new TestChain(), 4, 1000, 200);
    ledger.format = 2;
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 10));
    PublicKey untouched = ledger.getAddress(2).key();
    assertThat(ledger.operator.findWallet(untouched).head()).isEqualTo(Hash.ZERO);
    assertThat(((Result.WalletEntry) ledger.results.getLast()).predatesFormatThree()).isTrue();

    ledger.format = LedgerState.NEWEST_FORMAT;
    ledger.applyEntries();
    Hash salt = ledger.operator.findWallet(untouched).head();
    assertThat(salt)
        .isNotIn(Hash.ZERO, ledger.operator.findWallet(ledger.getAddress(3).key()).head());
    ledger.restoreMember();
    int debitIndex = ledger.results.size();
    ledger.applyEntries(ledger.createTransfer(3, ledger.getAddress(1), 10));

    assertThat(ledger.member.findWallet(untouched).head()).isEqualTo(salt);
    Result.WalletEntry debit = (Result.WalletEntry) ledger.results.get(debitIndex);
    assertThat(debit.previous()).isEqualTo(Hash.ZERO);
    assertThat(debit.predatesFormatThree()).isFalse();
  }

  @Test
  void outcomeOfFormatOneKeepsTheFieldsThatItsProofNeeds() {
    TestLedger ledger = new TestLedger(0, new TestChain(), 2, 1000, 200);
    ledger.format = 2;
    ledger.clockMillis = 0;
    ledger.salt = null;
    UpdateBuilder builder = ledger.beginUpdate();
    builder.addEntry(ledger.createTransfer(0, ledger.getAddress(1), 10));
    var proof = TestLedger.createProof(ledger.finishUpdate(builder), 1);

    assertThat(Json.writeString(proof.redact().result())).contains("\"amount\":\"10\"", "balance");
    assertThat(proof.redact().result().computeHash()).isEqualTo(proof.result().computeHash());
  }
}
