package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class FeeChangeTest {
  private static final long FEE = TestChain.FEE;
  private static final long NEW_FEE = 20;

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 1000, 5000);
  private final TestLedger peer = new TestLedger(1, chain, 1, 0, 5000);
  private final Address wallet = ledger.getAddress(0);

  private void announceIncrease() {
    chain.advanceBlocks(1);
    chain.feeChanges.add(new FeeChange(chain.getHeight(), chain.getHeight() + 2, NEW_FEE));
  }

  private Entry createTransfer(Address recipient) {
    return ledger.createRequest(wallet, new Action.Transfer(recipient, 100, NEW_FEE, ""));
  }

  @Test
  void refundsAcknowledgementsAndReplaysKeepTheFeeOfTheirDebit() {
    ledger.applyEntries(createTransfer(peer.getAddress(0)));
    announceIncrease();
    chain.advanceBlocks(1);
    ledger.applyEntries(createTransfer(peer.getAddress(9)));
    chain.advanceBlocks(1);
    ledger.applyEntries(createTransfer(peer.getAddress(0)), createTransfer(peer.getAddress(9)));
    assertThat(ledger.applyEntries(ledger.createTransfer(0, wallet, 1)).getFirst())
        .isInstanceOfSatisfying(
            Result.Rejection.class,
            rejection -> assertThat(rejection.reason()).isEqualTo(Reason.FEE_TOO_HIGH));

    peer.applyEntries(ledger.createDelivery(peer));
    ledger.applyEntries(peer.createDelivery(ledger));

    assertThat(ledger.getBalance(wallet)).isEqualTo(800 - FEE - NEW_FEE);
    assertThat(ledger.getBalance(ledger.getOperatorAddress())).isEqualTo(FEE + NEW_FEE);
    assertThat(ledger.operator.getTotals().pendingOutbound()).isZero();
    Header head = ledger.operator.getHead();
    ledger.rollBackTo(head.height());
    assertThat(ledger.operator.getHead()).isEqualTo(head);
  }

  @Test
  void earningsAreTheFeesThatEachOperatorHasReceived() {
    Address formerWallet = ledger.getOperatorAddress();
    int formerId = chain.findEpoch(0, chain.getCurrentEpoch(0)).operator();
    ledger.applyEntries(createTransfer(ledger.getAddress(1)));
    announceIncrease();
    chain.advanceBlocks(2);
    ledger.applyEntries(
        createTransfer(ledger.getAddress(1)),
        createTransfer(peer.getAddress(0)),
        createTransfer(peer.getAddress(9)));
    ledger.restoreMember();
    chain.startEpoch(0);
    int successorId = chain.findEpoch(0, chain.getCurrentEpoch(0)).operator();
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.applyEntries(peer.createDelivery(ledger));

    assertThat(ledger.getBalance(formerWallet)).isEqualTo(FEE + NEW_FEE);
    assertThat(ledger.getBalance(ledger.getOperatorAddress())).isEqualTo(NEW_FEE);
    assertThat(ledger.member.findTotalsProof(ledger.member.getHead()).totals().earnings())
        .containsExactly(
            new RunningTotals.Earnings(formerId, FEE + NEW_FEE),
            new RunningTotals.Earnings(successorId, NEW_FEE));
  }

  @Test
  void holdReservesTheFeeThatWasAnnouncedAtItsCreation() {
    Action hold =
        new Action.CreateGrant(
            GrantTerms.createHold(wallet.key(), ledger.getAddress(1), 100, Duration.ofDays(1)),
            NEW_FEE);
    ledger.applyEntries(ledger.createRequest(wallet, hold));
    announceIncrease();
    ledger.applyEntries(ledger.createRequest(wallet, hold));

    ledger.rollBackTo(ledger.updates.size());

    assertThat(ledger.operator.findGrantProof(wallet.key()).grants())
        .extracting(Grant::reservedFees)
        .containsExactly(4 * FEE, 4 * NEW_FEE);
  }

  @Test
  void increaseCannotRaiseWhatAGrantSpendsOnFees() {
    PublicKey key = TestChain.createKey("grantee");
    Action grant = new Action.CreateGrant(GrantTerms.createGrant(key, 10), FEE);
    Entry.Submission creation = ledger.createRequest(wallet, grant);
    ledger.applyEntries(creation);
    announceIncrease();
    Entry.Submission lateCreation = ledger.createRequest(wallet, grant);
    ledger.applyEntries(lateCreation);

    chain.advanceBlocks(2);
    assertNewFeeExceedsLimit(creation, key);
    assertNewFeeExceedsLimit(lateCreation, key);
  }

  private void assertNewFeeExceedsLimit(Entry.Submission creation, PublicKey key) {
    UUID grantId = creation.request().request().id();
    UUID id = new UUID(GrantIds.computeScope(wallet.key(), key, grantId), 1);
    Request payment =
        new Request(
            wallet,
            id,
            chain.getHeight(),
            new Action.Transfer(wallet, 1, NEW_FEE, ""),
            new GrantUse(grantId, false));
    assertThat(
            ledger.applyEntries(
                new Entry.Submission(
                    new SignedRequest(payment, TestLedger.NO_SIGNATURE, key, null))))
        .containsExactly(new Result.Rejection(payment, Reason.LIMIT_EXCEEDED));
  }

  @Test
  void repairRepeatsADebitWithItsOriginalFee() {
    ledger.applyEntries();
    long baseHeight = ledger.updates.size();
    ledger.applyEntries(createTransfer(peer.getAddress(0)));
    peer.applyEntries(ledger.createDelivery(peer));
    announceIncrease();
    chain.advanceBlocks(2);
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();

    TestRepairs.repairChannel(ledger, peer);

    assertThat(ledger.getBalance(wallet)).isEqualTo(900 - FEE);
  }
}
