package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Decides, without effect, whether a delivery may enter an update, and how much of it should. */
final class DeliveryRules {
  /** The second block after a debit settles what was owed then; the third is left for a refund. */
  private static final int HEADROOM_WAIT_BLOCKS = 2;

  private DeliveryRules() {}

  /**
   * Checks everything but the signatures and the time. Messages up to the inbound cursor are
   * skipped, so APPLIED refers to the delivery without them.
   */
  static Admission checkDelivery(
      LedgerState state, Entry.Delivery delivery, long chainHeight, ChainReader chain) {
    EpochRecord epoch = EntryChecks.findCertifyingEpoch(delivery, chain);
    if (!(delivery.proof().result() instanceof Result.ChannelHead proven)
        || proven.destination() != state.ledgerId
        || delivery.getSource() == state.ledgerId
        || epoch == null
        || !epoch.isLiveAt(chainHeight)) {
      return Admission.INVALID;
    }
    if (state.heldChannels.isHeld(delivery.getSource())) {
      return Admission.DEFERRED;
    }
    Channel channel = state.channels.getChannel(delivery.getSource());
    int laterCount = delivery.laterMessages().size();
    if (proven.sequence() <= channel.getInboundSequence() + laterCount) {
      return Admission.DUPLICATE;
    }
    long sequence = proven.sequence() - laterCount - delivery.messages().size();
    if (sequence > channel.getInboundSequence() || !EntryChecks.fitsEmptyUpdate(delivery)) {
      return Admission.INVALID;
    }
    List<ChannelMessage> messages = delivery.messages();
    int processedCount = (int) (channel.getInboundSequence() - sequence);
    for (ChannelMessage message : messages) {
      if (message.sequence() != ++sequence) {
        return Admission.INVALID;
      }
    }
    Hash head =
        channel.computeInboundHead(
            messages.subList(processedCount, messages.size()), state.workers);
    for (Hash later : delivery.laterMessages()) {
      head = Hashing.combineHashes(head, later);
    }
    if (head.equals(proven.head()) && QuorumChecks.isLinked(delivery.proof())) {
      return Admission.APPLIED;
    }
    channel.releaseCheckedMessages();
    return Admission.INVALID;
  }

  /** Returns whether a credit of delivery must wait, so that no leader can cause its refund. */
  static boolean awaitsRepair(LedgerState state, Entry.Delivery delivery) {
    return !state.heldChannels.isEmpty()
        && state.hasFormatFiveRules()
        && countReadyMessages(
                state,
                delivery.getSource(),
                delivery.messages(),
                state.chainHeight,
                Long.MAX_VALUE,
                state.accounting.getCreditLimit())
            < delivery.messages().size();
  }

  /** Hashes the deliveries of different sources at once, ahead of their {@link #checkDelivery}. */
  static void hashDeliveries(LedgerState state, List<Entry> entries) {
    Set<Integer> sources = new HashSet<>();
    List<Entry.Delivery> deliveries = new ArrayList<>();
    int messageCount = 0;
    for (Entry entry : entries) {
      if (entry instanceof Entry.Delivery delivery && sources.add(delivery.getSource())) {
        deliveries.add(delivery);
        messageCount += delivery.messages().size();
      }
    }
    int partCount = Math.min(deliveries.size(), state.workers.countParts(messageCount));
    if (partCount > 1) {
      state.workers.runTasks(
          partCount,
          part -> {
            for (int index = part; index < deliveries.size(); index += partCount) {
              Entry.Delivery delivery = deliveries.get(index);
              state
                  .channels
                  .getChannel(delivery.getSource())
                  .computeInboundHead(delivery.messages(), state.workers);
            }
          });
    }
  }

  /** Returns whether delivery has consecutive messages, from another ledger's next expected one. */
  static boolean continuesChannel(LedgerState state, Entry.PrunedDelivery delivery) {
    long sequence = state.channels.getChannel(delivery.source()).getInboundSequence();
    for (ChannelMessage message : delivery.messages()) {
      if (message.sequence() != ++sequence) {
        return false;
      }
    }
    return delivery.source() != state.ledgerId
        && !delivery.messages().isEmpty()
        && !state.heldChannels.isHeld(delivery.source());
  }

  /**
   * Returns how many of messages precede the first credit that should wait. A credit waits for
   * headroom only if settling the net position would make room for it. One that a void update may
   * have accepted waits until it fits, or until the administrator waives the repair.
   *
   * @param messages from the channel's next expected message
   * @param overdueSequence messages up to this one have waited long enough
   * @param creditLimit the value that credits may have before the first of messages
   */
  static int countReadyMessages(
      LedgerState state,
      int source,
      List<ChannelMessage> messages,
      long chainHeight,
      long overdueSequence,
      long creditLimit) {
    long limit = creditLimit;
    long liquidity = state.accounting.getCreditLimit() + state.accounting.getTotals().netPosition();
    Channel channel = state.channels.getChannel(source);
    Iterator<ChannelMessage> outbox = channel.iterateOutbound();
    long acknowledged = channel.getAcknowledgedSequence();
    for (int index = 0; index < messages.size(); index++) {
      ChannelMessage message = messages.get(index);
      long refunded =
          message.payload() instanceof ChannelMessage.Refund refund ? refund.creditSequence() : 0;
      while (acknowledged < message.acknowledged() && outbox.hasNext()) {
        acknowledged++;
        if (outbox.next().payload() instanceof ChannelMessage.Credit sent
            && acknowledged != refunded) {
          limit += sent.amount();
        }
      }
      if (!(message.payload() instanceof ChannelMessage.Credit credit) || credit.amount() <= 0) {
        continue;
      }
      boolean isPending = state.heldChannels.isPendingCredit(source, message.sequence());
      // Another channel's repair may pay the same request within this delay.
      if (credit.terms() != null
          && state.heldChannels.defersSpending(chainHeight)
          && (!isPending || state.heldChannels.mayRepeatDebit(chainHeight))) {
        return index;
      }
      if (isPending) {
        long uncovered = credit.amount() - state.advances.getOwedAmount(credit.recipient());
        if (uncovered <= limit) {
          limit -= credit.amount();
        } else if (state.heldChannels.getHold(source).isAwaited(chainHeight)) {
          return index;
        }
      } else if (state.wallets.findIndex(credit.recipient()) != WalletTable.ABSENT) {
        if (credit.amount() <= limit) {
          limit -= credit.amount();
        } else if (credit.amount() <= liquidity
            && message.sequence() > overdueSequence
            && credit.chainHeight() > chainHeight - HEADROOM_WAIT_BLOCKS) {
          return index;
        }
      }
    }
    return messages.size();
  }
}
