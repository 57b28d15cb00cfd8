package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Each update is also executed by a member that was restored from the previous snapshot. */
class GrantTest {
  private static final long FEE = TestChain.FEE;
  private static final long HOLD_FEES = GrantRules.RESERVED_FEE_COUNT * FEE;
  private static final PublicKey KEY = TestChain.createKey("grantee");
  private static final PublicKey OTHER_KEY = TestChain.createKey("other");
  private static final PublicKey RECOVERY_KEY = TestChain.createKey("recovery");
  private static final Duration DAY = Duration.ofDays(1);

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 4, 1000, 5000);
  private final TestLedger peer = new TestLedger(1, chain, 1, 0, 5000);
  private final Address wallet = ledger.getAddress(0);
  private final Address payee = ledger.getAddress(1);
  private final Address absentPayee = peer.getAddress(9);
  private long idCount;

  private static Action.Transfer createTransfer(Address recipient, long amount) {
    return new Action.Transfer(recipient, amount, FEE, "");
  }

  private static Action createAction(GrantTerms terms) {
    return new Action.CreateGrant(terms, FEE);
  }

  private UUID createId(PublicKey key, UUID grantId) {
    return new UUID(GrantIds.computeScope(wallet.key(), key, grantId), ++idCount);
  }

  private Entry.Submission signRequest(PublicKey key, UUID id, Action action, GrantUse use) {
    Request request = new Request(wallet, id, chain.getHeight(), action, use);
    return new Entry.Submission(
        new SignedRequest(
            request, TestLedger.NO_SIGNATURE, key.equals(wallet.key()) ? null : key, null));
  }

  private Entry.Submission signAsGrantee(UUID grantId, Action action, boolean isFinal) {
    return signRequest(KEY, createId(KEY, grantId), action, new GrantUse(grantId, isFinal));
  }

  /** Returns the reason of the rejection, or null. */
  private Reason applyEntry(Entry entry) {
    List<Result> results = ledger.applyEntries(entry);
    ledger.restoreMember();
    return results.getFirst() instanceof Result.Rejection rejection ? rejection.reason() : null;
  }

  private Reason applyAsOwner(Action action) {
    return applyEntry(ledger.createRequest(wallet, action));
  }

  private Reason payAsGrantee(UUID grantId, Address recipient, long amount) {
    return applyEntry(signAsGrantee(grantId, createTransfer(recipient, amount), false));
  }

  private UUID createGrant(GrantTerms terms) {
    Entry.Submission entry = ledger.createRequest(wallet, createAction(terms));
    assertThat(applyEntry(entry)).isNull();
    return entry.request().request().id();
  }

  private UUID createHold(Address recipient, long amount) {
    return createGrant(GrantTerms.createHold(KEY, recipient, amount, DAY));
  }

  private long getAvailableAmount() {
    LedgerState state = ledger.member.getState();
    return state.getAvailableAmount(state.wallets.findIndex(wallet.key()));
  }

  private List<Grant> listGrants() {
    return ledger.member.findGrantProof(wallet.key()).grants();
  }

  private void refundDebits() {
    peer.clockMillis = ledger.clockMillis;
    peer.applyEntries(ledger.createDelivery(peer));
    applyEntry(peer.createDelivery(ledger));
  }

  @Test
  void grantLimitsEachPaymentEachPeriodAndItsLifetime() {
    UUID id =
        createGrant(
            GrantTerms.createGrant(KEY, 100)
                .withPeriod(DAY)
                .withMaxAmount(60)
                .withPayee(payee)
                .withLifetime(DAY.multipliedBy(2)));
    assertThat(getAvailableAmount()).isEqualTo(1000);
    assertThat(payAsGrantee(id, payee, 61)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(payAsGrantee(id, ledger.getAddress(2), 1)).isEqualTo(Reason.NOT_PERMITTED);
    assertThat(payAsGrantee(id, payee, 60)).isNull();
    assertThat(payAsGrantee(id, payee, 41)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(payAsGrantee(id, payee, 40)).isNull();
    ledger.clockMillis += DAY.toMillis() - 1;
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.LIMIT_EXCEEDED);
    ledger.clockMillis++;
    assertThat(payAsGrantee(id, payee, 50)).isNull();
    ledger.clockMillis += DAY.toMillis();
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.NO_GRANT);
    assertThat(ledger.getBalance(wallet)).isEqualTo(1000 - 150 - 3 * FEE);
  }

  @Test
  void smallPaymentsCannotSpendTheBalanceOnFees() {
    UUID id = createGrant(GrantTerms.createGrant(KEY, 20));
    for (int count = 0; count < 20 / FEE; count++) {
      assertThat(payAsGrantee(id, payee, 1)).isNull();
    }
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.LIMIT_EXCEEDED);
  }

  @Test
  void onlyItsKeySpendsOrEndsAHold() {
    UUID id = createHold(payee, 600);
    long available = 400 - HOLD_FEES;
    assertThat(getAvailableAmount()).isEqualTo(available);
    UUID grantId = createGrant(GrantTerms.createGrant(KEY, 1000));
    assertThat(
            List.of(
                applyAsOwner(createTransfer(payee, available - FEE + 1)),
                applyAsOwner(new Action.Withdraw(KEY, available + 1)),
                applyEntry(ledger.createMultiTransfer(List.of(payee, payee), available / 2, false)),
                applyAsOwner(createAction(GrantTerms.createHold(KEY, payee, available, DAY))),
                payAsGrantee(grantId, payee, available)))
        .containsOnly(Reason.INSUFFICIENT_FUNDS);
    assertThat(applyAsOwner(new Action.EndGrant(id))).isEqualTo(Reason.NOT_PERMITTED);

    assertThat(applyAsOwner(new Action.Withdraw(KEY, available))).isNull();
    assertThat(payAsGrantee(id, payee, 200)).isNull();
    assertThat(payAsGrantee(id, payee, 401)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(getAvailableAmount()).isZero();
    assertThat(applyEntry(signAsGrantee(id, createTransfer(payee, 100), true))).isNull();
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.NO_GRANT);
    assertThat(getAvailableAmount()).isEqualTo(300 + HOLD_FEES - 2 * FEE);
  }

  @Test
  void captureNeverTakesItsFeeFromAnotherHold() {
    UUID id = createHold(payee, 100);
    createHold(payee, 900 - 2 * HOLD_FEES);
    for (int count = 0; count < GrantRules.RESERVED_FEE_COUNT; count++) {
      assertThat(payAsGrantee(id, payee, 1)).isNull();
    }
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.INSUFFICIENT_FUNDS);
    assertThat(applyEntry(signAsGrantee(id, new Action.EndGrant(id), false))).isNull();
    assertThat(getAvailableAmount()).isEqualTo(96);
  }

  @Test
  void hashLockNeedsThePreimageInTheMemo() {
    byte[] preimage = Hashing.hashBytes(new byte[3]).getArray();
    UUID id =
        createGrant(
            GrantTerms.createHold(KEY, payee, 50, DAY).withHashLock(Hashing.hashBytes(preimage)));
    for (String memo : List.of("", "z".repeat(64), "0".repeat(64))) {
      assertThat(applyEntry(signAsGrantee(id, new Action.Transfer(payee, 5, FEE, memo), true)))
          .isEqualTo(Reason.NOT_PERMITTED);
    }
    String memo = HexFormat.of().formatHex(preimage) + " order 7";
    assertThat(applyEntry(signAsGrantee(id, new Action.Transfer(payee, 5, FEE, memo), true)))
        .isNull();
  }

  @Test
  void eachIdHasOneSigner() {
    UUID id = createHold(payee, 100);
    UUID otherId = createGrant(GrantTerms.createGrant(OTHER_KEY, 100));
    GrantUse use = new GrantUse(id, false);
    Action.Row row = new Action.Row(createId(KEY, id), payee, 1, "");
    for (Entry entry :
        List.of(
            signRequest(KEY, new UUID(7, 7), new Action.Cancel(), use),
            signRequest(KEY, createId(OTHER_KEY, otherId), new Action.Cancel(), use),
            signRequest(KEY, createId(KEY, id), createTransfer(payee, 1), null),
            signRequest(OTHER_KEY, createId(KEY, id), new Action.Cancel(), use),
            signRequest(wallet.key(), createId(KEY, id), new Action.Cancel(), null),
            signRequest(wallet.key(), createId(KEY, id), new Action.Cancel(), use),
            ledger.createRequest(wallet, new Action.MultiTransfer(List.of(row), FEE, id, false)),
            signAsGrantee(id, new Action.Withdraw(KEY, 1), false),
            signAsGrantee(id, new Action.SetSigningKey(KEY), false),
            signAsGrantee(id, createAction(GrantTerms.createGrant(KEY, 1)), false),
            signAsGrantee(id, new Action.EndGrant(otherId), false))) {
      assertThat(ledger.offerEntry(entry)).as("%s", entry).isEqualTo(Admission.UNAUTHORIZED);
    }
    assertThat(payAsGrantee(otherId, payee, 1)).isEqualTo(Reason.NO_GRANT);
    assertThat(ledger.member.canRead(wallet.key(), KEY)).isFalse();
  }

  @Test
  void refundReturnsToAnOpenHoldAndOtherwiseToTheWallet() {
    UUID id = createHold(absentPayee, 100);
    assertThat(payAsGrantee(id, absentPayee, 70)).isNull();
    refundDebits();
    assertThat(getAvailableAmount()).isEqualTo(900 - HOLD_FEES);
    assertThat(applyEntry(signAsGrantee(id, createTransfer(absentPayee, 100), true))).isNull();
    refundDebits();
    assertThat(getAvailableAmount()).isEqualTo(1000);
    assertThat(listGrants()).isEmpty();
  }

  @Test
  void refundedFullCaptureKeepsTheFeesOfFourCaptures() {
    UUID id = createHold(absentPayee, 500);
    assertThat(payAsGrantee(id, absentPayee, 500)).isNull();
    assertThat(applyAsOwner(createTransfer(payee, getAvailableAmount() - FEE))).isNull();
    refundDebits();
    for (int count = 0; count < GrantRules.RESERVED_FEE_COUNT; count++) {
      assertThat(payAsGrantee(id, absentPayee, 125)).isNull();
    }
  }

  @Test
  void fullyCapturedHoldEndsOnceNoCaptureCanBeRefunded() {
    assertThat(payAsGrantee(createHold(payee, 10), payee, 10)).isNull();
    assertThat(listGrants()).isEmpty();

    Address remotePayee = peer.getAddress(0);
    UUID id = createHold(remotePayee, 10);
    assertThat(payAsGrantee(id, remotePayee, 4)).isNull();
    peer.applyEntries(ledger.createDelivery(peer), new Entry.Acknowledge(ledger.id));
    assertThat(payAsGrantee(id, remotePayee, 6)).isNull();
    ledger.applyEntries(peer.createDelivery(ledger));
    ledger.restoreMember();
    assertThat(listGrants()).hasSize(1);
    peer.applyEntries(ledger.createDelivery(peer), new Entry.Acknowledge(ledger.id));
    ledger.applyEntries(peer.createDelivery(ledger));
    assertThat(listGrants()).isEmpty();
    assertThat(getAvailableAmount()).isEqualTo(980 - 3 * FEE);
  }

  @Test
  void formatFourKeepsAFullyCapturedHoldWhichThenTakesNoSlot() {
    TestLedger old = new TestLedger(2, chain, 2, 100_000, 5000);
    old.format = 4;
    Address payer = old.getAddress(0);
    Action hold = createAction(GrantTerms.createHold(KEY, old.getAddress(1), 1, DAY));
    for (int count = 0; count < GrantRules.MAX_WALLET_GRANTS; count++) {
      Entry.Submission creation = old.createRequest(payer, hold);
      UUID id = creation.request().request().id();
      Request capture =
          new Request(
              payer,
              new UUID(GrantIds.computeScope(payer.key(), KEY, id), 1),
              chain.getHeight(),
              createTransfer(old.getAddress(1), 1),
              new GrantUse(id, false));
      old.applyEntries(
          creation,
          new Entry.Submission(new SignedRequest(capture, TestLedger.NO_SIGNATURE, KEY, null)));
    }
    assertThat(old.applyEntries(old.createRequest(payer, hold)).getFirst())
        .isInstanceOf(Result.Rejection.class);
    old.format = LedgerState.NEWEST_FORMAT;
    assertThat(old.applyEntries(old.createRequest(payer, hold)).getFirst())
        .isInstanceOf(Result.GrantOutcome.class);
  }

  @Test
  void expiredRowsCountTowardsNoLimitAndDoNotGrowTheTable() {
    ledger.applyEntries();
    LedgerState state = ledger.operator.getState();
    int walletIndex = state.wallets.findIndex(wallet.key());
    GrantTerms terms = GrantTerms.createHold(KEY, payee, 1, DAY);
    addOtherWalletsRows(state, terms, GrantRules.SHARED_ROWS + 1000);
    state.timeMillis++;
    addRows(state, walletIndex, terms, GrantRules.MAX_WALLET_GRANTS);
    state.timeMillis += DAY.toMillis();
    state.grants.removeExpired(state.timeMillis);
    int rowCount = state.grants.getRowCount();
    for (int count = 0; count < 10; count++) {
      assertThat(checkCreation(state, walletIndex, terms)).isNull();
      addRows(state, walletIndex, terms, 1);
    }
    assertThat(state.grants.getOpenCount()).isEqualTo(10);
    assertThat(state.grants.getRowCount()).isEqualTo(rowCount - GrantRules.MAX_WALLET_GRANTS);
  }

  @Test
  void announcedFeeRejectsOnlyAHoldThatItCanAffect() {
    long height = chain.getHeight();
    long noticeBlocks = FeeChange.computeNoticeBlocks(10_000);
    chain.feeChanges.add(new FeeChange(height, height + noticeBlocks, 150));
    createGrant(GrantTerms.createGrant(KEY, 100));
    createGrant(GrantTerms.createHold(KEY, payee, 100, DAY.multipliedBy(30)));
    assertThat(getAvailableAmount()).isEqualTo(900 - HOLD_FEES);

    chain.feeChanges.set(
        0, new FeeChange(height - noticeBlocks / 2, height + noticeBlocks / 2, 150));
    createGrant(GrantTerms.createHold(KEY, payee, 100, DAY.multipliedBy(15)));
    GrantTerms longHold = GrantTerms.createHold(KEY, payee, 100, DAY.multipliedBy(16));
    assertThat(applyAsOwner(createAction(longHold))).isEqualTo(Reason.FEE_TOO_HIGH);
    assertThat(applyAsOwner(new Action.CreateGrant(longHold, 150))).isNull();
    assertThat(getAvailableAmount()).isEqualTo(700 - 2 * HOLD_FEES - 4 * 150);
  }

  @Test
  void refundsDoNotRaiseWhatAHoldReserves() {
    UUID id = createHold(absentPayee, 100);
    for (int count = 0; count < 10; count++) {
      assertThat(payAsGrantee(id, absentPayee, 1)).isNull();
    }
    refundDebits();
    assertThat(getAvailableAmount()).isEqualTo(900 - HOLD_FEES);
  }

  @Test
  void holdThatPredatesARecoverySpendsNoLaterIncomeOnFees() {
    applyAsOwner(new Action.SetRecoveryKey(RECOVERY_KEY));
    UUID id = createHold(payee, 1000 - HOLD_FEES);
    applyEntry(ledger.createRequest(wallet, RECOVERY_KEY, new Action.SetSigningKey(OTHER_KEY)));
    ledger.applyEntries(ledger.createTransfer(2, wallet, 900));
    for (int count = 0; count < GrantRules.RESERVED_FEE_COUNT; count++) {
      assertThat(payAsGrantee(id, payee, 1)).isNull();
    }
    assertThat(payAsGrantee(id, payee, 1)).isEqualTo(Reason.INSUFFICIENT_FUNDS);
    assertThat(getAvailableAmount()).isEqualTo(900);
  }

  @Test
  void walletHasOnlyItsOwnRowsPastTheSharedOnesWhateverItsRecoveries() {
    ledger.applyEntries();
    LedgerState state = ledger.operator.getState();
    int walletIndex = state.wallets.findIndex(wallet.key());
    GrantTerms terms = GrantTerms.createHold(KEY, payee, 1, DAY);
    addOtherWalletsRows(state, terms, GrantRules.SHARED_ROWS);
    for (int roundCount = 0; roundCount < 2; roundCount++) {
      addRows(state, walletIndex, terms, GrantRules.MIN_WALLET_GRANTS - 1);
      assertThat(checkCreation(state, walletIndex, terms)).isNull();
      addRows(state, walletIndex, terms, 1);
      assertThat(checkCreation(state, walletIndex, terms)).isEqualTo(Reason.TOO_MANY_GRANTS);
      GrantExecutor.onSigningKeySet(state, walletIndex, true);
    }
    assertThat(checkCreation(state, walletIndex, terms)).isEqualTo(Reason.TOO_MANY_GRANTS);
  }

  private Request createCreation(GrantTerms terms) {
    return new Request(wallet, new UUID(0, ++idCount), 0, createAction(terms));
  }

  private Reason checkCreation(LedgerState state, int walletIndex, GrantTerms terms) {
    return GrantRules.checkCreation(state, walletIndex, createCreation(terms), terms, FEE);
  }

  private void addOtherWalletsRows(LedgerState state, GrantTerms terms, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      addRows(state, state.wallets.getWalletCount() + index, terms, 1);
    }
  }

  /** Bypasses the rules and the hashing of updates. */
  private void addRows(LedgerState state, int walletIndex, GrantTerms terms, int rowCount) {
    for (int count = 0; count < rowCount; count++) {
      Request creation = createCreation(terms);
      GrantExecutor.applyChange(
          state,
          walletIndex,
          creation,
          (Action.GrantChange) creation.action(),
          new FeeSchedule(FEE, List.of()));
    }
  }

  @Test
  void rejectionThatThePayerSavedBeforeAHoldIsNotThatOfACapture() {
    UUID holdId = new UUID(5, 5);
    UUID id = createId(KEY, holdId);
    Action payment = createTransfer(payee, 5000);
    Entry.Submission capture = signRequest(KEY, id, payment, new GrantUse(holdId, false));
    Result planted = ledger.applyEntries(signRequest(wallet.key(), id, payment, null)).getFirst();
    assertThat(planted).isInstanceOf(Result.Rejection.class);
    assertThat(OutcomeChecks.hasSameContent(capture.request().request(), planted)).isFalse();
  }

  @Test
  void refundOfAnEarlierPeriodDoesNotRaiseTheLimit() {
    UUID id = createGrant(GrantTerms.createGrant(KEY, 100).withPeriod(DAY));
    assertThat(payAsGrantee(id, absentPayee, 80)).isNull();
    ledger.clockMillis += DAY.toMillis();
    assertThat(payAsGrantee(id, absentPayee, 10)).isNull();
    assertThat(payAsGrantee(id, payee, 90)).isNull();
    refundDebits();
    assertThat(payAsGrantee(id, payee, 11)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(payAsGrantee(id, payee, 10)).isNull();
  }

  @Test
  void recoveryRevokesGrantsKeepsHoldsAndLeavesRoomForNewOnes() {
    applyAsOwner(new Action.SetRecoveryKey(RECOVERY_KEY));
    UUID grantId = createGrant(GrantTerms.createGrant(KEY, 10));
    UUID holdId = createHold(payee, 10);
    Action smallHold = createAction(GrantTerms.createHold(KEY, payee, 1, DAY));
    ledger.applyEntries(ledger.createTransfer(2, wallet, 900));
    for (int count = 2; count < GrantRules.MAX_WALLET_GRANTS; count++) {
      ledger.applyEntries(ledger.createRequest(wallet, smallHold));
    }
    assertThat(applyAsOwner(smallHold)).isEqualTo(Reason.TOO_MANY_GRANTS);

    applyEntry(ledger.createRequest(wallet, RECOVERY_KEY, new Action.SetSigningKey(OTHER_KEY)));

    assertThat(payAsGrantee(grantId, payee, 1)).isEqualTo(Reason.NO_GRANT);
    assertThat(payAsGrantee(holdId, payee, 10)).isNull();
    for (int count = 0; count < 3; count++) {
      assertThat(applyEntry(ledger.createRequest(wallet, OTHER_KEY, smallHold))).isNull();
    }
  }

  @Test
  void expiryFreesAllHoldsAtOnceAndRemovesABoundedNumber() {
    Action hold = createAction(GrantTerms.createHold(KEY, payee, 1, DAY));
    for (int walletIndex = 3; walletIndex >= 0; walletIndex--) {
      Address payer = ledger.getAddress(walletIndex);
      ledger.applyEntries(
          Stream.generate(() -> ledger.createRequest(payer, hold))
              .limit(100)
              .toArray(Entry[]::new));
      ledger.clockMillis++;
    }
    ledger.clockMillis += DAY.toMillis();
    assertThat(payAsGrantee(listGrants().getLast().id(), payee, 1)).isEqualTo(Reason.NO_GRANT);
    assertThat(ledger.member.getState().grants.getRowCount())
        .isEqualTo(400 - GrantTable.MAX_REMOVALS_PER_UPDATE);
    assertThat(listGrants()).hasSize(100);
    assertThat(getAvailableAmount()).isEqualTo(1000);
    ledger.applyEntries();
    assertThat(ledger.member.getState().grants.getRowCount()).isZero();
  }

  @Test
  void walletThatNeverHeldMoneyCannotCreateState() {
    Address unfunded = ledger.getAddress(9);
    ledger.applyEntries(ledger.createRequest(unfunded, new Action.Open()));
    assertThat(
            applyEntry(
                ledger.createRequest(unfunded, createAction(GrantTerms.createGrant(KEY, 1)))))
        .isEqualTo(Reason.INSUFFICIENT_FUNDS);
  }

  @Test
  void exhaustedQuotaDelaysNeitherARevocationNorTheOwnerAfterItsGrantee() {
    UUID id = createGrant(GrantTerms.createGrant(KEY, 1));
    UpdateBuilder builder = ledger.beginUpdate();
    Quotas quotas = ledger.operator.getState().quotas;
    quotas.unpaidResultCount = Quotas.FREE_RESULTS;
    quotas.workCount = 30;
    Action excess = createTransfer(payee, 2);
    assertThat(builder.addEntry(signAsGrantee(new UUID(9, 9), excess, false)))
        .isEqualTo(Admission.RATIONED);
    for (int count = 0; count < Quotas.GRANT_SLOTS; count++) {
      assertThat(builder.addEntry(signAsGrantee(id, excess, false))).isEqualTo(Admission.APPLIED);
    }
    assertThat(builder.addEntry(signAsGrantee(id, excess, false))).isEqualTo(Admission.RATIONED);
    Action creation = createAction(GrantTerms.createGrant(KEY, 1));
    for (int count = 0; count < Quotas.WALLET_SLOTS; count++) {
      assertThat(builder.addEntry(ledger.createRequest(wallet, creation)))
          .isEqualTo(Admission.APPLIED);
    }
    assertThat(builder.addEntry(ledger.createRequest(wallet, creation)))
        .isEqualTo(Admission.RATIONED);
    assertThat(builder.addEntry(ledger.createRequest(wallet, new Action.EndGrant(id))))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void earlierFormatsHaveNoGrants() {
    ledger.format = 3;
    assertThat(
            ledger.offerEntry(
                ledger.createRequest(wallet, createAction(GrantTerms.createGrant(KEY, 1)))))
        .isEqualTo(Admission.INVALID);
    assertThat(ledger.offerEntry(signAsGrantee(new UUID(1, 1), new Action.Cancel(), false)))
        .isEqualTo(Admission.INVALID);
  }

  @Test
  void repairCountsALostCaptureAgainstItsHold() {
    Address remotePayee = peer.getAddress(0);
    UUID holdId = createHold(remotePayee, 100);
    UUID grantId = createGrant(GrantTerms.createGrant(KEY, 100));
    long baseHeight = ledger.updates.size();
    assertThat(payAsGrantee(holdId, remotePayee, 70)).isNull();
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();
    chain.advanceBlocks(4);
    assertThat(ledger.offerEntry(signAsGrantee(holdId, createTransfer(remotePayee, 1), false)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    assertThat(payAsGrantee(grantId, payee, 1)).isEqualTo(Reason.LEDGER_FULL);
    UUID payeeGrantId = createGrant(GrantTerms.createGrant(KEY, 1).withPayee(payee));
    assertThat(payAsGrantee(payeeGrantId, payee, 1)).isNull();

    TestRepairs.repairChannel(ledger, peer);

    assertThat(payAsGrantee(holdId, remotePayee, 31)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(payAsGrantee(holdId, remotePayee, 30)).isNull();
    assertThat(getAvailableAmount()).isEqualTo(899 - FEE - HOLD_FEES);
    assertThat(payAsGrantee(grantId, payee, 1)).isNull();
  }

  @Test
  void repairEndsTheHoldOfALostFinalCapture() {
    Address remotePayee = peer.getAddress(0);
    UUID holdId = createHold(remotePayee, 100);
    long baseHeight = ledger.updates.size();
    assertThat(applyEntry(signAsGrantee(holdId, createTransfer(remotePayee, 70), true))).isNull();
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();

    TestRepairs.repairChannel(ledger, peer);

    assertThat(payAsGrantee(holdId, remotePayee, 30)).isEqualTo(Reason.NO_GRANT);
    assertThat(getAvailableAmount()).isEqualTo(1000 - 70 - FEE);
  }

  @Test
  void grantWithoutAPayeePaysBesideASilentPeerIfTheMembersSurvived() {
    UUID grantId = createGrant(GrantTerms.createGrant(KEY, 100));
    chain.declareBase(ledger.id, true);
    ledger.applyEntries();
    assertThat(ledger.offerEntry(signAsGrantee(grantId, createTransfer(payee, 1), false)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    chain.advanceBlocks(HeldChannels.SPENDING_DELAY_BLOCKS);

    assertThat(payAsGrantee(grantId, payee, 1)).isNull();
  }

  /** Voids a grant with a limit of 100, and its payment of 70 that the peer has credited. */
  private void loseGrantAndPayment(UUID grantId) {
    ledger.applyEntries();
    long baseHeight = ledger.updates.size();
    assertThat(submitCreation(grantId)).isNull();
    assertThat(payAsGrantee(grantId, peer.getAddress(0), 70)).isNull();
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();
    chain.advanceBlocks(4);
  }

  private Reason submitCreation(UUID grantId) {
    Action creation = createAction(GrantTerms.createGrant(KEY, 100));
    return applyEntry(signRequest(wallet.key(), grantId, creation, null));
  }

  @Test
  void lostGrantThatIsCreatedAgainDuringTheRepairKeepsItsLimit() {
    UUID grantId = new UUID(5, 5);
    loseGrantAndPayment(grantId);
    assertThat(submitCreation(grantId)).isNull();
    assertThat(payAsGrantee(grantId, payee, 100)).isEqualTo(Reason.LEDGER_FULL);

    TestRepairs.repairChannel(ledger, peer);

    assertThat(payAsGrantee(grantId, payee, 31)).isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(payAsGrantee(grantId, payee, 30)).isNull();
  }

  @Test
  void lostGrantThatIsCreatedAgainAfterTheRepairKeepsItsLimit() {
    UUID grantId = new UUID(5, 5);
    loseGrantAndPayment(grantId);
    TestRepairs.repairChannel(ledger, peer);
    assertThat(ledger.getBalance(wallet)).isEqualTo(1000 - 70 - FEE);

    assertThat(submitCreation(grantId)).isEqualTo(Reason.NOT_PERMITTED);
    assertThat(payAsGrantee(grantId, payee, 31)).isNotNull();
    UUID otherId = new UUID(6, 6);
    assertThat(submitCreation(otherId)).isNull();
    assertThat(payAsGrantee(otherId, payee, 31)).isNull();
  }

  @Test
  void lostGrantIsNotCreatedAgainAlthoughThePaidRequestsAreFull() {
    UUID grantId = new UUID(5, 5);
    loseGrantAndPayment(grantId);
    ledger.operator.getState().paidRequests.capacity = 0;
    ledger.member.getState().paidRequests.capacity = 0;
    TestRepairs.repairChannel(ledger, peer);
    ledger.restoreMember();

    assertThat(submitCreation(grantId)).isEqualTo(Reason.NOT_PERMITTED);
  }

  @Test
  void floodOfGrantsRefusesNoOtherWalletsHold() {
    LedgerState state = ledger.operator.getState();
    int walletIndex = state.wallets.findIndex(wallet.key());
    GrantTerms holdTerms = GrantTerms.createHold(KEY, payee, 1, DAY);
    assertThat(checkCreation(state, walletIndex, holdTerms)).isNull();
    // The rows of one wallet replace those of 33,000, since only the ledger's row count decides.
    addRows(state, walletIndex + 1, GrantTerms.createGrant(KEY, 1), 2 * GrantRules.SHARED_ROWS);

    assertThat(checkCreation(state, walletIndex, holdTerms)).isNull();
  }

  @Test
  void payerCannotUseUpTheIdOfACapture() {
    UUID holdId = new UUID(5, 5);
    UUID captureId = createId(KEY, holdId);
    applyEntry(signRequest(wallet.key(), captureId, new Action.Cancel(), null));
    Action creation = createAction(GrantTerms.createHold(KEY, payee, 100, DAY));
    assertThat(applyEntry(signRequest(wallet.key(), holdId, creation, null))).isNull();
    Action payment = createTransfer(payee, 50);

    Admission admission =
        ledger.offerEntry(signRequest(KEY, captureId, payment, new GrantUse(holdId, false)));

    expectFailure(
        "payer-uses-guessed-capture-id", () -> assertThat(admission).isEqualTo(Admission.APPLIED));
    assertThat(payAsGrantee(holdId, payee, 50)).isNull();
  }
}
