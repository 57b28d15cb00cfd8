package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;

final class ChannelTest {
  private final TestChain chain = new TestChain();
  private final TestLedger source = new TestLedger(0, chain, 2, 1_000_000, 0);
  private final TestLedger destination = new TestLedger(1, chain, 2, 0, 1000);
  private final Address recipient = destination.getAddress(0);

  private List<Result> sendAndDeliver(Address wallet, long amount) {
    source.applyEntries(source.createTransfer(0, wallet, amount));
    return destination.applyEntries(source.createDelivery(destination));
  }

  @Test
  void refundsBeforeTheCoveringAcknowledgementWithoutHeadroom() {
    sendAndDeliver(recipient, 10);
    sendAndDeliver(destination.getAddress(99), 20);
    sendAndDeliver(recipient, 30);
    destination.applyEntries(new Entry.Acknowledge(0));
    Entry.Delivery both = destination.createDelivery(source);

    Entry.Delivery acknowledgementOnly =
        new Entry.Delivery(both.messages().subList(1, 2), both.proof());
    assertThat(source.offerEntry(acknowledgementOnly)).isEqualTo(Admission.INVALID);
    assertThat(source.offerEntry(new Entry.Delivery(both.messages().reversed(), both.proof())))
        .isEqualTo(Admission.INVALID);
    assertThat(source.offerEntry(both)).isEqualTo(Admission.APPLIED);
    assertThat(source.offerEntry(both)).isEqualTo(Admission.DUPLICATE);

    assertThat(source.getBalance(source.getAddress(0))).isEqualTo(1_000_000 - 46);
    assertThat(source.getBalance(source.getOperatorAddress())).isEqualTo(6);
    assertThat(source.operator.getTotals())
        .isEqualTo(new Totals(1_999_960, 0, 1_999_960, 0, 40, 0, 0));
  }

  @Test
  void resumesCreditsToAHotRecipientAfterAnchors() {
    for (int round = 1; round <= 3; round++) {
      sendAndDeliver(recipient, 1000);
      assertThat(destination.getBalance(recipient)).isEqualTo(1000L * round);
      assertThat(destination.operator.listDueAcknowledgements(9)).containsExactly(0);
      assertThat(sendAndDeliver(recipient, 1).getFirst())
          .isEqualTo(new Result.Refusal(0, 2L * round, Reason.NO_HEADROOM));
      source.applyEntries(destination.createDelivery(source));
      chain.advanceBlocks(1);
      chain.anchorHeader(source.operator.getHead());
      chain.anchorHeader(destination.operator.getHead());
    }
  }

  @Test
  void delaysSmallAcknowledgementsAndNeverAcknowledgesThem() {
    sendAndDeliver(recipient, 1);
    chain.advanceBlocks(AcknowledgementPolicy.MIN_DELAY_BLOCKS - 1);
    destination.applyEntries();
    assertThat(destination.operator.listDueAcknowledgements(9)).isEmpty();
    chain.advanceBlocks(7);
    destination.applyEntries();
    assertThat(destination.operator.listDueAcknowledgements(9)).containsExactly(0);
    assertThat(destination.operator.getOutboundSequence(0)).isZero();

    chain.advanceBlocks(18);
    destination.applyEntries();
    source.applyEntries(destination.createDelivery(source));
    chain.advanceBlocks(100);

    assertThat(source.offerEntry(new Entry.Acknowledge(1))).isEqualTo(Admission.DUPLICATE);
    assertThat(source.operator.getAcknowledgedSequence(1)).isEqualTo(1);
    assertThat(source.operator.getOutboundSequence(1)).isEqualTo(1);
  }

