package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestWork;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A client without funds floods ledger 0 with the requests that cost it nothing. */
final class QuotasTest {
  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 1000, 200);
  private final Address funded = ledger.getAddress(0);
  private final Action overdraft = new Action.Withdraw(funded.key(), 1_000_000);
  private int nextWalletIndex = 1000;

  /** Offers requestCount requests, and returns how many were saved. */
  private int floodLedger(int requestCount, IntFunction<Entry> requests) {
    int savedCount = 0;
    for (int start = 0; start < requestCount; start += Limits.MAX_UPDATE_ENTRIES) {
      UpdateBuilder builder = ledger.beginUpdate();
      for (int index = start;
          index < Math.min(requestCount, start + Limits.MAX_UPDATE_ENTRIES);
          index++) {
        assertThat(builder.addEntry(requests.apply(index)))
            .isIn(Admission.APPLIED, Admission.RATIONED);
      }
      savedCount += builder.getEntryCount();
      ledger.finishUpdate(builder);
    }
    return savedCount;
  }

  private Entry createFreeRequest(Action action) {
    return ledger.createRequest(ledger.getAddress(nextWalletIndex++), action);
  }

  private Entry createOpenWithWork(Address wallet, int bitCount) {
    UUID id = RequestWork.findId(wallet.key(), new UUID(1, 0), bitCount);
    return TestLedger.wrapRequest(new Request(wallet, id, chain.getHeight(), new Action.Open()));
  }

  @Test
  void boundsFreeWalletsAndStillOpensAFirstWallet() {
    assertThat(floodLedger(Quotas.FREE_WALLETS + 2000, _ -> createFreeRequest(new Action.Open())))
        .isBetween(Quotas.FREE_WALLETS, Quotas.FREE_WALLETS + 8);
    ledger.restoreMember();
    chain.advanceBlocks(1);
    assertThat(floodLedger(2000, _ -> createFreeRequest(new Action.Open()))).isBetween(1, 4);

    Address newcomer = ledger.getAddress(500);
    assertThat(ledger.offerEntry(createFreeRequest(new Action.Open())))
        .isEqualTo(Admission.RATIONED);
    assertThat(ledger.offerEntry(createOpenWithWork(newcomer, 16))).isEqualTo(Admission.APPLIED);
    assertThat(ledger.member.findWallet(newcomer.key()).awaitsFunds()).isTrue();

    // Wallets that receive money no longer count.
    floodLedger(20, index -> ledger.createTransfer(0, ledger.getAddress(1000 + index), 1));
    assertThat(floodLedger(10, _ -> createFreeRequest(new Action.Open()))).isEqualTo(10);
  }

  @Test
  void repeatedEnrollmentsOfTheOperatorUseNoQuota() {
    Action enrollment = new Action.Enroll(funded.key(), 1);
    ledger.applyEntries(ledger.createTransfer(0, ledger.getOperatorAddress(), 1));
    ledger.applyEntries(ledger.createRequest(ledger.getOperatorAddress(), enrollment));
    IntFunction<Entry> repeats = _ -> ledger.createRequest(ledger.getOperatorAddress(), enrollment);
    int rowCount = Quotas.FREE_RESULTS + 2000;

    assertThat(floodLedger(rowCount, repeats)).isEqualTo(rowCount);
    assertThat(ledger.member.getState().quotas.unpaidResultCount).isZero();
    assertThat(floodLedger(rowCount, _ -> ledger.createRequest(funded, enrollment)))
        .isBetween(Quotas.FREE_RESULTS, rowCount - 1000);
    assertThat(floodLedger(2000, repeats)).isEqualTo(2000);
  }

  @Test
  void repeatedEnrollmentUsesTheQuotaBeforeFormatFour() {
    ledger.format = 3;
    Action enrollment = new Action.Enroll(funded.key(), 1);
    ledger.applyEntries(ledger.createTransfer(0, ledger.getOperatorAddress(), 1));
    floodLedger(2, _ -> ledger.createRequest(ledger.getOperatorAddress(), enrollment));
    assertThat(ledger.member.getState().quotas.unpaidResultCount).isOne();
  }

  @Test
  void boundsRejectionsAndKeepsFundedWalletsWorking() {
    PublicKey recovery = TestChain.createKey("recovery");
    ledger.applyEntries(ledger.createRequest(funded, new Action.SetRecoveryKey(recovery)));
    assertThat(floodLedger(Quotas.FREE_RESULTS + 2000, _ -> createFreeRequest(overdraft)))
        .isBetween(Quotas.FREE_RESULTS, Quotas.FREE_RESULTS + 4);
    ledger.restoreMember();
    assertThat(floodLedger(100, _ -> createFreeRequest(new Action.Cancel())))
        .isLessThanOrEqualTo(1);

    SignedRequest payment = ledger.createTransfer(0, funded, 1).request();
    assertThat(ledger.member.checkEscalation(payment, chain)).isEqualTo(Admission.APPLIED);
    assertThat(floodLedger(100, _ -> ledger.createRequest(funded, overdraft)))
        .isBetween(Quotas.WALLET_SLOTS, Quotas.WALLET_SLOTS + 1);
    assertThat(ledger.member.checkEscalation(payment, chain)).isEqualTo(Admission.RATIONED);
    Action change = new Action.SetSigningKey(TestChain.createKey("next"));
    assertThat(ledger.offerEntry(ledger.createRequest(funded, change)))
        .isEqualTo(Admission.RATIONED);
    assertThat(ledger.offerEntry(ledger.createRequest(funded, recovery, change)))
        .isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(createFreeRequest(new Action.Open())))
        .isEqualTo(Admission.APPLIED);

    assertThat(floodLedger(5, _ -> ledger.createTransfer(1, funded, 1))).isEqualTo(5);
    chain.advanceBlocks(10);
    assertThat(floodLedger(100, _ -> createFreeRequest(overdraft))).isBetween(16, 19);
  }

  /** Offers 100 equal announcements, and returns how many were saved. */
  private int floodWithNotices(Address wallet, PublicKey key, int peer) {
    return floodLedger(100, _ -> ledger.createRequest(wallet, key, new Action.AnnounceKey(peer)));
  }

  /** Uses up the shared results, the slots of the wallet's signing key, and the block's work. */
  private void useUpQuotas(Address wallet, PublicKey key) {
    floodLedger(Quotas.FREE_RESULTS + 2000, _ -> ledger.createRequest(wallet, key, overdraft));
    for (int bitCount = 0; bitCount <= 16; bitCount += Quotas.WORK_STEP_BITS) {
      Address sender = ledger.getAddress(nextWalletIndex++);
      UUID id = RequestWork.findId(sender.key(), new UUID(1, 0), bitCount);
      ledger.offerEntry(
          TestLedger.wrapRequest(new Request(sender, id, chain.getHeight(), overdraft)));
    }
  }

  @Test
  void recoveredKeyAnnouncesItselfOncePerLedgerWithoutQuota() {
    new TestLedger(1, chain, 1, 1000, 200);
    PublicKey recovery = TestChain.createKey("recovery");
    PublicKey thief = TestChain.createKey("thief");
    ledger.applyEntries(ledger.createRequest(funded, new Action.SetRecoveryKey(recovery)));
    ledger.applyEntries(ledger.createRequest(funded, new Action.SetSigningKey(thief)));
    useUpQuotas(funded, thief);
    assertThat(floodWithNotices(funded, thief, 1)).isOne();

    for (int index = 0; index <= NoticeSlots.MAX_RECOVERIES; index++) {
      PublicKey key = TestChain.createKey("recovered " + index);
      ledger.applyEntries(ledger.createRequest(funded, recovery, new Action.SetSigningKey(key)));
      ledger.restoreMember();
      boolean hasSlots = index < NoticeSlots.MAX_RECOVERIES;
      SignedRequest notice = ledger.createRequest(funded, key, new Action.AnnounceKey(1)).request();
      assertThat(ledger.member.checkEscalation(notice, chain))
          .isEqualTo(hasSlots ? Admission.APPLIED : Admission.RATIONED);
      assertThat(floodWithNotices(funded, key, 0)).isEqualTo(hasSlots ? 1 : 0);
      assertThat(floodWithNotices(funded, key, 1)).isEqualTo(hasSlots ? 1 : 0);
      assertThat(floodWithNotices(funded, key, 99)).as("unknown ledger").isZero();
    }
  }

  @Test
  void secondRotationAndUnfundedWalletGetNoNoticeSlots() {
    PublicKey first = TestChain.createKey("first");
    PublicKey second = TestChain.createKey("second");
    Address unfunded = ledger.getAddress(500);
    ledger.applyEntries(ledger.createRequest(unfunded, new Action.Open()));
    ledger.applyEntries(ledger.createRequest(unfunded, new Action.SetSigningKey(first)));
    ledger.applyEntries(ledger.createRequest(funded, new Action.SetSigningKey(first)));
    ledger.applyEntries(ledger.createRequest(funded, first, new Action.SetSigningKey(second)));
    useUpQuotas(funded, second);

    assertThat(floodWithNotices(unfunded, first, 0)).isZero();
    assertThat(floodWithNotices(funded, second, 0)).isZero();
  }

  /** The SDKs search for at most 24 bits. The counters are precomputed, at 2^24 hashes each. */
  @Test
  void enrollmentOpensAWalletDuringAFloodWithWork() {
    floodLedger(Quotas.FREE_WALLETS + 2000, _ -> createFreeRequest(new Action.Open()));
    chain.advanceBlocks(1);
    for (int bitCount = 0; bitCount < 24; bitCount += Quotas.WORK_STEP_BITS) {
      assertThat(ledger.offerEntry(createOpenWithWork(ledger.getAddress(600 + bitCount), bitCount)))
          .isEqualTo(Admission.APPLIED);
    }
    assertThat(ledger.offerEntry(createOpenWith24Bits(501, 8_352_866)))
        .isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(createOpenWith24Bits(502, 1_974_972)))
        .isEqualTo(Admission.RATIONED);

    Action enrollment = new Action.Enroll(ledger.getAddress(502).key(), 0);
    ledger.applyEntries(ledger.createRequest(ledger.getOperatorAddress(), enrollment));
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(502), 5));
    assertThat(ledger.getBalance(ledger.getAddress(502))).isEqualTo(5);
  }

  private Entry createOpenWith24Bits(int walletIndex, long startCounter) {
    Address wallet = ledger.getAddress(walletIndex);
    UUID id = RequestWork.findId(wallet.key(), new UUID(1, startCounter), 24);
    return TestLedger.wrapRequest(new Request(wallet, id, chain.getHeight(), new Action.Open()));
  }
}
