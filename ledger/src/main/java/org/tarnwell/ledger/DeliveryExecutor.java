package org.tarnwell.ledger;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * Executes proven channel messages. A source with a dishonest majority can prove any content, so
 * every message has a defined effect and advances the cursor.
 */
final class DeliveryExecutor {
  private final UpdateContext context;
  private final LedgerState state;

  DeliveryExecutor(UpdateContext context) {
    this.context = context;
    state = context.state;
  }

  void executeDelivery(Entry.Delivery delivery) {
    Hash provenHead = ((Result.ChannelHead) delivery.proof().result()).head();
    executeMessages(
        delivery.getSource(),
        delivery.messages(),
        delivery.laterMessages().isEmpty() ? provenHead : null);
  }

  /** knownHead is the channel's head after messages, or null to compute it. */
  void executeMessages(int source, List<ChannelMessage> messages, @Nullable Hash knownHead) {
    Channel channel = state.channels.editChannel(source);
    for (ChannelMessage message : messages) {
      advanceChannel(channel, message);
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        applyCredit(channel, message.sequence(), credit);
      }
      state.heldChannels.removeIfComplete(source, message.sequence());
    }
    channel.setInboundHead(
        knownHead == null ? channel.computeInboundHead(messages, state.workers) : knownHead);
  }

  /** Repeats a message that a void update processed. That update's decision on a credit stands. */
  void repeatMessage(Channel channel, ChannelMessage message, boolean isRefused) {
    advanceChannel(channel, message);
    channel.setInboundHead(Channel.extendHead(channel.getInboundHead(), message));
    if (!(message.payload() instanceof ChannelMessage.Credit credit)) {
      return;
    }
    if (isRefused) {
      // The void reason is lost. If none applies now, the usual transient one stands in for it.
      Reason reason =
          checkCredit(channel.peer, state.wallets.findIndex(credit.recipient()), credit);
      context.log.appendResult(
          new Result.Refusal(
              channel.peer, message.sequence(), reason == null ? Reason.NO_HEADROOM : reason));
      return;
    }
    postCredit(channel, message.sequence(), state.wallets.openIfAbsent(credit.recipient()), credit);
    RequestTerms terms = credit.terms();
    if (terms != null
        && state.paidRequests.checkRepeatedPayment(
                terms, computeRequestId(terms, credit), state.timeMillis)
            == null) {
      recordRequestPayment(channel, terms, credit);
    }
  }

  /** Applies everything of message but its credit. */
  private void advanceChannel(Channel channel, ChannelMessage message) {
    channel.advanceInbound();
    // The refund precedes the message's acknowledgement, which covers the refused credit.
    if (message.payload() instanceof ChannelMessage.Refund refund) {
      applyRefund(channel, refund.creditSequence());
    } else if (message.payload() instanceof ChannelMessage.KeyNotice notice) {
      channel.oweAcknowledgement(0, state.chainHeight);
      context.log.appendResult(state.successions.applyNotice(channel.peer, notice));
    }
    releaseAcknowledged(channel, message.acknowledged());
  }

  private void applyCredit(Channel channel, long sequence, ChannelMessage.Credit credit) {
    int recipientIndex = state.wallets.findIndex(credit.recipient());
    boolean isPending = state.heldChannels.isPendingCredit(channel.peer, sequence);
    Reason reason =
        isPending
            ? checkPendingCredit(recipientIndex, credit)
            : checkNewCredit(channel.peer, recipientIndex, credit);
    if (reason != null) {
      if (reason == Reason.NO_HEADROOM) {
        state.accounting.recordRefusedCredit(credit.amount(), state.chainHeight);
      }
      context.log.appendResult(new Result.Refusal(channel.peer, sequence, reason));
      if (AcknowledgementPolicy.canAnswer(state, channel)) {
        context.sendMessage(channel.peer, new ChannelMessage.Refund(sequence));
      }
      return;
    }
    postCredit(
        channel,
        sequence,
        isPending ? state.wallets.openIfAbsent(credit.recipient()) : recipientIndex,
        credit);
    RequestTerms terms = credit.terms();
    if (terms != null) {
      recordRequestPayment(channel, terms, credit);
    }
    if (isPending) {
      context.advances.collectRepayments();
    }
  }

  private @Nullable Reason checkNewCredit(
      int source, int recipientIndex, ChannelMessage.Credit credit) {
    Reason reason = checkCredit(source, recipientIndex, credit);
    // A repair may still credit this request. Waiting for it would block the channel.
    return reason == null
            && credit.terms() != null
            && state.heldChannels.mayRepeatCredit(state.chainHeight)
        ? Reason.LEDGER_FULL
        : reason;
  }

  /**
   * Checks a credit that a void update may have accepted. Its payer has processed no refund, so it
   * is either completed or open. It is refused only for what no void update can have changed.
   */
  private @Nullable Reason checkPendingCredit(int recipientIndex, ChannelMessage.Credit credit) {
    if (recipientIndex == WalletTable.ABSENT
        && state.wallets.getWalletCount() >= LedgerLimits.MAX_WALLETS) {
      return Reason.UNKNOWN_RECIPIENT;
    }
    if (!RepairRules.hasValidMemo(credit)) {
      return Reason.NOT_PERMITTED;
    }
    RequestTerms terms = credit.terms();
    Reason requestReason =
        terms == null
            ? null
            : state.paidRequests.checkRepeatedPayment(
                terms, computeRequestId(terms, credit), state.timeMillis);
    return requestReason != null
        ? requestReason
        : state.accounting.checkCredit(
            credit.amount(), state.advances.getOwedAmount(credit.recipient()));
  }

  private void postCredit(
      Channel channel, long sequence, int recipientIndex, ChannelMessage.Credit credit) {
    state.accounting.bookCredit(credit.amount());
    if (state.hasFormatFourRules()) {
      state.creditedAmount += credit.amount();
    }
    channel.oweAcknowledgement(credit.amount(), state.chainHeight);
    context.log.postEntry(
        recipientIndex,
        EntryType.CREDIT,
        credit.amount(),
        0,
        credit.id(),
        new Address(channel.peer, credit.sender()),
        sequence,
        credit.memo());
  }

  private void recordRequestPayment(
      Channel channel, RequestTerms terms, ChannelMessage.Credit credit) {
    context.recordRequestPayment(
        terms,
        new Result.RequestPayment(
            credit.recipient(),
            computeRequestId(terms, credit),
            new Address(channel.peer, credit.sender()),
            credit.id()));
  }

  private UUID computeRequestId(RequestTerms terms, ChannelMessage.Credit credit) {
    return terms.computeRequestId(
        new Address(state.ledgerId, credit.recipient()), credit.amount(), credit.memo());
  }

  private @Nullable Reason checkCredit(
      int source, int recipientIndex, ChannelMessage.Credit credit) {
    if (recipientIndex == WalletTable.ABSENT) {
      return Reason.UNKNOWN_RECIPIENT;
    }
    if (!RepairRules.hasValidMemo(credit)) {
      return Reason.NOT_PERMITTED;
    }
    RequestTerms terms = credit.terms();
    Reason requestReason =
        terms == null
            ? null
            : state.paidRequests.checkPayment(
                terms, computeRequestId(terms, credit), source, state.timeMillis);
    return requestReason != null ? requestReason : state.accounting.checkCredit(credit.amount(), 0);
  }

  /** A refund of anything but an unacknowledged credit moves no value. */
  private void applyRefund(Channel channel, long creditSequence) {
    channel.oweAcknowledgement(0, state.chainHeight);
    if (creditSequence <= channel.getAcknowledgedSequence()
        || creditSequence > channel.getOutboundSequence()) {
      return;
    }
    // The peer processes in order, so it has accepted every earlier credit that it did not refund.
    releaseAcknowledged(channel, creditSequence - 1);
    if (channel.removeOldest().payload() instanceof ChannelMessage.Credit credit) {
      long fee = context.fees.getFeeAt(credit.chainHeight());
      state.accounting.bookRefund(credit.amount() + fee);
      int senderIndex = state.wallets.findIndex(credit.sender());
      GrantExecutor.recordRefund(
          state, senderIndex, credit.id(), credit.amount(), fee, channel.peer, creditSequence);
      context.log.postEntry(
          senderIndex,
          EntryType.REFUND,
          credit.amount(),
          fee,
          credit.id(),
          new Address(channel.peer, credit.recipient()),
          creditSequence,
          credit.memo());
    }
  }

  private void releaseAcknowledged(Channel channel, long throughSequence) {
    while (channel.getBacklog() > 0 && channel.getAcknowledgedSequence() < throughSequence) {
      if (channel.removeOldest().payload() instanceof ChannelMessage.Credit credit) {
        long fee = context.fees.getFeeAt(credit.chainHeight());
        state.accounting.bookAcknowledgement(credit.amount(), fee);
        context.earnFee(fee);
        GrantExecutor.recordAcknowledgement(state, credit, channel.getAcknowledgedSequence());
      }
    }
  }
}