  @Test
  void acceptsABacklogOnlyFromALiveEpoch() {
    source.applyEntries(source.createTransfer(0, recipient, 5));
    chain.advanceBlocks(1);
    chain.freezeEpoch(0);
    assertThat(destination.offerEntry(source.createDelivery(destination)))
        .isEqualTo(Admission.INVALID);
    assertThat(destination.offerEntry(destination.createTransfer(0, source.getAddress(0), 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);

    chain.startEpoch(0);
    source.applyEntries();
    destination.applyEntries(source.createDelivery(destination));
    assertThat(destination.getBalance(recipient)).isEqualTo(5);
  }

  @Test
  void formatThreeKeepsItsBacklogLimit() {
    source.format = 3;
    for (int sent = 0; sent < 16_384; sent += Limits.MAX_UPDATE_ENTRIES) {
      source.applyEntries(
          Stream.generate(() -> source.createTransfer(0, recipient, 1))
              .limit(Limits.MAX_UPDATE_ENTRIES)
              .toArray(Entry[]::new));
    }
    assertThat(source.offerEntry(source.createTransfer(0, recipient, 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);

    source.format = LedgerState.NEWEST_FORMAT;

    assertThat(source.offerEntry(source.createTransfer(0, recipient, 1)))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void defersDebitsAtTheBacklogLimitAndDrainsItInOneDelivery() {
    Action transfer = new Action.Transfer(recipient, 1, 3, "m".repeat(Limits.MAX_MEMO_BYTES));
    source.applyEntries();
    for (int sent = 0; sent < Limits.MAX_CHANNEL_BACKLOG; sent += Limits.MAX_UPDATE_ENTRIES) {
      boolean canFillBacklog = sent >= Limits.MAX_CHANNEL_BACKLOG - LedgerLimits.MAX_UPDATE_WEIGHT;
      assertThat(
              source.member.checkEscalation(
                  source.createTransfer(0, recipient, 1).request(), chain))
          .isEqualTo(canFillBacklog ? Admission.DESTINATION_UNAVAILABLE : Admission.APPLIED);
      source.applyEntries(
          Stream.generate(() -> source.createRequest(source.getAddress(0), transfer))
              .limit(Limits.MAX_UPDATE_ENTRIES)
              .toArray(Entry[]::new));
    }
    assertThat(source.offerEntry(source.createTransfer(0, recipient, 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    source.member =
        Ledger.restoreLedger(source.operator.getHead(), source.operator.createSnapshot());

    Entry delivery = source.createDelivery(destination);
    assertThat(EntryChecks.estimateBytes(delivery))
        .isGreaterThanOrEqualTo(Encoding.encodeValue(Entry.class, delivery).length);
    destination.applyEntries(delivery);
    source.applyEntries(destination.createDelivery(source));
    assertThat(source.operator.getTotals().pendingOutbound()).isZero();
    assertThat(source.offerEntry(source.createTransfer(0, recipient, 1)))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void rejectsDebitsThatWouldOverflowACumulativeCounter() {
    LedgerAccounting accounting = new LedgerAccounting(new UndoLog());
    accounting.restoreTotals(new Totals(100, 20, 120, 0, Long.MAX_VALUE - 50, 0, 0), 10);
    assertThat(accounting.canSend(20)).isTrue();
    assertThat(accounting.canSend(21)).isFalse();
  }

  @Test
  void neverStampsACreditBeforeItsDebit() {
    source.clockMillis = destination.clockMillis + 1;
    Result.WalletEntry debit =
        (Result.WalletEntry)
            source.applyEntries(source.createTransfer(0, recipient, 10)).getFirst();
    assertThat(destination.offerEntry(source.createDelivery(destination)))
        .isEqualTo(Admission.DEFERRED);

    destination.clockMillis++;
    Result.WalletEntry credit =
        (Result.WalletEntry)
            destination.applyEntries(source.createDelivery(destination)).getFirst();
    assertThat(credit.timeMillis()).isEqualTo(debit.timeMillis()).isEqualTo(source.clockMillis);

    destination.clockMillis -= 500;
    destination.applyEntries();
    assertThat(destination.operator.getHead().timeMillis()).isEqualTo(credit.timeMillis());
  }

  @Test
  void leavesACreditThatLacksHeadroomForALaterUpdate() {
    source.applyEntries(
        source.createTransfer(0, recipient, 700),
        source.createTransfer(0, recipient, 5000),
        source.createTransfer(0, recipient, 600));
    destination.applyEntries();
    Entry.Delivery whole = source.createDelivery(destination);
    // Settling cannot make room for 5000, so only the third credit waits.
    assertThat(destination.operator.countReadyMessages(0, whole.messages(), 2, 0)).isEqualTo(2);
    assertThat(destination.operator.countReadyMessages(0, whole.messages(), 3, 0)).isEqualTo(3);
    assertThat(destination.operator.countReadyMessages(0, whole.messages(), 2, 3)).isEqualTo(3);

    List<ChannelMessage> ready = whole.messages().subList(0, 2);
    Hash later = Hashing.hashRecord(whole.messages().getLast());
    assertThat(destination.offerEntry(new Entry.Delivery(ready, whole.proof(), List.of(Hash.ZERO))))
        .isEqualTo(Admission.INVALID);
    assertThat(
            destination.offerEntry(new Entry.Delivery(ready, whole.proof(), List.of(later, later))))
        .isEqualTo(Admission.INVALID);
    destination.applyEntries(new Entry.Delivery(ready, whole.proof(), List.of(later)));
    assertThat(destination.getBalance(recipient)).isEqualTo(700);

    destination.restoreMember();
    source.applyEntries(destination.createDelivery(source));
    chain.advanceBlocks(1);
    chain.anchorHeader(source.operator.getHead());
    chain.anchorHeader(destination.operator.getHead());
    destination.applyEntries(source.createDelivery(destination, whole.proof()));
    assertThat(destination.getBalance(recipient)).isEqualTo(1300);
  }

  @Test
  void keepsTheHeadroomThatRecentCreditsUsed() {
    sendAndDeliver(recipient, 300);
    destination.applyEntries(new Entry.Acknowledge(0));
    source.applyEntries(destination.createDelivery(source));
    chain.advanceBlocks(1);
    chain.anchorHeader(source.operator.getHead());
    chain.anchorHeader(destination.operator.getHead());
    Action release = new Action.ReleaseLiquidity(900);
    Entry.Submission early = destination.createRequest(destination.getOperatorAddress(), release);
    assertThat(destination.applyEntries(early))
        .contains(new Result.Rejection(early.request().request(), Reason.NO_HEADROOM));
    assertThat(destination.operator.getRequiredHeadroom(chain)).isEqualTo(598);

    destination.restoreMember();
    chain.advanceBlocks(300);
    destination.applyEntries(destination.createRequest(destination.getOperatorAddress(), release));
    assertThat(destination.operator.getTotals().getHeadroom()).isEqualTo(100);
  }
}
