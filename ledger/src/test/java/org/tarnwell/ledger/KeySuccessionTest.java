package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A shop on one ledger replaces the key that a payer on another ledger has named in grants. */
final class KeySuccessionTest {
  private static final PublicKey RECOVERY_KEY = TestChain.createKey("recovery");
  private static final PublicKey NEW_KEY = TestChain.createKey("new");
  private static final PublicKey THIRD_KEY = TestChain.createKey("third");
  private static final PublicKey THIEF_KEY = TestChain.createKey("thief");

  private record NamedGrant(UUID id, PublicKey key) {}

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 100_000, 50_000);
  private final TestLedger shopLedger = new TestLedger(1, chain, 2, 100_000, 50_000);
  private final Address payer = ledger.getAddress(0);
  private final Address seller = ledger.getAddress(1);
  private final Address shop = shopLedger.getAddress(0);
  private long idCount;

  /** The first updates have format 4, and so have the grants that a test creates before others. */
  @BeforeEach
  void nameRecoveryKey() {
    ledger.format = 4;
    shopLedger.format = 4;
    ledger.applyEntries();
    applyAction(shop, shop.key(), new Action.SetRecoveryKey(RECOVERY_KEY));
  }

  private void upgradeLedgers() {
    ledger.format = LedgerState.NEWEST_FORMAT;
    shopLedger.format = LedgerState.NEWEST_FORMAT;
  }

  private void applyAction(Address wallet, PublicKey signer, Action action) {
    TestLedger owner = wallet.ledger() == ledger.id ? ledger : shopLedger;
    assertThat(
            owner.applyEntries(
                owner.createRequest(wallet, signer.equals(wallet.key()) ? null : signer, action)))
        .noneMatch(Result.Rejection.class::isInstance);
    owner.restoreMember();
  }

  private void replaceKey(Address wallet, PublicKey signer, PublicKey key) {
    upgradeLedgers();
    applyAction(wallet, signer, new Action.SetSigningKey(key));
    applyAction(wallet, key, new Action.AnnounceKey(ledger.id));
    if (wallet.ledger() != ledger.id) {
      ledger.clockMillis = shopLedger.clockMillis;
      ledger.applyEntries(shopLedger.createDelivery(ledger));
      ledger.restoreMember();
    }
  }

  /** A thief of the shop's first key opens a wallet with it on another ledger, and rotates that. */
  private void claimAsThief() {
    Address wallet = new Address(ledger.id, shop.key());
    applyAction(wallet, shop.key(), new Action.Open());
    replaceKey(wallet, shop.key(), THIEF_KEY);
  }

  private NamedGrant createGrant(GrantTerms terms) {
    Entry.Submission entry =
        ledger.createRequest(payer, new Action.CreateGrant(terms, TestChain.FEE));
    assertThat(ledger.applyEntries(entry).getFirst()).isInstanceOf(Result.GrantOutcome.class);
    return new NamedGrant(entry.request().request().id(), terms.key());
  }

  private NamedGrant createHold(PublicKey key, Address payee) {
    return createGrant(GrantTerms.createHold(key, payee, 500, Duration.ofDays(30)));
  }

  private String submitAction(NamedGrant grant, PublicKey signer, long idSuffix, Action action) {
    Request request =
        new Request(
            payer,
            new UUID(GrantIds.computeScope(payer.key(), grant.key(), grant.id()), idSuffix),
            chain.getHeight(),
            action,
            new GrantUse(grant.id(), false, signer.equals(grant.key()) ? null : grant.key()));
    UpdateBuilder builder = ledger.beginUpdate();
    Admission admission =
        builder.addEntry(
            new Entry.Submission(
                new SignedRequest(request, TestLedger.NO_SIGNATURE, signer, null)));
    return ledger.finishUpdate(builder).results().stream()
        .filter(Result.Rejection.class::isInstance)
        .map(result -> ((Result.Rejection) result).reason().name())
        .findFirst()
        .orElse(admission.name());
  }

  private String chargeGrant(NamedGrant grant, PublicKey signer, Address payee) {
    return submitAction(grant, signer, ++idCount, new Action.Transfer(payee, 5, TestChain.FEE, ""));
  }

  private String endGrant(NamedGrant grant, PublicKey signer) {
    return submitAction(grant, signer, ++idCount, new Action.EndGrant(grant.id()));
  }

  @Test
  void holdPassesToEachNewKeyAndKeepsItsIds() {
    NamedGrant hold = createHold(shop.key(), shop);
    assertThat(chargeGrant(hold, shop.key(), shop)).isEqualTo("APPLIED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("INVALID");
    upgradeLedgers();
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("UNAUTHORIZED");

    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(hold, shop.key(), shop)).isEqualTo("UNAUTHORIZED");
    assertThat(endGrant(hold, shop.key())).isEqualTo("UNAUTHORIZED");
    assertThat(submitAction(hold, NEW_KEY, 1, new Action.Transfer(shop, 5, TestChain.FEE, "")))
        .isEqualTo("DUPLICATE");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");

    NamedGrant laterHold = createHold(NEW_KEY, shop);
    replaceKey(shop, NEW_KEY, THIRD_KEY);
    for (NamedGrant grant : List.of(hold, laterHold, createHold(shop.key(), shop))) {
      assertThat(chargeGrant(grant, shop.key(), shop)).isEqualTo("UNAUTHORIZED");
      assertThat(chargeGrant(grant, NEW_KEY, shop)).isEqualTo("UNAUTHORIZED");
      assertThat(chargeGrant(grant, THIRD_KEY, shop)).isEqualTo("APPLIED");
      assertThat(endGrant(grant, THIRD_KEY)).isEqualTo("APPLIED");
    }
  }

  @Test
  void grantWithoutAPayeeCanOnlyBeEnded() {
    NamedGrant grant = createGrant(GrantTerms.createGrant(shop.key(), 500));
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(grant, shop.key(), seller)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(grant, NEW_KEY, shop)).isEqualTo("NOT_PERMITTED");
    assertThat(endGrant(grant, NEW_KEY)).isEqualTo("APPLIED");
  }

  @Test
  void payeeOverridesAThiefsWalletAndOthersDisputeIt() {
    NamedGrant ownHold = createHold(shop.key(), shop);
    NamedGrant escrow = createHold(shop.key(), seller);
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(escrow, NEW_KEY, seller)).isEqualTo("APPLIED");
    claimAsThief();
    assertThat(endGrant(ownHold, THIEF_KEY)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(ownHold, NEW_KEY, shop)).isEqualTo("APPLIED");
    assertThat(chargeGrant(escrow, THIEF_KEY, seller)).isEqualTo("NOT_PERMITTED");
    String thiefsEnd = endGrant(escrow, THIEF_KEY);
    expectFailure(
        "replaced-key-charges-mandates", () -> assertThat(thiefsEnd).isEqualTo("UNAUTHORIZED"));
  }

  @Test
  void payeeThatHasStolenAnArbitersKeyCapturesNothingAfterItsRecovery() {
    NamedGrant escrow = createHold(shop.key(), seller);
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    ledger.clockMillis = ++shopLedger.clockMillis;
    applyAction(seller, seller.key(), new Action.SetSigningKey(shop.key()));
    replaceKey(seller, shop.key(), THIEF_KEY);
    assertThat(chargeGrant(escrow, THIEF_KEY, seller)).isEqualTo("NOT_PERMITTED");
    assertThat(endGrant(escrow, NEW_KEY)).isEqualTo("APPLIED");
  }

  @Test
  void fullSuccessionStillTakesTheKeysOfANotice() {
    NamedGrant hold = createHold(shop.key(), shop);
    upgradeLedgers();
    for (int index = 0; index < KeySuccessions.MAX_KEYS; index++) {
      PublicKey key = TestChain.createKey("thief " + index);
      createGrant(GrantTerms.createGrant(key, 1));
      applyAction(shop, shop.key(), new Action.SetSigningKey(key));
      replaceKey(shop, key, shop.key());
    }
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(hold, shop.key(), shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");
  }

  @Test
  void thiefsAnnouncedRotationsDisplaceNoEarlierClaim() {
    PublicKey signer = shop.key();
    for (int index = 1; index < Limits.MAX_REPLACED_KEYS; index++) {
      PublicKey key = TestChain.createKey("owner " + index);
      replaceKey(shop, signer, key);
      signer = key;
    }
    NamedGrant hold = createHold(signer, shop);
    for (int index = 0; index < KeySuccessions.MAX_KEYS + 2; index++) {
      PublicKey key = TestChain.createKey("thief " + index);
      createGrant(GrantTerms.createGrant(key, 1));
      replaceKey(shop, signer, key);
      signer = key;
    }
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(hold, hold.key(), shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");
  }

  @Test
  void thiefsRotationsDoNotHideTheNewestOfManyKeys() {
    PublicKey signer = shop.key();
    for (int index = 1; index < Limits.MAX_REPLACED_KEYS; index++) {
      PublicKey key = TestChain.createKey("owner " + index);
      replaceKey(shop, signer, key);
      signer = key;
    }
    NamedGrant hold = createHold(signer, shop);
    for (int index = 0; index < 3; index++) {
      PublicKey key = TestChain.createKey("thief " + index);
      applyAction(shop, signer, new Action.SetSigningKey(key));
      signer = key;
    }
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(hold, hold.key(), shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");
  }

  @Test
  void walletCannotClaimAKeyThatNeverSignedForIt() {
    PublicKey arbiterKey = TestChain.createKey("arbiter");
    NamedGrant escrow = createHold(arbiterKey, shop);
    upgradeLedgers();
    applyAction(shop, shop.key(), new Action.SetSigningKey(arbiterKey));
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(escrow, NEW_KEY, shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(escrow, arbiterKey, shop)).isEqualTo("APPLIED");
  }

  @Test
  void recoveryEndsAKeyThatSignedOnlyBeforeFormatFive() {
    applyAction(shop, shop.key(), new Action.SetSigningKey(THIRD_KEY));
    applyAction(shop, THIRD_KEY, new Action.AddViewKey(THIEF_KEY));
    NamedGrant hold = createHold(THIRD_KEY, shop);
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    String charge = chargeGrant(hold, THIRD_KEY, shop);
    expectFailure(
        "replaced-key-charges-mandates", () -> assertThat(charge).isEqualTo("UNAUTHORIZED"));
  }

  @Test
  void thiefsRotationsDoNotHideTheStolenKey() {
    replaceKey(shop, shop.key(), THIRD_KEY);
    NamedGrant hold = createHold(THIRD_KEY, shop);
    PublicKey signer = THIRD_KEY;
    for (int index = 0; index < 2 * Limits.MAX_REPLACED_KEYS; index++) {
      PublicKey key = TestChain.createKey("thief " + index);
      applyAction(shop, signer, new Action.SetSigningKey(key));
      signer = key;
    }
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    assertThat(chargeGrant(hold, THIRD_KEY, shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");
  }

  @Test
  void floodOfNoticesIsBoundedAndKeepsTheSuccessionOfAGrant() {
    NamedGrant hold = createHold(shop.key(), shop);
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    for (int index = 0; index < 2 * KeySuccessions.MIN_SLOTS; index++) {
      PublicKey key = TestChain.createKey("flood " + index);
      for (Ledger replica : List.of(ledger.operator, ledger.member)) {
        replica
            .getState()
            .successions
            .applyNotice(
                1, new ChannelMessage.KeyNotice(key, THIEF_KEY, List.of(shop.key()), List.of(0L)));
      }
    }
    ledger.applyEntries();
    ledger.restoreMember();
    assertThat(ledger.member.getState().successions.getSlotCount())
        .isEqualTo(KeySuccessions.MIN_SLOTS);
    assertThat(chargeGrant(hold, THIEF_KEY, shop)).isEqualTo("UNAUTHORIZED");
    assertThat(chargeGrant(hold, NEW_KEY, shop)).isEqualTo("APPLIED");
  }

  @Test
  void floodOfNoticesRevivesNoReplacedKeyForALaterGrant() {
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    for (int index = 0; index < 2 * KeySuccessions.MIN_SLOTS; index++) {
      PublicKey key = TestChain.createKey("flood " + index);
      for (Ledger replica : List.of(ledger.operator, ledger.member)) {
        replica
            .getState()
            .successions
            .applyNotice(
                1, new ChannelMessage.KeyNotice(key, THIEF_KEY, List.of(key), List.of(0L)));
      }
    }
    String charge = chargeGrant(createHold(shop.key(), shop), shop.key(), shop);
    expectFailure(
        "replaced-key-charges-mandates", () -> assertThat(charge).isEqualTo("UNAUTHORIZED"));
  }

  @Test
  void noticeIsQueuedForAFrozenLedger() {
    upgradeLedgers();
    chain.freezeEpoch(ledger.id);
    applyAction(shop, RECOVERY_KEY, new Action.SetSigningKey(NEW_KEY));
    applyAction(shop, NEW_KEY, new Action.AnnounceKey(ledger.id));
    assertThat(shopLedger.operator.getOutboundSequence(ledger.id)).isEqualTo(1);
  }

  @Test
  void noticeIsQueuedBehindAFullChannel() {
    upgradeLedgers();
    for (int sent = 0; sent < Limits.MAX_CHANNEL_BACKLOG; sent += Limits.MAX_UPDATE_ENTRIES) {
      shopLedger.applyEntries(
          Stream.generate(() -> shopLedger.createTransfer(1, payer, 1))
              .limit(Limits.MAX_UPDATE_ENTRIES)
              .toArray(Entry[]::new));
    }
    assertThat(shopLedger.operator.getMaxChannelBacklog()).isEqualTo(Limits.MAX_CHANNEL_BACKLOG);
    applyAction(shop, RECOVERY_KEY, new Action.SetSigningKey(NEW_KEY));

    Admission admission =
        shopLedger.offerEntry(
            shopLedger.createRequest(shop, NEW_KEY, new Action.AnnounceKey(ledger.id)));

    expectFailure(
        "replaced-key-charges-mandates", () -> assertThat(admission).isEqualTo(Admission.APPLIED));
  }

  @Test
  void repairOfThePayersLedgerRepeatsTheNotice() {
    NamedGrant hold = createHold(shop.key(), shop);
    upgradeLedgers();
    ledger.applyEntries();
    long baseHeight = ledger.updates.size();
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    ledger.applyEntries(new Entry.Acknowledge(shopLedger.id));
    shopLedger.applyEntries(ledger.createDelivery(shopLedger));
    ChannelHistoryAssertions.assertLogYieldsMessages(shopLedger, ledger.id);
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();

    TestRepairs.repairChannel(ledger, shopLedger);

    assertThat(endGrant(hold, shop.key())).isEqualTo("UNAUTHORIZED");
    assertThat(endGrant(hold, NEW_KEY)).isEqualTo("APPLIED");
  }

  @Test
  void repairOfTheWalletsLedgerRepeatsTheNotice() {
    upgradeLedgers();
    shopLedger.applyEntries();
    long baseHeight = shopLedger.updates.size();
    replaceKey(shop, RECOVERY_KEY, NEW_KEY);
    shopLedger.rollBackTo(baseHeight);
    chain.declareBase(shopLedger.id);
    shopLedger.applyEntries();

    TestRepairs.repairChannel(shopLedger, ledger);

    assertThat(shopLedger.operator.listHeldPeers()).isEmpty();
    assertThat(shopLedger.operator.getOutboundSequence(ledger.id)).isEqualTo(1);
    ChannelHistoryAssertions.assertLogYieldsMessages(shopLedger, ledger.id);
  }

  @Test
  void grantPaysAPaymentRequestOnlyInFormatFour() {
    NamedGrant hold = createHold(shop.key(), shop);
    RequestTerms terms = new RequestTerms(ledger.clockMillis / 1000 + 600, new UUID(1, 1));
    Action payment = new Action.Transfer(shop, 5, TestChain.FEE, "", terms);
    assertThat(submitAction(hold, shop.key(), 1, payment)).isEqualTo("APPLIED");
    upgradeLedgers();
    assertThat(submitAction(hold, shop.key(), 2, payment)).isEqualTo(Reason.NOT_PERMITTED.name());
  }
}
