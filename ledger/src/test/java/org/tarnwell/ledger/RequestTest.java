package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

final class RequestTest {
  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 3, 1000, 200);
  private final Address first = ledger.getAddress(0);
  private final Address second = ledger.getAddress(1);
  private final Address absent = ledger.getAddress(99);
  private final Address operator = ledger.getOperatorAddress();

  private void assertRejected(Address signer, Action action, Reason expected) {
    Entry.Submission entry = ledger.createRequest(signer, action);
    assertThat(ledger.applyEntries(entry))
        .containsExactly(new Result.Rejection(entry.request().request(), expected));
    assertThat(ledger.offerEntry(entry)).isEqualTo(Admission.DUPLICATE);
  }

  private Entry createOpen(int id, long expiry) {
    return TestLedger.wrapRequest(new Request(absent, new UUID(7, id), expiry, new Action.Open()));
  }

  @Test
  void paysAllFeesOfAnUpdateInOneEntry() {
    List<Result> results =
        ledger.applyEntries(
            ledger.createTransfer(0, second, 100), ledger.createTransfer(0, first, 894));

    assertThat(results)
        .map(result -> ((Result.WalletEntry) result).type())
        .containsExactly(
            EntryType.DEBIT, EntryType.CREDIT, EntryType.DEBIT, EntryType.CREDIT, EntryType.FEE);
    assertThat(ledger.getBalance(first)).isEqualTo(894);
    assertThat(ledger.getBalance(second)).isEqualTo(1100);
    assertThat(ledger.getBalance(operator)).isEqualTo(6);
  }

  @Test
  void savesRejectionsWithoutEffect() {
    assertRejected(first, new Action.Transfer(second, 998, 3, ""), Reason.INSUFFICIENT_FUNDS);
    assertRejected(first, new Action.Transfer(second, 1, 2, ""), Reason.FEE_TOO_HIGH);
    assertRejected(first, new Action.Transfer(absent, 1, 3, ""), Reason.UNKNOWN_RECIPIENT);
    assertRejected(absent, new Action.Transfer(first, 1, 3, ""), Reason.UNKNOWN_WALLET);
    assertRejected(
        first, new Action.Transfer(second, Long.MAX_VALUE, 3, ""), Reason.AMOUNT_OVERFLOW);
    assertRejected(
        first, new Action.Transfer(new Address(9, second.key()), 1, 3, ""), Reason.UNKNOWN_LEDGER);
    assertRejected(first, new Action.Open(), Reason.ALREADY_OPEN);
    assertRejected(first, new Action.Withdraw(first.key(), 1001), Reason.INSUFFICIENT_FUNDS);
    assertRejected(first, new Action.Enroll(absent.key(), 1), Reason.NOT_PERMITTED);
    assertRejected(operator, new Action.Enroll(absent.key(), 1), Reason.INSUFFICIENT_FUNDS);
    assertThat(ledger.getBalance(first)).isEqualTo(1000);
    assertThat(ledger.operator.findWallet(absent.key())).isNull();
  }

  @Test
  void remembersAnIdUntilEverySignatureMadeWhilePendingHasExpired() {
    assertThat(ledger.offerEntry(createOpen(1, 62))).isEqualTo(Admission.EXPIRY_TOO_FAR);
    assertThat(ledger.offerEntry(createOpen(1, Long.MIN_VALUE))).isEqualTo(Admission.EXPIRED);
    assertThat(ledger.offerEntry(createOpen(1, 61))).isEqualTo(Admission.APPLIED);
    chain.advanceBlocks(63);
    assertThat(ledger.offerEntry(createOpen(1, 70))).isEqualTo(Admission.DUPLICATE);
    chain.advanceBlocks(1);
    assertThat(ledger.offerEntry(createOpen(1, 61))).isEqualTo(Admission.EXPIRED);
    assertThat(ledger.operator.getState().replayWindow.getFingerprintCount()).isZero();
  }

  @Test
  void enrollsEachWalletOnceAcrossRestores() {
    ledger.applyEntries(ledger.createTransfer(0, operator, 500));
    ledger.applyEntries(ledger.createRequest(operator, new Action.Enroll(absent.key(), 40)));
    ledger.member =
        Ledger.restoreLedger(ledger.operator.getHead(), ledger.operator.createSnapshot());

    assertRejected(operator, new Action.Enroll(absent.key(), 40), Reason.ALREADY_OPEN);
    assertThat(ledger.getBalance(absent)).isEqualTo(40);
  }

  @Test
  void releasesOnlyOwnLiquidityAboveTheMinimum() {
    assertRejected(first, new Action.ReleaseLiquidity(1), Reason.INSUFFICIENT_FUNDS);
    // 5% of the balances must remain.
    assertRejected(operator, new Action.ReleaseLiquidity(51), Reason.NO_HEADROOM);
    ledger.applyEntries(ledger.createRequest(operator, new Action.ReleaseLiquidity(50)));
    ledger.applyEntries(
        ledger.createRequest(first, new Action.Withdraw(first.key(), 1000)),
        ledger.createRequest(second, new Action.Withdraw(first.key(), 1000)),
        ledger.createRequest(ledger.getAddress(2), new Action.Withdraw(first.key(), 1000)));
    assertRejected(operator, new Action.ReleaseLiquidity(101), Reason.NO_HEADROOM);
    ledger.applyEntries(ledger.createRequest(operator, new Action.ReleaseLiquidity(50)));
    assertThat(ledger.getBalance(operator)).isEqualTo(100);

    chain.advanceBlocks(1);
    chain.addEvent(0, VaultEvent.Kind.FORFEIT_LIQUIDITY, 0, operator.key(), null);
    assertRejected(operator, new Action.ReleaseLiquidity(1), Reason.INSUFFICIENT_FUNDS);
    assertThat(ledger.operator.getTotals().getHeadroom()).isEqualTo(100);
  }

  @Test
  void booksDepositsAndWithdrawals() {
    chain.addEvent(0, VaultEvent.Kind.DEPOSIT, 70, first.key(), absent.key());
    ledger.applyEntries(ledger.createRequest(absent, new Action.Withdraw(first.key(), 30)));

    assertThat(ledger.getBalance(absent)).isEqualTo(40);
    assertThat(ledger.operator.getTotals()).isEqualTo(new Totals(3040, 0, 3240, 0, 0, 0, 30));
  }

  @Test
  void refusesEntriesPastTheUpdateLimit() {
    UpdateBuilder builder = ledger.beginUpdate();
    for (int id = 0; id < Limits.MAX_UPDATE_ENTRIES; id++) {
      assertThat(builder.addEntry(createOpen(id, 5))).isEqualTo(Admission.APPLIED);
    }
    assertThat(builder.addEntry(createOpen(-1, 5))).isEqualTo(Admission.UPDATE_FULL);
    ledger.finishUpdate(builder);
  }

  @Test
  void sizeEstimateBoundsTheLargestRequest() {
    UUID id = new UUID(1, 1);
    Request largest =
        new Request(
            first,
            id,
            1,
            new Action.Transfer(
                second, 1, 3, "x".repeat(Limits.MAX_MEMO_BYTES), new RequestTerms(1, id)),
            new GrantUse(id, true, first.key()),
            id,
            new Precondition(1, Collections.nCopies(Precondition.MAX_UNUSED_IDS, id)));
    SignedRequest single = new SignedRequest(largest, TestLedger.NO_SIGNATURE, second.key(), null);
    MerklePath path =
        new MerklePath(0, Collections.nCopies(SignedRequest.MAX_PATH_LENGTH, Hash.ZERO));
    for (SignedRequest signed :
        List.of(
            single,
            new SignedRequest(single.request(), single.signature(), second.key(), path),
            SignedRequest.signWithSession(
                    new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]),
                    Collections.nCopies(SignedRequest.MAX_SESSION_BATCH, single),
                    Collections.nCopies(
                        SignedRequest.MAX_SESSION_BATCH,
                        new Delegation(second.key(), Long.MAX_VALUE, single.signature())))
                .getFirst())) {
      Entry entry = new Entry.Submission(signed);
      assertThat(EntryChecks.estimateBytes(entry))
          .isGreaterThanOrEqualTo(Encoding.encodeValue(Entry.class, entry).length);
    }
  }
}
