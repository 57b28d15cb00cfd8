package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/** Repeats the debits of this ledger's own void delivery, which a destination has returned. */
final class VoidDebits {
  private VoidDebits() {}

  static Admission repeatDebits(UpdateContext context, Entry.Delivery delivery) {
    LedgerState state = context.state;
    EpochRecord epoch = EntryChecks.findCertifyingEpoch(delivery, context.chain);
    if (epoch == null
        || epoch.end() == null
        || epoch.endedAt() > state.chainHeight
        || !(delivery.proof().result() instanceof Result.ChannelHead proven)
        || !QuorumChecks.isLinked(delivery.proof())) {
      return Admission.INVALID;
    }
    Channel channel = state.channels.getChannel(proven.destination());
    List<ChannelMessage> messages =
        delivery.messages().stream()
            .filter(message -> message.sequence() > channel.getOutboundSequence())
            .toList();
    long fee = context.ledger.fee();
    Hash head = channel.getOutboundHead();
    Map<PublicKey, Long> totals = new HashMap<>();
    for (ChannelMessage message : messages) {
      head = Channel.extendHead(head, message);
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        WalletState sender = state.wallets.findState(credit.sender());
        long total = totals.merge(credit.sender(), credit.amount() + fee, Long::sum);
        if (sender == null || sender.balance() < total) {
          return Admission.INVALID;
        }
      }
    }
    if (messages.isEmpty() || !head.equals(proven.head())) {
      return Admission.INVALID;
    }
    for (ChannelMessage message : messages) {
      state.channels.editChannel(proven.destination()).enqueueMessage(message);
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        state.accounting.bookDebit(credit.amount() + fee);
        context.log.postEntry(
            state.wallets.findIndex(credit.sender()),
            EntryType.DEBIT,
            credit.amount(),
            fee,
            credit.id(),
            new Address(proven.destination(), credit.recipient()),
            message.sequence(),
            credit.memo());
      }
    }
    return Admission.APPLIED;
  }
}
