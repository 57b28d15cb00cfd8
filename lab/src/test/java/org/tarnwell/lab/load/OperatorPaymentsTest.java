package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** An amount that the net inflow omits is one that the conservation check reports. */
class OperatorPaymentsTest {
  private static final Address CHEATER = createAddress(0);
  private static final Address HONEST = createAddress(1);

  private final Map<Address, List<WalletEntry>> histories = new HashMap<>();

  @Test
  void countsCompletedTransfersAndWithdrawalsOfACheater() {
    addEntry(CHEATER, EntryType.DEBIT, HONEST);
    addEntry(HONEST, EntryType.CREDIT, CHEATER);
    addEntry(CHEATER, EntryType.WITHDRAWAL, CHEATER);
    assertNetInflows(-200, 100);
  }

  @Test
  void omitsDebitWithoutCredit() {
    addEntry(CHEATER, EntryType.DEBIT, HONEST);
    assertNetInflows(0, 0);
  }

  @Test
  void omitsCreditAndRefundWithoutDebit() {
    addEntry(HONEST, EntryType.CREDIT, CHEATER);
    addEntry(CHEATER, EntryType.REFUND, HONEST);
    assertNetInflows(0, 0);
  }

  @Test
  void omitsSecondCreditAndRefundOfACreditedDebit() {
    addEntry(CHEATER, EntryType.DEBIT, HONEST);
    addEntry(HONEST, EntryType.CREDIT, CHEATER);
    addEntry(HONEST, EntryType.CREDIT, CHEATER);
    addEntry(CHEATER, EntryType.REFUND, HONEST);
    assertNetInflows(-100, 100);
  }

  @Test
  void omitsSpendingFromAnHonestOperatorsWallet() {
    addEntry(HONEST, EntryType.WITHDRAWAL, CHEATER);
    addEntry(HONEST, EntryType.DEBIT, CHEATER);
    addEntry(CHEATER, EntryType.CREDIT, HONEST);
    assertNetInflows(0, 0);
  }

  private static Address createAddress(int ledger) {
    byte[] seed = Hashing.hashBytes(new byte[] {(byte) ledger}).getArray();
    return new Address(ledger, Ed25519.SCHEME.deriveKeyPair(seed).getPublicKey());
  }

  private List<WalletEntry> getHistory(Address wallet) {
    return histories.computeIfAbsent(wallet, _ -> new ArrayList<>());
  }

  private void addEntry(Address wallet, EntryType type, Address counterparty) {
    List<WalletEntry> history = getHistory(wallet);
    history.add(
        new WalletEntry(
            wallet.key(),
            history.size() + 1,
            Hash.ZERO,
            1,
            type,
            100,
            0,
            0,
            new UUID(1, 1),
            counterparty,
            1,
            ""));
  }

  private void assertNetInflows(long expectedOfCheater, long expectedOfHonest) {
    OperatorPayments payments =
        new OperatorPayments(
            wallet -> CompletableFuture.completedFuture(getHistory(wallet)), CHEATER::equals);
    assertThat(payments.readNetInflow(CHEATER, Long.MAX_VALUE).join()).isEqualTo(expectedOfCheater);
    assertThat(payments.readNetInflow(HONEST, Long.MAX_VALUE).join()).isEqualTo(expectedOfHonest);
  }
}
