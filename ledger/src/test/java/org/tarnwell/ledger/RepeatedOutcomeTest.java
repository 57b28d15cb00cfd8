package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.ledger.TestChain.FEE;
import static org.tarnwell.ledger.TestRepairs.repairChannel;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.RequestTerms;

/** What a ledger decides after a declared base, while some of its peers have not answered. */
final class RepeatedOutcomeTest {
  private static final long BALANCE = 100_000;
  private static final long LIQUIDITY = 50_000;

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, BALANCE, LIQUIDITY);
  private final TestLedger peer = new TestLedger(1, chain, 2, BALANCE, LIQUIDITY);
  private final TestLedger third = new TestLedger(2, chain, 2, BALANCE, 10 * LIQUIDITY);
  private final Address merchant = ledger.getAddress(0);
  private final Address localPayer = ledger.getAddress(1);
  private final Action payRequest =
      new Action.Transfer(
          merchant, 5, FEE, "", new RequestTerms(ledger.clockMillis / 1000 + 600, new UUID(1, 1)));
  private long baseHeight;

  @BeforeEach
  void commitBase() {
    List.of(ledger, peer, third).forEach(TestLedger::applyEntries);
    baseHeight = ledger.updates.size();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 700_000, 86_400_000})
  void completedPaymentOfARequestIsCreditedAgainBesideASilentPeer(long outageMillis) {
    sendToLedger(peer, payRequest);
    ledger.clockMillis += outageMillis;
    resumeAtBase(false);

    repairChannel(ledger, peer);
    assertThat(ledger.operator.listAwaitedPeers()).contains(peer.id);
    offerDelivery(peer);

    assertThat(ledger.getBalance(merchant)).isEqualTo(BALANCE + 5);
    assertThat(ledger.results).filteredOn(Result.RequestPayment.class::isInstance).hasSize(1);
    assertThat(ledger.operator.listRepairingPeers()).containsExactly(third.id);
  }

  @Test
  void requestTakesNoOtherPaymentBeforeItsPendingCredit() {
    sendToLedger(peer, payRequest);
    resumeAtBase(false);
    repairChannel(ledger, peer);
    repairChannel(ledger, third);

    assertThat(findRejection(payRequest)).isEqualTo(Reason.LEDGER_FULL);
    offerDelivery(peer);
    assertThat(findRejection(payRequest)).isEqualTo(Reason.ALREADY_PAID);
  }

  @Test
  void pendingCreditDoesNotPayAnExpiredRequestASecondTime() {
    assertThat(findRejection(payRequest)).isNull();
    baseHeight = ledger.updates.size();
    peer.applyEntries(peer.createRequest(peer.getAddress(0), payRequest));
    ledger.clockMillis += 86_400_000;
    resumeAtBase(false);
    repairChannel(ledger, peer);
    repairChannel(ledger, third);

    offerDelivery(peer);

    assertThat(ledger.results).contains(new Result.Refusal(peer.id, 1, Reason.ALREADY_PAID));
  }

  @Test
  void completedCreditOpensAWalletThatAVoidUpdateOpened() {
    Address opened = ledger.getAddress(7);
    ledger.applyEntries(ledger.createRequest(opened, new Action.Open()));
    sendToLedger(peer, new Action.Transfer(opened, 30, FEE, ""));
    resumeAtBase(false);
    peer.applyEntries(peer.createTransfer(0, ledger.getAddress(8), 40));
    repairChannel(ledger, peer);

    offerDelivery(peer);

    assertThat(ledger.getBalance(opened)).isEqualTo(30);
    assertThat(ledger.results).contains(new Result.Refusal(peer.id, 2, Reason.UNKNOWN_RECIPIENT));
  }

  @Test
  void completedCreditWaitsForTheHeadroomThatANewOneHasTaken() {
    sendToLedger(peer, new Action.Transfer(merchant, 40_000, FEE, ""));
    resumeAtBase(false);
    repairChannel(ledger, third);
    sendToLedger(third, new Action.Transfer(localPayer, 40_000, FEE, ""));
    repairChannel(ledger, peer);
    chain.advanceBlocks(20);

    assertThat(offerDelivery(peer)).isEqualTo(Admission.DEFERRED);
    chain.advanceBlocks(1);
    chain.addEvent(ledger.id, VaultEvent.Kind.ADD_LIQUIDITY, LIQUIDITY, merchant.key(), null);
    offerDelivery(peer);

    assertThat(ledger.getBalance(merchant)).isEqualTo(BALANCE + 40_000);
  }

  @Test
  void completedCreditRepaysTheAdvanceThatHasTakenItsHeadroom() {
    sendToLedger(peer, new Action.Transfer(merchant, 40_000, FEE, ""));
    ledger.applyEntries(ledger.createTransfer(0, third.getAddress(0), BALANCE + 40_000 - FEE));
    third.applyEntries(ledger.createDelivery(third));
    resumeAtBase(false);
    repairChannel(ledger, third);
    assertThat(ledger.operator.getOwedAmount(merchant.key())).isEqualTo(40_000);
    repairChannel(ledger, peer);

    offerDelivery(peer);

    assertThat(ledger.operator.getOwedAmount(merchant.key())).isZero();
    assertThat(ledger.operator.listRepairingPeers()).isEmpty();
  }

  /** A void update may have offset it against acknowledgements. */
  @Test
  void pendingCreditAboveAllLiquidityIsRefundedOnlyAfterAWaiver() {
    peer.applyEntries(peer.createTransfer(0, merchant, LIQUIDITY + 1));
    resumeAtBase(false);
    repairChannel(ledger, peer);
    assertThat(offerDelivery(peer)).isEqualTo(Admission.DEFERRED);

    TestRepairs.approveHead(ledger, VoidHead.createWaiver(peer.id));
    offerDelivery(peer);

    assertThat(ledger.results).contains(new Result.Refusal(peer.id, 1, Reason.NO_HEADROOM));
  }

  @Test
  void repairEndsIfThePeerLosesItsPendingCredit() {
    long peerBaseHeight = peer.updates.size();
    sendToLedger(peer, payRequest);
    resumeAtBase(false);
    repairChannel(ledger, peer);
    peer.rollBackTo(peerBaseHeight);
    chain.declareBase(peer.id);

    repairChannel(ledger, peer);

    assertThat(ledger.operator.listRepairingPeers()).containsExactly(third.id);
  }

  @Test
  void silentPeerBlocksNoRequestIfTheMembersSurvived() {
    peer.applyEntries(peer.createTransfer(0, ledger.getAddress(8), 40));
    resumeAtBase(true);
    repairChannel(ledger, peer);
    offerDelivery(peer);

    assertThat(ledger.results).contains(new Result.Refusal(peer.id, 1, Reason.UNKNOWN_RECIPIENT));
    assertRequestsProceed();
  }

  @Test
  void waiverEndsTheWaitForASilentPeerAndKeepsItsRepair() {
    ledger.applyEntries(ledger.createTransfer(1, third.getAddress(0), 70));
    third.applyEntries(ledger.createDelivery(third));
    resumeAtBase(false);
    repairChannel(ledger, peer);
    assertRequestsWait();

    TestRepairs.approveHead(ledger, VoidHead.createWaiver(third.id));

    assertRequestsProceed();
    repairChannel(ledger, third);
    assertThat(ledger.getBalance(localPayer)).isEqualTo(BALANCE - 70 - 5 - 2 * FEE);
  }

  @Test
  void provenLossRefutesTheSurvivors() {
    ledger.applyEntries(ledger.createTransfer(1, peer.getAddress(0), 70));
    peer.applyEntries(ledger.createDelivery(peer));
    resumeAtBase(true);

    repairChannel(ledger, peer);

    assertRequestsWait();
  }

  @Test
  void survivorsDoNotWaiveTheRepairOfAnEarlierLoss() {
    resumeAtBase(false);
    baseHeight = ledger.updates.size();

    resumeAtBase(true);

    assertRequestsWait();
  }

  @Test
  void updatesOfFormatFourKeepTheirRules() {
    TestLedger old = new TestLedger(3, chain, 2, BALANCE, LIQUIDITY);
    old.format = 4;
    old.applyEntries();
    peer.applyEntries(peer.createTransfer(0, old.getAddress(8), 40));
    chain.declareBase(old.id, true);
    old.applyEntries();
    repairChannel(old, peer);
    chain.advanceBlocks(HeldChannels.SPENDING_DELAY_BLOCKS);

    assertThat(old.applyEntries(peer.createDelivery(old)))
        .contains(new Result.Refusal(peer.id, 1, Reason.UNKNOWN_RECIPIENT));
    assertThat(old.operator.listAwaitedPeers()).containsExactly(ledger.id, third.id);
  }

  private void resumeAtBase(boolean hasSurvivors) {
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id, hasSurvivors);
    ledger.applyEntries();
    chain.advanceBlocks(HeldChannels.SPENDING_DELAY_BLOCKS);
  }

  private void sendToLedger(TestLedger source, Action transfer) {
    source.applyEntries(source.createRequest(source.getAddress(0), transfer));
    assertThat(ledger.applyEntries(source.createDelivery(ledger)))
        .noneMatch(Result.Refusal.class::isInstance);
  }

  private Admission offerDelivery(TestLedger source) {
    ledger.restoreMember();
    return ledger.offerEntry(source.createDelivery(ledger));
  }

  private @Nullable Reason findRejection(Action action) {
    return ledger.applyEntries(ledger.createRequest(localPayer, action)).stream()
        .filter(Result.Rejection.class::isInstance)
        .map(result -> ((Result.Rejection) result).reason())
        .findFirst()
        .orElse(null);
  }

  private void assertRequestsWait() {
    assertThat(findRejection(payRequest)).isEqualTo(Reason.LEDGER_FULL);
    assertThat(ledger.offerEntry(ledger.createRequest(localPayer, new Action.Cancel())))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    assertThat(ledger.operator.listAwaitedPeers()).contains(third.id);
  }

  private void assertRequestsProceed() {
    assertThat(findRejection(payRequest)).isNull();
    assertThat(findRejection(new Action.Cancel())).isEqualTo(Reason.EXPIRED);
    assertThat(ledger.operator.listAwaitedPeers()).isEmpty();
    assertThat(ledger.operator.listHeldPeers()).containsExactly(third.id);
  }
}
