package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;

final class WalletKeysTest {
  private static final PublicKey NEXT = TestChain.createKey("next");
  private static final PublicKey RECOVERY = TestChain.createKey("recovery");
  private static final PublicKey THIEF = TestChain.createKey("thief");
  private static final PublicKey VIEWER = TestChain.createKey("viewer");

  private final TestLedger ledger = new TestLedger(0, new TestChain(), 2, 1000, 200);
  private final Address wallet = ledger.getAddress(0);
  private final Action payment = new Action.Transfer(ledger.getAddress(1), 10, TestChain.FEE, "");

  private Entry.Submission createRequest(PublicKey signer, Action action) {
    return ledger.createRequest(wallet, signer.equals(wallet.key()) ? null : signer, action);
  }

  private Entry.Submission createRequest(PublicKey signer, UUID id, Action action) {
    SignedRequest template = createRequest(signer, action).request();
    Request request = new Request(wallet, id, template.request().expiry(), action);
    return new Entry.Submission(new SignedRequest(request, template.signature(), signer, null));
  }

  private void assertApplied(PublicKey signer, Action action) {
    assertThat(ledger.applyEntries(createRequest(signer, action)).getFirst())
        .isInstanceOf(Result.WalletEntry.class);
    ledger.restoreMember();
  }

  private void assertNotPermitted(PublicKey signer, Action action) {
    Entry.Submission entry = createRequest(signer, action);
    assertThat(ledger.applyEntries(entry))
        .containsExactly(new Result.Rejection(entry.request().request(), Reason.NOT_PERMITTED));
  }

  private void assertUnauthorized(PublicKey signer, Action action) {
    assertThat(ledger.offerEntry(createRequest(signer, action))).isEqualTo(Admission.UNAUTHORIZED);
  }

  @Test
  void rotationKeepsTheAddressAndRevokesTheOldKey() {
    assertUnauthorized(NEXT, payment);
    assertApplied(wallet.key(), new Action.SetSigningKey(NEXT));
    assertUnauthorized(wallet.key(), payment);
    assertUnauthorized(wallet.key(), new Action.SetSigningKey(THIEF));
    assertApplied(NEXT, payment);

    assertThat(ledger.getBalance(wallet)).isEqualTo(987);
    assertThat(ledger.member.canRead(wallet.key(), NEXT)).isTrue();
    assertThat(ledger.member.canRead(wallet.key(), wallet.key())).isFalse();
  }

  /** Returns a payment that THIEF signs as a session, under signer's delegation. */
  private Entry.Submission createDelegatedPayment(PublicKey signer) {
    SignedRequest own = createRequest(signer, payment).request();
    return new Entry.Submission(
        new SignedRequest(
            own.request(),
            own.signature(),
            own.signer(),
            new MerklePath(0, List.of()),
            new Delegation(THIEF, Long.MAX_VALUE, own.signature())));
  }

  @Test
  void rotationEndsTheOldKeysDelegations() {
    assertThat(ledger.applyEntries(createDelegatedPayment(wallet.key())).getFirst())
        .isInstanceOf(Result.WalletEntry.class);
    assertApplied(wallet.key(), new Action.SetSigningKey(NEXT));

    assertThat(ledger.offerEntry(createDelegatedPayment(wallet.key())))
        .isEqualTo(Admission.UNAUTHORIZED);
  }

  @Test
  void recoveryKeyCannotDelegateAPayment() {
    assertApplied(wallet.key(), new Action.SetRecoveryKey(RECOVERY));

    assertThat(ledger.offerEntry(createDelegatedPayment(RECOVERY)))
        .isEqualTo(Admission.UNAUTHORIZED);
  }

  @Test
  void delegationIsInvalidBeforeFormatFive() {
    ledger.format = 4;

    assertThat(ledger.offerEntry(createDelegatedPayment(wallet.key())))
        .isEqualTo(Admission.INVALID);
  }

