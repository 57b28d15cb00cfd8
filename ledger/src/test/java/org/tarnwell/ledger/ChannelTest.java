package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.Encoding;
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
  void defersDebitsAtTheBacklogLimitAndDrainsItInOneDelivery() {
    Action transfer = new Action.Transfer(recipient, 1, 3, "m".repeat(Limits.MAX_MEMO_BYTES));
    for (int sent = 0; sent < Limits.MAX_CHANNEL_BACKLOG; sent += Limits.MAX_UPDATE_ENTRIES) {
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
    Books books = new Books();
    books.restoreTotals(new Totals(100, 20, 120, 0, Long.MAX_VALUE - 50, 0, 0), 10);
    assertThat(books.canSend(20)).isTrue();
    assertThat(books.canSend(21)).isFalse();
  }
}
