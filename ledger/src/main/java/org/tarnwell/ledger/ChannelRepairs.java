package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Prototype: repeats the void messages of one channel in both directions, in causal order. */
final class ChannelRepairs {
  private final UpdateContext context;
  private final LedgerState state;

  ChannelRepairs(UpdateContext context) {
    this.context = context;
    state = context.state;
  }

  Admission applyRepair(Entry.ChannelRepair repair) {
    Channel current = state.channels.getChannel(repair.peer());
    if (repair.sent().isEmpty()
        || repair.sent().getFirst().sequence() != current.getOutboundSequence() + 1) {
      return Admission.INVALID;
    }
    Channel channel = state.channels.editChannel(repair.peer());
    Set<Long> refundedSequences = new HashSet<>();
    for (ChannelMessage message : repair.sent()) {
      if (message.payload() instanceof ChannelMessage.Refund refund) {
        refundedSequences.add(refund.creditSequence());
      }
    }
    Deque<ChannelMessage> received = new ArrayDeque<>(repair.received());
    for (ChannelMessage message : repair.sent()) {
      while (channel.getInboundSequence() < message.acknowledged()) {
        repeatReceipt(channel, received.removeFirst(), refundedSequences);
      }
      channel.enqueueMessage(message);
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        repeatDebit(channel.peer, message.sequence(), credit);
      }
    }
    return Admission.APPLIED;
  }

  /** The void messages decide the outcome of a credit, so the current rules must not. */
  private void repeatReceipt(Channel channel, ChannelMessage message, Set<Long> refundedSequences) {
    DeliveryExecutor executor = new DeliveryExecutor(context);
    channel.advanceInbound();
    channel.setInboundHead(Channel.extendHead(channel.getInboundHead(), message));
    if (message.payload() instanceof ChannelMessage.Refund refund) {
      executor.applyRefund(channel, refund.creditSequence());
    }
    executor.releaseAcknowledged(channel, message.acknowledged());
    if (message.payload() instanceof ChannelMessage.Credit credit
        && !refundedSequences.contains(message.sequence())) {
      state.accounting.bookCredit(credit.amount());
      state.creditedAmount += credit.amount();
      context.log.postEntry(
          state.wallets.openIfAbsent(credit.recipient()),
          EntryType.CREDIT,
          credit.amount(),
          0,
          credit.id(),
          new Address(channel.peer, credit.sender()),
          message.sequence(),
          credit.memo());
    }
  }

  private void repeatDebit(int peer, long sequence, ChannelMessage.Credit credit) {
    long fee = context.ledger.fee();
    int payerIndex = state.wallets.openIfAbsent(credit.sender());
    long shortfall = credit.amount() + fee - state.wallets.getState(payerIndex).balance();
    if (shortfall > 0) {
      LedgerAccounting.Debt largest =
          state.accounting.listDebts().stream()
              .max(Comparator.comparingLong(LedgerAccounting.Debt::amount))
              .orElseThrow();
      state.accounting.bookRelease(largest.provider(), shortfall);
      context.log.postEntry(
          payerIndex, EntryType.LIQUIDITY_RELEASE, shortfall, 0, credit.id(), null, 0, "");
    }
    state.accounting.bookDebit(credit.amount() + fee);
    context.log.postEntry(
        payerIndex,
        EntryType.DEBIT,
        credit.amount(),
        fee,
        credit.id(),
        new Address(peer, credit.recipient()),
        sequence,
        credit.memo());
  }
}