  @Test
  void strangerCannotConsumeAnId() {
    Entry.Submission forged = createRequest(THIEF, payment);
    assertThat(ledger.offerEntry(forged)).isEqualTo(Admission.UNAUTHORIZED);
    assertUnauthorized(THIEF, new Action.Cancel());
    assertThat(
            ledger.offerEntry(ledger.createRequest(ledger.getAddress(9), THIEF, new Action.Open())))
        .isEqualTo(Admission.UNAUTHORIZED);
    assertThat(ledger.results).isEmpty();
    assertThat(ledger.offerEntry(TestLedger.wrapRequest(forged.request().request())))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void thiefWhoSeesARecoveryCannotConsumeItsId() {
    assertApplied(wallet.key(), new Action.SetRecoveryKey(RECOVERY));
    assertApplied(wallet.key(), new Action.SetSigningKey(THIEF));
    UUID id = WalletKeys.createRecoveryId(new UUID(1, 2));

    assertThat(ledger.offerEntry(createRequest(THIEF, id, new Action.Cancel())))
        .isEqualTo(Admission.UNAUTHORIZED);
    assertThat(ledger.offerEntry(createRequest(RECOVERY, id, new Action.SetSigningKey(NEXT))))
        .isEqualTo(Admission.APPLIED);
    assertUnauthorized(THIEF, payment);
  }

  @Test
  void recoveryKeyDisplacesAThiefWhoCannotDisplaceIt() {
    assertApplied(wallet.key(), new Action.SetRecoveryKey(RECOVERY));
    assertApplied(wallet.key(), new Action.SetSigningKey(THIEF));
    assertApplied(THIEF, new Action.AddViewKey(VIEWER));
    assertNotPermitted(THIEF, new Action.SetRecoveryKey(VIEWER));
    assertUnauthorized(RECOVERY, payment);

    assertApplied(RECOVERY, new Action.SetSigningKey(NEXT));

    assertThat(ledger.member.findWallet(wallet.key()).getKeys())
        .isEqualTo(new WalletKeys(NEXT, RECOVERY, List.of()));
    assertUnauthorized(THIEF, payment);
    assertApplied(RECOVERY, new Action.SetRecoveryKey(VIEWER));
    assertUnauthorized(RECOVERY, new Action.SetSigningKey(THIEF));
  }

  @Test
  void signingAndRecoveryKeysStayDistinct() {
    assertNotPermitted(wallet.key(), new Action.SetRecoveryKey(wallet.key()));
    assertApplied(wallet.key(), new Action.SetRecoveryKey(RECOVERY));
    assertNotPermitted(wallet.key(), new Action.SetSigningKey(RECOVERY));
  }

  @Test
  void viewKeyReadsUntilRevokedAndNeverSigns() {
    assertThat(ledger.member.canRead(wallet.key(), VIEWER)).isFalse();
    assertApplied(wallet.key(), new Action.AddViewKey(VIEWER));
    assertApplied(wallet.key(), new Action.AddViewKey(VIEWER));
    assertThat(ledger.member.canRead(wallet.key(), VIEWER)).isTrue();
    assertThat(ledger.member.canRead(ledger.getAddress(1).key(), VIEWER)).isFalse();
    assertUnauthorized(VIEWER, payment);
    assertUnauthorized(VIEWER, new Action.AddViewKey(THIEF));

    assertApplied(wallet.key(), new Action.RemoveViewKey(VIEWER));
    assertThat(ledger.member.canRead(wallet.key(), VIEWER)).isFalse();
  }

  @Test
  void limitsTheViewKeys() {
    for (int index = 0; index < Limits.MAX_VIEW_KEYS; index++) {
      assertApplied(wallet.key(), new Action.AddViewKey(TestChain.createKey("viewer " + index)));
    }
    assertNotPermitted(wallet.key(), new Action.AddViewKey(VIEWER));
  }

  @Test
  void cancellationConsumesTheId() {
    Request cancel = createRequest(wallet.key(), new Action.Cancel()).request().request();
    assertThat(ledger.applyEntries(TestLedger.wrapRequest(cancel)))
        .containsExactly(new Result.Rejection(cancel, Reason.EXPIRED));
    assertThat(
            ledger.offerEntry(
                TestLedger.wrapRequest(new Request(wallet, cancel.id(), cancel.expiry(), payment))))
        .isEqualTo(Admission.DUPLICATE);
  }

  @Test
  void recoveryExpiresWithoutReinstallingAKeyThatWasReplacedTwice() {
    Address address = ledger.getAddress(0);
    PublicKey recoveryKey = TestChain.createKey("recovery key");
    PublicKey target = TestChain.createKey("target");
    ledger.applyEntries(ledger.createRequest(address, new Action.SetRecoveryKey(recoveryKey)));
    for (int round = 0; round < 2; round++) {
      ledger.chain.advanceBlocks(40);
      ledger.applyEntries(
          ledger.createRequest(address, new Action.SetSigningKey(target)),
          ledger.createRequest(address, target, new Action.SetSigningKey(address.key())));
    }
    ledger.restoreMember();

    ledger.chain.advanceBlocks(ReplayWindow.RETENTION_BLOCKS);
    assertThat(
            ledger.offerEntry(
                ledger.createRequest(address, recoveryKey, new Action.SetSigningKey(target))))
        .isEqualTo(Admission.REPLACED_KEY);
    assertThat(
            ledger.offerEntry(
                ledger.createRequest(
                    address, recoveryKey, new Action.SetSigningKey(TestChain.createKey("new")))))
        .isEqualTo(Admission.APPLIED);
  }
}
