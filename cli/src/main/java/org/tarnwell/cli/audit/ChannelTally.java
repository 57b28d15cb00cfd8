package org.tarnwell.cli.audit;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.UpdateId;

/** One ledger's account of both directions of a channel, summed from its results. */
final class ChannelTally {
  /** The amounts debited for the peer, less the refunded ones. */
  long sentAmount;

  long creditedAmount;
  final Set<Long> refusedSequences = new HashSet<>();

  /**
   * The peer's certified header in the newest delivery; its channel head covers all earlier ones.
   */
  @Nullable UpdateId lastProof;

  long inboundSequence;
  long acknowledgedSequence;
  List<ChannelMessage> outbox = List.of();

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
