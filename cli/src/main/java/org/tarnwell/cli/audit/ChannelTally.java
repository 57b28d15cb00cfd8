package org.tarnwell.cli.audit;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.UpdateId;

/** One ledger's account of both directions of a channel, summed from its results. */
final class ChannelTally {
  /** The amounts debited for the peer, less the refunded ones. */
  long sentAmount;

  long creditedAmount;
  Set<Long> refusedSequences = new HashSet<>();

  /**
   * The peer's certified header in the newest delivery; its channel head covers all earlier ones.
   */
  @Nullable UpdateId lastProof;

  /** The time of the newest update with a pruned delivery from the peer, or -1. */
  long lastPrunedMillis = -1;

  Hash inboundHead = Hash.ZERO;
  Hash outboundHead = Hash.ZERO;
  long inboundSequence;
  long acknowledgedSequence;
  List<ChannelMessage> outbox = List.of();

  /** Returns a copy that shares the refusals, of which only those up to its cursor count. */
  ChannelTally createCopy() {
    ChannelTally copy = new ChannelTally();
    copy.sentAmount = sentAmount;
    copy.creditedAmount = creditedAmount;
    copy.refusedSequences = refusedSequences;
    copy.inboundHead = inboundHead;
    copy.outboundHead = outboundHead;
    copy.inboundSequence = inboundSequence;
    copy.acknowledgedSequence = acknowledgedSequence;
    copy.outbox = outbox;
    return copy;
  }

  /** Returns whether the outbound hash chain passes through the peer's inbound head. */
  boolean continuesHead(ChannelTally peer) {
    Hash head = peer.inboundHead;
    for (ChannelMessage message : outbox) {
      if (message.sequence() > peer.inboundSequence) {
        head = Hashing.combineHashes(head, Hashing.hashRecord(message));
      }
    }
    return head.equals(outboundHead);
  }

  long getOutboundSequence() {
    return acknowledgedSequence + outbox.size();
  }

  /** Returns the sum of the unacknowledged credits whose sequence numbers match. */
  long sumOutbox(Predicate<Long> isIncluded) {
    long sum = 0;
    for (ChannelMessage message : outbox) {
      if (message.payload() instanceof ChannelMessage.Credit credit
          && isIncluded.test(message.sequence())) {
        sum += credit.amount();
      }
    }
    return sum;
  }

  long getAcknowledgedAmount() {
    return sentAmount - sumOutbox(_ -> true);
  }
}
